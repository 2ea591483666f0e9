"""Reclaims a replica with notice while its conversations are idle. Their next turns must be cached.

Usage: python check_warming.py ENGINE_COMMAND...

The command starts llama-server on the port `{port}`, with 6 slots of 1,024 tokens. No request is retried.
"""

import contextlib
import sys
import tempfile
import time
from pathlib import Path

import openai
import yaml
from check_long_prompts import create_text, stream_answer
from service import MODEL, PORT, Service

CONVERSATION_COUNT = 5
RECLAIM_AT_S = 120
NOTICE_S = 30
MIN_CACHED_SHARE = 0.9


def write_scenario(path):
    prices = {"spot_price": 1, "on_demand_price": 3, "on_demand_capacity": 3}
    limits = {"api_calls_per_s": 5, "api_burst": 20, "list_delay_s": 2}
    region = {"cloud": "sim", "geography": "us", "zones": {zone: {"spot_capacity": 3} for zone in "ab"}}
    speeds = {"tokens_per_s": 10, "first_token_s": 0.5, "prefill_tokens_per_s": 500}
    reclaim = {"type": "reclaim", "targets": ["east"], "fraction": 1, "over_s": 0, "for_s": 1}
    scenario = {
        "name": MODEL,
        "duration_s": 600,
        "service": {"ttft_target_s": 1.5, "min_ready_replicas": 2, "min_regions": 2, "max_replicas": 3},
        "replica": {"load_time_s": 10, "rated_streams": 4, **speeds},
        "clouds": {"sim": {"notice_s": NOTICE_S, "reclaim_spread_s": 0, **prices, **limits}},
        "regions": {"east": region, "west": region},
        "traffic": {"requests_per_s": [[0, 0]], "origins": {"us": 1}},
        "events": [{"at_s": RECLAIM_AT_S, **reclaim}],
    }
    path.write_text(yaml.safe_dump(scenario))


def send_turns(client, conversations, label):
    """Return the lowest cached share."""
    counts = []
    for messages in conversations:
        messages.append({"role": "user", "content": f"Name word {len(messages)} of the text."})
        text, usage, _ = stream_answer(client, messages, "agent")
        messages.append({"role": "assistant", "content": text})
        counts.append((usage.prompt_tokens_details.cached_tokens, usage.prompt_tokens))
    print(f"{label}: cached tokens", ", ".join(f"{cached} of {total}" for cached, total in counts))
    return min(cached / total for cached, total in counts)


def main():
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_scenario(directory / "scenario.yaml")
        engine = {"url": "http://127.0.0.1:{port}", "command": sys.argv[1:]}
        options = ["--scenario", directory / "scenario.yaml"]
        service = Service(directory / "service", stack, options, engine=engine)
        reclaim_at = time.monotonic() + RECLAIM_AT_S
        service.wait_until_healthy()
        client = openai.OpenAI(base_url=f"http://127.0.0.1:{PORT}/v1", api_key=service.api_key, max_retries=0)
        conversations = [
            [{"role": "system", "content": create_text(450, seed)}] for seed in range(CONVERSATION_COUNT)
        ]
        send_turns(client, conversations, "turn 1")
        send_turns(client, conversations, "turn 2")
        if time.monotonic() > reclaim_at:
            sys.exit(f"error: the first turns took longer than {RECLAIM_AT_S} s")
        engines = service.list_engines()
        time.sleep(reclaim_at + NOTICE_S + 10 - time.monotonic())
        print(f"engines killed: {sum(not engine.is_running() for engine in engines)} of {len(engines)}")
        if send_turns(client, conversations, "after the reclaim") < MIN_CACHED_SHARE:
            sys.exit(f"error: a turn had under {MIN_CACHED_SHARE:.0%} of its prompt cached")


if __name__ == "__main__":
    main()
