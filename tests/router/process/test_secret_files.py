"""A restarted worker uses the supervisor's copy of the tokens and TLS files."""

import asyncio
import contextlib
import os
import shutil
import signal
import ssl
from pathlib import Path

import uvloop
from msgspec.structs import astuple, replace

from spotmesh.config.base import split_address
from spotmesh.router.process.supervisor import Supervisor
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import create_tls_context
from spotmesh.runtime.reload import reload_certificates
from tests.support.data_plane import create_config, wait_until


async def wait_for_common_name(address, ca_file, expected_name):
    context = ssl.create_default_context(cafile=ca_file)
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
                with contextlib.closing(writer):
                    if writer.get_extra_info("peercert")["subject"][0][0][1] == expected_name:
                        return
            await asyncio.sleep(0.1)


async def test_worker_restarts_with_the_last_valid_files(tmp_path, caplog):
    authority = create_authority(tmp_path / "ca")
    old, new = (authority.issue_server_certificate(name, ["127.0.0.1"]) for name in ("old", "new"))
    node = authority.issue_node_certificate("node", ["127.0.0.1"])
    config = create_config(tmp_path)
    router = replace(config.routers["router"], tls=old, worker_count=1)
    config = replace(config, security=replace(config.security, tls=node), routers={"router": router})
    supervisor = Supervisor(config, "router", uvloop.new_event_loop)
    task = asyncio.create_task(supervisor.run())
    try:
        await wait_for_common_name(router.address, authority.ca_file, "old")
        for source, target in zip(astuple(new), astuple(old), strict=True):
            shutil.copy(source, target)
        Path(node.key_file).write_text("invalid")
        reload_certificates()
        assert "keeping the earlier certificate" in caplog.text
        await wait_for_common_name(router.address, authority.ca_file, "new")

        Path(old.key_file).write_text("invalid")
        Path(config.security.cluster_token_file).write_text("another-cluster-token")
        reload_certificates()
        (pid,) = supervisor._pool.get_pids()
        os.kill(pid, signal.SIGKILL)
        await wait_until(lambda: pid not in supervisor._pool.get_pids())
        await wait_for_common_name(router.address, authority.ca_file, "new")
    finally:
        task.cancel()
        await asyncio.wait([task])


def test_authority_file_may_exceed_the_default_pipe_capacity(tmp_path):
    node = create_authority(tmp_path).issue_node_certificate("node", ["127.0.0.1"])
    Path(node.ca_file).write_bytes("# Autorité\n".encode() * 200_000 + Path(node.ca_file).read_bytes())
    assert create_tls_context(node, is_server=True).cert_store_stats()["x509_ca"] == 1
