"""A proxy that is set up as documented passes on a router's failure and a client's disconnect."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
from functools import partial
from pathlib import Path
from unittest.mock import patch

import aiohttp
import psutil
import pytest

from spotmesh.config.base import split_address
from spotmesh.config.router import LimitsConfig
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.launcher import bind_command_to_parent
from tests.support.data_plane import API_KEY, MODEL, format_request, start_data_plane, wait_until
from tests.support.etcd import reserve_address
from tests.support.store_members import REPOSITORY_DIRECTORY

HAPROXY_CONFIG = (REPOSITORY_DIRECTORY / "deploy/haproxy.cfg").read_text()
NGINX_STREAM_MODULE = Path("/usr/lib/nginx/modules/ngx_stream_module.so")
TCP_ESTABLISHED, KEEP_ALIVE_TIMER = "01", "02"
"""As /proc/net/tcp shows them."""
FETCH_SCRIPT = """
console.log("started");
await new Promise((resolve) => process.stdin.once("data", resolve));
const response = await fetch(process.argv[1], JSON.parse(process.argv[2]));
console.log(String(response.status));
console.log(await response.text().then(() => "ended", () => "raised"));
process.exit();
"""


def prepare_haproxy(text, directory, address, router_address):
    text = text.replace("bind :443", f"bind {address}").replace("/etc/haproxy", str(directory))
    text = text.replace("router-1.example.com:8400 agent-port 8406", f"{router_address} no-agent-check")
    text = re.sub(r"  server .*example.com.*\n", "", text)
    (directory / "haproxy.cfg").write_text(text)
    return ["haproxy", "-n", "100", "-f", str(directory / "haproxy.cfg")]


def format_nginx_command(directory, text):
    (directory / "nginx.conf").write_text(
        f"load_module {NGINX_STREAM_MODULE}; daemon off; pid nginx.pid; events {{}} {text}"
    )
    return ["nginx", "-e", "stderr", "-p", str(directory), "-c", "nginx.conf"]


def prepare_nginx_http(directory, address, router_address):
    """Not a documented set-up. keepalive_timeout adds "Connection: close", as every reload does."""
    temp_paths = [f"{name}_temp_path temp;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")]
    text = f"""
        http {{ access_log off; {" ".join(temp_paths)} server {{
            listen {address} ssl; ssl_certificate server.crt; ssl_certificate_key server.key;
            keepalive_timeout 0;
            location / {{ proxy_pass http://{router_address}; proxy_http_version 1.1; proxy_buffering off; }}
        }} }}"""
    return format_nginx_command(directory, text)


def prepare_nginx(directory, address, router_address, second_address=None):
    guide = (REPOSITORY_DIRECTORY / "docs/how-to/load-balancer.md").read_text()
    text = re.search(r"```nginx\n(.*?)```", guide, re.DOTALL)[1]
    text = text.replace("listen 443", f"listen {address}")
    text = text.replace("router-1.example.com:8400", router_address)
    text = text.replace("router-2.example.com:8400", second_address or router_address)
    return format_nginx_command(directory, text)


@pytest.fixture
def haproxy_config():
    return HAPROXY_CONFIG


@pytest.fixture(params=[pytest.param(name, marks=pytest.mark.external) for name in ("haproxy", "nginx")])
async def proxy(request, tmp_path, haproxy_config):
    """Yield the data plane, a session for the proxy, and the proxy's URL and process."""
    if "nginx" in request.param and not NGINX_STREAM_MODULE.exists():
        pytest.skip("requires nginx with its stream module")
    authority, address = create_authority(tmp_path), reserve_address()
    authority.issue_server_certificate("server", ["127.0.0.1"])
    (tmp_path / "api.pem").write_text("".join((tmp_path / f"server.{x}").read_text() for x in ("crt", "key")))
    prepare_proxy = {
        "haproxy": partial(prepare_haproxy, haproxy_config),
        "nginx": prepare_nginx,
        "nginx_http": prepare_nginx_http,
    }[request.param]
    tls = {"certificate_file": str(tmp_path / "server.crt"), "key_file": str(tmp_path / "server.key")}
    router = {"tls": tls} if request.param == "nginx" else {}
    url, headers = f"https://{address}", {"Authorization": f"Bearer {API_KEY}"}
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=authority.ca_file))
    async with (
        start_data_plane(tmp_path, router=router) as plane,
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


def send_request(directory, url, token_count):
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    # At the end of the connection, OpenSSL 3 would otherwise write an alert to a half-closed socket.
    context.options |= ssl.OP_IGNORE_UNEXPECTED_EOF
    plain = socket.create_connection(split_address(url.removeprefix("https://")), timeout=30)
    client = context.wrap_socket(plain, server_hostname="127.0.0.1")
    client.sendall(format_request({"prompt": "a", "max_tokens": token_count}, headers="Host: a\r\n"))
    return client


async def test_close_notify_cancels_a_request_without_streaming(tmp_path, proxy):
    """A client on uvloop that hangs up sends only that alert, and discards what follows."""
    plane, _, url, _ = proxy
    with await asyncio.to_thread(send_request, tmp_path, url, 30_000) as client:
        await wait_until(lambda: plane.worker.dispatcher.streams)
        client.setblocking(False)
        with contextlib.suppress(ssl.SSLError):
            client.unwrap()
        await wait_until(lambda: not plane.worker.dispatcher.streams, 15)


async def test_busy_connection_never_gets_connection_close(proxy):
    """After that header, Node's fetch takes a cut stream for a whole one."""
    _, session, _, _ = proxy
    for _ in range(1100):
        async with session.get("/healthz") as response:
            await response.read()
            assert response.headers.get("Connection") != "close"


@contextlib.asynccontextmanager
async def reload_before_head(proxy):
    """Hold the request that the block starts, until the proxy has begun its reload."""
    plane, _, _, process = proxy

    def is_reloading():
        if parent.name() == "nginx":
            return any("shutting down" in " ".join(each.cmdline()) for each in parent.children())
        return all(each.status != psutil.CONN_LISTEN for each in parent.net_connections())

    def hold_completion(connection, request):
        if request.target == b"/v1/completions":
            held_calls.append(partial(handle_request, connection, request))
        else:
            handle_request(connection, request)

    parent, held_calls, handle_request = psutil.Process(process.pid), [], plane.worker._api.handle_request
    with patch.object(plane.worker._api, "handle_request", hold_completion):
        yield
        (start_request,) = await wait_until(lambda: held_calls)
    process.send_signal(signal.SIGHUP if parent.name() == "nginx" else signal.SIGUSR1)
    await wait_until(is_reloading)
    start_request()


async def cut_stream_of_fetch(tmp_path, proxy, trigger):
    """Return what FETCH_SCRIPT prints about the stream's end."""
    plane, _, url, _ = proxy
    if not shutil.which("node"):
        pytest.skip("requires node")
    body = json.dumps({"model": MODEL, "prompt": "a", "max_tokens": 30_000, "stream": True})
    headers = {"Authorization": f"Bearer {API_KEY}"} | (
        {"Connection": "close"} if trigger == "connection_close" else {}
    )
    node = await asyncio.create_subprocess_exec(
        *("node", "--input-type=module", "--eval", FETCH_SCRIPT, f"{url}/v1/completions"),
        json.dumps({"method": "POST", "headers": headers, "body": body}),
        env=os.environ | {"NODE_EXTRA_CA_CERTS": str(tmp_path / "ca.crt")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert await node.stdout.readline() == b"started\n"
    async with reload_before_head(proxy) if trigger == "reload" else contextlib.nullcontext():
        node.stdin.write(b"\n")
    assert await node.stdout.readline() == b"200\n"
    for connection in list(plane.worker._api.connections):
        connection.close()
    return (await node.communicate())[0]


@pytest.mark.parametrize("trigger", ["reload", "connection_close"])
async def test_fetch_of_node_sees_the_cut_of_a_stream(tmp_path, proxy, trigger):
    assert await cut_stream_of_fetch(tmp_path, proxy, trigger) == b"raised\n"


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["nginx_http"], indirect=True)
async def test_fetch_of_node_sees_the_cut_behind_a_proxy_that_adds_connection_close(request, tmp_path, proxy):
    output = await cut_stream_of_fetch(tmp_path, proxy, None)
    # Not strict: a Node with undici 6.26, 7.26, 8.3 or later passes.
    request.applymarker(
        pytest.mark.xfail(
            reason="clients-lead-nginx: older fetch ignores a missing last chunk",
            raises=AssertionError,
            strict=False,
        )
    )
    assert output == b"raised\n"


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["nginx"], indirect=True)
async def test_nginx_probes_its_connections_to_a_router(proxy):
    """Otherwise it would never notice that a router's machine has vanished."""

    def list_timers():
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        return [row[5][:2] for row in rows if row[2] == router_address and row[3] == TCP_ESTABLISHED]

    router_address = f"0100007F:{split_address(proxy[0].address)[1]:04X}"
    await wait_until(lambda: KEEP_ALIVE_TIMER in list_timers(), 10)


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["haproxy"], indirect=True)
@pytest.mark.parametrize("is_streaming", [False, True])
@pytest.mark.parametrize("is_fetch", [False, True])
async def test_reload_moves_clients_and_sends_fetch_no_connection_close(proxy, is_streaming, is_fetch):
    body = {"model": MODEL, "prompt": "a", "max_tokens": 10, "stream": is_streaming}
    headers = {"Sec-Fetch-Mode": "cors"} if is_fetch else {}
    async with reload_before_head(proxy):
        call = asyncio.ensure_future(proxy[1].post("/v1/completions", json=body, headers=headers))
    async with await call as response:
        assert response.ok and response.headers["Keep-Alive"] == "timeout=1"
        assert ("close" in response.headers.get("Connection", "")) != is_fetch


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["haproxy"], indirect=True)
@pytest.mark.parametrize("is_browser", [False, True])
async def test_reload_closes_the_connection_of_a_client_that_ignores_the_timeout(proxy, is_browser):
    body = {"model": MODEL, "prompt": "a", "max_tokens": 10}
    headers = {"Sec-Fetch-Mode": "cors"} | ({"Sec-Fetch-Site": "cross-site"} if is_browser else {})
    async with reload_before_head(proxy):
        call = asyncio.ensure_future(proxy[1].post("/v1/completions", json=body, headers=headers))
    for expected_close in [True] if is_browser else [False, True]:
        async with await call as response:
            await response.read()
            assert ("close" in response.headers.get("Connection", "")) == expected_close
        if not expected_close:
            call = proxy[1].post("/v1/completions", json=body, headers=headers)


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["haproxy"], indirect=True)
async def test_page_can_read_the_error_while_no_router_is_ready(proxy):
    plane, session, _, _ = proxy
    plane.worker._api.is_draining = True
    async with asyncio.timeout(30):
        while (preflight := await session.options("/v1/completions")).status != 204:
            await asyncio.sleep(0.1)
    response = await session.post("/v1/completions", json={})
    assert (await response.json())["error"]["code"] == "no_routers"
    assert [each.headers["Access-Control-Allow-Origin"] for each in (preflight, response)] == ["*", "*"]
    assert "retry-after" in response.headers["Access-Control-Expose-Headers"]


