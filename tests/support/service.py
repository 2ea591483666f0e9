"""A service on loopback, with TLS, in which each process may run another release."""

import asyncio
import contextlib
import json
import os
import ssl
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import yaml

from spotmesh.config.loader import load_config
from spotmesh.protocol.slot_credentials import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.market import MACHINE_ID_VARIABLE
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.sim.market.service import serve_market
from spotmesh.sim.market.standalone import create_default_scenario
from tests.support.etcd import reserve_address
from tests.support.store_members import REPOSITORY_DIRECTORY, wait_until

API_KEY = "api-key-of-the-upgrade-tests"
MODEL = "coder"
STEP_TIMEOUT_S = 600


@dataclass(frozen=True)
class Release:
    name: str
    checkout: Path | None = None
    """Has .venv, and its etcd in .tools/bin or on PATH. None selects the code under test."""
    overrides: dict = field(default_factory=dict)
    """Top-level keys of the configuration."""

    @property
    def python(self):
        return str(self.checkout / ".venv/bin/python") if self.checkout else sys.executable

    def get_environment(self):
        path = f"{(self.checkout or REPOSITORY_DIRECTORY) / '.tools/bin'}{os.pathsep}{os.environ['PATH']}"
        isolation = {"PYTHONPATH": "", "PYTHONDONTWRITEBYTECODE": "1"} if self.checkout else {}
        return os.environ | {"PATH": path} | isolation


def create_entries(prefix, count, *address_kinds, **fields):
    return {
        f"{prefix}-{number}": {f"{kind}address": reserve_address() for kind in address_kinds} | fields
        for number in range(1, count + 1)
    }


def create_store(prefix, member_count):
    """A member_count of 0 selects SQLite."""
    if not member_count:
        return {"kind": "sqlite", "database_file": f"data/{prefix}.db"}
    members = create_entries(prefix, member_count, "client_", "peer_", "supervisor_", "admin_")
    members = {name: member | {"data_directory": f"data/{name}"} for name, member in members.items()}
    return {"kind": "etcd", "members": members}


