"""A proxy that is set up as documented passes on a router's failure and a client's disconnect."""

import asyncio
import contextlib
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time

import aiohttp
import pytest

from spotmesh.config.base import split_address
from spotmesh.config.router import LimitsConfig
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.launcher import bind_command_to_parent
from tests.support.data_plane import API_KEY, MODEL, format_request, start_data_plane, wait_until
from tests.support.etcd import reserve_address
from tests.support.store_members import REPOSITORY_DIRECTORY

HAPROXY_CONFIG = (REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text()


def prepare_haproxy(directory, address, router_address):
    text = HAPROXY_CONFIG.replace("bind :443", f"bind {address}").replace("/etc/haproxy", str(directory))
    text = re.sub(r"  server router-.*\n", "", text) + f"  server router {router_address} no-agent-check\n"
    text = text.replace("set-timeout server 630s", "set-timeout server 2s")
    (directory / "haproxy.cfg").write_text(text)
    return ["haproxy", "-n", "100", "-f", str(directory / "haproxy.cfg")]


def prepare_nginx(directory, address, router_address):
    guide = (REPOSITORY_DIRECTORY / "docs/deployment.md").read_text()
    directives = re.search(r"```nginx\n(.*?)```", guide, re.DOTALL)[1]
    paths = "".join(f"{name}_temp_path tmp;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(
        f"daemon off; pid nginx.pid; events {{}} http {{ access_log off; {paths}"
        f"server {{ listen {address} ssl; ssl_certificate api.pem; ssl_certificate_key api.pem;"
        f"location / {{ proxy_pass http://{router_address}; {directives} }} }} }}"
    )
    return ["nginx", "-e", "stderr", "-p", str(directory), "-c", "nginx.conf"]


@pytest.fixture(params=[pytest.param(name, marks=pytest.mark.external) for name in ("haproxy", "nginx")])
async def proxy(request, tmp_path):
    """Yield the data plane, a session for the proxy, and the proxy's URL and process."""
    if request.param == "nginx" and not shutil.which("nginx"):
        pytest.skip("requires nginx")
    authority, address = create_authority(tmp_path), reserve_address()
    authority.issue_server_certificate("server", ["127.0.0.1"])
    (tmp_path / "api.pem").write_text("".join((tmp_path / f"server.{x}").read_text() for x in ("crt", "key")))
    prepare_proxy = prepare_nginx if request.param == "nginx" else prepare_haproxy
    url, headers = f"https://{address}", {"Authorization": f"Bearer {API_KEY}"}
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=authority.ca_file))
    async with (
        start_data_plane(tmp_path) as plane,
        aiohttp.ClientSession(url, connector=connector, headers=headers) as session,
    ):
        command = bind_command_to_parent(prepare_proxy(tmp_path, address, plane.address))
        with subprocess.Popen(command) as process, contextlib.ExitStack() as stack:
            stack.callback(process.terminate)
            async with asyncio.timeout(30):
                while True:
                    with contextlib.suppress(aiohttp.ClientError):
                        async with session.get("/readyz", raise_for_status=True):
                            break
                    await asyncio.sleep(0.05)
            yield plane, session, url, process


async def start_curl(directory, url, *, is_streaming):
    body = json.dumps({"model": MODEL, "prompt": "a", "max_tokens": 30_000, "stream": is_streaming})
    return await asyncio.create_subprocess_exec(
        *("curl", "--silent", "--no-buffer", "--noproxy", "*", "--http2", "--cacert", directory / "ca.crt"),
        *("--header", f"Authorization: Bearer {API_KEY}", "--data", body, f"{url}/v1/completions"),
        stdout=subprocess.PIPE,
    )


async def test_client_that_offers_http2_sees_the_cut_of_a_stream(tmp_path, proxy):
    plane, _, url, _ = proxy
    curl = await start_curl(tmp_path, url, is_streaming=True)
    await curl.stdout.readuntil(b"data: ")
    for connection in list(plane.worker._api.connections):
        connection.close()
    await curl.communicate()
    assert curl.returncode != 0