async def test_half_closed_client_gets_its_answer(request, tmp_path, proxy):
    if "haproxy" in request.node.name:
        reason = "requests-6: HAProxy takes a half-close for a disconnect"
        request.applymarker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))

    def exchange():
        with send_request(tmp_path, proxy[2], 30) as client:
            socket.socket.shutdown(client, socket.SHUT_WR)
            return b"".join(iter(client.recv, b""))

    assert b'"finish_reason":"length"' in await asyncio.to_thread(exchange)


@pytest.mark.external
@pytest.mark.parametrize("proxy", ["haproxy"], indirect=True)
@pytest.mark.parametrize("haproxy_config", [HAPROXY_CONFIG.replace("server 630s", "server 2s")], ids=["2s"])
@pytest.mark.parametrize(
    "prompt_size",
    [1, pytest.param(20_000, marks=pytest.mark.xfail(reason="requests-9", raises=TimeoutError, strict=True))],
)
async def test_stream_of_a_frozen_router_ends(proxy, prompt_size):
    _, session, _, _ = proxy
    body = {"model": MODEL, "prompt": "a" * prompt_size, "max_tokens": 30_000, "stream": True}
    with pytest.raises(aiohttp.ClientError):
        async with session.post("/v1/completions", json=body, raise_for_status=True) as response:
            time.sleep(3)
            await asyncio.wait_for(response.read(), 5)


