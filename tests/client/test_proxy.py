"""`spotmesh proxy` gives an unmodified client the transport's behaviour."""

import asyncio
import contextlib

import openai
import pytest
from typer.testing import CliRunner

from spotmesh.cli.main import create_app
from spotmesh.client.proxy import open_proxy
from spotmesh.config.base import ConfigError
from spotmesh.router.errors import STREAM_LOST
from tests.client.test_transport import EXPECTED_TEXT, REQUEST, wait_for_tokens
from tests.support.data_plane import API_KEY, MODEL, read_text, wait_until
from tests.support.etcd import reserve_address
from tests.support.router_pair import start_router_pair
from tests.support.scripted_engine import ScriptedEngine


@contextlib.asynccontextmanager
async def open_client(router_urls):
    address = reserve_address()
    async with (
        open_proxy(address, router_urls),
        openai.AsyncOpenAI(base_url=f"http://{address}/v1", api_key=API_KEY, max_retries=0) as client,
    ):
        yield client


@pytest.mark.parametrize("is_streaming", [True, False])
async def test_answer_survives_its_router(tmp_path, is_streaming):
    async with start_router_pair(tmp_path) as pair, open_client(pair.urls) as client:
        pair.first.dispatcher.ledger.commit = lambda *_: None
        creating = asyncio.create_task(client.chat.completions.create(**REQUEST, stream=is_streaming))
        await wait_for_tokens(pair)
        pair.first.kill()
        reply = await creating
        text = await read_text(reply) if is_streaming else reply.choices[0].message.content
        assert (text, pair.count_starts()) == (EXPECTED_TEXT, 1)
        assert [model.id async for model in client.models.list()] == [MODEL]


@pytest.mark.parametrize(("is_cut", "code"), [(True, "router_failed"), (False, "replica_failed")])
async def test_stream_that_fails_ends_with_one_error_event(tmp_path, is_cut, code):
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine]) as pair, open_client(pair.urls) as client:
        stream = await client.chat.completions.create(**REQUEST, stream=True)
        if is_cut:
            for router in (pair.first, pair.second):
                router.dispatcher.reconnector.attach_stream = lambda stream, _: stream.fail(STREAM_LOST)
            pair.first.proxy.close()
            await pair.first.proxy.start()
        else:
            engine.generations[0].cut("not_resumable")
        with pytest.raises(openai.APIError) as failure:
            await read_text(stream)
        assert failure.value.code == code


async def test_hang_up_cancels_the_generation(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.agent.streams.retention.RECONNECT_GRACE_S", 1000)
    engine = ScriptedEngine(lambda generation: generation.add_text("one"))
    async with start_router_pair(tmp_path, engines=[engine]) as pair, open_client(pair.urls) as client:
        await (await client.chat.completions.create(**REQUEST, stream=True)).close()
        await wait_until(lambda: not engine.generations)


async def test_without_any_router_the_client_is_told_to_retry():
    async with open_client([f"http://{reserve_address()}"]) as client:
        with pytest.raises(openai.InternalServerError) as failure:
            await client.chat.completions.create(**REQUEST)
        assert (failure.value.code, failure.value.response.headers["retry-after"]) == ("no_routers", "1")
        assert failure.value.response.headers["retry-after-ms"] == "1000"
        assert failure.value.response.headers["access-control-allow-origin"] == "*"
        assert (await client._client.options("chat/completions")).status_code == 204


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["router:8000"], "URLs such as"),
        (["http://127.0.0.1:1", "--listen", "0.0.0.0:8900"], "outside loopback"),
        (["http://127.0.0.1:1", "--listen", "localhost"], "HOST:PORT"),
        (["http://127.0.0.1:1", "--ca-file", "missing.crt"], "cannot load --ca-file"),
    ],
)
def test_bad_arguments_are_refused(arguments, message):
    with pytest.raises(ConfigError, match=message):
        CliRunner().invoke(create_app(), ["proxy", *arguments], catch_exceptions=False)
