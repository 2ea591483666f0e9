"""clients/js, in Node and in Chromium."""

import asyncio
import json
import random
import shutil
from pathlib import Path

import pytest
from aiohttp import web
from playwright.async_api import async_playwright

from spotmesh.config.base import split_address
from tests.client.test_slow_router import slow_down_router
from tests.client.test_transport import EXPECTED_TEXT, REQUEST, wait_for_tokens
from tests.support.data_plane import API_KEY, wait_until
from tests.support.etcd import reserve_address
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import ScriptedEngine

pytestmark = pytest.mark.external

PACKAGE_DIRECTORY = Path(__file__).parents[2] / "clients/js"
FETCH_ANSWER = """async ({ moduleUrl, options, headers, body, cancels }) => {
  const { createResumingFetch } = await import(moduleUrl);
  const init = { method: "POST", headers, body: JSON.stringify(body) };
  let text = "";
  try {
    const response = await createResumingFetch(options)("http://127.0.0.1:1/v1/chat/completions", init);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    for (let part; !(part = await reader.read()).done; ) {
      text += part.value;
      if (cancels) await reader.cancel();
    }
    return { status: response.status, requestId: response.headers.get("x-request-id"), text };
  } catch (error) {
    return { error: error.name, text };
  }
}"""


def build_arguments(pair, body, module_url, headers=None, cancels=False, **options):
    options = {"routerUrls": pair.urls, "silenceTimeoutMs": 30_000, **options}
    headers = {"authorization": f"Bearer {API_KEY}", **(headers or {})}
    return {"moduleUrl": module_url, "options": options, "headers": headers, "body": body, "cancels": cancels}


async def run_in_node(pair, body, headers=None, **options):
    arguments = json.dumps(
        build_arguments(pair, body, (PACKAGE_DIRECTORY / "index.js").as_uri(), headers, **options)
    )
    code = f"console.log(JSON.stringify(await ({FETCH_ANSWER})({arguments})))"
    process = await asyncio.create_subprocess_exec(
        "node", "--input-type=module", "--eval", code, stdout=asyncio.subprocess.PIPE
    )
    return json.loads((await process.communicate())[0])


async def run_in_chromium(pair, body):
    application, address = web.Application(), reserve_address()
    application.router.add_static("/", PACKAGE_DIRECTORY, show_index=True)
    await (runner := web.AppRunner(application)).setup()
    await web.TCPSite(runner, *split_address(address)).start()
    try:
        async with async_playwright() as playwright:
            browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
            await (page := await browser.new_page()).goto(f"http://{address}/")
            return await page.evaluate(FETCH_ANSWER, build_arguments(pair, body, "/index.js"))
    finally:
        await runner.cleanup()


def join_text(result, is_streaming=True):
    assert result["status"] == 200
    if not is_streaming:
        return json.loads(result["text"])["choices"][0]["message"]["content"]
    *events, last_event = [line[6:] for line in result["text"].split("\n") if line.startswith("data: ")]
    assert last_event == "[DONE]"
    return "".join(json.loads(event)["choices"][0]["delta"].get("content", "") for event in events)


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("run_client", [run_in_node, run_in_chromium])
async def test_answer_survives_its_router(tmp_path, run_client, is_streaming):
    async with start_router_pair(tmp_path) as pair:
        pair.first.dispatcher.ledger.commit = lambda *_: None
        fetching = asyncio.create_task(run_client(pair, REQUEST | {"stream": is_streaming}))
        await wait_for_tokens(pair)
        pair.first.kill()
        assert (join_text(result := await fetching, is_streaming), pair.count_starts()) == (EXPECTED_TEXT, 1)
        assert result["requestId"][14] == "7"


async def test_text_continues_after_a_silent_router_and_a_dead_replica(tmp_path):
    async with start_router_pair(tmp_path, 2) as pair:
        fetching = asyncio.create_task(run_in_node(pair, REQUEST | {"stream": True}, silenceTimeoutMs=1750))
        await wait_for_tokens(pair)
        pair.first.freeze()
        pair.plane.get_busy_replica().kill()
        assert join_text(await fetching) == EXPECTED_TEXT


async def test_slow_router_sends_the_request_to_another(tmp_path, monkeypatch):
    async with start_router_pair(tmp_path) as pair:
        refusals = slow_down_router(pair.first, monkeypatch)
        assert join_text(await run_in_node(pair, REQUEST | {"stream": True})) == EXPECTED_TEXT
        assert refusals == ["router_overloaded"]


async def test_offsets_count_bytes_of_any_text(tmp_path):
    async def write_answer(generation):
        for _ in range(30):
            generation.add_text("é世😀\u2028")
            await asyncio.sleep(0.02)
        generation.finish()

    async with start_router_pair(tmp_path, engines=[engine := ScriptedEngine()]) as pair:
        rng = random.Random(1)
        for router in (pair.first, pair.second):
            router.proxy.cut_sizes = iter([rng.randrange(700, 1200) for _ in range(4)])
        fetching = asyncio.create_task(run_in_node(pair, REQUEST | {"stream": True}))
        await write_answer((await wait_until(lambda: engine.generations))[0])
        assert join_text(await fetching) == "é世😀\u2028" * 30
        assert pair.first.proxy.cut_count


@pytest.mark.parametrize("has_error_event", [True, False])
async def test_stream_that_does_not_complete_throws(tmp_path, has_error_event):
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine]) as pair:
        fetching = asyncio.create_task(run_in_node(pair, REQUEST | {"stream": True}, reconnectTimeoutMs=300))
        await wait_until(lambda: any(stream.has_first_token for stream in pair.first.dispatcher.streams))
        await asyncio.sleep(0.5)
        if has_error_event:
            engine.generations[0].cut("not_resumable")
        else:
            pair.first.kill()
            pair.second.kill()
        result = await fetching
        assert (result["error"], "replica_failed" in result["text"]) == ("StreamCutError", has_error_event)


async def test_refusal_keeps_its_status_and_a_cancel_stops_the_generation(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 1000)
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine]) as pair:
        assert (await run_in_node(pair, REQUEST | {"model": "other"}))["status"] == 404
        await run_in_node(pair, REQUEST | {"stream": True}, cancels=True)
        await wait_until(lambda: engine.requests and not engine.generations)
