"""The default attempt is due at 100 s, and has its first token at 100.3 s and its end at 101.3 s."""

import pytest
from rich.console import Console

from spotmesh.sim.check import print_time_tables
from spotmesh.sim.records import HostSample, JsonLinesWriter
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.stall_log import StallLog, compute_link_key
from tests.support.recorded_run import START_TIME


def add_request(run, *, key=1, start_s=100.01, first_s=100.25, finish_s=101.25, delays_s=(0, 0, 0), **fields):
    """delays_s has the waits in the engine's queue and in the agent, and the engine's slowdown."""
    run.add_attempt(request_key=key, **fields)
    events = (start_s, EngineEvent.START), (first_s, EngineEvent.FIRST_TOKEN), (finish_s, EngineEvent.FINISH)
    for (time_s, kind), delay_s in zip(events, delays_s, strict=True):
        run.add_engine_event("west-0", time_s, kind, key, delay_s)


def add_stall(run, source, end_s, duration_s):
    if source in ("agent", "other agent"):
        machine_id = "west-0" if source == "agent" else "west-1"
        run.add_engine_event(machine_id, end_s, EngineEvent.STALL, delay_s=duration_s)
        return
    name = {"generator": "generator-0", "other worker": "router-west"}.get(source, "router-east")
    link_key = {"link": compute_link_key("west-0:1"), "other link": compute_link_key("west-1:1")}.get(
        source, 0
    )
    log = StallLog(run.directory.get_stall_file(name, 1))
    log.write(duration_s, duration_s / 4, link_key, at=START_TIME + end_s)


@pytest.mark.parametrize(
    ("stalls", "cause"),
    [
        *(([(source, 100.8, 0.2)], source) for source in ("agent", "link", "worker", "generator")),
        *(([(f"other {source}", 100.8, 0.2)], "unexplained") for source in ("agent", "link", "worker")),
        ([("worker", 100.4, 0.2)], "unexplained"),
        ([("worker", 100.8, 0.03)], "unexplained"),
        ([("worker", 100.6, 0.08), ("worker", 100.8, 0.08), ("generator", 100.8, 0.1)], "worker"),
        ([("link", 100.8, 0.25), ("agent", 100.8, 0.2)], "agent"),
    ],
)
def test_long_gap_goes_to_the_longest_stall_on_its_own_path_and_stays_a_violation(run, stalls, cause):
    add_request(run, max_gap_s=0.3, max_gap_end_s=0.8)
    for stall in stalls:
        add_stall(run, *stall)
    report = run.check()
    assert report.delays == {
        "long_gap": {cause: 1},
        "late_first_token": {},
        "late_end": {},
        "late_refusal": {},
    }
    assert not report.promises["smooth_streams"]


@pytest.mark.parametrize(("time_s", "cause"), [(100.4, "worker"), (100.1, "unexplained")])
def test_gap_during_a_long_flush_interval_is_the_workers(run, time_s, cause):
    add_request(run, max_gap_s=0.3, max_gap_end_s=0.8)
    run.add_engine_event("west-0", time_s, EngineEvent.SLOW_FLUSH, 1, 0.3)
    assert run.check().delays["long_gap"] == {cause: 1}


@pytest.mark.parametrize("cause", ["move", "fault"])
def test_gap_of_a_resumed_stream(run, cause):
    add_request(run, max_gap_s=0.3, max_gap_end_s=0.8)
    run.add_engine_event("west-1", 100.55, EngineEvent.RESUME, 1)
    if cause == "fault":
        run.terminate_machine("west-0", 100.5)
    assert run.check().delays["long_gap"] == {cause: 1}


