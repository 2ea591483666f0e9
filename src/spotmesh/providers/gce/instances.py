"""Looks up and deletes one instance.

An insert is accepted at once and fails later in its operation, and a deleted instance leaves no trace but its
operations. A look-up lists those unless this process's own operations explain the instance's state, so a new
leader learns what its predecessor would have: see journal/decisions/gce-provider.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.absence import AbsenceTimer
from spotmesh.providers.base import Machine
from spotmesh.providers.gce.api import GoogleApi, Reply
from spotmesh.providers.gce.attributes import split_machine_id
from spotmesh.providers.gce.errors import ApiError
from spotmesh.providers.gce.resources import Instance, Operation, convert_instance
from spotmesh.providers.gce.started_operations import StartedOperations

CONSISTENCY_TIMEOUT_S = 20.0
"""An instance whose absence no operation explains is gone once it has been absent for this long."""


class _InstanceState(NamedTuple):
    operations: list[Operation]
    instance: Instance | None
    is_name_reused: bool
    """Another instance has the name, and so has its disk."""


def _find_insert(operations: list[Operation]) -> Operation | None:
    return next((item for item in operations if item.operation_type == "insert"), None)


class InstanceClient:
    def __init__(self, api: GoogleApi, project: str, get_time: Callable[[], float]) -> None:
        self.started_operations = StartedOperations(api, project)
        self._api = api
        self._project = project
        self._absences = AbsenceTimer(CONSISTENCY_TIMEOUT_S, get_time)
        self._absent_ids: set[str] = set()
        """The machines whose instance is known to be gone, and whose disk is not."""

    def get_path(self, zone: str, *segments: str) -> str:
        return "/".join(["projects", self._project, "zones", zone, *segments])

    async def find_insert(self, zone: str, name: str) -> Operation | None:
        insert = await self.started_operations.fetch_operation(zone, name, "insert")
        return insert or _find_insert(await self._list_operations(zone, name))

    async def find_instance(self, zone: str, name: str) -> Instance | None:
        return await self._api.find_resource(self.get_path(zone, "instances", name), Instance)

    async def find_machine(self, identity: MachineIdentity) -> Machine | None:
        """Return None while the instance is absent and may yet appear."""
        machine_id = identity.machine_id
        state = await self._read_state(machine_id)
        insert = _find_insert(state.operations)
        if state.instance:
            return convert_instance(identity, state.instance, insert)
        launched_at = insert.insert_time.timestamp() if insert else 0.0
        if insert and insert.status != "DONE":
            return Machine(identity, launched_at, is_provisioning=True)
        if not self._confirm_absence(machine_id, state):
            return None
        has_disk, refusal = await self._has_disk(machine_id, state), insert.get_refusal() if insert else None
        return Machine(identity, launched_at, not has_disk, is_stopped=has_disk, refusal=refusal)

    async def terminate_machine(self, machine_id: str) -> bool:
        zone, name, _ = split_machine_id(machine_id)
        if self.started_operations.has_operation(zone, name, "delete"):
            deletion = await self.started_operations.fetch_operation(zone, name, "delete")
            if deletion and deletion.status != "DONE":
                return False
        elif (await self._read_instance(machine_id, [])).instance:
            await self._delete_instance(machine_id)
            return False
        state = await self._read_state(machine_id)
        pending_types = {item.operation_type for item in state.operations if item.status != "DONE"}
        if state.instance and "delete" not in pending_types:
            await self._delete_instance(machine_id)
        if state.instance or pending_types & {"insert", "delete"}:
            return False
        is_absent = self._confirm_absence(machine_id, state)
        if await self._has_disk(machine_id, state):
            await self._delete_resource("disks", machine_id, msgspec.Raw)
            return False
        return is_absent

    async def _read_state(self, machine_id: str) -> _InstanceState:
        """The operations come first, so the instance is read in a state at least as late as theirs."""
        zone, name, instance_id = split_machine_id(machine_id)
        if operations := await self._fetch_started_operations(machine_id):
            state = await self._read_instance(machine_id, operations)
            if state.instance or any(item.status != "DONE" or item.explains_absence() for item in operations):
                return state
        # A running insert may not name its target's ID yet.
        operations = [x for x in await self._list_operations(zone, name) if x.target_id in (instance_id, "")]
        return await self._read_instance(machine_id, operations)

    async def _fetch_started_operations(self, machine_id: str) -> list[Operation]:
        """Return none unless this process inserted the instance, and can read all that it started on it."""
        zone, name, instance_id = split_machine_id(machine_id)
        insert = await self.started_operations.fetch_operation(zone, name, "insert")
        if insert is None or insert.target_id != instance_id:
            return []
        if not self.started_operations.has_operation(zone, name, "delete"):
            return [insert]
        deletion = await self.started_operations.fetch_operation(zone, name, "delete")
        return [insert, deletion] if deletion and deletion.target_id == instance_id else []

    async def _read_instance(self, machine_id: str, operations: list[Operation]) -> _InstanceState:
        zone, name, instance_id = split_machine_id(machine_id)
        instance = await self.find_instance(zone, name)
        if instance is None or instance.id != instance_id:
            return _InstanceState(operations, None, is_name_reused=instance is not None)
        self._absences.reset(machine_id)
        self._absent_ids.discard(machine_id)
        return _InstanceState(operations, instance, is_name_reused=False)

    def _confirm_absence(self, machine_id: str, state: _InstanceState) -> bool:
        is_explained = state.is_name_reused or any(item.explains_absence() for item in state.operations)
        if is_explained or machine_id in self._absent_ids or self._absences.confirm_absence(machine_id):
            self._absences.reset(machine_id)
            self._absent_ids.add(machine_id)
        return machine_id in self._absent_ids

    async def _has_disk(self, machine_id: str, state: _InstanceState) -> bool:
        """Nothing documents that a failed insert removes its boot disk, or when autoDelete takes effect."""
        zone, name, _ = split_machine_id(machine_id)
        path = self.get_path(zone, "disks", name)
        if not state.is_name_reused and await self._api.find_resource(path, msgspec.Raw) is not None:
            return True
        if machine_id in self._absent_ids:
            self._absent_ids.remove(machine_id)
            self.started_operations.remove_instance(zone, name)
        return False

    async def _delete_instance(self, machine_id: str) -> None:
        zone, name, _ = split_machine_id(machine_id)
        if deletion := await self._delete_resource("instances", machine_id, Operation):
            self.started_operations.add_operation(zone, name, deletion)

    async def _delete_resource(
        self, collection: str, machine_id: str, reply_type: type[Reply]
    ) -> Reply | None:
        zone, name, _ = split_machine_id(machine_id)
        try:
            return await self._api.call("DELETE", self.get_path(zone, collection, name), reply_type)
        except ApiError as error:
            if error.reason not in ("notFound", "resourceInUseByAnotherResource", "resourceNotReady"):
                raise
            return None

    async def _list_operations(self, zone: str, name: str) -> list[Operation]:
        query = {"filter": f'targetLink eq ".*/instances/{name}"'}
        return await self._api.list_resources(self.get_path(zone, "operations"), Operation, query)
