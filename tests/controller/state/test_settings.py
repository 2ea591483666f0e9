"""A confirmed command survives the loss of the store, and no earlier command undoes it."""

import asyncio
import contextlib
import functools
import time
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from spotmesh.config.controller import ControllerConfig
from spotmesh.config.security import SecurityConfig
from spotmesh.controller.admin import client
from spotmesh.controller.admin.api import create_routes
from spotmesh.controller.observation.observer import Observer
from spotmesh.controller.state.keys import SETTINGS_KEY, SUMMARY_KEY
from spotmesh.controller.state.settings import apply_change
from spotmesh.controller.state.settings_backup import SettingsSigner
from spotmesh.controller.status.history import StatusHistory
from spotmesh.protocol.settings import merge_settings
from spotmesh.protocol.status import OperatorSettings, SettingsChange
from spotmesh.runtime.admin import AdminError, call_admin, serve_admin
from spotmesh.store.applied_config import AppliedSettings
from spotmesh.store.base import Put, StoreUnavailableError
from tests.support.control_plane.store import FakeStore
from tests.support.control_plane.world import build_config
from tests.support.etcd import reserve_address

CHANGES = st.sampled_from(
    [
        SettingsChange(**{field: value})
        for field, values in {
            "mode": ("running", "paused"),
            "revision": ("1", "2"),
            "cordon_region": ("r0", "r1"),
            "uncordon_region": ("r0", "r1"),
        }.items()
        for value in values
    ]
)


def get_values(settings):
    return settings.mode, settings.cordoned_regions, settings.revision


def read_stored_values(store):
    return get_values(msgspec.json.decode(store.values[SETTINGS_KEY], type=OperatorSettings))


def start_steered_world(start_world):
    world = start_world(build_config())
    world.change_settings(cordon_region="r0")
    world.change_settings(revision="2")
    world.run_until(lambda: {record.revision for record in world.read_records()} == {"2"}, 600)
    world.run_until(world.is_converged, 60)
    return world


def test_restarted_leader_learns_the_settings_from_a_standby_before_it_plans(start_world):
    world = start_steered_world(start_world)
    machine_count, leader = len(world.list_machines()), world.leader
    [standby] = set(world.controllers.values()) - {leader}
    standby.unreachable_peers.add("store")
    leader.crash(restart_after_s=1)
    world.store.restore({})
    world.run_for(30)
    assert read_stored_values(world.store) == ("running", ("r0",), "2")
    assert len(world.list_machines()) == machine_count


def test_commands_from_before_and_after_a_store_loss_are_merged(start_world):
    world = start_steered_world(start_world)
    leader = world.leader
    [standby] = set(world.controllers.values()) - {leader}
    standby.pause(20)
    leader.crash(restart_after_s=1)
    world.store.restore({})
    for machine in world.list_machines():
        machine.is_silent = True
    world.run_for(10)
    world.change_settings(revision="3")
    world.run_for(15)
    assert read_stored_values(world.store) == ("running", ("r0",), "3")
    world.leader.crash()
    world.run_for(10)
    assert get_values(world.leader.get_status().settings) == ("running", ("r0",), "3")


@pytest.mark.parametrize("backup", [{}, {SETTINGS_KEY: b'{"mode":"teardown","revision":"1","version":3}'}])
def test_agents_restore_the_settings_after_the_loss_of_the_store_and_all_controllers(start_world, backup):
    world = start_steered_world(start_world)
    world.change_settings(mode="paused")
    world.run_for(2)
    machine_count = len(world.list_machines())
    for controller in world.controllers.values():
        controller.crash(restart_after_s=1)
    ready_machines = world.list_ready_machines()
    records = {key: value for key, value in world.store.values.items() if backup and key.startswith("slots/")}
    world.store.restore(backup | records)
    world.run_for(30)
    assert world.list_ready_machines() == ready_machines
    assert read_stored_values(world.store) == ("paused", ("r0",), "2")
    assert len(world.list_machines()) == machine_count


def test_settings_backup_with_another_signature_is_ignored(start_world):
    world = start_world(build_config())
    signer = SettingsSigner(world.config.name, "another token")
    world.list_machines()[0].settings_backup = signer.sign_settings(
        OperatorSettings("teardown", version=9), AppliedSettings()
    )
    world.run_for(5)
    assert world.leader.get_status().settings.mode == "running"


@pytest.mark.parametrize("key", [SETTINGS_KEY, SUMMARY_KEY])
def test_damaged_value_is_rebuilt(start_world, key):
    world = start_world(build_config())
    world.change_settings(mode="paused")
    world.leader.crash(restart_after_s=1)
    world.store.commit([], [Put(key, b"\xff{")])
    world.run_for(15)
    assert world.leader.get_status().settings.mode == read_stored_values(world.store)[0] == "paused"


