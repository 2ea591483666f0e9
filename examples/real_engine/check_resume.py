"""Kills a llama.cpp server in mid-answer, and compares the answer with an uninterrupted one.

Usage: python check_resume.py CACHE_DIRECTORY (run.sh fills that directory)
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from service import MODEL, PORT, Service

EXAMPLE_DIRECTORY = Path(__file__).parent
KILL_AFTER_EVENT_COUNT = 20
# One thread on a busy core meets these figures. With higher ones, its replicas would be replaced as slow.
REPLICA = {
    "load_time_s": 60,
    "rated_streams": 2,
    "tokens_per_s": 4,
    "first_token_s": 1,
    "prefill_tokens_per_s": 100,
}
TTFT_TARGET_S = 5
COMMON_FIELDS = {
    "model": MODEL,
    "temperature": 0,
    "max_tokens": 120,
    "stream": True,
    "stream_options": {"include_usage": True},
}
REQUESTS = {
    "chat": {"messages": [{"role": "user", "content": "Write a Python class for a stack, and explain it."}]},
    "completions": {"prompt": 'def merge_sort(items):\n    """Sort a list."""\n'},
}


@dataclass
class Answer:
    text: str = ""
    finish_reason: str | None = None
    token_counts: tuple[int, int] | None = None
    cut_offset: int = field(default=0, compare=False)
    longest_gap_s: float = field(default=0.0, compare=False)


def stream_answer(command, environment, interrupt=None):
    answer = Answer()
    previous_time = None
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as client:
        for index, line in enumerate(client.stdout):
            event, now = json.loads(line), time.monotonic()
            answer.longest_gap_s = max(answer.longest_gap_s, now - (previous_time or now))
            previous_time = now
            for choice in event["choices"]:
                answer.text += choice.get("text") or choice.get("delta", {}).get("content") or ""
                answer.finish_reason = choice.get("finish_reason") or answer.finish_reason
            if usage := event.get("usage"):
                answer.token_counts = (usage["prompt_tokens"], usage["completion_tokens"])
            if interrupt and index == KILL_AFTER_EVENT_COUNT:
                interrupt()
                answer.cut_offset = len(answer.text)
    if client.returncode != 0 or answer.finish_reason is None:
        sys.exit(f"error: the stream failed after {answer.text!r}")
    return answer


def check_resume(service, name, command, environment):
    service.wait_until_healthy()
    expected = stream_answer(command, environment)
    previous_resume_count = service.count_resumes()
    answer = stream_answer(command, environment, service.kill_busy_engine)
    service.wait_until_healthy()
    is_resumed = service.count_resumes() > previous_resume_count
    is_passed = is_resumed and answer == expected
    before, after = answer.text[: answer.cut_offset], answer.text[answer.cut_offset :]
    print(f"{'PASS' if is_passed else 'FAIL'} {name}: {before[-30:]!r} [SIGKILL] {after[:30]!r}")
    print(
        f"     prompt and completion tokens {answer.token_counts}, longest gap {answer.longest_gap_s:.2f} s"
    )
    if not is_passed:
        print(f"     resumed: {is_resumed}\n     expected {expected}\n     received {answer}")
    return is_passed


def main():
    cache_directory = Path(sys.argv[1]).resolve()
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=cache_directory))
    clients = {
        "Python": [cache_directory / "venv/bin/python", EXAMPLE_DIRECTORY / "client.py"],
        "Node": ["node", EXAMPLE_DIRECTORY / "client.cjs"],
    }
    with contextlib.ExitStack() as stack:
        command = [f"{cache_directory}/llama/bin/llama-server", "--model", f"{cache_directory}/model.gguf"]
        command += ["--port", "{port}", "--threads", "1", "--parallel", "4", "--ctx-size", "4096"]
        engine = {"url": "http://127.0.0.1:{port}", "command": command}
        service = Service(directory, stack, engine=engine, replica=REPLICA, ttft_target_s=TTFT_TARGET_S)
        print(f"logs are in {directory}")
        environment = os.environ | {
            "OPENAI_BASE_URL": f"http://127.0.0.1:{PORT}/v1",
            "OPENAI_API_KEY": service.api_key,
            "PYTHONWARNINGS": "ignore::DeprecationWarning",
            "NODE_PATH": str(cache_directory / "node_modules"),
        }
        results = [
            check_resume(
                service, f"{sdk} SDK, {endpoint}", [*client, json.dumps(COMMON_FIELDS | fields)], environment
            )
            for sdk, client in clients.items()
            for endpoint, fields in REQUESTS.items()
        ]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
