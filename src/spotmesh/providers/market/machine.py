"""A simulated machine as its own agent sees it: one process."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from functools import partial
from urllib.parse import quote

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.market.api import METADATA_PATH, NOTICE_POLL_S, MachineDescription, Notice
from spotmesh.providers.metadata import call_metadata_service
from spotmesh.runtime.credentials import Credentials

CALL_TIMEOUT_S = 2.0
DISCOVERY_TIMEOUT_S = 10.0
RETRY_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


def _exit_process() -> None:
    os._exit(0)


async def _call_market(
    address: str, credentials: Credentials, method: str, machine_id: str, suffix: str, timeout_s: float
) -> tuple[int, bytes]:
    return await call_metadata_service(
        address,
        method,
        f"{METADATA_PATH}/{quote(machine_id, safe='')}{suffix}",
        {"Authorization": f"Bearer {credentials.cluster_token.decode()}"},
        timeout_s=timeout_s,
        tls_context=credentials.client_context,
    )


async def fetch_identity(address: str, machine_id: str, credentials: Credentials) -> MachineIdentity:
    try:
        status, body = await _call_market(address, credentials, "GET", machine_id, "", DISCOVERY_TIMEOUT_S)
    except OSError as error:
        raise ConfigError(f"the market at {address} is unreachable: {error!r}") from None
    if status != 200:
        raise ConfigError(f"the market at {address} answered status {status} for machine {machine_id!r}")
    return msgspec.json.decode(body, type=MachineDescription).to_machine().identity


class MarketMachine:
    def __init__(
        self,
        market_address: str,
        identity: MachineIdentity,
        address: str,
        credentials: Credentials,
        power_off: Callable[[], object] = _exit_process,
    ) -> None:
        self.identity = identity
        self.address = address
        self._power_off = power_off
        self._call_market = partial(_call_market, market_address, credentials)

    async def wait_for_notice(self) -> float:
        while True:
            try:
                status, body = await self._call_market(
                    "GET", self.identity.machine_id, "/notice", NOTICE_POLL_S + CALL_TIMEOUT_S
                )
                if status == 200:
                    return msgspec.json.decode(body, type=Notice).remaining_s
                if status == 204:
                    continue
                logger.debug("notice request failed with status %d", status)
            except (OSError, msgspec.DecodeError) as error:
                logger.debug("notice request failed: %r", error)
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def terminate(self) -> None:
        """If the market is unreachable, it ends the billing when it sees that the process has exited."""
        with contextlib.suppress(OSError):
            await self._call_market("POST", self.identity.machine_id, "/shutdown", CALL_TIMEOUT_S)
        self._power_off()