async def test_disconnect_cancels_a_request_without_streaming(tmp_path, proxy):
    plane, _, url, _ = proxy
    curl = await start_curl(tmp_path, url, is_streaming=False)
    await wait_until(lambda: plane.worker.dispatcher.streams)
    curl.kill()
    await curl.communicate()
    await wait_until(lambda: not plane.worker.dispatcher.streams, 15)


async def test_busy_connection_never_gets_connection_close(proxy):
    """After that header, Node's fetch takes a cut stream for a whole one."""
    _, session, _, _ = proxy
    for _ in range(1100):
        async with session.get("/healthz") as response:
            await response.read()
            assert response.headers.get("Connection") != "close"


async def test_reload_moves_fetch_clients_without_connection_close(request, proxy):
    plane, session, _, process = proxy
    if is_nginx := "nginx" in request.node.name:
        request.applymarker(pytest.mark.xfail(reason="clients-lead-nginx: nginx has no setting for it"))
    body = {"model": MODEL, "prompt": "a", "max_tokens": 300}
    call = asyncio.ensure_future(
        session.post("/v1/completions", json=body, headers={"Sec-Fetch-Mode": "cors"})
    )
    await wait_until(lambda: plane.worker.dispatcher.streams or call.done())
    process.send_signal(signal.SIGHUP if is_nginx else signal.SIGUSR1)
    async with await call as response:
        assert response.ok and response.headers.get("Connection") != "close"
        assert response.headers["Keep-Alive"] == "timeout=1"


async def test_reload_moves_other_clients(request, proxy):
    plane, session, _, process = proxy
    body = {"model": MODEL, "prompt": "a", "max_tokens": 300}
    call = asyncio.ensure_future(session.post("/v1/completions", json=body))
    await wait_until(lambda: plane.worker.dispatcher.streams)
    process.send_signal(signal.SIGHUP if "nginx" in request.node.name else signal.SIGUSR1)
    async with await call as response:
        assert response.ok and response.headers["Connection"] == "close"


@pytest.mark.xfail(reason="requests-6: an HTTP proxy takes a half-close for a disconnect")
async def test_half_closed_client_gets_its_answer(tmp_path, proxy):
    def exchange():
        context = ssl.create_default_context(cafile=tmp_path / "ca.crt")
        plain = socket.create_connection(split_address(proxy[2].removeprefix("https://")), timeout=30)
        with context.wrap_socket(plain, server_hostname="127.0.0.1") as client:
            client.sendall(format_request({"prompt": "a", "max_tokens": 30}, headers="Host: a\r\n"))
            socket.socket.shutdown(client, socket.SHUT_WR)
            return b"".join(iter(client.recv, b""))

    assert b'"finish_reason":"length"' in await asyncio.to_thread(exchange)


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["haproxy"], indirect=True)
@pytest.mark.parametrize(
    "prompt_size", [1, pytest.param(20_000, marks=pytest.mark.xfail(reason="requests-9"))]
)
async def test_stream_of_a_frozen_router_ends(proxy, prompt_size):
    _, session, _, _ = proxy
    body = {"model": MODEL, "prompt": "a" * prompt_size, "max_tokens": 30_000, "stream": True}
    with pytest.raises(aiohttp.ClientError):
        async with session.post("/v1/completions", json=body, raise_for_status=True) as response:
            time.sleep(3)
            await asyncio.wait_for(response.read(), 5)


def test_haproxy_waits_for_four_attempts_at_the_longest_answer():
    count, unit = re.search(r"timeout server (\d+)([smh])", HAPROXY_CONFIG).groups()
    example = (REPOSITORY_DIRECTORY / "deploy/spotmesh.yaml").read_text()
    tokens_per_s = float(re.search(r"\btokens_per_s: ([\d.]+)", example)[1])
    assert int(count) * 60 ** "smh".index(unit) > 4 * LimitsConfig().max_tokens / tokens_per_s
