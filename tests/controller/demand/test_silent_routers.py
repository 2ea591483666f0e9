"""Demand while a router's reports are missing, interrupted, or come from two processes."""

import random

import pytest
from msgspec.structs import replace

from spotmesh.config.router import RouterConfig
from spotmesh.controller.demand.estimator import DemandEstimator
from spotmesh.controller.observation.routers import RouterRegistry
from spotmesh.protocol.control import DemandReport
from tests.support.control_plane.world import build_config

LIGHT_TRAFFIC = {"open_stream_count": 50, "attempt_count": 5, "admitted_count": 5}
STREAM_COUNT = 550 + 50


def get_stream_count(world):
    return world.leader.observer.estimator.demand.stream_count


def start_busy_world(start_world):
    routers = {name: RouterConfig(region="r0", address="", admin_address="") for name in ("router", "light")}
    world = start_world(build_config(policy="risk", routers=routers, max_replicas=40), controller_count=1)
    world.routers["light"] = LIGHT_TRAFFIC
    serve_streams(world, STREAM_COUNT, 90)
    return world


def serve_streams(world, stream_count, duration_s):
    """Return the lowest forecast, in streams."""
    forecasts = []
    for _ in range(duration_s):
        machines = world.list_ready_machines()
        for machine in world.list_running_machines():
            machine.stream_count = stream_count // len(machines) * (machine in machines)
        world.run_for(1)
        if world.leader:
            forecasts.append(100 * world.leader.candidate.summary.needed_replicas)
    return min(forecasts)


@pytest.mark.parametrize("restarts_controller", [False, True])
def test_forecast_stays_while_replicas_serve_a_silent_routers_clients(start_world, restarts_controller):
    world = start_busy_world(start_world)
    del world.routers["router"]
    if restarts_controller:
        world.leader.crash(restart_after_s=1)
    assert serve_streams(world, STREAM_COUNT, 300) >= 0.95 * STREAM_COUNT
    assert get_stream_count(world) <= 1.05 * STREAM_COUNT
    world.routers["router"] = {}
    assert serve_streams(world, STREAM_COUNT, 60) >= 0.95 * STREAM_COUNT


def test_demand_falls_once_a_silent_router_has_no_clients(start_world):
    world = start_busy_world(start_world)
    del world.routers["router"]
    serve_streams(world, STREAM_COUNT, 150)
    serve_streams(world, 40, 40)
    assert get_stream_count(world) == pytest.approx(50)


def test_forecast_stays_while_a_router_and_its_replicas_have_never_reported(start_world):
    """As during an upgrade that changes the link protocol."""
    world = start_busy_world(start_world)
    del world.routers["router"]
    for machine in world.list_machines():
        machine.is_silent = True
    world.leader.crash(restart_after_s=1)
    assert serve_streams(world, 0, 240) >= 0.95 * STREAM_COUNT


@pytest.mark.parametrize(("unreported_count", "expected_share"), [(0, 0.0), (2, 1.0)])
def test_sampling_noise_of_light_traffic_is_not_taken_for_a_silent_routers_clients(
    unreported_count, expected_share
):
    def sample_stream_count():
        return sum(rng.random() < 0.02 for _ in range(100))

    rng, estimator, verdicts = random.Random(1), DemandEstimator(build_config()), []
    estimator.record_report(DemandReport("silent", "r0", 1.0, 0, 0, 0, 0, 0, [], []), 0)
    for second in range(2000):
        estimator.record_report(
            DemandReport("router", "r0", 1.0, sample_stream_count(), 3, 3, 0, 0, [], []), second
        )
        estimator.update(second, open_request_count=sample_stream_count() + unreported_count)
        verdicts.append(estimator.has_unreported_requests)
    assert sum(verdicts) / len(verdicts) == pytest.approx(expected_share, abs=0.03)


@pytest.mark.parametrize(("period_s", "request_count", "stopped_names"), [(15, 1, set()), (1, 3, {"other"})])
def test_short_requests_that_only_replicas_sample_are_no_silent_routers_clients(
    period_s, request_count, stopped_names
):
    estimator = DemandEstimator(build_config(), ["router", "other"])
    for second in range(120):
        count = request_count * (second % period_s == period_s - 1)
        estimator.record_report(DemandReport("router", "r0", 1.0, 0, count, count, 0, 0, [], []), second)
        estimator.update(second, open_request_count=count, stopped_names=stopped_names)
        assert not estimator.has_unreported_requests


