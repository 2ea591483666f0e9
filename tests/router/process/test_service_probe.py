"""The probe by which a router stays in the chart's Service, to refuse requests while no replica is ready."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from spotmesh.protocol.control import NO_REPLICA_REASON
from spotmesh.router.process.supervisor import Supervisor, serve_router
from spotmesh.router.telemetry.summary import DRAINING_REASON, STARTING_REASON
from spotmesh.runtime.admin import AdminError, call_admin
from tests.support.data_plane import create_config


async def test_router_of_an_empty_fleet_passes_only_the_service_probe(tmp_path):
    config = create_config(tmp_path, router={"worker_count": 1})

    async def fetch_probe(path):
        try:
            return (await call_admin(config.routers["router"].admin_address, config.security, path)).decode()
        except AdminError as error:
            return str(error)

    router = asyncio.create_task(serve_router(config, "router"))
    try:
        async with asyncio.timeout(60):
            while await fetch_probe("/readyz?service") != "ready\n":
                await asyncio.sleep(0.1)
            while NO_REPLICA_REASON not in await fetch_probe("/readyz"):
                await asyncio.sleep(0.1)
    finally:
        router.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await router


@pytest.mark.parametrize(
    ("reason", "is_current", "entries", "expected"),
    [
        (NO_REPLICA_REASON, True, {}, True),
        (NO_REPLICA_REASON, True, {"slot": object()}, False),
        (NO_REPLICA_REASON, False, {}, False),
        (DRAINING_REASON, True, {}, False),
        (STARTING_REASON, True, {}, False),
    ],
)
def test_only_a_fleet_that_is_known_to_be_empty_is_a_service_outage(reason, is_current, entries, expected):
    supervisor = SimpleNamespace(_directory=SimpleNamespace(is_current=is_current, entries=entries))
    assert Supervisor._is_service_outage(supervisor, reason) == expected