@pytest.mark.parametrize(
    ("fields", "stall", "cause"),
    [
        ({"first_s": 101.9, "delays_s": (1.6, 0, 0)}, None, "engine"),
        ({"first_s": 101.9}, ("agent", 101.9, 1.5), "agent"),
        ({"start_s": 101.7, "first_s": 101.9, "delays_s": (0, 1.6, 0)}, None, "agent"),
        ({"start_s": 101.7, "first_s": 101.9}, None, "worker"),
        ({"start_s": 101.7, "first_s": 101.9}, ("link", 101.7, 1.4), "link"),
        ({"start_s": 101.7, "first_s": 101.9, "send_s": 1.6}, None, "generator"),
        ({}, ("generator", 102.0, 1.6), "generator"),
        ({}, ("worker", 102.0, 1.6), "worker"),
        ({}, None, "unexplained"),
    ],
)
def test_late_first_token(run, fields, stall, cause):
    add_request(run, first_content_s=2.0, end_s=3.0, finish_s=102.9, **fields)
    if stall:
        add_stall(run, *stall)
    for index in range(200):
        run.add_attempt(request_key=5000 + index)
    assert run.check().delays["late_first_token"] == {cause: 1}


@pytest.mark.parametrize(
    ("fields", "stall", "cause"),
    [
        ({"finish_s": 104.9, "delays_s": (0, 0, 3.6)}, None, "engine"),
        ({"finish_s": 104.9, "delays_s": (0, 0, 3.6)}, ("agent", 104.5, 4.0), "agent"),
        ({}, None, "ledger"),
        ({}, ("worker", 105.0, 3.0), "worker"),
    ],
)
def test_late_end(run, fields, stall, cause):
    add_request(run, end_s=5.0, **fields)
    if stall:
        add_stall(run, *stall)
    assert run.check().delays["late_end"] == {cause: 1}


@pytest.mark.parametrize(("stall_s", "cause"), [(0.1, "worker"), (0.4, "generator")])
def test_late_refusal_is_the_workers_unless_the_generator_read_it_late(run, stall_s, cause):
    run.add_refusal(end_s=0.5)
    add_stall(run, "generator", 100.5, stall_s)
    report = run.check()
    assert report.delays["late_refusal"] == {cause: 1}
    assert not report.promises["fast_refusal"]


def test_phases_add_up_and_show_what_made_the_slowest_slow(run):
    for key in range(1, 99):
        add_request(run, key=key)
    add_request(
        run, key=99, first_s=101.25, finish_s=102.25, delays_s=(1, 0, 0), first_content_s=1.3, end_s=2.3
    )
    add_request(run, key=100, end_s=3.3)
    phases = run.check().phases
    typical = {name: item.typical_s for name, item in phases.items() if name != "first_token_to_client"}
    assert sum(typical.values()) == pytest.approx(1.3, abs=0.001)
    assert (phases["engine_queue"].typical_s, phases["engine_queue"].slowest_first_token_s) == (0, 1)
    assert (phases["marker_to_client"].typical_s, phases["marker_to_client"].slowest_end_s) == (0.05, 2.05)


def test_time_of_roles_and_hosts(run):
    run.add_process_sample(100, "router-east", cpu_s=41.0, kernel_s=10.0, run_queue_s=5.0)
    for time_s in 0, 100:
        run.add_process_sample(time_s, "router-east", pid=2, is_helper=True)
    add_request(run, max_gap_s=0.3, max_gap_end_s=0.8)
    add_stall(run, "worker", 100.8, 0.2)
    writer = JsonLinesWriter(run.directory.hosts_file)
    for time_s, steal_s in (0, 7), (50, 7), (100, 27):
        times = {"total_s": 2 * time_s, "busy_s": time_s, "disk_wait_s": 0, "steal_s": steal_s}
        writer.write(HostSample(time=START_TIME + time_s, host="local", packet_count=time_s**2, **times))
    writer.close()
    report = run.check()
    router, host = report.roles["router"], report.hosts["local"]
    shares = router.computing_share, router.kernel_share, router.run_queue_share, router.idle_share
    assert (router.process_count, router.cores, shares) == (1, 0.4, (0.3, 0.1, 0.05, 0.55))
    assert (router.stalled_s, router.stalled_cpu_share) == pytest.approx((0.2, 0.25))
    assert (host.busy_share, host.steal_s, host.steal_share, host.peak_steal_share) == (0.5, 20, 0.1, 0.2)
    assert host.peak_packets_per_s == 150
    assert host.delays == {"worker": 1}
    console = Console(width=200, record=True)
    print_time_tables(report, console)
    text = console.export_text()
    assert "| worker 1" in text
    assert "| time to first token" in text
