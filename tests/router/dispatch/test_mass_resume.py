"""A worker that moves thousands of streams, as after a pause, keeps reading its clients."""

import asyncio
import os
import time

import pytest

from spotmesh.router.admission.worker_capacity import RATED_STREAMS
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.scheduling.client_poller import ClientPoller
from tests.support.simulated_data_plane import count_outcomes, simulate_data_plane

MOVE_STEP_S = 100e-6
"""The CPU time to detach a stream or to start it elsewhere, as measured on a real worker."""
REFUSAL_CPU_S = 200e-6


@pytest.fixture
def plane(tmp_path):
    """One worker has its rated streams on four near replicas, and two far ones are nearly idle."""
    with simulate_data_plane(tmp_path, 6, rated_streams=1500, tokens_per_s=2) as plane:
        worker = plane.add_worker([0.002] * 4 + [0.06])
        plane.attempts = plane.send_requests(
            RATED_STREAMS, 0.0005, lambda: plane.send_request(worker, max_tokens=14)
        )
        for _ in range(RATED_STREAMS):
            # Earlier traffic would have filled the budget for resumes.
            worker.resumer.record_admission()
        plane.loop.run_for(0.5)
        yield plane


def record_stalls(plane, monkeypatch):
    """Return a list that receives the time for which moves delay a callback that is ready to run."""
    stalls_s, pending_steps = [], []

    def end_stall():
        stalls_s.append(len(pending_steps) * MOVE_STEP_S)
        pending_steps.clear()

    def count_calls(method):
        def call_method(link, stream, **options):
            if not pending_steps:
                plane.loop.call_soon(end_stall)
            pending_steps.append(method)
            method(link, stream, **options)

        return call_method

    for name in ("cancel_stream", "start_stream"):
        monkeypatch.setattr(ReplicaLink, name, count_calls(getattr(ReplicaLink, name)))
    return stalls_s


@pytest.mark.parametrize("fault", ["all links closed", "killed", "silent"])
def test_moving_every_stream_leaves_time_for_timely_refusals(plane, monkeypatch, fault):
    stalls_s = record_stalls(plane, monkeypatch)
    replicas = plane.replicas if fault == "all links closed" else plane.replicas[:3]
    for replica in replicas:
        (plane.silence_replica if fault == "silent" else plane.kill_replica)(replica)
    assert plane.workers[0].count_generating_streams() == RATED_STREAMS
    plane.loop.run_for(0.3)
    for replica in replicas if fault == "all links closed" else ():
        plane.reconnect_replica(plane.workers[0], replica)
    plane.loop.run_for(15)
    assert count_outcomes(plane.attempts) == {"complete": RATED_STREAMS}
    assert max(stalls_s) <= 0.1 < sum(stalls_s) / 3


def test_streams_may_end_while_they_wait_for_their_batch(plane, caplog):
    (worker,) = plane.workers
    for replica in plane.replicas[:3]:
        plane.kill_replica(replica)
    for stream in list(worker.streams):
        stream._handle_hang_up()
    plane.loop.run_for(0.3)
    assert worker.count_generating_streams() == 0 and not caplog.records
    assert not any(replica.stream_count for replica in plane.replicas)


@pytest.mark.xfail(
    reason="known-10, known-22: a flood is read in order of arrival", strict=True, raises=AssertionError
)
async def test_request_just_after_the_retries_of_all_timed_out_streams_is_read_in_time(monkeypatch):
    def send_requests(count):
        def refuse_requests():
            cpu_times_s.append(cpu_times_s[-1] + count * REFUSAL_CPU_S)
            poller.remove_reader(descriptor)
            os.close(descriptor)
            wait_s.set_result(cpu_times_s[-1] - sent_at)

        descriptor, sent_at, wait_s = os.eventfd(1), cpu_times_s[-1], asyncio.Future()
        poller.add_reader(descriptor, refuse_requests)
        return wait_s

    poller, cpu_times_s = ClientPoller(), [0.0]
    monkeypatch.setattr(time, "thread_time", lambda: cpu_times_s[-1])
    retries = [send_requests(10) for _ in range(RATED_STREAMS // 10)]
    await asyncio.wait(retries, return_when=asyncio.FIRST_COMPLETED)
    wait_s, *_ = await asyncio.gather(send_requests(1), *retries)
    assert wait_s <= 0.2
