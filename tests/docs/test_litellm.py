"""Runs the configuration of docs/how-to/litellm.md, if SPOTMESH_TEST_LITELLM is the path of `litellm`."""

import asyncio
import contextlib
import os
import re
import secrets
import textwrap
from pathlib import Path

import httpx2
import openai
import pytest
import yaml

from spotmesh.config.base import split_address
from spotmesh.router import errors
from tests.support.data_plane import API_KEY, get_expected_text, read_text, start_data_plane
from tests.support.etcd import reserve_address

EXECUTABLE = os.environ.get("SPOTMESH_TEST_LITELLM", "")
GUIDE_FILE = Path(__file__).parents[2] / "docs/how-to/litellm.md"
REQUEST = {"model": "coder", "messages": [{"role": "user", "content": "hello"}], "max_tokens": 5}


@contextlib.asynccontextmanager
async def start_gateway(config_file):
    """Yield a client of the gateway."""
    host, port = split_address(address := reserve_address())
    master_key = f"sk-{secrets.token_hex(32)}"
    environment = {
        "SPOTMESH_API_KEY": API_KEY,
        "LITELLM_MASTER_KEY": master_key,
        "LITELLM_LOCAL_MODEL_COST_MAP": "True",
    }
    arguments = ("--config", config_file, "--host", host, "--port", str(port))
    process = await asyncio.create_subprocess_exec(EXECUTABLE, *arguments, env=os.environ | environment)
    try:
        async with asyncio.timeout(300), httpx2.AsyncClient() as client:
            while True:
                assert process.returncode is None
                with contextlib.suppress(httpx2.TransportError):
                    await client.get(f"http://{address}/health/liveliness")
                    break
                await asyncio.sleep(0.5)
        async with openai.AsyncOpenAI(
            base_url=f"http://{address}/v1", api_key=master_key, max_retries=0
        ) as client:
            yield client
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


@pytest.mark.skipif(not EXECUTABLE, reason="SPOTMESH_TEST_LITELLM is not set")
async def test_id_completes_once_and_a_refusal_is_not_retried(tmp_path):
    blocks = re.findall(r"```yaml\n(.*?)```", GUIDE_FILE.read_text(), re.DOTALL)
    gateway_config, service_settings = (yaml.safe_load(textwrap.dedent(block)) for block in blocks)
    router = {"address": reserve_address()}
    gateway_config["model_list"][0]["litellm_params"]["api_base"] = f"http://{router['address']}/v1"
    (config_file := tmp_path / "litellm.yaml").write_text(yaml.safe_dump(gateway_config))
    async with (
        start_gateway(config_file) as client,
        start_data_plane(tmp_path, model="coder", router=router, **service_settings) as plane,
    ):
        create, headers = client.chat.completions.create, {"x-idempotency-key": "id-1"}
        stream = await create(**REQUEST, stream=True, extra_headers=headers)
        assert await read_text(stream) == get_expected_text("hello", 5)
        for is_streaming in (True, False):
            with pytest.raises(openai.ConflictError):
                await create(**REQUEST, stream=is_streaming, extra_headers=headers)

        admission, refused_requests = plane.worker.dispatcher.admission, []
        admission.choose_link = lambda request, *_: refused_requests.append(request) or errors.OVER_CAPACITY
        for count in range(1, 11):
            with pytest.raises(openai.RateLimitError) as refusal:
                await create(**REQUEST)
            # A retry would add a request, and a cooldown would withhold one.
            assert len(refused_requests) == count
            assert "llm_provider-retry-after" in refusal.value.response.headers
