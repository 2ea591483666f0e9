"""The process on a static host that starts and stops its one agent for the controllers.

The command is fixed, and only a node's certificate may send requests. The agent dies with this process, so a
restarted host has no state to recover.
"""

import asyncio
import contextlib
import logging
import os
import signal
import subprocess
import time
from collections.abc import Sequence

import msgspec

from spotmesh.config.security import MutualTlsConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.static.machine import MACHINE_VARIABLE, HostMachine
from spotmesh.providers.static.messages import HostRequest, HostState, StartAgent, StopAgent
from spotmesh.providers.static.options import HostConfig
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.launcher import bind_command_to_parent
from spotmesh.runtime.link import Link, accept_links
from spotmesh.runtime.loaded_certificate import load_certificate
from spotmesh.runtime.log_output import open_child_output
from spotmesh.runtime.reload import reload_certificates
from spotmesh.runtime.signals import defer_reload_signal

STOP_TIMEOUT_S = 40.0
"""Covers the agent's drain at shutdown, and the stop of its model server."""

logger = logging.getLogger(__name__)


class AgentProcess:
    def __init__(self, command: Sequence[str], request: StartAgent, address: str) -> None:
        launch = request.request
        self.identity = MachineIdentity(launch.slot_id, request.machine_id, launch.offering, launch.revision)
        self._started_at = time.time()
        self._is_stopping = False
        environment = os.environ | {
            MACHINE_VARIABLE: msgspec.json.encode(HostMachine(self.identity, address)).decode(),
            SLOT_CREDENTIAL_VARIABLE: launch.slot_credential,
        }
        with open_child_output() as output, defer_reload_signal():
            self._process = subprocess.Popen(
                bind_command_to_parent(command), env=environment, stdout=output, stderr=output
            )
        logger.info("started an agent of revision %s", launch.revision, extra={"slot_id": launch.slot_id})

    def get_state(self) -> HostState:
        exit_code = self._process.poll()
        failure = f"its agent exited with {exit_code}" if exit_code and not self._is_stopping else None
        return HostState(self.identity, self._started_at, exit_code is None, failure)

    def reload_certificate(self) -> None:
        self._process.send_signal(signal.SIGHUP)

    def stop(self) -> None:
        if not self._is_stopping:
            self._is_stopping = True
            self._process.terminate()
            asyncio.get_running_loop().call_later(STOP_TIMEOUT_S, self._process.kill)

    async def wait_for_exit(self) -> None:
        await asyncio.to_thread(self._process.wait)


class Host:
    def __init__(self, agent_command: Sequence[str], agent_address: str) -> None:
        self._agent_command = agent_command
        self._agent_address = agent_address
        self._agent: AgentProcess | None = None
        self._state_without_agent = HostState()
        self._is_closing = False

    def get_state(self) -> HostState:
        return self._agent.get_state() if self._agent else self._state_without_agent

    def apply_request(self, request: HostRequest) -> HostState:
        agent = self._agent
        if isinstance(request, StartAgent):
            if not self._is_closing and not self.get_state().is_running:
                self._start_agent(request)
        elif isinstance(request, StopAgent) and agent and agent.identity.machine_id == request.machine_id:
            agent.stop()
        return self.get_state()

    def reload_agent_certificate(self) -> None:
        if self._agent is not None:
            self._agent.reload_certificate()

    async def close(self) -> None:
        self._is_closing = True
        if self._agent is not None:
            self._agent.stop()
            await self._agent.wait_for_exit()

    def _start_agent(self, request: StartAgent) -> None:
        """A failure becomes the state: without a reply, the controller could not try another host."""
        # The agent reads the disk. With the same certificate here, its expiry alert covers both.
        reload_certificates("agent start")
        try:
            self._agent = AgentProcess(self._agent_command, request, self._agent_address)
        except OSError as error:
            failure = f"cannot start an agent: {error}"
            logger.error("%s", failure, extra={"slot_id": request.request.slot_id})
            self._agent, self._state_without_agent = None, HostState(started_at=time.time(), failure=failure)


class ControllerLink(Link[HostRequest]):
    decoder = msgspec.msgpack.Decoder(HostRequest)

    def __init__(self, host: Host) -> None:
        super().__init__()
        self.host = host

    def handle_message(self, message: HostRequest) -> None:
        self.send(self.host.apply_request(message))


async def serve_host(
    config: HostConfig,
    credentials: Credentials,
    agent_command: Sequence[str],
    tls: MutualTlsConfig | None = None,
) -> None:
    """Run until cancelled. The agent then drains, as it does for any SIGTERM."""
    host = Host(agent_command, config.agent_address)
    if tls:
        load_certificate(tls).register_reloader(host, Host.reload_agent_certificate)
    with contextlib.closing(await accept_links(config.address, credentials, lambda: ControllerLink(host))):
        try:
            await asyncio.Future()
        finally:
            await host.close()
