"""A Compute Engine instance as its own agent sees it, through the metadata server."""

import asyncio
import logging
import os
from collections.abc import Callable

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.gce.attributes import NOTICE_ATTRIBUTE, format_machine_id, read_identity
from spotmesh.providers.gce.options import read_type_options
from spotmesh.providers.metadata import call_metadata_service
from spotmesh.providers.tags import SLOT_TAG

INSTANCE_PATH = "/computeMetadata/v1/instance"
METADATA_HEADERS = {"Metadata-Flavor": "Google"}
CALL_TIMEOUT_S = 2.0
POLL_INTERVAL_S = 1.0
DISCOVERY_ATTEMPT_COUNT = 10

logger = logging.getLogger(__name__)


async def _read_item(address: str, path: str) -> str:
    status, body = await call_metadata_service(
        address, "GET", f"{INSTANCE_PATH}/{path}", METADATA_HEADERS, timeout_s=CALL_TIMEOUT_S
    )
    if status != 200:
        raise ConnectionError(f"GET {path} returned status {status}")
    return body.decode(errors="replace").strip()


async def _read_required_item(address: str, path: str) -> str:
    """Retry, because the metadata server answers 503 while its host is in maintenance."""
    for _ in range(DISCOVERY_ATTEMPT_COUNT):
        try:
            return await _read_item(address, path)
        except OSError as error:
            cause = repr(error)
        await asyncio.sleep(POLL_INTERVAL_S)
    raise ConfigError(f"cannot read {path} from the metadata server at {address}: {cause}")


class GceMachine:
    def __init__(
        self,
        identity: MachineIdentity,
        address: str,
        metadata_address: str,
        notice_s: float,
        exit_process: Callable[[int], object] = os._exit,
    ) -> None:
        self.identity = identity
        self.address = address
        self.is_reclaim_likely = False
        """Host maintenance will stop the instance, even an on-demand one: GPUs cannot migrate."""
        self._metadata_address = metadata_address
        self._notice_s = notice_s
        self._exit_process = exit_process

    async def wait_for_notice(self) -> float:
        """The notice has no deadline, so the time since the last poll without one counts as spent."""
        loop = asyncio.get_running_loop()
        unnoticed_at = loop.time()
        while True:
            sent_at = loop.time()
            try:
                if await _read_item(self._metadata_address, "preempted") == "TRUE":
                    return max(self._notice_s - (loop.time() - unnoticed_at), 0.0)
                unnoticed_at = sent_at
                event = await _read_item(self._metadata_address, "maintenance-event")
                if event == "TERMINATE_ON_HOST_MAINTENANCE" and not self.is_reclaim_likely:
                    logger.warning("host maintenance will stop this instance")
                    self.is_reclaim_likely = True
            except OSError as error:
                logger.debug("notice request failed: %r", error)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def terminate(self) -> None:
        """Exit. The systemd unit then powers off, which ends all charges but the disk's.

        A controller deletes the stopped instance. A replica that could would also be able to delete others.
        """
        self._exit_process(0)


async def discover_local_machine(config: ServiceConfig, region: str) -> GceMachine:
    options = next(iter(read_type_options(config, region).values()))
    paths = ("zone", "name", "id", "network-interfaces/0/ip", "attributes/?recursive=true")
    zone_path, name, instance_id, ip_address, document = [
        await _read_required_item(options.metadata_address, path) for path in paths
    ]
    attributes = msgspec.json.decode(document, type=dict[str, str])
    for key in (SLOT_TAG, NOTICE_ATTRIBUTE):
        if key not in attributes:
            raise ConfigError(
                f"{name} has no attribute {key}; in region {region} controllers create instances"
            )
    machine_id = format_machine_id(zone_path.rpartition("/")[2], name, instance_id)
    return GceMachine(
        read_identity(region, machine_id, attributes),
        f"{ip_address}:{options.agent_port}",
        options.metadata_address,
        float(attributes[NOTICE_ATTRIBUTE]),
    )
