"""The controller's client for one Azure location."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec.structs import replace

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.azure.api import AzureApi, decode_reply, is_absent, raise_for_status, read_reply_time
from spotmesh.providers.azure.checks import check_region
from spotmesh.providers.azure.identity import create_name_prefix, split_machine_id
from spotmesh.providers.azure.options import AzureOptions
from spotmesh.providers.azure.orphans import OrphanCollector
from spotmesh.providers.azure.prices import fetch_spot_price
from spotmesh.providers.azure.vm_request import create_vm_body
from spotmesh.providers.azure.vm_state import Vm, create_machine
from spotmesh.providers.base import (
    LaunchNotFoundError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    ProviderError,
    UnknownOutcomeError,
)
from spotmesh.providers.checks import CheckResult
from spotmesh.providers.paging import Page, fetch_all_pages
from spotmesh.providers.tags import SERVICE_TAG

CONSISTENCY_TIMEOUT_S = 30.0
"""Reads may omit a machine for this long after its creation. Azure documents no bound."""
ORPHAN_SCAN_INTERVAL_S = 60.0
MIN_LOOKUP_INTERVAL_S = 8.0
"""Between the listings that prompt look-ups. Azure allows 12 reads of one machine per minute."""
EXISTENCE_RETENTION_S = 3600.0

logger = logging.getLogger(__name__)


class AzureProvider:
    max_listing_delay_s = CONSISTENCY_TIMEOUT_S

    def __init__(
        self,
        service_name: str,
        region: str,
        zones: Collection[str],
        options_by_type: Mapping[str, AzureOptions],
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._service_name = service_name
        self._region = region
        self._zones = zones
        self._options_by_type = options_by_type
        self._get_time = get_time
        self._options = options = next(iter(options_by_type.values()))
        self._api = AzureApi(options)
        self._vms_path = f"{options.group_id}/providers/Microsoft.Compute/virtualMachines"
        self._name_prefix = create_name_prefix(service_name, options.location)
        self._orphans = OrphanCollector(self._api, options.group_id, self._name_prefix)
        self._scanned_at = self._lookups_prompted_at = -math.inf
        self._orphan_names: set[str] = set()
        self._failed_vms: dict[str, Vm] = {}
        """By vmId, with their instance views, since the last scan."""
        self._existence_times: dict[str, tuple[float, float]] = {}
        """By machine ID: an API time before which it was created, and the local time of that entry's use."""

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        """PUT creates or updates, and has no idempotency token, so a replay only reads."""
        name, offering = self._name_prefix + request.slot_id, request.offering
        if request.is_replay:
            vm, _ = await self._get_vm(name)
            if vm is None:
                raise LaunchNotFoundError(f"Azure does not show the machine {name}")
        else:
            options = self._options_by_type.get(offering.machine_type)
            if options is None:
                raise LaunchRefusedError(f"{self._region} has no machine type {offering.machine_type!r}")
            if offering.zone not in self._zones:
                raise LaunchRefusedError(f"{self._region} has no zone {offering.zone}")
            body = create_vm_body(self._service_name, name, request, options)
            vm = decode_reply(await self._api.send_request("PUT", f"{self._vms_path}/{name}", body=body), Vm)
        if not vm.properties.vm_id:
            raise UnknownOutcomeError(f"the machine {name} has no vmId yet")
        return self._convert_vm(vm)

    async def list_machines(self) -> list[Machine]:
        # A machine is created before its resources, so the later listing has each one that is in use.
        await self._scan_for_orphans()
        machines = await fetch_all_pages(self._fetch_page)
        if self._get_time() - self._lookups_prompted_at >= MIN_LOOKUP_INTERVAL_S:
            self._lookups_prompted_at = self._get_time()
        else:
            machines = [replace(machine, may_be_stopped=False) for machine in machines]
        self._orphan_names -= {split_machine_id(machine.identity.machine_id)[0] for machine in machines}
        return machines + [self._create_orphan(name) for name in sorted(self._orphan_names)]

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        name, vm_id = split_machine_id(identity.machine_id)
        vm, api_time = await self._get_vm(name)
        if vm is not None:
            if vm.properties.vm_id.lower() == vm_id:
                return self._convert_vm(vm)
            return Machine(identity, 0.0, is_terminated=True)
        if not self._confirm_absence(identity.machine_id, api_time):
            raise UnknownOutcomeError(f"Azure does not show the machine {name}")
        has_resources = bool(await self._orphans.find_resources(name))
        return Machine(identity, 0.0, is_terminated=not has_resources, is_stopped=has_resources)

    async def terminate_machine(self, machine_id: str) -> bool:
        name, vm_id = split_machine_id(machine_id)
        vm, api_time = await self._get_vm(name)
        if vm is not None:
            if vm.properties.vm_id.lower() != vm_id:
                return True
            self._convert_vm(vm)
            if vm.properties.provisioning_state != "Deleting":
                path = f"{self._vms_path}/{name}"
                raise_for_status(await self._api.send_request("DELETE", path, {"forceDeletion": "true"}))
            return False
        if not self._confirm_absence(machine_id, api_time):
            return False
        resources = await self._orphans.find_resources(name, include_data_disks=not vm_id)
        await self._orphans.delete_resources(resources)
        if not resources:
            self._orphan_names.discard(name)
        return not resources

    async def fetch_prices(self, offerings: Sequence[Offering]) -> dict[Offering, float]:
        """Return the current spot prices, equal in all zones. On-demand prices stay as configured."""
        spot_offerings = [offering for offering in offerings if offering.capacity_type == "spot"]
        prices = {
            machine_type: await fetch_spot_price(self._options_by_type[machine_type])
            for machine_type in {offering.machine_type for offering in spot_offerings}
        }
        return {offering: price for offering in spot_offerings if (price := prices[offering.machine_type])}

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        return await check_region(self._api, self._options_by_type, offerings)

    async def read_api_time(self) -> float:
        return read_reply_time(await self._api.send_request("GET", f"{self._vms_path}/{self._name_prefix}0"))

    async def close(self) -> None:
        await self._api.close()

    async def _get_vm(self, name: str) -> tuple[Vm | None, float]:
        """Return the machine with its instance view, and the API's time."""
        response = await self._api.send_request(
            "GET", f"{self._vms_path}/{name}", {"$expand": "instanceView"}
        )
        return None if is_absent(response) else decode_reply(response, Vm), read_reply_time(response)

    async def _fetch_page(self, next_link: str | None) -> Page:
        page = await self._api.get_page(next_link or self._vms_path, Vm)
        vms = [
            vm
            for vm in page.value
            if (vm.tags or {}).get(SERVICE_TAG) == self._service_name
            and vm.location.lower() == self._options.location
            and vm.properties.vm_id
        ]
        await asyncio.gather(*(self._fetch_failure(vm) for vm in vms if vm.has_failed))
        vms = [self._failed_vms.get(vm.properties.vm_id, vm) if vm.has_failed else vm for vm in vms]
        return list(map(self._convert_vm, vms)), page.next_link

    async def _fetch_failure(self, listed_vm: Vm) -> None:
        """After an error the machine counts as provisioning, and the next listing asks again."""
        if listed_vm.properties.vm_id not in self._failed_vms:
            with contextlib.suppress(ProviderError):
                vm, _ = await self._get_vm(listed_vm.name)
                if vm is not None and vm.has_failed and not create_machine(self._region, vm).is_provisioning:
                    self._failed_vms[vm.properties.vm_id] = vm

    async def _scan_for_orphans(self) -> None:
        """A failed scan must not hide the machines."""
        now = self._get_time()
        if now - self._scanned_at < ORPHAN_SCAN_INTERVAL_S:
            return
        self._scanned_at, self._failed_vms = now, {}
        self._existence_times = {
            key: times
            for key, times in self._existence_times.items()
            if now - times[1] < EXISTENCE_RETENTION_S
        }
        try:
            self._orphan_names = await self._orphans.list_vm_names()
        except ProviderError as error:
            logger.warning("cannot list the disks and interfaces of %s: %s", self._region, error)

    def _create_orphan(self, name: str) -> Machine:
        """The leader terminates it as a stopped machine. Its ID has no vmId, so that deletes no machine."""
        offering = Offering(self._region, "unknown", "spot")
        return Machine(
            MachineIdentity(name.removeprefix(self._name_prefix), name, offering, ""), 0.0, is_stopped=True
        )

    def _convert_vm(self, vm: Vm) -> Machine:
        machine = create_machine(self._region, vm)
        if machine.launched_at:
            self._existence_times[machine.identity.machine_id] = machine.launched_at, self._get_time()
        return machine

    def _confirm_absence(self, machine_id: str, api_time: float) -> bool:
        """Whether a 404 at api_time is too late to be stale. An unknown machine may be new."""
        created_before, _ = self._existence_times.setdefault(machine_id, (api_time, self._get_time()))
        return max(api_time - created_before, 0.0) >= CONSISTENCY_TIMEOUT_S
