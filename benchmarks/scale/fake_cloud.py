"""Clouds, agents and routers for controller_load. Its arguments are this process's index and their count."""

import asyncio
import gc
import itertools
import json
import random
import sys
import time
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web

from benchmarks.scale import common
from benchmarks.scale.events import append_event
from spotmesh.config.base import split_address
from spotmesh.config.loader import load_config
from spotmesh.protocol.control import TTFT_BUCKETS_S, AgentReport, DemandReport, SlotDirective
from spotmesh.protocol.slots import SlotRecord
from spotmesh.providers.market.api import (
    MACHINES_PATH,
    PRICES_PATH,
    LaunchRequest,
    MachineDescription,
    MachinePage,
)
from spotmesh.providers.tags import create_tags
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import TrackedLink, maintain_link
from spotmesh.runtime.process import run_process

LAUNCH_LATENCY_S = 0.3
FIRST_LOAD_TIME_S = 5.0
LIST_DELAY_S = 10.0
"""For this long, listings show a terminated machine as running."""
NOTICE_S = 30.0
STREAM_DURATION_S = 8.0
PAGE_SIZE = 1000


class FakeLink(TrackedLink):
    decoder = msgspec.msgpack.Decoder(SlotDirective)

    def __init__(self, open_links, agent=None):
        super().__init__(open_links)
        self._agent = agent

    def handle_open(self):
        super().handle_open()
        if self._agent:
            self.send(self._agent.build_report())

    def handle_message(self, message):
        self._agent.is_confirmed = True
        self._agent.is_draining |= message.is_draining

    def handle_close(self):
        super().handle_close()
        if self._agent and not self._agent.is_terminated:
            append_event(self._agent.cloud.event_file, "link_closed")


class FakeAgent:
    def __init__(self, cloud, description, slot_credential, dial_delay_s=None):
        self._slot_credential = slot_credential
        self.cloud, self.description = cloud, description
        self.is_draining = self.is_terminated = self.is_confirmed = False
        self.notice_deadline = None
        self._identity = description.to_machine().identity
        self._started_at = time.monotonic()
        self._ready_at = self._started_at + cloud.load_time_s
        if dial_delay_s is not None:
            self._ready_at = self._started_at = self._started_at - 3600
            self.is_confirmed = True
        self._links = set()
        self._task = asyncio.create_task(self._run(dial_delay_s or 0))

    def build_report(self):
        now = time.monotonic()
        state = "draining" if self.is_draining else "ready" if now >= self._ready_at else "loading"
        stream_count = 340 if state == "ready" else 0
        return AgentReport(
            identity=self._identity,
            address=f"{self._identity.machine_id}:7000",
            state=state,
            stream_count=stream_count,
            speed=1.0,
            notice_remaining_s=None if self.notice_deadline is None else self.notice_deadline - now,
            request_count=stream_count,
            rated_streams=common.RATED_STREAMS,
            router_link_count=4 * (state != "loading"),
            uptime_s=now - self._started_at,
            slot_credential=self._slot_credential,
        )

    def send_reports(self):
        report = self.build_report()
        for link in self._links:
            link.send(report)

    def give_notice(self):
        if not self.is_terminated:
            self.notice_deadline = time.monotonic() + NOTICE_S
            self.send_reports()
            append_event(self.cloud.event_file, "notice")
            asyncio.get_running_loop().call_later(NOTICE_S, self.terminate)

    def terminate(self):
        self.is_terminated = True
        self._task.cancel()
        description = msgspec.structs.replace(self.description, is_terminated=True)
        asyncio.get_running_loop().call_later(LIST_DELAY_S, setattr, self, "description", description)

    async def _run(self, dial_delay_s):
        await asyncio.sleep(dial_delay_s)
        async with asyncio.TaskGroup() as tasks:
            for controller in self.cloud.config.controllers.values():
                create_link = partial(FakeLink, self._links, self)
                tasks.create_task(maintain_link(controller.address, self.cloud.credentials, create_link))
            while True:
                await asyncio.sleep(1.0)
                self.send_reports()
                if not self.is_confirmed and time.monotonic() - self._started_at > 45:
                    append_event(self.cloud.event_file, "unconfirmed")
                    self.terminate()


