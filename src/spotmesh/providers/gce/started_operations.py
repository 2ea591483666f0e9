"""The operations that this process started on instances, which it can read by name.

A filtered list is charged for every operation that it excludes, against a quota that cannot be raised.
"""

from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.errors import ApiError
from spotmesh.providers.gce.resources import Operation


class StartedOperations:
    def __init__(self, api: GoogleApi, project: str) -> None:
        self._api = api
        self._project = project
        self._operations: dict[tuple[str, str], dict[str, Operation]] = {}
        """By zone and instance name, then the latest of each type."""

    def add_operation(self, zone: str, instance_name: str, operation: Operation) -> None:
        self._operations.setdefault((zone, instance_name), {})[operation.operation_type] = operation

    def has_operation(self, zone: str, instance_name: str, operation_type: str) -> bool:
        return operation_type in self._operations.get((zone, instance_name), ())

    def remove_instance(self, zone: str, instance_name: str) -> None:
        self._operations.pop((zone, instance_name), None)

    async def fetch_operation(self, zone: str, instance_name: str, operation_type: str) -> Operation | None:
        """Return its current state, or None if only a list can show that."""
        operations = self._operations.get((zone, instance_name), {})
        operation = operations.get(operation_type)
        if operation is None or not operation.name:
            return None
        if operation.status == "DONE":
            return operation
        path = f"projects/{self._project}/zones/{zone}/operations/{operation.name}"
        try:
            current = await self._api.call("GET", path, Operation)
        except ApiError:
            # It is not visible yet, or has expired, or the role lacks compute.zoneOperations.get.
            return None
        if operations[operation_type] is operation:
            operations[operation_type] = current
        return current
