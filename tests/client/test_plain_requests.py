"""Requests that cannot resume, such as count_tokens, choose their router as a new answer does."""

import asyncio
import contextlib
import json

import httpx2
import pytest
from aiohttp import web

from spotmesh.client.transport import AsyncResumingTransport, ResumingTransport
from spotmesh.config.base import split_address
from spotmesh.protocol.envelope import MAX_REPLY_DELAY_S, SILENCE_TIMEOUT_S
from spotmesh.protocol.frames import COUNT_TIMEOUT_S
from tests.client.test_fetch import PACKAGE_DIRECTORY
from tests.support.etcd import reserve_address

URL = "http://127.0.0.1:1/v1/messages/count_tokens"


@contextlib.asynccontextmanager
async def start_router(behavior):
    """behavior is a status, "slow", "frozen" or "dead". Yield the URL."""

    async def handle_request(request):
        if behavior == "frozen":
            await asyncio.Future()
        if behavior == "slow":
            await asyncio.sleep(SILENCE_TIMEOUT_S * 1.5)
            return web.json_response("slow")
        added_headers = [name for name in ("Spotmesh-Resume", "Idempotency-Key") if name in request.headers]
        return web.json_response([request.method, await request.text(), added_headers], status=behavior)

    application, address = web.Application(), reserve_address()
    application.router.add_route("*", "/{path:.*}", handle_request)
    await (runner := web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.1)).setup()
    if behavior != "dead":
        await web.TCPSite(runner, *split_address(address)).start()
    try:
        yield f"http://{address}"
    finally:
        await runner.cleanup()


async def send_async_request(urls, method, body):
    async with httpx2.AsyncClient(transport=AsyncResumingTransport(urls), timeout=60) as client:
        response = await client.request(method, URL, content=body)
    return [response.status_code, response.json()]


async def send_sync_request(urls, method, body):
    with httpx2.Client(transport=ResumingTransport(urls), timeout=60) as client:
        response = await asyncio.to_thread(client.request, method, URL, content=body)
    return [response.status_code, response.json()]


async def send_node_request(urls, method, body):
    code = f"""
        const {{ createResumingFetch }} = await import("{(PACKAGE_DIRECTORY / "index.js").as_uri()}");
        const init = {json.dumps({"method": method, "body": body or None})};
        const response = await createResumingFetch({{ routerUrls: {json.dumps(urls)} }})("{URL}", init);
        console.log(JSON.stringify([response.status, await response.json()]));"""
    process = await asyncio.create_subprocess_exec(
        "node", "--input-type=module", "--eval", code, stdout=asyncio.subprocess.PIPE
    )
    return json.loads((await process.communicate())[0])


@pytest.mark.parametrize(
    "send_request",
    [send_async_request, send_sync_request, pytest.param(send_node_request, marks=pytest.mark.external)],
)
@pytest.mark.parametrize(
    ("behavior", "method", "expected_status"),
    [
        *[(behavior, "POST", 200) for behavior in (421, 502, 503, "frozen", "dead")],
        (503, "GET", 200),
        (429, "POST", 429),
    ],
)
async def test_request_leaves_an_unusable_router(send_request, behavior, method, expected_status):
    body = '{"text":"é"}' * (method == "POST")
    async with start_router(behavior) as first_url, start_router(200) as second_url:
        assert await send_request([first_url, second_url], method, body) == [
            expected_status,
            [method, body, []],
        ]


@pytest.mark.parametrize(
    "send_request", [send_async_request, pytest.param(send_node_request, marks=pytest.mark.external)]
)
async def test_slow_count_is_not_sent_again(send_request):
    assert COUNT_TIMEOUT_S <= MAX_REPLY_DELAY_S
    async with start_router("slow") as first_url, start_router(200) as second_url:
        assert await send_request([first_url, second_url], "POST", "{}") == [200, "slow"]


async def test_retry_after_the_callers_timeout_avoids_the_frozen_router():
    async with (
        start_router("frozen") as first_url,
        start_router(200) as second_url,
        httpx2.AsyncClient(transport=AsyncResumingTransport([first_url, second_url])) as client,
    ):
        with pytest.raises(httpx2.ReadTimeout):
            await client.post(URL, timeout=httpx2.Timeout(60, read=0.2))
        assert (await client.post(URL, timeout=httpx2.Timeout(60, read=5))).status_code == 200
