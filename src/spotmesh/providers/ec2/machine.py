"""An EC2 instance as its own agent sees it, through IMDSv2."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from datetime import datetime

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.ec2.options import read_options
from spotmesh.providers.metadata import call_metadata_service
from spotmesh.providers.tags import OFFERING_TAGS, REVISION_TAG, SLOT_TAG, create_identity

CALL_TIMEOUT_S = 2.0
POLL_INTERVAL_S = 1.0
DISCOVERY_ATTEMPT_COUNT = 10
TOKEN_LIFETIME_S = 21_600
MAX_NOTICE_S = 120.0
REBALANCE_PATH = "events/recommendations/rebalance"

logger = logging.getLogger(__name__)


class InstanceAction(msgspec.Struct, frozen=True):
    time: datetime


class MetadataClient:
    def __init__(self, address: str) -> None:
        self._address = address
        self._token: str | None = None

    async def read_item(self, path: str) -> str | None:
        """Return None if the item does not exist, or raise OSError. The next call renews a stale token."""
        if self._token is None:
            headers = {"X-aws-ec2-metadata-token-ttl-seconds": str(TOKEN_LIFETIME_S)}
            self._token = await self._call("PUT", "/latest/api/token", headers)
        if self._token is None:
            raise ConnectionError(f"{self._address} issues no IMDSv2 token")
        return await self._call("GET", f"/latest/meta-data/{path}", {"X-aws-ec2-metadata-token": self._token})

    async def read_required_item(self, path: str) -> str:
        """Retry, because tags can appear after the instance has booted."""
        cause = "the item does not exist"
        for _ in range(DISCOVERY_ATTEMPT_COUNT):
            try:
                if value := await self.read_item(path):
                    return value
            except OSError as error:
                cause = repr(error)
            await asyncio.sleep(POLL_INTERVAL_S)
        raise ConfigError(f"cannot read {path} from the metadata service at {self._address}: {cause}")

    async def _call(self, method: str, path: str, headers: dict[str, str]) -> str | None:
        status, body = await call_metadata_service(
            self._address, method, path, headers, timeout_s=CALL_TIMEOUT_S
        )
        if status == 401:
            self._token = None
        if status not in (200, 404):
            raise ConnectionError(f"{method} {path} returned status {status}")
        return body.decode(errors="replace").strip() if status == 200 else None


class Ec2Machine:
    def __init__(
        self,
        identity: MachineIdentity,
        address: str,
        metadata: MetadataClient,
        exit_process: Callable[[int], object] = os._exit,
    ) -> None:
        self.identity = identity
        self.address = address
        self.is_reclaim_likely = False
        """EC2 has sent a rebalance recommendation."""
        self._metadata = metadata
        self._exit_process = exit_process

    async def wait_for_notice(self) -> float:
        while True:
            try:
                if document := await self._metadata.read_item("spot/instance-action"):
                    deadline = msgspec.json.decode(document, type=InstanceAction).time.timestamp()
                    return min(max(deadline - time.time(), 0.0), MAX_NOTICE_S)
                if not self.is_reclaim_likely and await self._metadata.read_item(REBALANCE_PATH):
                    logger.warning("EC2 recommends replacing this instance")
                    self.is_reclaim_likely = True
            except (OSError, msgspec.DecodeError) as error:
                logger.debug("notice request failed: %r", error)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def terminate(self) -> None:
        """Exit. The user data's systemd unit then powers off, which terminates the instance.

        This needs neither the EC2 API, nor an IAM permission, nor root privileges.
        """
        self._exit_process(0)


async def discover_local_machine(config: ServiceConfig, region: str) -> Ec2Machine:
    options = read_options(config, region)
    metadata = MetadataClient(options.metadata_address)
    read_item = metadata.read_required_item
    zone, life_cycle = await read_item("placement/availability-zone"), await read_item("instance-life-cycle")
    offering = Offering(region, zone, "spot" if life_cycle == "spot" else "on-demand")
    tags = {name: await read_item(f"tags/instance/{name}") for name in (SLOT_TAG, REVISION_TAG)}
    tag_names = (await read_item("tags/instance")).split()
    tags |= {name: await read_item(f"tags/instance/{name}") for name in OFFERING_TAGS if name in tag_names}
    identity = create_identity(await read_item("instance-id"), offering, tags)
    return Ec2Machine(identity, f"{await read_item('local-ipv4')}:{options.agent_port}", metadata)
