import contextlib
import functools
import json
import os
import ssl
import subprocess
import sys
import urllib.request
import uuid

import pytest
import yaml

from spotmesh.providers.market import MACHINE_ID_VARIABLE
from spotmesh.sim.cluster.ports import PortReservation
from tests.support import model_server
from tests.support.cluster import build_command, read_json_lines, wait_until


class Deployment:
    """Every role, started as in docs/how-to/deployment.md: TLS, etcd, and an agent with an HTTP engine."""

    def __init__(self, directory, first_port):
        self.directory = directory
        self.admin_ports = {"router": 1, "controller": 3, "ledger": 5, "store": 12}
        self.admin_ports = {role: first_port + offset for role, offset in self.admin_ports.items()}
        self.port = first_port
        self.run_command("init", ".", "--model", "coder", "--port", first_port)
        directories = ("--ca-directory", "ca", "--output-directory", "tls")
        for kind in ("node", "server"):
            self.run_command("certificate", kind, "--host", "127.0.0.1", *directories)
        config = yaml.safe_load((directory / "spotmesh.yaml").read_text())
        config["security"]["tls"] = {
            "certificate_file": "tls/node.crt",
            "key_file": "tls/node.key",
            "ca_file": "tls/ca.crt",
        }
        config["routers"]["router-1"]["tls"] = {
            "certificate_file": "tls/server.crt",
            "key_file": "tls/server.key",
        }
        member = {
            f"{name}_address": f"127.0.0.1:{first_port + offset}"
            for offset, name in enumerate(("client", "peer", "supervisor", "admin"), start=9)
        }
        config |= {
            "min_ready_replicas": 1,
            "min_regions": 1,
            "max_replicas": 1,
            "control_store": {"kind": "etcd", "members": {"store-1": member | {"data_directory": "etcd"}}},
            "engine": {
                "url": "http://127.0.0.1:{port}",
                "command": [sys.executable, model_server.__file__, "{port}"],
            },
        }
        (directory / "spotmesh.yaml").write_text(yaml.safe_dump(config))
        self.admin_token = (directory / "secrets/admin-token").read_text().strip()
        self.api_key = (directory / "secrets/api-keys").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=directory / "tls/ca.crt")

    def run_command(self, *arguments):
        return subprocess.check_output(build_command(*arguments), cwd=self.directory, text=True)

    def fetch_text(self, port, path, token, body=None):
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": uuid.uuid4().hex}
        data = json.dumps(body).encode() if body else None
        request = urllib.request.Request(f"https://127.0.0.1:{port}{path}", data, headers)
        with urllib.request.urlopen(request, context=self.tls_context, timeout=30) as response:
            return response.read().decode()

    def fetch_metrics(self, role):
        if role == "agent":
            return self._agent_metrics
        return self.fetch_text(self.admin_ports[role], "/metrics", self.admin_token)

    @functools.cached_property
    def _agent_metrics(self):
        """The market turns its agents' admin ports off, so this starts another agent on its machine."""
        events = [
            event for path in self.directory.glob("market-run/markets/*") for event in read_json_lines(path)
        ]
        machine_id = next(event["machine_id"] for event in events if event["event"] == "launch")
        config = yaml.safe_load((self.directory / "spotmesh.yaml").read_text())
        config["agent_admin_port"] = port = self.port + 8
        config["controllers"]["controller-1"]["address"] = f"127.0.0.1:{self.port + 13}"
        (self.directory / "agent.yaml").write_text(yaml.safe_dump(config))
        command = build_command("agent", "--config", "agent.yaml", "--region", machine_id.partition("-")[0])
        environment = os.environ | {MACHINE_ID_VARIABLE: machine_id}
        with subprocess.Popen(command, cwd=self.directory, env=environment) as agent:
            try:
                wait_until(lambda: self.is_ready([port]), "the agent")
                return self.fetch_text(port, "/metrics", self.admin_token)
            finally:
                agent.terminate()

    def is_ready(self, ports=None):
        try:
            for port in ports or self.admin_ports.values():
                self.fetch_text(port, "/readyz", self.admin_token)
        except OSError:
            return False
        return True


@pytest.fixture(scope="session")
def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("deployment")
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservation()))
        deployment = Deployment(directory, ports.allocate_ports(16))
        for role in (["market", "--engine", "configured"], ["store"], ["ledger"], ["controller"], ["router"]):
            log = stack.enter_context(open(directory / f"{role[0]}.log", "w"))
            command = build_command(*role, "--config", "spotmesh.yaml")
            process = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log))
            stack.callback(process.terminate)
        wait_until(deployment.is_ready, f"every role to be ready; the logs are in {directory}", 180)
        yield deployment