def test_two_processes_of_one_router_add_up():
    config = build_config()
    estimator, registry = DemandEstimator(config), RouterRegistry(config)
    old = DemandReport("router", "r0", 1.0, 800, 100, 100, 0, 0, [], [])
    for second in range(400):
        reports = [old]
        if second >= 100:
            count = max(1, 700 - 100 * (second - 100))
            reports = [
                replace(old, open_stream_count=800 - count, instance_id="new"),
                replace(
                    old, open_stream_count=count, attempt_count=0, admitted_count=0, unready_reason="drains"
                ),
            ][: 2 if second < 250 else 1]
        for report in reports:
            estimator.record_report(report, second)
            registry.record_report(report, second)
        estimator.update(second)
        if second >= 90:
            assert estimator.demand.stream_count == pytest.approx(800, rel=0.02)
            assert registry.build_router_statuses(second)["router"].state == "ready"
            assert registry.build_service_traffic(second).reporting_routers == 1


@pytest.mark.parametrize("is_first_report_lost", [False, True])
@pytest.mark.parametrize("first_pause_s", [0, 90])
def test_demand_is_measured_while_routers_pause_for_5_of_every_15_seconds(
    first_pause_s, is_first_report_lost
):
    estimator, admitted_counts, queued_count, estimates = DemandEstimator(build_config()), [], 0, []
    for second in range(first_pause_s + 400):
        queued_count += 60 if second >= first_pause_s else 30
        phase = second % 15 if second >= first_pause_s else None
        count = 0 if phase in range(5) else queued_count
        queued_count -= count
        admitted_counts.append(count)
        if count and not (phase == 5 and is_first_report_lost):
            interval_s, open_count = 6.0 if phase == 5 else 1.0, sum(admitted_counts[-8:])
            report = DemandReport("router", "r0", interval_s, open_count, count, count, 0, 0, [], [])
            estimator.record_report(report, second)
        estimator.update(second)
        estimates.append(estimator.demand and estimator.demand.stream_count)
    assert sum(estimates[-150:]) / 150 == pytest.approx(60 * 8, rel=0.15)


def test_demand_does_not_depend_on_the_controllers_rated_streams(start_world):
    world = start_world(build_config())
    world.change_settings(mode="paused")
    for machine in world.list_machines():
        machine.stream_count = machine.rated_streams = 200
    world.run_for(120)
    assert get_stream_count(world) == pytest.approx(550)


NO_TRAFFIC = {"open_stream_count": 0, "attempt_count": 0, "admitted_count": 0}
EXPIRED = NO_TRAFFIC | {"certificate_error": "expired"}
UNREADY = NO_TRAFFIC | {"unready_reason": "no ready replica is reachable"}


@pytest.mark.parametrize("restarts_controller", [False, True])
@pytest.mark.parametrize(
    ("router", "light"), [(EXPIRED, EXPIRED), (EXPIRED, LIGHT_TRAFFIC), (UNREADY, UNREADY)]
)
def test_forecast_stays_while_clients_cannot_reach_a_router(start_world, router, light, restarts_controller):
    world = start_busy_world(start_world)
    machines = world.list_running_machines()
    world.routers |= {"router": router, "light": light}
    if restarts_controller:
        world.leader.crash(restart_after_s=1)
    stream_count = light["open_stream_count"]
    assert serve_streams(world, stream_count, 1000 if restarts_controller else 200) >= 0.95 * STREAM_COUNT
    world.routers |= {"router": {}, "light": LIGHT_TRAFFIC}
    assert serve_streams(world, STREAM_COUNT, 60) >= 0.95 * STREAM_COUNT
    assert set(machines) <= set(world.list_ready_machines())
    world.routers["router"] = NO_TRAFFIC
    serve_streams(world, 50, 20)
    assert get_stream_count(world) == pytest.approx(50)


def test_demand_falls_while_a_ready_router_can_take_an_unready_ones_clients(start_world):
    world = start_busy_world(start_world)
    world.routers["router"] = UNREADY
    serve_streams(world, 50, 20)
    assert get_stream_count(world) == pytest.approx(50)
