import json

import pytest
import typer
from msgspec.structs import replace
from typer.testing import CliRunner

from spotmesh.cli.check import register_commands
from spotmesh.sim.records.engine_log import EngineEvent
from spotmesh.sim.records.history import Flag, Kind, Outcome
from tests.support.recorded_run import create_scenario

DUPLICATE = Flag.MARKED_COMPLETE | Flag.DUPLICATE


@pytest.mark.parametrize(
    ("first_content_s", "end_s", "causes"),
    [(1.49, 4.49, {}), (1.51, 2.5, {"late_first_token": 1}), (0.3, 4.51, {"late_end": 1})],
)
def test_deadlines_count_from_when_the_request_was_first_due(run, first_content_s, end_s, causes):
    run.add_attempt(first_content_s=first_content_s, end_s=end_s)
    assert run.check().bad_by_cause == causes


def test_retry_is_good_only_within_the_first_deadline(run):
    for request_key, send_s in (1, 1.0), (2, 2.0):
        run.add_refusal(request_key=request_key)
        run.add_attempt(
            request_key=request_key, send_s=send_s, first_content_s=send_s + 0.3, end_s=send_s + 1.3
        )
    report = run.check()
    assert (report.requests, report.bad_by_cause) == (3, {"refused": 1})
    assert report.attempts_by_outcome == {"complete": 3, "http_error": 2}


def test_timely_duplicate_makes_a_refused_request_good(run):
    run.add_refusal(request_key=1)
    run.add_attempt(request_key=1, send_s=0.5, first_content_s=0.8, flag_bits=DUPLICATE)
    assert run.check().bad_requests == 0


def test_bad_share_is_reported_by_tokens_tenant_and_window(run):
    run.add_attempt(tenant=0)
    run.add_refusal(tenant=0, due_s=205.0, output_tokens=90)
    run.add_attempt(tenant=5)
    run.add_cut_stream(Outcome.HANG_UP, hang_up_tokens=10)
    report = run.check()
    assert (report.requests, report.unscored_requests, report.bad_per_million) == (4, 1, 250_000)
    assert report.bad_tokens_per_million == 500_000
    assert report.busiest_tenant_bad_per_million == pytest.approx(1e6 / 3)
    assert report.other_tenants_bad_per_million == 0
    windows = [(item.start_s, item.requests, item.bad_requests) for item in report.windows if item.requests]
    assert windows == [(100, 3, 0), (200, 1, 1)]
    assert [item.cumulative_bad_per_million for item in report.windows[19:21]] == [0, 250_000]


@pytest.mark.parametrize("flag", [Flag.WRONG_USAGE, Flag.WRONG_LABELS])
def test_wrong_usage_or_labels_make_a_request_bad(run, flag):
    run.add_attempt(flag_bits=Flag.MARKED_COMPLETE | flag)
    assert run.check().bad_by_cause == {"wrong": 1}


def test_only_a_late_end_after_a_regenerated_call_is_set_apart(run):
    run.terminate_machine("east-0", 100.9)
    for request_key in range(1, 5):
        run.add_engine_event("east-0", 100.01, EngineEvent.START, request_key)
        run.add_engine_event("east-1", 101.0, EngineEvent.RESUME, request_key)
        run.add_engine_event("east-1", 101.3, EngineEvent.CALL, request_key)
    for request_key in range(1, 4):
        run.add_engine_event("east-0", 100.8, EngineEvent.CALL, request_key)
    run.add_attempt(request_key=1, kind=Kind.TOOLS, end_s=2.0)
    run.add_attempt(request_key=2, kind=Kind.TOOLS, end_s=5.0)
    run.add_cut_stream(Outcome.ERROR_EVENT, request_key=3, kind=Kind.TOOLS, end_s=5.0)
    run.add_attempt(request_key=4, kind=Kind.TOOLS, end_s=5.0)
    report = run.check()
    assert report.kinds["tools"].bad_by_cause == {"regenerated_call": 1, "interrupted": 1, "late_end": 1}
    assert (report.regenerated_calls, report.incomplete_requests, report.kinds["text"].requests) == (3, 1, 1)
    assert (report.bad_per_million, report.bad_without_regenerated_calls_per_million) == (600_000, 400_000)


def test_refusing_everything_on_an_idle_fleet_is_refused_with_room(run):
    run.attempts.clear()
    for index in range(10):
        run.add_refusal(request_key=index, due_s=10.0 * index)
        run.add_refusal(request_key=index, due_s=10.0 * index, send_s=1.0, end_s=1.01)
    report = run.check()
    assert (report.refused_with_room_per_million, report.capacity_shortfall_per_million) == (1e6, 0)


