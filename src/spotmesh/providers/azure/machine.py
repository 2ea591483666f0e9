"""An Azure virtual machine as its own agent sees it, through the Instance Metadata Service."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from email.utils import parsedate_to_datetime
from typing import Annotated

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.azure.identity import create_vm_identity, split_machine_id
from spotmesh.providers.azure.imds import HEADERS, Compute, fetch_instance_item
from spotmesh.providers.azure.options import read_type_options
from spotmesh.providers.metadata import call_metadata_service

CALL_TIMEOUT_S = 2.0
FIRST_CALL_TIMEOUT_S = 130.0
"""The first call enables Scheduled Events, which can take two minutes."""
POLL_INTERVAL_S = 1.0
PREVIEW_VERSION = "2024-07-09"
"""The only version with FORECAST_EVENT."""
STABLE_VERSION = "2020-07-01"
FORECAST_EVENT = "SpotRebalanceRecommendation"
MAX_NOTICE_S = {"Preempt": 30.0, "Redeploy": 600.0, "Reboot": 900.0, "Terminate": 300.0}
"""The events that end the agent, each with the notice that Azure promises."""

logger = logging.getLogger(__name__)


class ScheduledEvent(msgspec.Struct, rename="pascal"):
    event_type: str
    resources: list[str]
    not_before: str = ""

    def get_remaining_s(self) -> float:
        """An event that has started has no time."""
        try:
            remaining_s = parsedate_to_datetime(self.not_before).timestamp() - time.time()
        except ValueError:
            return 0.0
        return min(max(remaining_s, 0.0), MAX_NOTICE_S[self.event_type])


class _EventDocument(msgspec.Struct, rename="pascal"):
    events: list[ScheduledEvent]


class _IpAddress(msgspec.Struct, rename="camel"):
    private_ip_address: Annotated[str, msgspec.Meta(min_length=1)]


class AzureMachine:
    def __init__(
        self,
        identity: MachineIdentity,
        address: str,
        metadata_address: str,
        exit_process: Callable[[int], object] = os._exit,
    ) -> None:
        self.identity = identity
        self.address = address
        self.is_reclaim_likely = False
        self._metadata_address = metadata_address
        self._exit_process = exit_process
        self._version = PREVIEW_VERSION
        self._timeout_s = FIRST_CALL_TIMEOUT_S

    async def wait_for_notice(self) -> float:
        while True:
            try:
                events = await self._fetch_events()
            except (OSError, msgspec.DecodeError) as error:
                logger.debug("notice request failed: %r", error)
            else:
                if notices := [
                    event.get_remaining_s() for event in events if event.event_type in MAX_NOTICE_S
                ]:
                    return min(notices)
                if not self.is_reclaim_likely and any(event.event_type == FORECAST_EVENT for event in events):
                    logger.warning("Azure recommends replacing this machine")
                    self.is_reclaim_likely = True
            await asyncio.sleep(POLL_INTERVAL_S)

    async def terminate(self) -> None:
        """Exit. The unit then runs self_deletion.py, which ends the billing once the API is reachable."""
        self._exit_process(0)

    async def _fetch_events(self) -> list[ScheduledEvent]:
        """Return this machine's events. The document also has those of its neighbors."""
        path = f"/metadata/scheduledevents?api-version={self._version}"
        status, body = await call_metadata_service(
            self._metadata_address, "GET", path, HEADERS, timeout_s=self._timeout_s
        )
        if status in (400, 404):
            self._version = STABLE_VERSION
        if status != 200:
            raise ConnectionError(f"GET {path} returned status {status}")
        self._timeout_s = CALL_TIMEOUT_S
        name, _ = split_machine_id(self.identity.machine_id)
        events = msgspec.json.decode(body, type=_EventDocument).events
        return [event for event in events if name in event.resources]


async def discover_local_machine(config: ServiceConfig, region: str) -> AzureMachine:
    options = next(iter(read_type_options(config, region).values()))
    address, ip_path = options.metadata_address, "network/interface/0/ipv4/ipAddress/0"
    compute = await asyncio.to_thread(fetch_instance_item, address, "compute", Compute)
    ip_address = await asyncio.to_thread(fetch_instance_item, address, ip_path, _IpAddress)
    tags = {tag.name: tag.value for tag in compute.tags_list}
    identity = create_vm_identity(region, compute.name, compute.vm_id, compute.zone, compute.priority, tags)
    return AzureMachine(identity, f"{ip_address.private_ip_address}:{options.agent_port}", address)
