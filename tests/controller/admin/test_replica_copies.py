"""A router that cannot read the control store learns the replicas from a controller that can."""

import asyncio
import time
from types import SimpleNamespace

from spotmesh.config.security import SecurityConfig
from spotmesh.controller.admin.api import create_routes
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.status.history import StatusHistory
from spotmesh.protocol.slots import Offering, SlotRecord
from spotmesh.protocol.status import OperatorSettings
from spotmesh.router.directory import Directory
from spotmesh.runtime.admin import serve_admin
from tests.support.control_plane.world import build_config
from tests.support.etcd import reserve_address


async def test_router_copies_replicas_only_while_the_controller_follows_the_store(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.router.directory.PEER_POLL_INTERVAL_S", 0.01)
    (tmp_path / "token").write_text("0123456789abcdef")
    security, address = SecurityConfig(*[str(tmp_path / "token")] * 3), reserve_address()
    record = SlotRecord(
        slot_id="new",
        offering=Offering("r0", "a", "spot"),
        revision="2",
        state="ready",
        created_at=0,
        address="host:1",
    )
    observer = Observer(build_config(security=security), None, {}, time.time)
    observer.mirror = SimpleNamespace(records={"new": record}, is_current=False, settings=OperatorSettings())
    routes, updates = create_routes(observer, None, None, StatusHistory()), asyncio.Queue()
    directory = Directory(None, updates.put_nowait)
    async with (
        serve_admin(address, security, get_unready_reason=lambda: None, collect_metrics=list, routes=routes),
        asyncio.TaskGroup() as tasks,
    ):
        task = tasks.create_task(directory.follow_controller(address, security))
        await asyncio.sleep(0.2)
        assert not directory.entries and not directory.has_recent_entries
        observer.mirror.is_current = True
        update = await asyncio.wait_for(updates.get(), 30)
        assert [entry.slot_id for entry in update.added] == ["new"]
        assert directory.has_recent_entries
        task.cancel()
