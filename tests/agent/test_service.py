import asyncio
import contextlib
import json
import os
import time

import msgspec
import pytest

from spotmesh.agent import service
from spotmesh.agent.replica import Replica
from spotmesh.agent.session import WorkerSession
from spotmesh.protocol.control import AgentReport, SettingsBackup, SlotDirective
from spotmesh.protocol.frames import Start
from spotmesh.protocol.load import Workload
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, accept_links
from tests.support.data_plane import FakeMachine, create_config, wait_until
from tests.support.etcd import reserve_address
from tests.support.scripted_engine import ScriptedEngine


class ControllerEnd(Link):
    decoder = msgspec.msgpack.Decoder(AgentReport)
    report = None

    def handle_message(self, message):
        self.report = message


@contextlib.asynccontextmanager
async def start_agent(tmp_path):
    address, controller, machine = reserve_address(), ControllerEnd(), FakeMachine("slot")
    config = create_config(tmp_path, controllers={"c": {"address": address, "admin_address": address}})
    server = await accept_links(address, load_credentials(config.security), lambda: controller)
    task = asyncio.create_task(service.serve_agent(config, machine, ScriptedEngine()))
    try:
        await wait_until(lambda: controller.report and controller.report.state == "ready")
        server.close()
        yield controller, machine
    finally:
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_only_an_unconfirmed_agent_terminates_its_machine(tmp_path, monkeypatch, is_confirmed):
    loop, backup = asyncio.get_running_loop(), SettingsBackup(1, b"", b"")
    async with start_agent(tmp_path) as (controller, machine):
        if is_confirmed:
            controller.send(SlotDirective(is_draining=False, settings_backup=backup))
            await wait_until(lambda: controller.report.settings_backup == backup)
        controller.close()
        monkeypatch.setattr(loop, "time", lambda: time.monotonic() + service.CONFIRMATION_TIMEOUT_S)
        # The first sleep may end in the iteration in which the agent's timeout expires.
        for _ in range(2):
            await asyncio.sleep(0.1)
        assert machine.is_terminated != is_confirmed


async def test_agent_terminates_a_machine_that_outlives_its_slot(tmp_path, monkeypatch):
    async with start_agent(tmp_path) as (controller, machine):
        controller.send(SlotDirective(is_draining=True))
        await wait_until(lambda: controller.report.state == "draining")
        monkeypatch.setattr(service, "CONFIRMATION_TIMEOUT_S", 0)
        await asyncio.sleep(0.1)
        assert not machine.is_terminated
        controller.send(SlotDirective(is_draining=True, slot_state="terminating"))
        await wait_until(lambda: machine.is_terminated)


async def test_notice_and_drain_reach_the_controller(tmp_path):
    async with start_agent(tmp_path) as (controller, machine):
        machine.notice.set_result(30)
        await wait_until(lambda: controller.report.notice_remaining_s)
        assert controller.report.state == "ready"
        controller.send(SlotDirective(is_draining=True))
        await wait_until(lambda: controller.report.state == "draining")
        assert controller.report.address == machine.address


@pytest.mark.parametrize(("is_draining", "has_stream"), [(True, True), (True, False), (False, True)])
async def test_draining_agent_reports_a_stream_while_its_worker_may_redial(tmp_path, is_draining, has_stream):
    config, machine = create_config(tmp_path, limits={"stall_timeout_s": 3}), FakeMachine("slot")
    replica = Replica(config, machine.identity, ScriptedEngine())
    replica.is_engine_ready, replica.is_draining = True, is_draining
    agent, session = service.Agent(config, machine, replica), WorkerSession(replica, lambda frame: None)
    if has_stream:
        body = json.dumps({"model": "coder", "prompt": "a", "max_tokens": 100}).encode()
        session.start_stream(Start(0, "id", "completions", body, Workload(1, "committed"), "id", 0))
    session.close()
    assert agent._build_report().stream_count == (is_draining and has_stream)
    replica.streams_lost_at -= 3
    assert agent._build_report().stream_count == 0


async def test_slot_credential_reaches_the_controller_and_leaves_the_environment(tmp_path, monkeypatch):
    monkeypatch.setenv(service.SLOT_CREDENTIAL_VARIABLE, "credential")
    async with start_agent(tmp_path) as (controller, _):
        assert controller.report.slot_credential == "credential"
        assert service.SLOT_CREDENTIAL_VARIABLE not in os.environ


async def test_notice_that_arrives_with_the_shutdown_is_reported_before_the_drain(tmp_path):
    async def read_notice():
        return 30

    reports = []
    async with start_agent(tmp_path) as (controller, machine):
        controller.handle_message = reports.append
        # As with a provider that polls, only a new call sees the notice in time.
        machine.wait_for_notice = read_notice
    await wait_until(lambda: any(report.state == "draining" for report in reports))
    assert all(report.notice_remaining_s for report in reports if report.state == "draining")
