"""Kills a router in mid-answer, and compares the answer with an uninterrupted one.

Usage: python check_reconnect.py CACHE_DIRECTORY [PART_OF_A_CHECK_NAME] (run.sh fills that directory)

It needs npm, and a Python with spotmesh's development dependencies. If `codex` is on PATH, it also runs
Codex through `spotmesh proxy`.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import yaml
from service import MODEL, PORT, SPOTMESH, Service, fetch_text

EXAMPLE_DIRECTORY = Path(__file__).resolve().parent
VICTIM_PORT, PROXY_PORT = PORT + 40, PORT + 42
ROUTER_URLS = [f"http://127.0.0.1:{VICTIM_PORT}", f"http://127.0.0.1:{PORT}"]
KILL_AFTER_TOKEN_COUNT = 20
PROMPT = "Write a Python class for a stack, and explain it."
MESSAGES = [{"role": "user", "content": PROMPT}]
REQUESTS = {
    "chat": {"messages": MESSAGES, "max_tokens": 120},
    "completions": {"prompt": 'def merge_sort(items):\n    """Sort a list."""\n', "max_tokens": 120},
    "responses": {"input": PROMPT, "max_output_tokens": 120},
    "messages": {"messages": MESSAGES, "max_tokens": 120},
}
CODEX_CONFIG = f"""
model = "{MODEL}"
model_provider = "spotmesh"
model_instructions_file = "instructions.md"
web_search = "disabled"
check_for_update_on_startup = false
analytics.enabled = false

[model_providers.spotmesh]
name = "spotmesh"
base_url = "http://127.0.0.1:{PROXY_PORT}/v1"
env_key = "SPOTMESH_API_KEY"
wire_api = "responses"
stream_max_retries = 0
request_max_retries = 0
"""


@contextlib.contextmanager
def run_process(arguments, directory, ready_url, token=""):
    """Yield a function that kills the process and its children."""
    with open(directory / f"{arguments[0]}-extra.log", "a") as log:
        process = subprocess.Popen([*SPOTMESH, *arguments], stdout=log, stderr=log, process_group=0)

    def kill_group():
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    try:
        while process.poll() is None:
            time.sleep(0.2)
            with contextlib.suppress(OSError):
                fetch_text(ready_url, token)
                break
        yield kill_group
    finally:
        kill_group()


def run_victim_router(directory):
    config = yaml.safe_load((directory / "spotmesh.yaml").read_text())
    (router,) = config["routers"].values()
    router |= {"address": f"127.0.0.1:{VICTIM_PORT}", "admin_address": f"127.0.0.1:{VICTIM_PORT + 1}"}
    (directory / "victim.yaml").write_text(yaml.safe_dump(config | {"routers": {"victim": router}}))
    return run_process(
        ["router", "--config", directory / "victim.yaml"], directory, f"{ROUTER_URLS[0]}/readyz"
    )


def find_busy_engine(service):
    """Return the engine that has generated KILL_AFTER_TOKEN_COUNT tokens of an answer, if there is one."""
    for process in service.list_engines():
        port = process.cmdline()[process.cmdline().index("--port") + 1]
        with contextlib.suppress(OSError):
            for slot in json.loads(fetch_text(f"http://127.0.0.1:{port}/slots")):
                if slot["is_processing"] and slot["next_token"][0]["n_decoded"] >= KILL_AFTER_TOKEN_COUNT:
                    return process
    return None


def read_counter(service, name):
    lines = service._call_router("/metrics").splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"spotmesh_router_{name}_total"))


def check_reconnect(service, directory, name, command, *, kills_replica=False):
    if sys.argv[2:] and sys.argv[2] not in name:
        return True
    options = {"env": os.environ | {"SPOTMESH_API_KEY": service.api_key}, "cwd": directory / "empty"}
    options |= {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "text": True}
    service.wait_until_healthy()
    counts = [read_counter(service, counter) for counter in ("replays", "resumes")]
    with run_victim_router(directory) as kill_router:
        expected = subprocess.run(command, check=True, **options).stdout
        with subprocess.Popen(command, **options) as client:
            while not (engine := find_busy_engine(service)):
                if client.poll() is not None:
                    sys.exit(f"error: {name} ended before the kill")
                time.sleep(0.05)
            if kills_replica:
                # A stopped agent neither replays the answer nor tells the router of its end.
                (agent := engine.parent()).suspend()
                kill_router()
                agent.kill()
            kill_router()
            text = client.stdout.read()
    time.sleep(1)
    replay_count, resume_count = (
        read_counter(service, counter) - count
        for counter, count in zip(("replays", "resumes"), counts, strict=True)
    )
    is_recovered = (replay_count, resume_count) == ((0, 1) if kills_replica else (1, 0))
    is_passed = client.returncode == 0 and text == expected and is_recovered
    print(f"{'PASS' if is_passed else 'FAIL'} {name}: {replay_count:g} replays, {resume_count:g} resumes")
    if text != expected:
        print(f"     expected {expected!r}\n     received {text!r}")
    return is_passed


def build_node_client(cache_directory):
    """Compiling it checks the package's types against both SDKs."""
    package = EXAMPLE_DIRECTORY.parents[1] / "clients/js"
    if not (cache_directory / "node_modules/spotmesh-fetch").exists():
        packages = [package, "openai", "@anthropic-ai/sdk", "typescript", "@types/node"]
        subprocess.run(["npm", "install", "--silent", "--prefix", cache_directory, *packages], check=True)
    source = shutil.copy(EXAMPLE_DIRECTORY / "resuming_client.mts", cache_directory)
    options = ["--strict", "--module", "nodenext", "--target", "es2022", "--types", "node"]
    subprocess.run(
        [cache_directory / "node_modules/.bin/tsc", *options, source], check=True, cwd=cache_directory
    )
    return ["node", cache_directory / "resuming_client.mjs"]


