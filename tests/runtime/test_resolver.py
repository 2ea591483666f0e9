import asyncio
import contextlib
import socket
import threading
import uuid

import msgspec
import pytest

from spotmesh.config.base import split_address
from spotmesh.runtime.admin import AdminError, call_admin, serve_admin
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import Link, accept_links, open_link
from tests.support.data_plane import create_config
from tests.support.etcd import reserve_address
from tests.support.stall_free_clock import use_stall_free_clock


class SilentLink(Link):
    decoder = msgspec.msgpack.Decoder()


@pytest.fixture
def records(monkeypatch):
    """A DNS zone: a list of addresses, None for a missing name, and no entry for queries that time out."""
    records, has_ended, get_address_info = {}, threading.Event(), socket.getaddrinfo

    def look_up(host, port, *arguments, **options):
        if host not in records and host.endswith(".test"):
            has_ended.wait(30)
        if not (addresses := records.get(host) if host.endswith(".test") else [host]):
            raise socket.gaierror(socket.EAI_AGAIN, "lookup failed")
        return [info for each in addresses for info in get_address_info(each, port, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    yield records
    has_ended.set()


@pytest.fixture(params=["link", "admin"])
async def call_host(request, tmp_path, monkeypatch):
    """Yield a function that reaches a server on 127.0.0.1 through a host name."""
    monkeypatch.setattr("spotmesh.runtime.link.require_tls_outside_loopback", lambda *_: None)
    security, address = create_config(tmp_path).security, reserve_address()
    credentials, port = load_credentials(security), split_address(address)[1]

    async def dial_link(host):
        await open_link(f"{host}:{port}", credentials, link := SilentLink())
        link.close()

    if request.param == "link":
        async with await accept_links(address, credentials, SilentLink):
            yield dial_link
    else:
        async with serve_admin(address, security, get_unready_reason=lambda: None, collect_metrics=list):
            yield lambda host: call_admin(f"{host}:{port}", security, "/healthz")


def create_host():
    return f"{uuid.uuid4().hex}.test"


async def test_name_whose_queries_time_out_does_not_block_another(call_host, records):
    lost_host, host = create_host(), create_host()
    records[host] = ["127.0.0.1"]
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*(call_host(lost_host) for _ in range(50))), 0.3)
    await call_host(host)


async def test_last_addresses_serve_until_a_lookup_succeeds(call_host, records):
    records[host := create_host()] = None
    with pytest.raises((OSError, AdminError)):
        await call_host(host)
    records[host] = ["127.0.0.2"]
    with pytest.raises((OSError, AdminError)):
        await call_host(host)
    for addresses in (["127.0.0.2", "127.0.0.1"], None):
        records[host] = addresses
        await call_host(host)
    del records[host]
    await call_host(host)


async def test_address_that_drops_packets_does_not_block_the_next(tmp_path, monkeypatch, records):
    monkeypatch.setattr("spotmesh.runtime.link.require_tls_outside_loopback", lambda *_: None)
    credentials, address = load_credentials(create_config(tmp_path).security), reserve_address()
    records[host := create_host()], port = ["127.0.0.2", "127.0.0.1"], split_address(address)[1]
    # One connection fills this accept queue, and the kernel drops further SYNs.
    with socket.create_server(("127.0.0.2", port), backlog=0), socket.create_connection(("127.0.0.2", port)):
        async with await accept_links(address, credentials, SilentLink):
            with use_stall_free_clock():
                await open_link(f"{host}:{port}", credentials, link := SilentLink())
            assert link._peer_address[0] == "127.0.0.1"
            link.close()
