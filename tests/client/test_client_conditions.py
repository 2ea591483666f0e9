"""What goes wrong on the client's side: its clock, its uplink, its event loop and its browser."""

import asyncio
import contextlib
import json
import shutil
import ssl
import uuid

import httpx2
import pytest
from aiohttp import web
from playwright.async_api import async_playwright

from spotmesh.client.transport import AsyncResumingTransport
from spotmesh.config.base import split_address
from spotmesh.protocol.ledger import Verdict
from spotmesh.router import errors
from tests.client.test_fetch import PACKAGE_DIRECTORY
from tests.client.test_response import CURSOR, END, MARKER, RECORD
from tests.client.test_transport import EXPECTED_TEXT, fetch_text_with_async_sdk
from tests.support.etcd import reserve_address
from tests.support.router_pair import start_router_pair

URL = "http://127.0.0.1:1/v1/completions"
RESUME_HEADERS = {"Spotmesh-Resume": "1"}
FETCH_TEXT = """async (moduleUrl, options, init = {}, whileReading = () => {}) => {
  const { createResumingFetch } = await import(moduleUrl);
  const response = await createResumingFetch(options)("URL", { method: "POST", body: "{}", ...init });
  whileReading();
  return [response.status, await response.text()];
}""".replace('"URL"', json.dumps(URL))


@contextlib.asynccontextmanager
async def start_router(handle_request):
    application, address = web.Application(client_max_size=1 << 26), reserve_address()
    application.router.add_post("/v1/completions", handle_request)
    application.router.add_static("/js", PACKAGE_DIRECTORY, show_index=True)
    await (runner := web.AppRunner(application, handler_cancellation=True)).setup()
    await web.TCPSite(runner, *split_address(address)).start()
    try:
        yield f"http://{address}"
    finally:
        await runner.cleanup()


async def run_node(urls, init="{}", while_reading="() => {}", silence_timeout_ms=30_000):
    options = json.dumps({"routerUrls": urls, "silenceTimeoutMs": silence_timeout_ms})
    arguments = f'"{(PACKAGE_DIRECTORY / "index.js").as_uri()}", {options}, {init}, {while_reading}'
    code = f"console.log(JSON.stringify(await ({FETCH_TEXT})({arguments})))"
    process = await asyncio.create_subprocess_exec(
        "node", "--input-type=module", "--eval", code, stdout=asyncio.subprocess.PIPE
    )
    return json.loads((await process.communicate())[0])


async def post_with_node(urls, headers):
    return await run_node(urls, json.dumps({"headers": headers}))


async def post_with_python(urls, headers):
    async with httpx2.AsyncClient(transport=AsyncResumingTransport(urls, silence_timeout_s=30)) as client:
        response = await client.post(URL, content="{}", headers=headers, timeout=60)
    return [response.status_code, response.text]


CLIENTS = [post_with_python, pytest.param(post_with_node, marks=pytest.mark.external)]


@pytest.mark.parametrize("post_request", CLIENTS)
@pytest.mark.parametrize(
    ("own_id", "refused_versions", "expected_versions", "expected_status"),
    [
        (None, [7], [7, 4], 200),
        (None, [7, 4], [7, 4], 400),
        (str(uuid.UUID(int=1, version=4)), [4], [4], 400),
    ],
)
async def test_own_id_that_is_refused_for_its_time_is_replaced_once(
    post_request, own_id, refused_versions, expected_versions, expected_status
):
    async def handle_request(request):
        versions.append(uuid.UUID(request.headers["Idempotency-Key"]).version)
        if versions[-1] in refused_versions:
            return web.Response(status=400, body=errors.CURRENT_ID_REFUSED.encode("messages"))
        return web.Response(headers=RESUME_HEADERS, body=CURSOR + END)

    versions = []
    async with start_router(handle_request) as url:
        status, _ = await post_request([url], {"Idempotency-Key": own_id} if own_id else {})
    assert (status, versions) == (expected_status, expected_versions)


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_answer_survives_an_id_that_expires_at_its_commit(tmp_path, is_streaming):
    def refuse_first_id(dispatcher):
        def commit_unless_first(key, token, callback, *arguments):
            if first_keys.setdefault("first", key) == key:
                asyncio.get_running_loop().call_soon(callback, Verdict.EXPIRED)
            else:
                commit(key, token, callback, *arguments)

        commit, dispatcher.ledger.commit = dispatcher.ledger.commit, commit_unless_first

    first_keys = {}
    async with start_router_pair(tmp_path) as pair:
        for router in pair.first, pair.second:
            refuse_first_id(router.dispatcher)
        assert await fetch_text_with_async_sdk(pair.urls, is_streaming) == EXPECTED_TEXT
        assert first_keys