class FakeCloud:
    def __init__(self, event_file):
        self.config = load_config("service.json")
        self.credentials = load_credentials(self.config.security)
        self.event_file = event_file
        self.load_time_s = FIRST_LOAD_TIME_S
        self._first_fleet = msgspec.json.decode(
            Path("fleet").read_bytes(), type=list[tuple[float, SlotRecord, str]]
        )
        self._agents = {name: {} for name in self.config.regions}

    async def serve_region(self, region):
        agents = self._agents[region]
        for dial_delay_s, record, credential in self._first_fleet:
            if record.offering.region == region:
                tags = create_tags(self.config.name, record.slot_id, record.revision)
                description = MachineDescription(
                    record.machine_id, record.offering, tags, record.created_at, False
                )
                agents[record.machine_id] = FakeAgent(self, description, credential, dial_delay_s)

        def create_response(body):
            return web.Response(body=msgspec.json.encode(body), content_type="application/json")

        async def launch_machine(request):
            launch = msgspec.json.decode(await request.read(), type=LaunchRequest)
            machine_id = f"m-{launch.token}"
            if machine_id not in agents:
                description = MachineDescription(machine_id, launch.offering, launch.tags, time.time(), False)
                agents[machine_id] = FakeAgent(self, description, launch.slot_credential)
                append_event(self.event_file, "launch", "/".join(msgspec.structs.astuple(launch.offering)))
            await asyncio.sleep(LAUNCH_LATENCY_S)
            return create_response(agents[machine_id].description)

        async def list_machines(request):
            start = int(request.query.get("page_token", 0))
            page = [each.description for each in itertools.islice(agents.values(), start, start + PAGE_SIZE)]
            token = str(start + PAGE_SIZE) if start + PAGE_SIZE < len(agents) else None
            return create_response(MachinePage(page, token))

        async def terminate_machine(request):
            agent = agents[request.match_info["machine_id"]]
            if not agent.is_terminated and agent.notice_deadline is None:
                append_event(self.event_file, "terminate")
            agent.terminate()
            await asyncio.sleep(LAUNCH_LATENCY_S)
            return create_response(True)

        async def list_prices(request):
            return create_response([])

        application = web.Application()
        application.add_routes(
            [
                web.post(MACHINES_PATH, launch_machine),
                web.get(MACHINES_PATH, list_machines),
                web.get(PRICES_PATH, list_prices),
                web.post(MACHINES_PATH + "/{machine_id}/terminate", terminate_machine),
            ]
        )
        runner = web.AppRunner(application, access_log=None)
        await runner.setup()
        address = split_address(self.config.regions[region].provider_options["address"])
        await web.TCPSite(runner, *address, ssl_context=self.credentials.server_context, backlog=4096).start()

    async def run_wave(self):
        """Wait for the file `wave`, which has the fraction of machines, the spread and the region count."""
        while not Path("wave").exists():
            await asyncio.sleep(0.05)
        fraction, spread_s, region_count = json.loads(Path("wave").read_text())
        self.load_time_s = self.config.replica.load_time_s
        agents = [agent for region in list(self._agents.values())[:region_count] for agent in region.values()]
        agents = [agent for agent in agents if not agent.is_terminated]
        spot_agents = [agent for agent in agents if agent.description.offering.capacity_type == "spot"]
        for agent in random.sample(spot_agents, min(len(spot_agents), round(fraction * len(agents)))):
            asyncio.get_running_loop().call_later(random.uniform(0, spread_s), agent.give_notice)

    async def report_demand(self, name):
        router, links = self.config.routers[name], set()
        worker_count = sum(each.worker_count for each in self.config.routers.values())
        stream_count = (
            self.config.initial_replicas * common.RATED_STREAMS * router.worker_count / worker_count
        )
        request_count = round(stream_count / STREAM_DURATION_S)
        async with asyncio.TaskGroup() as tasks:
            for controller in self.config.controllers.values():
                tasks.create_task(
                    maintain_link(controller.address, self.credentials, lambda: FakeLink(links))
                )
            await asyncio.sleep(random.random())
            while True:
                await asyncio.sleep(1.0)
                report = DemandReport(
                    router_name=name,
                    region=router.region,
                    interval_s=1.0,
                    open_stream_count=round(stream_count),
                    attempt_count=request_count,
                    admitted_count=request_count,
                    refused_count=0,
                    prompt_token_count=1500 * request_count,
                    sampled_ids=[random.getrandbits(63) for _ in range(request_count // 16)],
                    ttft_counts=[request_count] + [0] * len(TTFT_BUCKETS_S),
                    ready_replica_count=round(self.config.initial_replicas),
                    instance_id="0",
                )
                for link in links:
                    link.send(report)


async def serve_fakes(index, count):
    gc.disable()
    with open(f"cloud-{index}.events", "w", buffering=1) as event_file:
        cloud = FakeCloud(event_file)
        for region in list(cloud.config.regions)[index::count]:
            await cloud.serve_region(region)
        routers = list(cloud.config.routers)[index::count]
        await asyncio.gather(cloud.run_wave(), asyncio.Future(), *map(cloud.report_demand, routers))


if __name__ == "__main__":
    run_process(partial(serve_fakes, *map(int, sys.argv[1:])))
