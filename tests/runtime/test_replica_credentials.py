"""Every replica holds the cluster token and a certificate, which must allow only an agent's work."""

import asyncio
import contextlib
import functools
from unittest.mock import MagicMock

import msgspec
import pytest

from spotmesh.agent.links import WorkerLink
from spotmesh.config.security import SecurityConfig
from spotmesh.controller.observation.links import ReportLink
from spotmesh.ledger.claims import ClaimTable
from spotmesh.ledger.session import Session
from spotmesh.protocol.control import AgentReport, DemandReport
from spotmesh.runtime.admin import AdminError, call_admin, serve_admin
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, accept_links, open_link
from tests.support.data_plane import wait_until
from tests.support.etcd import reserve_address


class Dialer(Link):
    decoder = msgspec.msgpack.Decoder()

    def handle_message(self, message):
        pass


@functools.cache
def create_security_configs(directory, kind):
    """Return those of a node, and of a peer with a certificate of the given kind."""
    (token_file := directory / "token").write_text("cluster-token-for-tests")
    authority = create_authority(directory)
    certificates = {
        "node": authority.issue_node_certificate("node", []),
        "replica": authority.issue_replica_certificate("replica"),
    }
    return [
        SecurityConfig(str(token_file), str(token_file), "", certificates[name]) for name in ("node", kind)
    ]


async def is_accepted(directory, link, kind, *messages):
    """Dial link with a certificate of the given kind, and return whether it is open after the messages."""
    address, dialer = reserve_address(), Dialer()
    own, peer = map(load_credentials, create_security_configs(directory, kind))
    dialer.protocol_version = link.protocol_version
    link.max_silent_intervals = 1000
    async with await accept_links(address, own, lambda: link):
        await open_link(address, peer, dialer)
        await wait_until(lambda: link.is_open or link.closed.is_set())
        for message in messages:
            link.handle_message(message)
        is_open = link.is_open
        dialer.close()
        await asyncio.wait_for(link.closed.wait(), 30)
    return is_open


@pytest.mark.parametrize("kind", ["node", "replica"])
@pytest.mark.parametrize(
    "create_link", [lambda: Session(ClaimTable(), MagicMock()), lambda: WorkerLink(MagicMock())]
)
async def test_ledgers_and_agents_refuse_a_replica(tmp_path, create_link, kind):
    assert await is_accepted(tmp_path, create_link(), kind) == (kind == "node")


@pytest.mark.parametrize(
    ("kind", "message_type", "expected"),
    [("node", DemandReport, True), ("replica", AgentReport, True), ("replica", DemandReport, False)],
)
async def test_replica_cannot_report_as_a_router(tmp_path, kind, message_type, expected):
    assert await is_accepted(tmp_path, ReportLink(MagicMock()), kind, MagicMock(message_type)) == expected


@pytest.mark.parametrize("kind", ["node", "replica"])
async def test_replica_on_the_address_of_a_node_is_not_taken_for_it(tmp_path, kind):
    own, peer = create_security_configs(tmp_path, kind)
    address, admin_address, dialer = reserve_address(), reserve_address(), Dialer()
    async with await accept_links(address, load_credentials(peer), Dialer):
        await open_link(address, load_credentials(own), dialer)
        assert dialer.is_open == (kind == "node")
        dialer.close()
    async with serve_admin(admin_address, peer, get_unready_reason=lambda: None, collect_metrics=list):
        with pytest.raises(AdminError, match="mismatch") if kind == "replica" else contextlib.nullcontext():
            await call_admin(admin_address, own, "/metrics", timeout_s=30)


async def test_link_cannot_report_for_two_machines(tmp_path):
    reports = MagicMock(AgentReport), MagicMock(AgentReport)
    assert await is_accepted(tmp_path, ReportLink(MagicMock()), "replica", reports[0], reports[0])
    assert not await is_accepted(tmp_path, ReportLink(MagicMock()), "replica", *reports)