@pytest.mark.parametrize("post_request", CLIENTS)
async def test_conflict_is_reported_although_the_last_router_is_down(post_request):
    async def handle_request(_):
        return web.Response(status=409, text="request_in_progress")

    async with start_router(handle_request) as url:
        result = await post_request([f"http://{reserve_address()}", url], {"Idempotency-Key": "id"})
    assert result == [409, "request_in_progress"]


async def test_tls_error_that_the_library_does_not_convert_is_a_cut():
    class FailingTransport(httpx2.AsyncBaseTransport):
        async def handle_async_request(self, request):
            if request.url.port == 1:
                raise ssl.SSLError("bad record mac")
            return httpx2.Response(200, headers=RESUME_HEADERS, stream=httpx2.ByteStream(CURSOR + END))

    transport = AsyncResumingTransport(
        ["http://127.0.0.1:1", "http://127.0.0.1:2"], transport=FailingTransport()
    )
    async with httpx2.AsyncClient(transport=transport) as client:
        assert (await client.post(URL, content="{}")).content == MARKER


async def test_asynchronous_write_timeout_bounds_a_part_and_not_the_upload():
    class RecordingTransport(httpx2.AsyncBaseTransport):
        async def handle_async_request(self, request):
            parts.extend([part async for part in request.stream])
            assert request.headers["content-length"] == str(len(body))
            return httpx2.Response(200, headers=RESUME_HEADERS, stream=httpx2.ByteStream(CURSOR + END))

    parts, body = [], bytes(range(256)) * 1000
    async with httpx2.AsyncClient(transport=AsyncResumingTransport(transport=RecordingTransport())) as client:
        await client.post(URL, content=body)
    assert b"".join(parts) == body and max(map(len, parts)) <= 32 << 10


@pytest.mark.external
async def test_node_waits_for_a_slow_upload_while_the_router_responds():
    async def handle_request(request):
        requests.append(request)
        # As on a slow uplink, the request takes longer than its head timeout of 2 s + 1.5 s.
        await asyncio.sleep(6)
        await request.read()
        return web.Response(headers=RESUME_HEADERS, body=CURSOR + END)

    requests = []
    async with start_router(handle_request) as url:
        result = await run_node([url], '{ body: "x".repeat(400_000) }', silence_timeout_ms=2000)
    assert (result, len(requests)) == ([200, MARKER.decode()], 1)


@pytest.mark.external
async def test_node_reads_its_socket_after_a_blocked_event_loop_before_it_times_out():
    async def handle_request(request):
        requests.append(request)
        await (response := web.StreamResponse(headers=RESUME_HEADERS)).prepare(request)
        await response.write(CURSOR + RECORD)
        await asyncio.sleep(1)
        await response.write(END)
        return response

    requests = []
    block = "() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5000)"
    while_reading = f'() => setTimeout(async () => (await import("node:fs")).stat(".", {block}), 100)'
    async with start_router(handle_request) as url:
        result = await run_node([url], while_reading=while_reading, silence_timeout_ms=4000)
    assert (result, len(requests)) == ([200, f"data: a\n\n{MARKER.decode()}"], 1)


@pytest.mark.external
async def test_request_in_a_browsers_queue_is_not_timed():
    async def handle_request(request):
        request_headers.append(request.headers)
        await (response := web.StreamResponse(headers=RESUME_HEADERS)).prepare(request)
        await response.write(CURSOR + RECORD)
        for _ in range(60 if len(request_headers) <= 6 else 0):
            await asyncio.sleep(0.1)
            await response.write(b":\n\n")
        await response.write(END)
        return response

    request_headers = []
    async with start_router(handle_request) as url, async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        await (page := await browser.new_page()).goto(f"{url}/js/")
        call = (
            f'({FETCH_TEXT})("/js/index.js", {json.dumps({"routerUrls": [url], "silenceTimeoutMs": 4000})})'
        )
        results = await page.evaluate(f"Promise.all(Array.from({{ length: 8 }}, () => {call}))")
    assert [status for status, _ in results] == [200] * 8
    assert not any("x-stainless-retry-count" in headers for headers in request_headers)