@pytest.mark.parametrize(
    ("speed", "refused", "shortfall"), [(0.25, 0, 5e5), (0.51, 0, 0), (0.52, 1e6 / 31, 0)]
)
def test_usable_capacity_follows_the_engines_speeds(run, speed, refused, shortfall):
    """Thirty streams need three of the six replicas, from 100 s to 200 s."""
    run.attempts.clear()
    run.add_fault("slow_replicas", 50, 300, role="replica", names=list(run.engine_logs), speed=speed)
    for _ in range(30):
        run.add_attempt(output_tokens=2994, prompt_tokens=1)
    run.add_refusal(due_s=150.0, output_tokens=1, prompt_tokens=1)
    report = run.check()
    assert report.refused_with_room_per_million == pytest.approx(refused)
    assert report.capacity_shortfall_per_million == pytest.approx(shortfall, rel=1e-3)
    assert (report.windows[12].offered_replicas, report.windows[12].usable_replicas) == (
        3,
        round(6 * speed, 2),
    )


def test_flex_is_scored_apart_and_counts_in_served_cost(run):
    run.add_attempt(flag_bits=Flag.MARKED_COMPLETE | Flag.FLEX, first_content_s=1.0, output_tokens=78)
    run.add_refusal(flag_bits=Flag.HAS_RETRY_AFTER | Flag.FLEX)
    report = run.check()
    assert (report.requests, report.bad_requests, report.refused_with_room_per_million) == (1, 0, 0)
    assert (report.ttft_p99_s, report.flex.ttft_p99_s) == (0.3, 1.0)
    assert (report.flex.requests, report.flex.bad_by_cause) == (2, {"refused": 1})
    assert report.served_cost == pytest.approx(6 * 400 * 10 / ((1.2 + 2.8) / 10 * 30))


def test_cached_token_share_comes_from_the_engines_not_from_the_usage(run):
    run.prompt_counts = {"east-0": (300, 100), "west-0": (100, 0)}
    run.add_attempt(cached_tokens=100)
    report = run.check()
    assert (report.cached_token_share, report.reported_cached_token_share) == (0.25, 0.5)


def test_ttft_percentile(run):
    for index in range(99):
        run.add_attempt(first_content_s=0.31 + index / 100)
    assert run.check().ttft_p99_s == pytest.approx(1.28)


def test_work_amplification_counts_only_the_last_attempt(run):
    run.add_cut_stream(Outcome.ERROR_EVENT, request_key=1, received_tokens=20)
    run.add_attempt(request_key=1, send_s=2, first_content_s=2.3, end_s=3.3)
    run.add_refusal(request_key=1, status=409, send_s=9, end_s=9.1, flag_bits=Flag.DUPLICATE)
    run.add_cut_stream(Outcome.HANG_UP, hang_up_tokens=10)
    run.token_counts = {"east-0": 50, "west-1": 41}
    report = run.check()
    assert (report.received_tokens, report.work_amplification) == (70, pytest.approx(1.3))
    assert report.bad_by_cause == {"interrupted": 1}


def test_all_spot_with_no_spare_costs_a_third(run):
    run.scenario = create_scenario(service={"min_ready_replicas": 6})
    assert run.check().relative_cost == pytest.approx(1 / 3)


def test_bill_covers_loading_machines_from_launch_to_termination_within_the_run(run):
    run.add_machine("east-2", 100, capacity_type="on-demand")
    run.terminate_machine("east-2", 220, cause="api")
    run.add_machine("east-3", 364)
    run.terminate_machine("east-3", 409, cause="api")
    report = run.check()
    assert report.on_demand_bill == pytest.approx(1.0)
    assert report.bill == pytest.approx(6 * 400 / 360 + 1.0 + 0.1)


def test_utilization_counts_good_streams_while_demand_exceeds_ready_capacity(run):
    run.scenario = create_scenario(requests_per_s=[[0, 100]])
    run.attempts.clear()
    for index in range(100):
        run.add_attempt(due_s=index + 0.37)
        run.add_attempt(due_s=index + 0.37, first_content_s=1.6, end_s=2.6)
    report = run.check()
    assert report.shortage_s == 400
    assert report.shortage_good_utilization == pytest.approx(100 * 1.2 / (400 * 60))


