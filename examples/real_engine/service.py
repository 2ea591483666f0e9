"""A spotmesh service on this machine, with two replicas in front of real model servers."""

import contextlib
import json
import os
import subprocess
import sys
import time
import urllib.request

import psutil
import yaml

SPOTMESH = [sys.executable, "-m", "spotmesh"]
MODEL = "coder"
PORT = int(os.environ.get("SPOTMESH_EXAMPLE_PORT", "18400"))
READY_TIMEOUT_S = 900


def fetch_text(url, token=""):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=10) as response:
        return response.read().decode()


class Service:
    def __init__(self, directory, stack, market_options=(), **sections):
        """sections replace those of the configuration that `spotmesh init` writes."""
        subprocess.check_output([*SPOTMESH, "init", directory, "--model", MODEL, "--port", str(PORT)])
        config_file = directory / "spotmesh.yaml"
        config = yaml.safe_load(config_file.read_text()) | {"max_replicas": 3, **sections}
        config_file.write_text(yaml.safe_dump(config))
        self.api_key = (directory / "secrets/api-keys").read_text().strip()
        self._admin_token = (directory / "secrets/admin-token").read_text().strip()
        self._processes = {}
        market_arguments = ["market", "--engine", "configured", *market_options]
        for role, *options in (market_arguments, ["ledger"], ["controller"], ["router"]):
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

    def list_engines(self):
        processes = psutil.Process(self._processes["market"].pid).children(recursive=True)
        return [process for process in processes if process.name() == "llama-server"]

    def kill_busy_engine(self):
        for process in self.list_engines():
            port = process.cmdline()[process.cmdline().index("--port") + 1]
            slots = json.loads(fetch_text(f"http://127.0.0.1:{port}/slots"))
            # The agent of an idle engine sends requests for one token.
            if any(slot["is_processing"] and slot["params"]["max_tokens"] != 1 for slot in slots):
                process.kill()
                return
        sys.exit("error: no engine is generating")

    def _call_router(self, path):
        return fetch_text(f"http://127.0.0.1:{PORT + 1}{path}", self._admin_token)
