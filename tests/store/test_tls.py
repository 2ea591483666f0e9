"""etcd stores use mutual TLS even without security.tls."""

import asyncio
import ssl
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import grpc
import pytest
from aetcd import rpc
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.store.base import Put, StoreUnavailableError, read_value
from spotmesh.store.factory import open_store
from spotmesh.store.tls import get_store_tls
from tests.support.ledger_cluster import create_security
from tests.support.store_members import SupervisedCluster, commit_with_retries


async def assert_refuses_http(url, context):
    async with aiohttp.ClientSession(raise_for_status=True) as session:
        with pytest.raises(aiohttp.ClientError) as error:
            await session.get(url, ssl=context)
    assert getattr(error.value, "status", 400) == 400


async def test_member_without_security_tls_refuses_a_local_process_that_lacks_its_certificate(tmp_path):
    async with SupervisedCluster(tmp_path, 1) as cluster:
        await commit_with_retries(cluster.store, Put("key", b"value"))
        (member,) = cluster.config.members.values()
        async with grpc.aio.insecure_channel(
            member.client_address, [("grpc.enable_http_proxy", 0)]
        ) as channel:
            with pytest.raises(grpc.aio.AioRpcError):
                await rpc.KVStub(channel).Range(rpc.RangeRequest(key=b"key"), timeout=30)
        context = ssl.create_default_context(cafile=get_store_tls(cluster.security).ca_file)
        addresses = (member.client_address, member.peer_address, member.supervisor_address)
        urls = [f"{scheme}://{address}/version" for scheme in ("http", "https") for address in addresses]
        await asyncio.gather(*(assert_refuses_http(url, context) for url in urls))
        token_copy = tmp_path / "replica" / "token"
        token_copy.parent.mkdir()
        token_copy.write_text(Path(cluster.security.cluster_token_file).read_text())
        store = open_store(cluster.config, replace(cluster.security, cluster_token_file=str(token_copy)))
        with pytest.raises(StoreUnavailableError):
            await read_value(store, "key")
        await store.close()


async def test_members_on_different_loopback_addresses_form_a_store(tmp_path):
    cluster = SupervisedCluster(tmp_path, 2)
    name = cluster.names[1]
    member = cluster.config.members[name]
    cluster.config.members[name] = replace(member, peer_address=member.peer_address.replace(".1:", ".2:"))
    async with cluster:
        await commit_with_retries(cluster.store, Put("key", b"value"))


@pytest.mark.parametrize(("token_mode", "key_mode"), [(0o600, 0o600), (0o640, 0o640), (0o666, 0o640)])
def test_processes_that_start_together_share_one_private_authority(tmp_path, token_mode, key_mode):
    security = create_security(tmp_path)
    Path(security.cluster_token_file).chmod(token_mode)
    with ThreadPoolExecutor(8) as executor:
        keys = set(executor.map(lambda _: Path(get_store_tls(security).key_file).read_bytes(), range(8)))
    assert len(keys) == 1
    assert sorted(path.name for path in tmp_path.iterdir()) == ["store-tls", "token"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*.key")} == {key_mode}


def test_authority_that_cannot_be_created_gives_a_remedy(tmp_path):
    security = create_security(tmp_path)
    (tmp_path / "store-tls").symlink_to("missing")
    with pytest.raises(ConfigError, match=r"store-tls cannot be created: .*set security\.tls"):
        get_store_tls(security)
