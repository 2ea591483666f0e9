"""A router sends requests only to a replica that proves the slot whose address it has."""

import asyncio
from unittest.mock import Mock

import pytest

from spotmesh.agent.replica import Replica
from spotmesh.agent.service import Agent
from spotmesh.protocol.slot_credentials import SLOT_ID_MARKER, append_digest
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import open_link
from tests.support.data_plane import FakeMachine, create_config, wait_until
from tests.support.scripted_engine import ScriptedEngine

SLOT_ID = append_digest(f"{0:016x}{SLOT_ID_MARKER}{0:08x}", "issued")


@pytest.mark.parametrize("credential", ["issued", "another slot's", ""])
async def test_replica_at_a_slots_address_needs_its_credential(tmp_path, credential):
    config, machine = create_config(tmp_path), FakeMachine(SLOT_ID)
    replica, owner = Replica(config, machine.identity, ScriptedEngine(), credential), Mock()
    agent_task = asyncio.create_task(Agent(config, machine, replica).run())
    await wait_until(lambda: replica.is_engine_ready)
    owner.bounds = replica.bounds
    link = ReplicaLink(owner, ReplicaEntry(SLOT_ID, "r", machine.address), 0.001)
    await open_link(machine.address, load_credentials(config.security), link)
    await wait_until(lambda: link.is_ready or not link.is_open)
    link.close()
    agent_task.cancel()
    await asyncio.wait([agent_task])
    assert owner.handle_link_ready.called == (credential == "issued")
