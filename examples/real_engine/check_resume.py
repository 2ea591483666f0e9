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
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path

import psutil
import yaml

EXAMPLE_DIRECTORY = Path(__file__).parent
SPOTMESH = [sys.executable, "-m", "spotmesh"]
MODEL = "smollm2-135m"
PORT = int(os.environ.get("SPOTMESH_EXAMPLE_PORT", "18400"))
KILL_AFTER_EVENT_COUNT = 20
READY_TIMEOUT_S = 120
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


def fetch_text(url, token=""):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=10) as response:
        return response.read().decode()


class Service:
    def __init__(self, cache_directory, directory, stack):
        subprocess.check_output([*SPOTMESH, "init", directory, "--model", MODEL, "--port", str(PORT)])
        config_file = directory / "spotmesh.yaml"
        config = yaml.safe_load(config_file.read_text())
        command = [f"{cache_directory}/llama/bin/llama-server", "--model", f"{cache_directory}/model.gguf"]
        command += ["--port", "{port}", "--threads", "2", "--parallel", "4", "--ctx-size", "4096"]
        config["engine"] = {"url": "http://127.0.0.1:{port}", "command": command}
        config["max_replicas"] = 3
        config_file.write_text(yaml.safe_dump(config))
        self.api_key = (directory / "secrets/api-keys").read_text().strip()
        self._admin_token = (directory / "secrets/admin-token").read_text().strip()
        self._processes = {}
        for role, *options in (["market", "--engine", "configured"], ["ledger"], ["controller"], ["router"]):
            with open(directory / f"{role}.log", "w") as log:
                arguments = [*SPOTMESH, role, "--config", config_file, *options]
                process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
            self._processes[role] = stack.enter_context(process)
            stack.callback(process.terminate)

    def wait_until_healthy(self):
        """Wait until the router has links to two ready replicas."""
        deadline = time.monotonic() + READY_TIMEOUT_S
        while time.monotonic() < deadline:
            time.sleep(2)
            for role, process in self._processes.items():
                if process.poll() is not None:
                    sys.exit(f"error: {role} exited with code {process.returncode}")
            with contextlib.suppress(OSError):
                if json.loads(self._call_router("/status"))["health"] == "healthy":
                    return
        sys.exit(f"error: the service is not healthy after {READY_TIMEOUT_S} s")

    def count_resumes(self):
        lines = self._call_router("/metrics").splitlines()
        return next(
            float(line.split()[1]) for line in lines if line.startswith("spotmesh_router_resumes_total")
        )

    def kill_busy_engine(self):
        for process in psutil.Process(self._processes["market"].pid).children(recursive=True):
            if process.name() == "llama-server":
                port = process.cmdline()[process.cmdline().index("--port") + 1]
                if any(
                    slot["is_processing"] for slot in json.loads(fetch_text(f"http://127.0.0.1:{port}/slots"))
                ):
                    process.kill()
                    return
        sys.exit("error: no engine is generating")

    def _call_router(self, path):
        return fetch_text(f"http://127.0.0.1:{PORT + 1}{path}", self._admin_token)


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
        service = Service(cache_directory, directory, stack)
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
