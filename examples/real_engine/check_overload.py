"""Overloads two llama.cpp replicas whose slots share a small context, and checks how each request ends.

Usage: python check_overload.py CACHE_DIRECTORY (run.sh fills that directory). It needs five idle cores.
"""

import asyncio
import contextlib
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import openai
from service import MODEL, PORT, Service

from spotmesh.agent.http_engine.kv_monitor import OVERFLOW_MESSAGE

CLIENT_COUNT = 24
DURATION_S = 90
SERVER_OPTIONS = "--port {port} --threads 2 --parallel 8 --kv-unified --ctx-size 512"
"""A request takes about 100 to 300 tokens, so the context is full long before the slots are."""
REPLICA = {
    "load_time_s": 120,
    "rated_streams": 8,
    "tokens_per_s": 3,
    "first_token_s": 0.5,
    "prefill_tokens_per_s": 300,
}
WORDS = ["table", "river", "green", "paper", "stone", "light", "water", "house"]


async def fetch_outcome(client, generator):
    """Return `complete`, `refused`, or a description of any other ending."""
    token_count, is_streaming = generator.randint(50, 150), generator.random() < 0.75
    prompt = " ".join(generator.choices(WORDS, k=generator.randint(20, 120)))
    options = {"stream": True, "stream_options": {"include_usage": True}} if is_streaming else {}
    try:
        reply = await client.chat.completions.create(
            model=MODEL,
            messages=[{"role": "user", "content": prompt}],
            max_tokens=token_count,
            extra_body={"ignore_eos": True},
            **options,
        )
        events = [event async for event in reply] if is_streaming else [reply]
    except openai.APIStatusError as error:
        if error.status_code not in (429, 503) or "retry-after-ms" not in error.response.headers:
            return f"status {error.status_code}: {error.message}"
        await asyncio.sleep(float(error.response.headers["retry-after-ms"]) / 1000)
        return "refused"
    except openai.APIError as error:
        return f"cut: {error.message}"
    reasons = [choice.finish_reason for event in events for choice in event.choices if choice.finish_reason]
    is_complete = reasons == ["length"] and events[-1].usage.completion_tokens == token_count
    return "complete" if is_complete else f"incomplete: {reasons}, {events[-1].usage} for {token_count}"


async def send_load(api_key):
    outcomes, deadline = Counter(), time.monotonic() + DURATION_S

    async def run_client(seed):
        generator = random.Random(seed)
        while time.monotonic() < deadline:
            outcomes.update([await fetch_outcome(client, generator)])

    base_url = f"http://127.0.0.1:{PORT}/v1"
    async with openai.AsyncOpenAI(base_url=base_url, api_key=api_key, max_retries=0) as client:
        await asyncio.gather(*map(run_client, range(CLIENT_COUNT)))
    return outcomes


def main(cache_directory):
    directory = Path(tempfile.mkdtemp(prefix="spotmesh-overload-"))
    command = [f"{cache_directory}/llama/bin/llama-server", "--model", f"{cache_directory}/model.gguf"]
    engine = {"url": "http://127.0.0.1:{port}", "command": command + SERVER_OPTIONS.split()}
    with contextlib.ExitStack() as stack:
        service = Service(directory, stack, engine=engine, replica=REPLICA, max_replicas=2, ttft_target_s=5)
        service.wait_until_healthy()
        outcomes = asyncio.run(send_load(service.api_key))
    overflow_count = sum(log.read_text().count(OVERFLOW_MESSAGE) for log in directory.rglob("*.log"))
    print(f"{dict(outcomes)}, with {overflow_count} lines about a full context in the logs in {directory}")
    sys.exit(0 if overflow_count and outcomes.keys() == {"complete", "refused"} else "FAIL")


if __name__ == "__main__":
    main(*sys.argv[1:])
