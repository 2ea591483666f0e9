"""Conditions of containers and init scripts."""

import contextlib
import socket
import subprocess
import sys

import pytest

from spotmesh.config.base import ConfigError, split_address
from spotmesh.router.process.siblings import bind_socket
from spotmesh.runtime.admin import call_admin, serve_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, accept_links
from spotmesh.store.member.process import EtcdProcess
from tests.support.data_plane import create_config, wait_until
from tests.support.etcd import reserve_address

MAIN_TEMPLATE = """
import asyncio, os, signal, subprocess, sys
from spotmesh.cli import main
from spotmesh.runtime.process import run_process

async def serve():
    {statements}

main.create_app = lambda: lambda prog_name: run_process(serve)
main.main()
"""
EARLY_SIGHUP_SCRIPT = """
import os, signal
from spotmesh.cli import main, roles

roles.read_config = lambda _: signal.raise_signal(signal.SIGHUP) or os._exit(7)
main.main()
"""
ORPHAN_STATEMENTS = """
    orphan_pid = int(subprocess.check_output("sleep 0.1 > /dev/null & echo $!", shell=True))
    try:
        async with asyncio.timeout(20):
            while True:
                os.kill(orphan_pid, 0)
                await asyncio.sleep(0.02)
    except ProcessLookupError:
        os.kill(1, signal.SIGTERM)
    try:
        await asyncio.sleep(20)
    except asyncio.CancelledError:
        os._exit(7)
"""


def test_pid_1_reaps_orphans_forwards_signals_and_keeps_the_exit_code():
    prefix = ["unshare", "--map-root-user", "--pid", "--fork"]
    if subprocess.run([*prefix, "true"]).returncode:
        pytest.skip("this machine does not allow a PID namespace")
    script = MAIN_TEMPLATE.format(statements=ORPHAN_STATEMENTS.strip())
    assert subprocess.run([*prefix, sys.executable, "-c", script]).returncode == 7


@pytest.mark.parametrize("redirections", ["<&-", ">&-", "<&- >&- 2>&-"])
def test_closed_standard_descriptors_do_not_abort_the_exit(redirections):
    script = MAIN_TEMPLATE.format(statements="signal.raise_signal(signal.SIGTERM); await asyncio.Future()")
    command = ["sh", "-c", f'exec "$@" {redirections}', "sh", sys.executable, "-c", script]
    assert subprocess.run(command).returncode == 0


def test_sighup_before_the_event_loop_ends_no_role():
    assert subprocess.run([sys.executable, "-c", EARLY_SIGHUP_SCRIPT, "ledger", "--config=a"]).returncode == 7


async def test_sighup_does_not_end_etcd():
    script = (
        "import signal; signal.pthread_sigmask(signal.SIG_SETMASK, ()); signal.raise_signal(signal.SIGHUP)"
    )
    process = EtcdProcess([sys.executable, "-c", script], 0, [])
    await wait_until(lambda: process.get_exit_code() is not None)
    await process.stop(0)
    assert process.get_exit_code() == 0


@pytest.fixture
def resolved_hosts(monkeypatch):
    """The addresses of `localhost`. This host lacks the first, which is reserved for documentation."""
    hosts, get_addresses = ["2001:db8::1", "127.0.0.1"], socket.getaddrinfo

    def resolve(host, *arguments, **options):
        names = hosts if host == "localhost" else [host]
        return [result for name in names for result in get_addresses(name, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    return hosts


async def test_listeners_skip_an_address_that_the_host_lacks(tmp_path, resolved_hosts):
    security = create_config(tmp_path).security
    link_address, admin_address, client_address = (reserve_address() for _ in range(3))

    def use_name(address):
        return f"localhost:{split_address(address)[1]}"

    server = await accept_links(use_name(link_address), load_credentials(security), Link)
    with contextlib.closing(server), bind_socket(use_name(client_address)) as client_port:
        assert [each.getsockname()[0] for each in (*server.sockets, client_port)] == ["127.0.0.1"] * 2
    name = use_name(admin_address)
    async with serve_admin(name, security, get_unready_reason=lambda: None, collect_metrics=list):
        assert await call_admin(admin_address, security, "/readyz", timeout_s=30) == b"ready\n"
    resolved_hosts.pop()
    with pytest.raises(ConfigError, match="cannot listen on localhost"):
        await accept_links(use_name(link_address), load_credentials(security), Link)
