import openai
import pytest
from msgspec.structs import replace

from spotmesh.agent.http_engine.engine import HttpEngine
from spotmesh.config.engine import EngineConfig
from tests.support.data_plane import MODEL, start_data_plane
from tests.support.model_server import ModelServer

MESSAGES = [{"role": "user", "content": "Hi"}]


async def test_alias_is_listed_and_echoed_and_the_engine_gets_its_own_name(tmp_path):
    await (server := ModelServer()).start()
    engine = HttpEngine(EngineConfig(url=server.url), MODEL, "1")
    async with server.server, start_data_plane(tmp_path, engines=[engine], model_aliases=["a/b"]) as plane:
        client = plane.client
        reply = await client.chat.completions.create(model="a/b", messages=MESSAGES)
        assert (reply.model, {request["model"] for request in server.requests}) == ("a/b", {MODEL})
        assert [model.id async for model in client.models.list()] == [MODEL, "a/b"]
        assert (await client.models.retrieve("a/b")).id == "a/b"
        plane.worker._api.set_config(replace(plane.config, model_aliases=()))
        with pytest.raises(openai.NotFoundError):
            await client.chat.completions.create(model="a/b", messages=MESSAGES)