def check_codex(service, directory):
    (home := directory / "codex").mkdir()
    (home / "config.toml").write_text(CODEX_CONFIG)
    (home / "instructions.md").write_text("You are a coding assistant.")
    command = [
        "env",
        f"CODEX_HOME={home}",
        "codex",
        "exec",
        "--skip-git-repo-check",
        "--sandbox",
        "read-only",
    ]
    arguments = ["proxy", *ROUTER_URLS, "--listen", f"127.0.0.1:{PROXY_PORT}"]
    with run_process(arguments, directory, f"http://127.0.0.1:{PROXY_PORT}/readyz"):
        return check_reconnect(service, directory, "Codex through the proxy", [*command, PROMPT])


def main():
    cache_directory = Path(sys.argv[1]).resolve()
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=cache_directory))
    clients = {
        "Python": [sys.executable, "-Wignore", EXAMPLE_DIRECTORY / "resuming_client.py"],
        "Node": build_node_client(cache_directory),
    }
    with contextlib.ExitStack() as stack:
        command = [f"{cache_directory}/llama/bin/llama-server", "--model", f"{cache_directory}/model.gguf"]
        command += [
            "--port",
            "{port}",
            "--threads",
            "2",
            "--parallel",
            "2",
            "--ctx-size",
            "16384",
            "--temp",
            "0",
        ]
        service = Service(directory, stack, engine={"url": "http://127.0.0.1:{port}", "command": command})
        (directory / "empty").mkdir()
        print(f"logs are in {directory}")
        results = [check_codex(service, directory)] if shutil.which("codex") else []
        for sdk, client in clients.items():
            for api, fields in REQUESTS.items():
                command = [*client, api, json.dumps({"model": MODEL, **fields}), *ROUTER_URLS]
                results.append(check_reconnect(service, directory, f"{sdk} SDK, {api}", command))
                if sdk == "Python":
                    name = f"{sdk} SDK, {api}, with the replica killed too"
                    results.append(check_reconnect(service, directory, name, command, kills_replica=True))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
