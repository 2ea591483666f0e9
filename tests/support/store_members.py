"""Supervised etcd clusters on loopback. Each member runs this module as its supervisor process."""

import asyncio
import contextlib
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import msgspec
import psutil
from aetcd import rpc

from spotmesh.config.security import SecurityConfig
from spotmesh.config.store import EtcdConfig
from spotmesh.runtime.admin import AdminError, call_admin
from spotmesh.runtime.certificates import create_authority
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.runtime.process import run_process
from spotmesh.store.base import StoreUnavailableError
from spotmesh.store.etcd_endpoint import Endpoint, load_channel_credentials
from spotmesh.store.factory import open_store
from spotmesh.store.member.peers import Peers
from spotmesh.store.member.supervisor import supervise_member
from spotmesh.store.tls import get_store_security, get_store_tls
from tests.support.etcd import create_etcd_config

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


async def wait_until(condition, timeout_s=90):
    """Return the first true result of the coroutine function `condition`."""
    async with asyncio.timeout(timeout_s):
        while not (result := await condition()):
            await asyncio.sleep(0.05)
    return result


async def commit_with_retries(store, *writes):
    async def try_commit():
        with contextlib.suppress(StoreUnavailableError):
            return await store.commit([], writes)

    return await wait_until(try_commit)


def list_thread_states(group_ids):
    states = set()
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, FileNotFoundError, psutil.NoSuchProcess):
            for thread in psutil.Process(pid).threads() if os.getpgid(pid) in group_ids else ():
                with contextlib.suppress(psutil.NoSuchProcess):
                    states.add(psutil.Process(thread.id).status())
    return states


async def assert_all_members_hold(cluster, key, expected):
    for name in cluster.names:
        endpoint = cluster.open_endpoint(name)
        async with endpoint.channel:
            response = await endpoint.kv.Range(rpc.RangeRequest(key=key.encode()), timeout=30)
        assert [item.value for item in response.kvs] == [expected], name


def open_peers(cluster, peers_class=Peers, **security_fields):
    security = msgspec.structs.replace(get_store_security(cluster.security), **security_fields)
    return contextlib.aclosing(peers_class(cluster.config, load_credentials(security)))


class SupervisedCluster:
    """`async with SupervisedCluster(tmp_path, 3) as cluster:` waits until every member votes."""

    def __init__(self, directory, member_count=3, *, use_tls=False, **config_fields):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True, exist_ok=True)
        self.config = msgspec.structs.replace(create_etcd_config(directory, member_count), **config_fields)
        self.names = list(self.config.members)
        self.processes = {}
        token_file = self.directory / "token"
        token_file.write_text(secrets.token_hex(16))
        self.authority = create_authority(self.directory / "tls") if use_tls else None
        tls = self.authority.issue_node_certificate("node", ["127.0.0.1"]) if use_tls else None
        self.security = SecurityConfig(str(token_file), str(token_file), str(token_file), tls)

    async def __aenter__(self):
        self.store = open_store(self.config, self.security)
        try:
            self.start_members(*self.names)
            await self.wait_until_ready()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        self.kill_members(*self.processes)
        await self.store.close()

    def open_endpoint(self, name):
        credentials = load_channel_credentials(get_store_tls(self.security))
        return Endpoint(self.config.members[name].client_address, credentials)

    def get_member_config(self, name):
        return self.config

    def start_members(self, *names, command_prefix=()):
        for name in names:
            arguments = msgspec.json.encode([self.get_member_config(name), self.security, name])
            with (self.directory / f"{name}.log").open("ab") as log_file:
                self.processes[name] = subprocess.Popen(
                    bind_command_to_parent(
                        [*command_prefix, sys.executable, "-m", __name__, arguments.decode()]
                    ),
                    cwd=REPOSITORY_DIRECTORY,
                    stdout=log_file,
                    stderr=log_file,
                    process_group=0,
                )

    def signal_members(self, signal_number, *names):
        """Signal each supervisor together with its etcd. A stop or a kill has taken effect on return."""
        group_ids = {self.processes[name].pid for name in names}
        for group_id in group_ids:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group_id, signal_number)
        if signal_number in (signal.SIGSTOP, signal.SIGKILL):
            final_states = {psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD}
            if signal_number == signal.SIGSTOP:
                final_states.add(psutil.STATUS_STOPPED)
            deadline = time.monotonic() + 90
            while not (states := list_thread_states(group_ids)) <= final_states:
                assert time.monotonic() < deadline, f"{names} have threads in {states}"
                time.sleep(0.001)

    def kill_members(self, *names):
        self.signal_members(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def save_disk(self, name):
        self.signal_members(signal.SIGSTOP, name)
        shutil.copytree(self.config.members[name].data_directory, self.directory / f"{name}.copy")
        self.signal_members(signal.SIGCONT, name)

    def replace_disk(self, name, disk):
        """disk is "keep", "empty", or "old" for the copy that save_disk() made."""
        if disk != "keep":
            shutil.rmtree(self.config.members[name].data_directory)
        if disk == "old":
            shutil.copytree(self.directory / f"{name}.copy", self.config.members[name].data_directory)

    async def get_status(self, name):
        """Return the admin endpoint's status, or None if the supervisor does not answer."""
        try:
            body = await call_admin(self.config.members[name].admin_address, self.security, "/status")
        except AdminError:
            return None
        return msgspec.json.decode(body)

    async def wait_for_unready_reason(self, name, text):
        async def has_reason():
            status = await self.get_status(name)
            return status and text in (status["unready_reason"] or "")

        await wait_until(has_reason)

    async def wait_until_ready(self, *names):
        """Wait until the named members, by default all, vote. Return the leader's name."""

        async def find_leader():
            statuses = {name: await self.get_status(name) for name in names or self.names}
            if all(status and not status["unready_reason"] for status in statuses.values()):
                return next((name for name, status in statuses.items() if status["is_leader"]), None)
            return None

        return await wait_until(find_leader)


if __name__ == "__main__":
    run_process(
        partial(
            supervise_member, *msgspec.json.decode(sys.argv[1], type=tuple[EtcdConfig, SecurityConfig, str])
        )
    )
