"""A controller's /status, its history and `spotmesh status` give one view, over real admin endpoints."""

import asyncio
import contextlib

import msgspec
import pytest
from aiohttp import web
from msgspec.structs import replace

from spotmesh.config.controller import ControllerConfig
from spotmesh.config.router import RouterConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.controller.admin import client
from spotmesh.controller.admin.api import create_routes
from spotmesh.controller.admin.metrics import collect_metrics
from spotmesh.controller.admin.status_merger import StatusMerger
from spotmesh.controller.status.history import StatusHistory
from spotmesh.protocol.status import RouterStatus, ServiceStatus, TrafficStatus
from spotmesh.runtime.admin import call_admin, serve_admin
from tests.support.control_plane.world import build_config
from tests.support.etcd import reserve_address

REFUSING_ROUTER = {
    "health": "degraded",
    "reasons": [],
    "ready_replicas": 0,
    "ready_regions": 0,
    "router": RouterStatus(
        region="r0",
        state="ready",
        traffic=TrafficStatus(
            attempts_per_s=55, refusals_per_s=55, refused_share=1, refusals_by_cause={"no_replicas": 55}
        ),
    ),
}


@pytest.fixture
def world(start_world, tmp_path, monkeypatch):
    """Router `far` has never reported. No query ends by a timeout."""
    for name in ("STATUS_TIMEOUT_S", "CONTROLLER_TIMEOUT_S", "SILENT_ROUTER_TIMEOUT_S"):
        monkeypatch.setattr(client, name, 60)
    (token_file := tmp_path / "token").write_text("admin-token-for-tests")
    return start_world(
        build_config(
            security=SecurityConfig(*[str(token_file)] * 3),
            routers={
                name: RouterConfig(region="r0", address="", admin_address=reserve_address())
                for name in ("router", "far")
            },
            controllers={f"controller-{index}": ControllerConfig("", reserve_address()) for index in (0, 1)},
        )
    )


def get_standby(world):
    return next(item for item in world.controllers.values() if item is not world.leader)


async def serve_far_router(_):
    return web.Response(body=msgspec.json.encode(REFUSING_ROUTER))


async def reset_connection(request):
    request.transport.abort()
    return web.Response()


def fetch_statuses(world, far_handler, controllers=None):
    """Return /status of each of `controllers`, which alone listen, and last the command's status."""
    config = world.config

    def serve(address, routes):
        options = {"get_unready_reason": lambda: None, "collect_metrics": list, "routes": routes}
        return serve_admin(address, config.security, **options)

    async def fetch_all():
        async with contextlib.AsyncExitStack() as stack:
            if far_handler:
                routes = [web.get("/status", far_handler)]
                await stack.enter_async_context(serve(config.routers["far"].admin_address, routes))
            addresses = []
            for controller in controllers or world.controllers.values():
                merger = StatusMerger(controller.observer, controller.get_status)
                routes = create_routes(controller.observer, None, merger, StatusHistory())
                addresses.append(config.controllers[controller.name].admin_address)
                await stack.enter_async_context(serve(addresses[-1], routes))
            bodies = [await call_admin(item, config.security, "/status", timeout_s=60) for item in addresses]
            statuses = [msgspec.json.decode(body, type=ServiceStatus) for body in bodies]
            return [*statuses, await client.fetch_status(config)]

    return asyncio.run(fetch_all())


def test_every_view_has_the_refusals_of_a_router_that_reports_to_no_controller(world):
    statuses = fetch_statuses(world, serve_far_router)
    for status in statuses:
        assert (status.health, status.traffic.refused_share) == ("degraded", pytest.approx(0.5))
        assert replace(status, source="leader", source_name=world.leader.name) == statuses[-1]
    assert [status.source_name for status in statuses[:-1]] == list(world.controllers)
    assert sorted(status.source for status in statuses[:-1]) == ["leader", "standby"]


def test_router_that_nobody_reaches_degrades_every_view(world):
    for status in fetch_statuses(world, reset_connection):
        assert status.health == "degraded"
        assert status.reasons == ["no answer from router far, which may be refusing clients"]


def test_stopped_router_is_a_warning(world):
    for status in fetch_statuses(world, None):
        assert (status.health, status.warnings) == ("healthy", ["no report from router far"])
        assert status.routers["far"].is_stopped


def test_command_that_reaches_no_router_learns_from_a_controller_that_one_is_stopped(world):
    world.leader.observer.routers.stopped_names = {"far"}
    status = client.merge_statuses([world.leader.get_status()], world.config.routers, set())
    assert status.health == "healthy"


def test_router_behind_a_rejecting_firewall_degrades_every_view_while_replicas_serve_it(world):
    for machine in world.list_machines():
        machine.stream_count = 200
    world.run_for(35)
    for status in fetch_statuses(world, None):
        assert status.reasons == ["replicas serve requests that no router reports; no answer from router far"]


def test_controller_that_is_cut_off_from_the_replicas_shows_the_leaders_figures(world):
    standby = get_standby(world)
    standby.unreachable_peers.add("agents")
    world.run_for(5)
    assert standby.get_status().ready_replicas == 0
    for status in fetch_statuses(world, None):
        assert (status.health, status.ready_replicas, status.silent_controllers) == ("healthy", 6, [])


def test_controller_that_is_cut_off_from_the_leader_too_names_it(world):
    standby = get_standby(world)
    standby.unreachable_peers.add("agents")
    world.run_for(5)
    for status in fetch_statuses(world, None, [standby]):
        assert (status.health, status.silent_controllers) == ("degraded", [world.leader.name])


def test_traffic_is_unknown_only_beside_a_router_that_may_have_clients(world):
    for handler, expected_groups in [(reset_connection, ["traffic"]), (serve_far_router, []), (None, [])]:
        assert [status.unknown_figures for status in fetch_statuses(world, handler)] == [expected_groups] * 3


@pytest.mark.parametrize("peers", [{"agents"}, {"agents", "routers", "store"}])
def test_controllers_that_are_cut_off_do_not_report_0_ready_replicas(world, peers):
    for controller in world.controllers.values():
        controller.unreachable_peers |= peers
    world.run_for(6)
    history = StatusHistory()
    for status in fetch_statuses(world, reset_connection):
        assert "replicas" in status.unknown_figures
        assert status.reasons[0].startswith("the floor cannot be confirmed")
        assert not any(
            item.startswith(("no router can serve", "no replica is ready")) for item in status.reasons
        )
        history.add_status(status)
    assert all("replicas" in sample.unknown_figures for sample in history.list_samples(0))
    metrics = collect_metrics(controller.get_status(), None, controller.candidate.counters, True)
    assert "spotmesh_controller_ready_replicas" not in [metric.name for metric in metrics]


def test_lost_fleet_counts_as_0_once_a_router_confirms_it(world):
    world.change_settings(mode="paused")
    for market in world.markets.values():
        for machine in market.machines:
            machine.is_silent = True
            market.end_machine(machine, "crashed")
    world.run_for(4)
    for status in fetch_statuses(world, None):
        assert (status.unknown_figures, status.reasons) == ([], ["no replica is ready"])


def test_cost_is_unknown_while_the_figures_come_from_a_router(world):
    body = msgspec.json.encode(REFUSING_ROUTER)
    status = client.merge_statuses([client._convert_router_status(world.config, "far", body)], {}, set())
    assert status.unknown_figures == ["slots"]
