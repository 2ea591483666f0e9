"""The controller's client for one namespace of one cluster.

A Pod's name prevents a duplicate only until the Pod is deleted, so a replay never creates: see
journal/decisions/launch-fencing.md.
"""

import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    LaunchNotFoundError,
    LaunchRefusedError,
    LaunchRequest,
    Machine,
    QuotaExceededError,
    ThrottledError,
    UnknownOutcomeError,
)
from spotmesh.providers.checks import CheckResult
from spotmesh.providers.kubernetes.api import ApiError, KubernetesApi
from spotmesh.providers.kubernetes.checks import check_namespace
from spotmesh.providers.kubernetes.machine import get_grace_period_s, split_machine_id
from spotmesh.providers.kubernetes.manifest import (
    REGION_ANNOTATION,
    create_pod,
    get_pod_name,
    get_service_label,
)
from spotmesh.providers.kubernetes.options import KubernetesOptions
from spotmesh.providers.kubernetes.pods import Pod, PodList, convert_pod
from spotmesh.providers.paging import Page, fetch_all_pages
from spotmesh.providers.tags import SERVICE_TAG

PAGE_SIZE = 250
DELETION_GRACE_PERIOD_S = 1
"""The leader has already drained the replica. 0 would remove the object while its process may still run."""


class KubernetesProvider:
    def __init__(
        self,
        config: ServiceConfig,
        region: str,
        options_by_type: Mapping[str, KubernetesOptions],
        get_time: Callable[[], float] = time.time,
    ) -> None:
        self._config = config
        self._region = region
        self._options_by_type = options_by_type
        self._get_time = get_time
        self._options = next(iter(options_by_type.values()))
        self._api = KubernetesApi(self._options)
        self._pods_path = f"{self._api.namespace_path}/pods"

    async def launch_machine(self, request: LaunchRequest) -> Machine:
        if request.is_replay:
            if machine := await self._find_machine(get_pod_name(request.slot_id)):
                return machine
            raise LaunchNotFoundError(f"slot {request.slot_id} has no Pod")
        query, manifest = {"fieldValidation": "Strict"}, self._create_manifest(request)
        try:
            return self._convert_pod(
                await self._api.call("POST", self._pods_path, Pod, query=query, body=manifest)
            )
        except ApiError as error:
            if error.reason == "AlreadyExists":
                raise UnknownOutcomeError(str(error)) from None
            if error.reason == "Conflict":
                raise ThrottledError(str(error)) from None  # Concurrent creates updated one ResourceQuota.
            if "exceeded quota" in str(error):
                raise QuotaExceededError(str(error)) from None
            raise

    async def list_machines(self) -> list[Machine]:
        service_name = self._config.name
        query = {"labelSelector": f"{SERVICE_TAG}={get_service_label(service_name)}", "limit": PAGE_SIZE}
        other_regions = self._config.regions.keys() - {self._region}

        async def fetch_page(token: str | None) -> Page:
            page = await self._api.call(
                "GET", self._pods_path, PodList, query=query | {"continue": token or ""}
            )
            machines = [
                self._convert_pod(pod)
                for pod in page.items
                if pod.metadata.annotations.get(SERVICE_TAG) == service_name
                and pod.metadata.annotations.get(REGION_ANNOTATION) not in other_regions
            ]
            return machines, page.metadata.next_token

        return await fetch_all_pages(fetch_page)

    async def get_machine(self, identity: MachineIdentity) -> Machine:
        machine = await self._find_machine(split_machine_id(identity.machine_id)[0])
        if machine is not None and machine.identity.machine_id == identity.machine_id:
            return machine
        return Machine(identity, 0.0, is_terminated=True)

    async def terminate_machine(self, machine_id: str) -> bool:
        name, uid = split_machine_id(machine_id)
        body = {"gracePeriodSeconds": DELETION_GRACE_PERIOD_S, "preconditions": {"uid": uid}}
        try:
            await self._api.call("DELETE", f"{self._pods_path}/{name}", msgspec.Raw, body=body)
        except ApiError as error:
            if error.reason not in ("NotFound", "Conflict"):
                raise
        machine = await self._find_machine(name)
        return machine is None or machine.identity.machine_id != machine_id

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        requests = (LaunchRequest("dry-run", offering, self._config.revision) for offering in offerings)
        manifests = {request.offering: self._create_manifest(request) for request in requests}
        return await check_namespace(self._api, self._options.namespace, manifests)

    async def read_api_time(self) -> float:
        return await self._api.read_time()

    async def close(self) -> None:
        await self._api.close()

    def _create_manifest(self, request: LaunchRequest) -> dict[str, Any]:
        offering = request.offering
        if offering.zone not in self._config.regions[self._region].zones:
            raise LaunchRefusedError(f"{self._region} has no zone {offering.zone}")
        options = self._options_by_type[offering.machine_type]
        return create_pod(self._config.name, request, options, get_grace_period_s(self._config, self._region))

    async def _find_machine(self, pod_name: str) -> Machine | None:
        """A read without resourceVersion is consistent."""
        try:
            return self._convert_pod(await self._api.call("GET", f"{self._pods_path}/{pod_name}", Pod))
        except ApiError as error:
            if error.reason != "NotFound":
                raise
            return None

    def _convert_pod(self, pod: Pod) -> Machine:
        return convert_pod(pod, self._region, self._options.scheduling_timeout_s, self._get_time())