class Service:
    """`async with Service(...)` runs the markets. They launch machines of the release `image`."""

    def __init__(self, directory, release, control_member_count=3, ledger_member_count=3):
        self.directory, self.image = directory, release
        self.market_overrides = {}
        """Top-level keys with which the markets start, such as machine types that the service adds later."""
        self.processes, self.machines = {}, {}
        self.release_by_machine, self.stop_time_by_machine = {}, {}
        (directory / "logs").mkdir(parents=True)
        self.run_command(release, "init", ".", "--model", MODEL)
        directories = ("--ca-directory", "ca", "--output-directory", "tls")
        self.run_command(release, "certificate", "node", "--host", "127.0.0.1", *directories)
        (directory / "secrets/api-keys").write_text(API_KEY)
        config = self.config = yaml.safe_load((directory / "spotmesh.yaml").read_text())
        config |= {
            "min_ready_replicas": 4,
            "max_replicas": 12,
            "routers": create_entries("router", 2, "", "admin_", region="east"),
            "controllers": create_entries("controller", 2, "", "admin_"),
            "control_store": create_store("control", control_member_count),
        }
        shard = {"store": create_store("ledger-store", ledger_member_count)}
        config["ledger"] = {"shards": [shard | {"servers": create_entries("ledger", 2, "", "admin_")}]}
        config["replica"] |= {"rated_streams": 20, "tokens_per_s": 30, "prefill_tokens_per_s": 100_000}
        config["security"]["tls"] = {
            "certificate_file": "tls/node.crt",
            "key_file": "tls/node.key",
            "ca_file": "tls/ca.crt",
        }
        for region in config["regions"].values():
            region["provider_options"]["address"] = reserve_address()
        shard = config["ledger"]["shards"][0]
        self.entries = {
            "store": config["control_store"].get("members", {}) | shard["store"].get("members", {}),
            "ledger": shard["servers"],
            "controller": config["controllers"],
            "router": config["routers"],
        }

    async def __aenter__(self):
        self._stack = stack = contextlib.AsyncExitStack()
        context = ssl.create_default_context(cafile=self.directory / "tls/ca.crt")
        token = (self.directory / "secrets/admin-token").read_text().strip()
        self._session = await stack.enter_async_context(
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=context, force_close=True),
                headers={"Authorization": f"Bearer {token}"},
                timeout=aiohttp.ClientTimeout(total=3),
            )
        )
        self._markets = asyncio.gather(*map(self._serve_market, self.config["regions"]))
        return self

    async def __aexit__(self, *_):
        self.kill_processes()
        self._markets.cancel()
        await asyncio.wait([self._markets])
        await self._stack.aclose()

    def run_command(self, release, *arguments):
        command = [release.python, "-m", "spotmesh", *arguments]
        return subprocess.check_output(command, cwd=self.directory, env=release.get_environment(), text=True)

    def list_router_urls(self):
        return [f"http://{router['address']}" for router in self.entries["router"].values()]

    def write_config(self, release):
        path = self.directory / f"{release.name}.yaml"
        # A process that was spawned earlier may be reading the file.
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_text(yaml.safe_dump(self.config | release.overrides))
        temporary_path.replace(path)
        return str(path)

    def spawn_process(self, release, role, name):
        arguments = ["spotmesh", role, "--config", self.write_config(release), "--name", name]
        self.processes[name] = self._spawn(release, name, arguments)

    async def start_processes(self, release, role, names=None):
        """Start the processes, by default all of the role, and wait for their /readyz."""
        names = list(names or self.entries[role])
        for name in names:
            self.spawn_process(release, role, name)

        async def is_ready():
            exited_names = [name for name in names if self.processes[name].poll() is not None]
            assert not exited_names, f"{exited_names} exited; see {self.directory / 'logs'}"
            return all([await self.fetch(role, name, "/readyz") for name in names])

        await wait_until(is_ready, STEP_TIMEOUT_S)

    async def start_all_processes(self, release):
        for role in self.entries:
            await self.start_processes(release, role)

    async def stop_process(self, name):
        process = self.processes.pop(name)
        process.terminate()
        await asyncio.to_thread(process.wait)

    def kill_processes(self):
        for process in self.processes.values():
            process.kill()
        while self.processes:
            self.processes.popitem()[1].wait()

    async def fetch(self, role, name, path):
        """Return the body of a successful reply, or None."""
        url = f"https://{self.entries[role][name]['admin_address']}{path}"
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.get(url) as response:
                return await response.read() if response.ok else None
        return None

    async def wait_for_status(self, condition):
        """Return the leader's first status that meets condition."""

        async def find_status():
            await asyncio.sleep(0.5)
            for name in self.entries["controller"]:
                status = json.loads(await self.fetch("controller", name, "/status") or "{}")
                if status.get("source") == "leader" and condition(status):
                    return status
            return None

        return await wait_until(find_status, STEP_TIMEOUT_S)

    def _spawn(self, release, name, arguments, variables=None):
        with (self.directory / f"logs/{name}.{release.name}.log").open("ab") as log_file:
            return subprocess.Popen(
                bind_command_to_parent([release.python, "-m", *arguments]),
                cwd=self.directory,
                env=release.get_environment() | (variables or {}),
                stdout=log_file,
                stderr=log_file,
                process_group=0,
            )

    def _start_machine(self, identity, load_time_s, slot_credential):
        machine_id, release = identity.machine_id, self.image
        arguments = ["spotmesh.sim.market.sleeping_replica", self.write_config(release)]
        arguments += [identity.offering.region, str(self.directory), str(load_time_s)]
        self.machines[machine_id] = self._spawn(
            release,
            machine_id,
            arguments,
            {MACHINE_ID_VARIABLE: machine_id, SLOT_CREDENTIAL_VARIABLE: slot_credential},
        )
        self.release_by_machine[machine_id] = release
        return self.machines[machine_id].pid

    def _stop_machine(self, machine_id):
        if process := self.machines.pop(machine_id, None):
            self.stop_time_by_machine[machine_id] = time.monotonic()
            process.kill()
            process.wait()

    async def _serve_market(self, region):
        roomy_release = Release("market", overrides={"max_replicas": 100} | self.market_overrides)
        config = load_config(self.write_config(roomy_release))
        await serve_market(
            create_default_scenario(config),
            region,
            self.config["regions"][region]["provider_options"]["address"],
            self.directory,
            config.security,
            wait_for_time_zero=lambda: asyncio.sleep(0, time.time()),
            start_machine=self._start_machine,
            stop_machine=self._stop_machine,
            has_machine_exited=lambda name: (
                name not in self.machines or self.machines[name].poll() is not None
            ),
        )