@given(st.lists(st.tuples(st.booleans(), CHANGES), max_size=8), st.booleans())
def test_merge_of_two_histories_equals_their_commands_in_order(commands, has_legacy_start):
    config = build_config()
    expected = OperatorSettings("paused", ("r0",), "2", 7) if has_legacy_start else OperatorSettings()
    copies = [expected, OperatorSettings()]
    for index, change in commands:
        copies[index] = apply_change(config, copies[index], change)
        expected = apply_change(config, expected, change)
    merged = merge_settings(*copies)
    assert get_values(merged) == get_values(merge_settings(*reversed(copies))) == get_values(expected)
    assert functools.reduce(merge_settings, copies, merged) == merged


def test_command_of_a_controller_without_field_versions_applies():
    settings = apply_change(build_config(), OperatorSettings(), SettingsChange(cordon_region="r0"))
    uncordoned = OperatorSettings(version=settings.version + 1)
    assert merge_settings(settings, uncordoned).cordoned_regions == ()


def test_unconfigured_region_can_be_cordoned_while_it_has_records():
    change = SettingsChange(cordon_region="removed")
    settings = apply_change(build_config(), OperatorSettings(), change, recorded_regions={"removed"})
    assert settings.cordoned_regions == ("removed",)


class DelayedStore:
    """One controller's client of a FakeStore, with hooks around its calls."""

    def __init__(self, store):
        self.before_read = self.before_commit = self.after_commit = functools.partial(asyncio.sleep, 0)
        self._store = store

    async def read_range(self, start_key, end_key, limit=0):
        await self.before_read()
        return self._store.read_range(start_key, end_key)

    async def commit(self, compares, writes):
        await self.before_commit()
        revision = self._store.commit(compares, writes)
        await self.after_commit()
        return revision


@pytest.fixture
async def service(tmp_path):
    """The admin endpoints of two controllers."""
    (tmp_path / "token").write_text("0123456789abcdef")
    config = build_config(
        security=SecurityConfig(*[str(tmp_path / "token")] * 3),
        controllers={name: ControllerConfig(address="", admin_address=reserve_address()) for name in "ab"},
    )
    store = FakeStore(time.time, None)
    clients = {name: DelayedStore(store) for name in config.controllers}
    async with contextlib.AsyncExitStack() as stack:
        for name, controller in config.controllers.items():
            observer = Observer(config, clients[name], {}, time.time)
            await stack.enter_async_context(
                serve_admin(
                    controller.admin_address,
                    config.security,
                    get_unready_reason=lambda: None,
                    collect_metrics=list,
                    routes=create_routes(observer, clients[name], None, StatusHistory()),
                )
            )

        async def run_command(names, **fields):
            controllers = {name: config.controllers[name] for name in names}
            return await client.change_settings(
                replace(config, controllers=controllers), SettingsChange(**fields)
            )

        yield SimpleNamespace(config=config, store=store, clients=clients, run_command=run_command)


@pytest.mark.parametrize("names", ["ab", "a"])
async def test_delayed_copy_of_a_command_does_not_undo_a_later_command(service, monkeypatch, names):
    delayed_calls = []

    async def delay_first_post(*arguments, **options):
        if options.get("method") == "POST" and not delayed_calls:
            delayed_calls.append(call_admin(*arguments, **options))
            raise AdminError("timeout")
        return await call_admin(*arguments, **options)

    monkeypatch.setattr(client, "call_admin", delay_first_post)
    with contextlib.nullcontext() if "b" in names else pytest.raises(AdminError):
        await service.run_command(names, mode="teardown")
    await service.run_command("b", mode="running")
    with pytest.raises(AdminError, match="another command set mode"):
        await delayed_calls[0]
    assert read_stored_values(service.store)[0] == "running"


async def test_retry_of_an_applied_command_does_not_undo_a_later_command(service):
    async def lose_reply():
        await service.run_command("b", revision="1")
        raise StoreUnavailableError("timeout")

    service.clients["a"].after_commit = lose_reply
    with pytest.raises(AdminError, match="another command set revision"):
        await service.run_command("ab", revision="2")
    assert read_stored_values(service.store)[2] == "1"


async def test_concurrent_commands_both_succeed(service):
    changes = [{"revision": "1", "mode": "paused"}]

    async def run_other_command():
        if changes:
            await service.run_command("b", **changes.pop())

    service.clients["a"].before_commit = run_other_command
    await service.run_command("a", revision="2")
    assert read_stored_values(service.store) == ("paused", (), "2")


async def test_unconditional_request_has_no_effect_after_its_sender_timed_out(service):
    resumed, config = asyncio.Event(), service.config
    service.clients["a"].before_read = resumed.wait
    with pytest.raises(AdminError):
        address, body = config.controllers["a"].admin_address, {"revision": "2"}
        await call_admin(address, config.security, "/settings", method="POST", json=body, timeout_s=0.2)
    await service.run_command("b", revision="1")
    resumed.set()
    await service.run_command("a", mode="paused")
    assert read_stored_values(service.store) == ("paused", (), "1")