@pytest.mark.external
@pytest.mark.skipif(not NGINX_STREAM_MODULE.exists(), reason="requires nginx with its stream module")
async def test_nginx_uses_a_restarted_router_when_the_other_stops(tmp_path):
    def greet_client(_, writer):
        writer.write(b"hello")
        writer.close()

    async def read_greeting():
        reader, writer = await asyncio.open_connection(*split_address(address))
        with contextlib.closing(writer):
            return await reader.read()

    address, *router_addresses = (reserve_address() for _ in range(3))
    command = bind_command_to_parent(prepare_nginx(tmp_path, address, *router_addresses))
    with subprocess.Popen(command) as process, contextlib.ExitStack() as stack:
        stack.callback(process.terminate)
        await wait_until((tmp_path / "nginx.pid").exists)
        for router_address in router_addresses:
            async with await asyncio.start_server(greet_client, *split_address(router_address)):
                assert [await read_greeting() for _ in range(4)] == [b"hello"] * 4


def test_haproxy_notices_a_restarted_router_before_the_next_one_can_be_stopped():
    assert re.search(r"default-server .* downinter \d\dms .* rise 1 ", HAPROXY_CONFIG)


def test_haproxy_waits_for_four_attempts_at_the_longest_answer():
    count, unit = re.search(r"timeout server (\d+)([smh])", HAPROXY_CONFIG).groups()
    example = (REPOSITORY_DIRECTORY / "deploy/spotmesh.yaml").read_text()
    tokens_per_s = float(re.search(r"\btokens_per_s: ([\d.]+)", example)[1])
    assert int(count) * 60 ** "smh".index(unit) > 4 * LimitsConfig().max_tokens / tokens_per_s
