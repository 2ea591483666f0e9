import asyncio
import contextlib
import shutil
import ssl
from pathlib import Path

import pytest

from spotmesh.router.http.tls_handshake import ClientTls
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import create_tls_context
from spotmesh.runtime.reload import reload_certificates
from spotmesh.store.base import StoreUnavailableError, read_value
from spotmesh.store.etcd import EtcdStore
from tests.support.etcd import EtcdCluster


async def fetch_common_name(server_context, ca_file):
    async with await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=server_context
    ) as server:
        context = ssl.create_default_context(cafile=ca_file)
        _, writer = await asyncio.open_connection(*server.sockets[0].getsockname(), ssl=context)
        with contextlib.closing(writer):
            return writer.get_extra_info("peercert")["subject"][0][0][1]


async def test_half_copied_files_change_nothing_and_whole_ones_are_used(tmp_path, caplog):
    authority = create_authority(tmp_path)
    old, new = (authority.issue_server_certificate(name, ["127.0.0.1"]) for name in ("old", "new"))
    context, client_tls = create_tls_context(old, is_server=True), ClientTls(old)

    async def reload_and_fetch_names():
        reload_certificates()
        contexts = (context, client_tls.default_context, client_tls.p256_context)
        return {await fetch_common_name(each, authority.ca_file) for each in contexts}

    shutil.copy(new.certificate_file, old.certificate_file)
    assert await reload_and_fetch_names() == {"old"}
    assert "keeping the earlier certificate" in caplog.text
    Path(old.key_file).unlink()
    assert await reload_and_fetch_names() == {"old"}
    shutil.copy(new.key_file, old.key_file)
    assert await reload_and_fetch_names() == {"new"}


async def test_connections_to_etcd_use_the_reloaded_certificate(tmp_path):
    tls = create_authority(tmp_path / "other").issue_node_certificate("node", ["127.0.0.1"])
    with EtcdCluster(tmp_path) as cluster:
        store = EtcdStore([member.client_address for member in cluster.config.members.values()], tls)
        with pytest.raises((StoreUnavailableError, TimeoutError)):
            await asyncio.wait_for(read_value(store, "key"), 0.5)
        for name in ("certificate_file", "key_file", "ca_file"):
            shutil.copy(getattr(cluster.tls, name), getattr(tls, name))
        reload_certificates()
        async with asyncio.timeout(30):
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    assert await read_value(store, "key") is None
                    break
        await store.close()