def test_stockout_calls_are_counted_per_offering_after_the_first_minute(run):
    for time_s in [*range(10, 20), *range(80, 300, 25)]:
        for capacity_type in "spot", "on-demand":
            call = {"operation": "launch", "zone": "a", "capacity_type": capacity_type, "result": "stockout"}
            run.add_audit_event("east", time_s, "call", **call)
    assert run.check().stockout_launch_calls_per_minute == 3


def test_each_notice_is_matched_to_its_own_launch(run):
    run.terminate_machine("east-0", 110, notice_s=100)
    run.terminate_machine("east-1", 110, notice_s=100)
    run.add_machine("west-2", 100.5)
    run.add_machine("west-3", 102)
    report = run.check()
    assert (report.replacement_launch_s.p50, report.replacement_launch_s.max) == (0.5, 2.0)
    assert (report.reclaims, report.launches, report.survivor_terminations) == (2, 2, 0)


def test_launch_ahead_of_a_notice_counts_only_within_its_wave(run):
    run.terminate_machine("east-0", 110, notice_s=100)
    run.terminate_machine("east-1", 120, notice_s=110)
    run.terminate_machine("west-0", 210, notice_s=200)
    for index, launch_s in enumerate([100.5, 100.5, 100.5, 203], start=2):
        run.add_machine(f"west-{index}", launch_s)
    delays_s = run.check().replacement_launch_s
    assert (delays_s.count, delays_s.p50, delays_s.max) == (3, 0.5, 3.0)


def test_load_times_are_of_new_machines_that_became_ready(run):
    for index, ready_s in enumerate([130, 150, None], start=2):
        run.add_machine(f"west-{index}", 100, ready_s)
    times_s = run.check().launch_to_ready_s
    assert (times_s.count, times_s.p50, times_s.max) == (2, 30, 50)


def test_router_cpu_counts_from_time_0_and_across_restarts(run):
    run.add_process_sample(150, "router-east", cpu_s=11.0, memory_bytes=200)
    run.add_process_sample(350, "router-east", cpu_s=5.0, memory_bytes=300, pid=2)
    run.add_process_sample(350, "ledger-0", cpu_s=99.0, role="ledger")
    report = run.check()
    assert report.router_cpu_s == 15.0
    memory = report.resources["router"]["memory_bytes"]
    assert (memory.second_quarter, memory.last_quarter) == (200, 300)


@pytest.mark.parametrize(("end_s", "exit_code", "verdict"), [(0.1, 0, "promise held"), (0.5, 1, "VIOLATED")])
def test_check_command_writes_the_report_and_the_timeline(run, end_s, exit_code, verdict):
    run.scenario = create_scenario(events=[{"type": "stockout", "targets": ["east"], "at_s": 5, "for_s": 5}])
    run.add_refusal(end_s=end_s)
    run.write()
    app = typer.Typer()
    register_commands(app)
    result = CliRunner().invoke(app, [str(run.directory.path)])
    assert result.exit_code == exit_code
    assert verdict in result.output
    assert "fleet scale 1, stream scale 1" in result.output
    report = json.loads(run.directory.report_file.read_text())
    fixed_keys = "valid requests bad_per_million relative_cost work_amplification ttft_p99_s router_cpu_s"
    assert all(report[key] is not None for key in fixed_keys.split())
    assert report["promises"]["fast_refusal"] is (exit_code == 0)
    assert run.directory.timeline_file.read_bytes().startswith(b"\x89PNG")


def test_score_from_s_leaves_earlier_requests_and_cost_out_of_the_scores_but_not_the_promises(run):
    run.scenario = replace(run.scenario, score_from_s=300)
    run.add_refusal(due_s=299.0, end_s=0.5)
    run.add_refusal(due_s=300.0)
    run.add_attempt(due_s=301.0, cached_tokens=80)
    report = run.check()
    assert (report.requests, report.bad_requests, report.refused_with_room_per_million) == (2, 1, 500_000)
    assert [item.cumulative_bad_per_million for item in report.windows[29:31]] == [None, 500_000]
    assert report.windows[29].bad_requests == 1
    assert report.reported_cached_token_share == 0.8
    assert report.bill == pytest.approx(6 * 10 * 100 / 3600)
    assert report.relative_cost == pytest.approx(6 * 10 / (4 * 30))
    assert not report.promises["fast_refusal"]


def test_refusal_has_no_room_when_kv_memory_is_short(run):
    run.scenario = create_scenario(replica={"kv_tokens": 20})
    run.add_refusal(due_s=200.0, prompt_tokens=110)
    report = run.check()
    assert report.refused_with_room_per_million == 0
    assert report.windows[20].offered_replicas == pytest.approx(1.2 * 125 / 20 / 10)
