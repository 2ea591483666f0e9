"""Runs an agent's conversation, a slow prefill and an oversized prompt beside another user's short requests.

Usage: python check_long_prompts.py ENGINE_COMMAND...

The command starts llama-server on the port `{port}`, with 8,192 tokens per slot. The service keeps the rated
figures that `spotmesh init` writes, however wrong they are. No request is retried.
"""

import contextlib
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import openai
from service import MODEL, PORT, Service

TURN_COUNT = 12
SLOW_PROMPT_WORD_COUNT = 4500
"""About 30 s of prefill for a 135M-parameter model on one core."""
WORDS = ["file", "test", "value", "error", "list", "return", "class", "name", "loop", "type", "call", "line"]
IDLE_TIMEOUT_S = 10
"""Shorter than the slow prefill, which therefore needs the router's comments."""


def create_text(word_count, seed):
    return " ".join(random.Random(seed).choices(WORDS, k=word_count))


def stream_answer(client, messages, user):
    """Return the text, the usage and the time to the first token."""
    started_at, ttft_s, text = time.monotonic(), None, ""
    for event in client.chat.completions.create(
        model=MODEL,
        messages=messages,
        max_tokens=12,
        user=user,
        stream=True,
        stream_options={"include_usage": True},
    ):
        if event.choices:
            ttft_s = ttft_s or time.monotonic() - started_at
            text += event.choices[0].delta.content or ""
    return text, event.usage, ttft_s


def send_short_requests(client, stop):
    ttfts_s = []
    while not stop.wait(0.5):
        ttfts_s.append(stream_answer(client, [{"role": "user", "content": f"Hi {len(ttfts_s)}"}], "other")[2])
    return ttfts_s


def run_conversation(client):
    messages = [{"role": "system", "content": create_text(1800, 0)}]
    for turn in range(TURN_COUNT):
        messages.append({"role": "user", "content": f"Name word {turn + 1} of the text."})
        text, usage, ttft_s = stream_answer(client, messages, "agent")
        messages.append({"role": "assistant", "content": text})
        cached_count = usage.prompt_tokens_details.cached_tokens
        print(f"turn {turn + 1}: {cached_count} of {usage.prompt_tokens} tokens cached, TTFT {ttft_s:.2f} s")


def run_long_prompts(client):
    _, usage, ttft_s = stream_answer(
        client, [{"role": "user", "content": create_text(SLOW_PROMPT_WORD_COUNT, 1)}], "agent"
    )
    print(f"slow prefill: {usage.prompt_tokens} tokens, TTFT {ttft_s:.1f} s")
    for seed in (2, 3):
        try:
            stream_answer(client, [{"role": "user", "content": create_text(160_000, seed)}], "agent")
        except openai.BadRequestError as error:
            print(f"oversized prompt: {error.status_code} {error.body['message']}")
        else:
            sys.exit("error: the engine accepted the oversized prompt")


def main():
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "service"
        service = Service(
            directory, stack, engine={"url": "http://127.0.0.1:{port}", "command": sys.argv[1:]}
        )
        service.wait_until_healthy()
        client = openai.OpenAI(
            base_url=f"http://127.0.0.1:{PORT}/v1",
            api_key=service.api_key,
            max_retries=0,
            timeout=IDLE_TIMEOUT_S,
        )
        stop = Event()
        short_requests = stack.enter_context(ThreadPoolExecutor()).submit(send_short_requests, client, stop)
        stack.callback(stop.set)
        run_conversation(client)
        run_long_prompts(client)
        stop.set()
        ttfts_s = short_requests.result()
        print(f"other user: {len(ttfts_s)} answers, longest TTFT {max(ttfts_s):.2f} s")
        print(f"streams that moved: {service.count_resumes():g}")


if __name__ == "__main__":
    main()
