"""One generator: plays its share of the schedule and records what happened."""

import asyncio
import gc
import math
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from time import monotonic

import msgspec

from spotmesh.sim.records import RunDirectory, RunMetadata, read_json, write_json
from spotmesh.sim.records.history import HistoryWriter, TrafficProgress
from spotmesh.sim.records.stall_log import StallLog
from spotmesh.sim.scenario import Scenario, read_scenario
from spotmesh.sim.scenario.lengths import load_lengths
from spotmesh.sim.traffic.arrivals import ArrivalSchedule, GeneratorShare
from spotmesh.sim.traffic.clients import Clients
from spotmesh.sim.traffic.forwarding import MAX_TRANSIT_S, ArrivalForwarder
from spotmesh.sim.traffic.load_balancer import LoadBalancer
from spotmesh.sim.traffic.polling import LoopPoller
from spotmesh.sim.traffic.routing import RouterSelector, list_distant_routers

TOKENS_PER_GENERATOR_S = 60_000
"""About 1,850 streams. At two tokens per read that is 0.4 of a core, or 0.6 of a slow one
(journal/decisions/simulation-cost.md)."""
UNMERGED_TOKENS_PER_GENERATOR_S = 39_000
"""About 1,200 streams: the same CPU at one token per read, which is how routers with idle time deliver."""
MAX_UNMERGED_GENERATORS = 16
"""A run that needs more is large enough to keep its routers busy, so they merge tokens."""
REQUEST_COST_TOKENS = 20
"""Sending and recording an attempt takes as much CPU as receiving this many tokens."""
POLL_INTERVAL_S = 0.05
HOUSEKEEPING_INTERVAL_S = 0.05
"""The resolution of the clients' timeouts."""
PROGRESS_INTERVAL_S = 0.25


def count_generators(scenario: Scenario) -> int:
    """Return the number of processes, of one core each, that the scenario's peak rate needs."""
    traffic = scenario.traffic
    peak_rate = max(map(traffic.get_total_rate, traffic.list_breakpoints_s(scenario.duration_s)))
    token_rate = peak_rate * (load_lengths(scenario).mean_output_tokens + REQUEST_COST_TOKENS)
    unmerged_count = min(math.ceil(token_rate / UNMERGED_TOKENS_PER_GENERATOR_S), MAX_UNMERGED_GENERATORS)
    return max(1, unmerged_count, math.ceil(token_rate / TOKENS_PER_GENERATOR_S))


def read_progress(directory: RunDirectory) -> TrafficProgress:
    """Return the totals of this host's generators so far."""
    parts = [read_json(path, TrafficProgress) for path in directory.clients_directory.glob("*.json")]
    totals = {name: sum(getattr(part, name) for part in parts) for name in TrafficProgress.__struct_fields__}
    return msgspec.convert(totals | {"is_finished": 0 < len(parts) == totals["is_finished"]}, TrafficProgress)


async def run_generator(directory: RunDirectory, generator_index: int) -> None:
    """Wait for run.json, send the traffic, and return when the last request has ended."""
    scenario = read_scenario(directory.scenario_file)
    schedule = ArrivalSchedule(scenario)
    while not directory.metadata_file.exists():
        await asyncio.sleep(POLL_INTERVAL_S)
    metadata = read_json(directory.metadata_file, RunMetadata)
    share = GeneratorShare(scenario, metadata, generator_index)
    zero_time = monotonic() + metadata.start_time - time.time()
    history = HistoryWriter(directory.get_history_file(generator_index))
    is_weighted = scenario.traffic.balancing == "weighted"
    distant_indexes = list_distant_routers(scenario, metadata)
    load_balancer = (
        LoadBalancer(
            metadata.routers,
            metadata.ca_file,
            random.Random(generator_index),
            distant_indexes,
            len(set(metadata.generator_hosts)),
        )
        if is_weighted
        else None
    )
    routers = RouterSelector(scenario, metadata, load_balancer)
    arrivals, forwarder = schedule.iterate_arrivals(share), ArrivalForwarder(metadata, zero_time)
    clients = Clients(
        scenario, metadata, routers, arrivals, history, zero_time, generator_index, forwarder.forward_arrival
    )
    poller = LoopPoller(lambda: clients.open_stream_count)
    stall_log = StallLog(directory.get_stall_file(f"generator-{generator_index}", os.getpid()))
    stall_log.watch_loop(asyncio.get_running_loop())
    gc.freeze()
    start_cpu_s = time.process_time()

    def get_progress(*, is_finished: bool) -> TrafficProgress:
        return TrafficProgress(
            request_count=clients.request_count,
            attempt_count=history.record_count,
            exchange_count=history.exchange_count,
            forwarded_count=forwarder.forwarded_count,
            good_count=clients.good_count,
            bad_count=clients.bad_count,
            open_stream_count=clients.open_stream_count,
            local_error_count=clients.local_error_count,
            cpu_s=time.process_time() - start_cpu_s,
            stalled_s=poller.stalled_s,
            is_finished=is_finished,
        )

    def write_progress(progress: TrafficProgress) -> None:
        history.flush()
        write_json(directory.get_progress_file(generator_index), progress)

    # A busy disk blocks a write for up to a second, which clients would record as gaps in their streams.
    disk_thread = ThreadPoolExecutor(1)
    writing = disk_thread.submit(write_progress, get_progress(is_finished=False))
    has_forwarding = is_weighted and len(metadata.hosts) > 1

    async def send_requests() -> None:
        await clients.pacer.run()
        if has_forwarding:
            await asyncio.sleep(zero_time + scenario.duration_s + MAX_TRANSIT_S - monotonic())

    sender = asyncio.create_task(send_requests())
    polling = [asyncio.create_task(poller.run())]
    if load_balancer:
        polling.append(asyncio.create_task(load_balancer.poll_routers()))
    if has_forwarding:
        near_indexes = set(range(len(metadata.routers))).difference(distant_indexes)
        polling.append(asyncio.create_task(forwarder.run(near_indexes, clients.start_request)))
    is_finished, progress_time = False, 0.0
    try:
        while not sender.done() or (sender.exception() is None and not clients.is_idle):
            await asyncio.sleep(HOUSEKEEPING_INTERVAL_S)
            clients.expire_timeouts()
            if monotonic() >= progress_time:
                progress_time = monotonic() + PROGRESS_INTERVAL_S
                clients.close_idle_connections()
                if writing.done():
                    writing.result()
                    writing = disk_thread.submit(write_progress, get_progress(is_finished=False))
        await sender
        is_finished = True
    finally:
        for task in sender, *polling:
            task.cancel()
        clients.close()
        disk_thread.shutdown()
        write_progress(get_progress(is_finished=is_finished))
        history.close()
