"""`spotmesh status` reports what clients get, whichever processes are linked to each other."""

import asyncio

import msgspec
import pytest

from spotmesh.config.controller import ControllerConfig
from spotmesh.config.router import RouterConfig
from spotmesh.controller.admin import client
from spotmesh.protocol.status import TrafficStatus
from spotmesh.router.telemetry.summary import RouterSummary
from spotmesh.runtime.admin import AdminError
from tests.support.control_plane.world import build_config

CONFIG = build_config(
    12,
    routers={name: RouterConfig(region="r0", address="", admin_address=name) for name in ("router", "busy")},
    controllers={name: ControllerConfig(address="", admin_address=name) for name in ("leader", "standby")},
)
HEALTHY_ROUTER = {"health": "healthy", "reasons": [], "ready_replicas": 12, "ready_regions": 3}


def fetch_status(monkeypatch, replies):
    """`replies` are by process name, and arrive in their order."""

    async def call_admin(address, *_, **__):
        if address not in replies:
            raise AdminError("connection refused")
        await asyncio.sleep(0.002 * list(replies).index(address))
        return msgspec.json.encode(replies[address])

    monkeypatch.setattr(client, "call_admin", call_admin)
    for name in ("STATUS_TIMEOUT_S", "CONTROLLER_TIMEOUT_S", "SILENT_ROUTER_TIMEOUT_S"):
        monkeypatch.setattr(client, name, 60, raising=False)
    return asyncio.run(client.fetch_status(CONFIG))


@pytest.mark.parametrize("names", [("leader", "standby"), ("leader", "busy"), ("router", "busy")])
def test_refusals_of_a_router_that_the_leader_lacks_degrade_the_status(start_world, monkeypatch, names):
    world = start_world(CONFIG)
    world.leader.unreachable_peers.add("busy")
    world.routers["busy"] = {"refused_count": 230, "refusal_counts": {"over_capacity": 230}}
    world.run_for(3)
    replies = {status.source: status for status in (item.get_status() for item in world.controllers.values())}
    assert replies["leader"].health == "healthy"
    replies |= {name: HEALTHY_ROUTER | {"router": item} for name, item in replies["standby"].routers.items()}
    status = fetch_status(monkeypatch, {name: replies[name] for name in names})
    assert (status.health, status.traffic.refused_share) == ("degraded", pytest.approx(0.5))
    assert "50.0% of attempts refused, on router busy" in status.reasons[0]


def test_router_that_refuses_is_degraded_by_its_own_account():
    traffic = TrafficStatus(attempts_per_s=4, refused_share=0.75, refusals_by_cause={"over_capacity": 3})
    reasons = RouterSummary(CONFIG, "busy", []).get_degraded_reasons(traffic)
    assert "router busy refused 75.0% of its attempts: over_capacity 3.0/s" in reasons
