import asyncio
import contextlib
import shutil
import ssl
from datetime import timedelta
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import rsa
from msgspec.structs import astuple

from spotmesh.router.http.tls_handshake import ClientTls
from spotmesh.runtime import certificates
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import create_tls_context
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.runtime.reload import reload_certificates
from spotmesh.store import etcd
from spotmesh.store.base import StoreUnavailableError, read_value
from spotmesh.store.etcd import EtcdStore
from tests.support.data_plane import wait_until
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
        for name in ("certificate_file", "key_file"):
            shutil.copy(getattr(cluster.tls, name), getattr(tls, name))
        with open(tls.ca_file, "a") as file:
            file.write(Path(cluster.tls.ca_file).read_text())
        reload_certificates()
        async with asyncio.timeout(30):
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    assert await read_value(store, "key") is None
                    break
        await store.close()


def issue_foreign(authority, _):
    return create_authority(authority.directory / "other").issue_node_certificate("new", ["127.0.0.1"])


def issue_expired(authority, monkeypatch):
    monkeypatch.setattr(certificates, "CERTIFICATE_LIFETIME", timedelta(minutes=-1))
    return authority.issue_node_certificate("new", ["127.0.0.1"])


def issue_not_yet_valid(authority, monkeypatch):
    monkeypatch.setattr(certificates, "MAX_CLOCK_SKEW", timedelta(days=-1))
    return authority.issue_node_certificate("new", ["127.0.0.1"])


def issue_for_replica(authority, _):
    return authority.issue_replica_certificate("new")


def issue_without_host(authority, _):
    return authority.issue_node_certificate("new", [])


def issue_with_rsa_key(authority, monkeypatch):
    monkeypatch.setattr(
        certificates.ec, "generate_private_key", lambda _: rsa.generate_private_key(65537, 2048)
    )
    return authority.issue_node_certificate("new", ["127.0.0.1"])


@pytest.mark.parametrize(
    ("kind", "issue", "cause"),
    [
        ("node", issue_foreign, "peers would refuse"),
        ("node", issue_expired, "has expired"),
        ("node", issue_not_yet_valid, "not yet valid"),
        ("node", issue_for_replica, "store-access"),
        ("node", issue_without_host, "127.0.0.1"),
        ("node", issue_with_rsa_key, "another type of key"),
        ("server", issue_expired, "has expired"),
        ("server", issue_not_yet_valid, "not valid yet"),
    ],
)
async def test_certificate_that_peers_would_refuse_is_not_loaded(
    tmp_path, monkeypatch, caplog, kind, issue, cause
):
    authority = create_authority(tmp_path)
    old = getattr(authority, f"issue_{kind}_certificate")("old", ["127.0.0.1"])
    context = create_tls_context(old, is_server=True, verifies_peer=False)
    if issue is issue_without_host:
        load_certificate(old).required_hosts.add("127.0.0.1")
    for source, target in zip(astuple(issue(authority, monkeypatch))[:2], astuple(old), strict=False):
        shutil.copy(source, target)
    reload_certificates()
    assert "keeping the earlier certificate" in caplog.text and cause in caplog.text
    assert await fetch_common_name(context, authority.ca_file) == "old"


async def test_channels_with_the_earlier_certificate_close_after_their_last_watch(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd, "RETIREMENT_DELAY_S", 0.05)
    with EtcdCluster(tmp_path) as cluster:
        store = EtcdStore([member.client_address for member in cluster.config.members.values()], cluster.tls)
        revision = await store.commit([], [etcd.Put("key", b"1")])
        watch = store.watch_range("key", "kez", revision - 1)
        await anext(watch)
        reload_certificates()
        await wait_until(lambda: len(store._retirements) == 1)
        await asyncio.sleep(0.2)
        await store.commit([], [etcd.Put("key", b"2")])
        assert [change.value for change in await anext(watch)] == [b"2"]
        await watch.aclose()
        await wait_until(lambda: not store._retirements)
        assert await read_value(store, "key") == b"2"
        await store.close()


@pytest.mark.parametrize("keeps_authority", [False, True])
def test_ca_file_may_gain_an_authority_but_not_replace_its_only_one(tmp_path, keeps_authority):
    old, new = (create_authority(tmp_path / name).issue_node_certificate(name, []) for name in ("old", "new"))
    loaded = load_certificate(old)
    earlier_files = loaded.files
    for source, target in zip(astuple(new), astuple(old), strict=True):
        shutil.copy(source, target)
    with open(old.ca_file, "ab") as file:
        file.write(earlier_files.authorities * keeps_authority)
    reload_certificates()
    assert (loaded.files != earlier_files) == keeps_authority
