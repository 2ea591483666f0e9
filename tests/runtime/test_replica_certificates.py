"""A renewal reaches a static host's agent and etcd, and the expiry alert covers replicas."""

import asyncio
import contextlib
import shutil
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import astuple, replace

from spotmesh.agent.replica import Replica
from spotmesh.agent.service import Agent
from spotmesh.controller.admin.metrics import build_replica_expiry_metric
from spotmesh.controller.observation.agents import AgentRegistry
from spotmesh.providers.base import LaunchRequest
from spotmesh.providers.static.client import StaticProvider
from spotmesh.providers.static.host import serve_host
from spotmesh.providers.static.options import HostConfig
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.runtime.reload import reload_certificates
from spotmesh.store.member.certificate_copies import CertificateCopies
from tests.support.clouds.static import StaticCloud
from tests.support.data_plane import FakeMachine, create_config, wait_until
from tests.support.etcd import reserve_address
from tests.support.scripted_engine import ScriptedEngine

AGENT_SCRIPT = """
import asyncio, pathlib, sys
from spotmesh.runtime.process import run_process

run_process(lambda: asyncio.sleep(600), reload=pathlib.Path(sys.argv[1]).touch)
"""


@pytest.fixture
def authority(tmp_path):
    return create_authority(tmp_path / "ca")


@pytest.fixture
def config(tmp_path, authority):
    config = create_config(tmp_path)
    return replace(config, security=replace(config.security, tls=authority.issue_node_certificate("old", [])))


def create_agent(config):
    machine = FakeMachine("slot")
    return Agent(config, machine, Replica(config, machine.identity, ScriptedEngine()))


async def test_host_forwards_a_reload_to_an_agent_that_is_still_starting(tmp_path, config):
    host, credentials = HostConfig(reserve_address(), "rack"), load_credentials(config.security)
    command = [sys.executable, "-c", AGENT_SCRIPT, str(tmp_path / "reloaded")]
    task = asyncio.create_task(serve_host(host, credentials, command, config.security.tls))
    provider = StaticProvider({"host": host}, credentials)
    try:
        async with asyncio.timeout(60):
            while (await provider.check_cloud([]))[0].outcome != "ok":
                await asyncio.sleep(0.01)
        await provider.launch_machine(LaunchRequest("slot", StaticCloud.offerings[0], "1"))
        reload_certificates()
        await wait_until((tmp_path / "reloaded").exists, 60)
    finally:
        task.cancel()
        await asyncio.wait([task])


def test_etcd_reads_only_files_that_a_reload_has_accepted(config, authority, caplog):
    tls, new = config.security.tls, authority.issue_node_certificate("new", [])
    copies = CertificateCopies(load_certificate(tls))
    old_content = Path(copies.key_pair.path).read_bytes()
    shutil.copy(new.certificate_file, tls.certificate_file)
    reload_certificates()
    assert Path(copies.key_pair.path).read_bytes() == old_content
    shutil.copy(new.key_file, tls.key_file)
    reload_certificates()
    new_contents = [Path(path).read_bytes() for path in astuple(new)[:2]]
    assert Path(copies.key_pair.path).read_bytes() == b"\n".join(new_contents)
    assert "restarts" not in caplog.text
    Path(tls.ca_file).write_text(Path(tls.ca_file).read_text() * 2)
    reload_certificates()
    assert "reaches etcd only when this member restarts" in caplog.text


async def test_controller_exports_the_expiry_that_an_agent_reports(config):
    registry = AgentRegistry(lambda: 0.0, lambda: None)
    registry.record_report(object(), create_agent(config)._build_report())
    (sample,) = build_replica_expiry_metric(registry.agents.values(), 0.0).samples
    assert (sample.value - time.time()) / 86400 == pytest.approx(825, abs=1)


async def test_agent_without_an_admin_token_serves_only_its_probes(config):
    address, security = reserve_address(), replace(config.security, admin_token_file="/nonexistent")
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(
            create_agent(replace(config, security=security))._serve_admin(address)
        )
        assert await call_admin(address, config.security, "/healthz", timeout_s=30) == b"alive\n"
        with pytest.raises(AdminError, match="Send the admin token"):
            await call_admin(address, config.security, "/metrics", timeout_s=30)
