"""A replica can report only as the slot that it was launched for."""

import random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from spotmesh.controller.state.keys import SUMMARY_KEY
from spotmesh.controller.state.slot_ids import SlotIds
from spotmesh.protocol.slot_credentials import requires_credential
from tests.support.control_plane.world import build_config


def send_reports(world, reports, duration_s):
    connections = [Mock() for _ in reports]
    for _ in range(2 * duration_s):
        world.run_for(0.5)
        for controller in filter(lambda item: item.is_running, world.controllers.values()):
            for connection, report in zip(connections, reports, strict=True):
                controller.observer.record_agent_report(connection, report)


def change_identity(report, **fields):
    return replace(report, identity=replace(report.identity, **fields))


def restart_without(world, peers):
    world.restart_controllers()
    world.run_for(1.01)
    for controller in world.controllers.values():
        controller.unreachable_peers |= peers


def count_ready_replicas(world):
    return {controller.get_status().ready_replicas for controller in world.controllers.values()}


@pytest.mark.parametrize("loses_store", [False, True])
@pytest.mark.parametrize("credential", ["own", "none"])
def test_replica_cannot_report_as_another(start_world, credential, loses_store):
    world = start_world(build_config(2, 2))
    own, other = world.list_machines()
    if loses_store:
        world.store.restore({})
        world.restart_controllers()
    report = replace(other.build_report(world.now), state="draining", address="own:1")
    send_reports(world, [replace(report, slot_credential=own.slot_credential * (credential == "own"))], 15)
    assert world.list_ready_machines() == [own, other]
    assert "own:1" not in {record.address for record in world.read_records()}


@pytest.mark.parametrize("kind", ["own key", "no credential", "own slot"])
def test_invented_replica_is_not_counted_without_records_and_listings(start_world, kind):
    world = start_world(build_config(2, 2))
    restart_without(world, {"store", "r0", "r1"})
    world.run_for(3)
    report = change_identity(world.list_machines()[0].build_report(world.now), machine_id="invented")
    if kind != "own slot":
        slot_ids = SlotIds(world.cluster_token, "guessed admin token")
        slot_id = slot_ids.generate_id(random.Random(1), has_credential=kind == "own key")
        report = replace(report, slot_credential=slot_ids.derive_credential(slot_id))
        report = change_identity(report, slot_id=slot_id)
    send_reports(world, [report], 5)
    assert count_ready_replicas(world) == {2}


def test_replica_cannot_have_another_machine_terminated_as_its_clone(start_world):
    world = start_world(build_config(2, 1))
    own, other = world.list_machines()
    world.markets["r0"].filter_listing = lambda machines: []
    world.restart_controllers()
    send_reports(
        world, [change_identity(own.build_report(world.now), machine_id=other.identity.machine_id)], 15
    )
    assert other.is_running


@pytest.mark.xfail(reason="known-4: a credential proves no machine ID", raises=AssertionError, strict=True)
def test_replica_cannot_claim_another_machine_id_without_records_and_listings(start_world):
    world = start_world(build_config(2, 1))
    own, other = world.list_machines()
    own.is_silent = other.is_silent = True
    world.store.restore({})
    world.timeout_rates["list"] = 1
    world.restart_controllers()
    report = change_identity(own.build_report(world.now), machine_id=other.identity.machine_id)
    send_reports(world, [report], 15)
    claimed_ids = {record.slot_id: record.machine_id for record in world.read_records()}
    assert claimed_ids.get(own.identity.slot_id) != other.identity.machine_id


@pytest.mark.parametrize("loses_store", [False, True])
def test_fleet_outlives_a_change_of_the_admin_token(start_world, loses_store):
    world = start_world(build_config(2, 2))
    machines, world.admin_token = world.list_machines(), "new admin token"
    if loses_store:
        world.store.restore({})
    world.restart_controllers()
    world.run_for(60)
    assert world.list_machines() == machines and world.is_converged()
    assert count_ready_replicas(world) == {2}


def start_fleet_without_credentials(start_world, monkeypatch):
    """As 0.3.0 leaves it: its slot IDs have no digest, and its image sends no credential."""
    with monkeypatch.context() as patch:
        generate_id = SlotIds.generate_id
        patch.setattr(
            SlotIds, "generate_id", lambda ids, rng, **_: generate_id(ids, rng, has_credential=False)
        )
        world = start_world(build_config(2, 2))
    for market in world.markets.values():
        market.passes_credentials = False
    world.restart_controllers()
    world.run_for(10)
    return world


def test_earlier_image_keeps_serving_until_a_rollout_introduces_credentials(start_world, monkeypatch):
    world = start_fleet_without_credentials(start_world, monkeypatch)
    for machine in world.list_machines():
        world.markets[machine.identity.offering.region].reclaim_machine(machine, 0)
    world.run_for(60)
    assert world.is_converged() and count_ready_replicas(world) == {2}
    warning = "2 replicas of revision 1 have no slot credential; roll out a new revision"
    assert world.leader.get_status().warnings == [warning]
    for market in world.markets.values():
        market.passes_credentials = True
    world.change_settings(revision="2")
    world.run_until(lambda: world.leader.get_status().replicas_by_revision == {"2": 2}, 120)
    assert all(requires_credential(record.slot_id) for record in world.read_records())
    assert not world.leader.get_status().warnings


def test_rollout_with_the_earlier_image_is_explained_and_ends_no_replica(start_world, monkeypatch):
    world = start_fleet_without_credentials(start_world, monkeypatch)
    machines = world.list_machines()
    world.change_settings(revision="2")
    world.run_for(200)
    assert set(machines) <= set(world.list_ready_machines())
    assert "slots of revision 2 lack the slot's credential" in " ".join(world.leader.get_status().warnings)


@pytest.mark.parametrize("is_summary_upgraded", [False, True])
def test_earlier_image_starts_again_after_a_teardown(start_world, monkeypatch, is_summary_upgraded):
    world = start_fleet_without_credentials(start_world, monkeypatch)
    world.change_settings(mode="teardown")
    world.run_for(30)
    world.restart_controllers(after_s=3)
    world.run_for(1)
    if not is_summary_upgraded:
        world.store.values[SUMMARY_KEY] = b'{"decisions": [{"time": 0, "action": "lead", "reason": ""}]}'
    world.run_for(20)
    world.change_settings(mode="running")
    world.run_until(lambda: world.leader.get_status().ready_replicas == 2, 60)
