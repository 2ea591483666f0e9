"""The fields of a Pod that the provider reads, and the Machine that they stand for. No I/O."""

from datetime import datetime

import msgspec

from spotmesh.protocol.slots import CapacityType, Offering
from spotmesh.providers.base import InsufficientCapacityError, Machine
from spotmesh.providers.kubernetes.machine import format_machine_id
from spotmesh.providers.kubernetes.manifest import CAPACITY_TYPE_ANNOTATION, ZONE_ANNOTATION
from spotmesh.providers.tags import create_identity

START_FAILURE_REASONS = (
    "CreateContainerConfigError",
    "ErrImageNeverPull",
    "ImagePullBackOff",
    "InvalidImageName",
)
"""The kubelet would retry these for ever, while the Pod holds its GPUs."""
NODE_REJECTION_PREFIXES = (
    "NodeAffinity",
    "NodeShutdown",
    "OutOf",
    "TaintToleration",
    "TopologyAffinityError",
    "UnexpectedAdmissionError",
)
"""The kubelet's reasons to reject a Pod because its node is not as the scheduler assumed."""
MAX_MESSAGE_LENGTH = 300


class _Object(msgspec.Struct, frozen=True, rename="camel"):
    pass


class _Reason(_Object, frozen=True):
    reason: str = ""
    message: str = ""

    def describe_cause(self) -> str:
        last_line = self.message.strip().rpartition("\n")[2][:MAX_MESSAGE_LENGTH]
        return ": ".join(filter(None, (self.reason, last_line)))


class _Condition(_Reason, frozen=True, kw_only=True):
    type: str
    status: str


class _Termination(_Reason, frozen=True):
    exit_code: int = 0


class _ContainerState(_Object, frozen=True):
    waiting: _Reason | None = None
    terminated: _Termination | None = None


class _ContainerStatus(_Object, frozen=True):
    name: str
    state: _ContainerState = _ContainerState()


class _Status(_Reason, frozen=True):
    phase: str = "Pending"
    conditions: tuple[_Condition, ...] = ()
    container_statuses: tuple[_ContainerStatus, ...] = ()
    init_container_statuses: tuple[_ContainerStatus, ...] = ()

    def find_condition(self, condition_type: str, status: str) -> _Condition | None:
        return next((x for x in self.conditions if (x.type, x.status) == (condition_type, status)), None)


class _Spec(_Object, frozen=True):
    node_name: str = ""


class _Metadata(_Object, frozen=True):
    name: str
    uid: str
    creation_timestamp: datetime
    deletion_timestamp: datetime | None = None
    annotations: dict[str, str] = {}


class Pod(_Object, frozen=True):
    metadata: _Metadata
    spec: _Spec
    status: _Status


class _ListMetadata(_Object, frozen=True):
    next_token: str | None = msgspec.field(default=None, name="continue")


class PodList(_Object, frozen=True):
    metadata: _ListMetadata
    items: list[Pod]


def convert_pod(pod: Pod, region: str, scheduling_timeout_s: float, now: float) -> Machine:
    """An existing Pod is never terminated: its process may run until the kubelet removes the object."""
    metadata, status = pod.metadata, pod.status
    annotations, created_at = metadata.annotations, metadata.creation_timestamp.timestamp()
    is_spot = annotations.get(CAPACITY_TYPE_ANNOTATION) == "spot"
    capacity_type: CapacityType = "spot" if is_spot else "on-demand"
    offering = Offering(region, annotations.get(ZONE_ANNOTATION, ""), capacity_type)
    identity = create_identity(format_machine_id(metadata.name, metadata.uid), offering, annotations)
    refusal = _find_refusal(pod, is_overdue=now - created_at >= scheduling_timeout_s)
    if refusal is not None:
        return Machine(identity, created_at, is_stopped=True, refusal=InsufficientCapacityError(refusal))
    # An admission webhook may have added a container that outlives the agent.
    has_ended = status.phase in ("Succeeded", "Failed") or any(
        item.state.terminated for item in status.container_statuses
    )
    is_disrupted = metadata.deletion_timestamp or status.find_condition("DisruptionTarget", "True")
    failure = None if is_disrupted else _find_failure(status, has_ended)
    return Machine(
        identity,
        created_at,
        failure=failure,
        is_provisioning=not pod.spec.node_name,
        is_stopped=has_ended or failure is not None,
    )


def _find_refusal(pod: Pod, *, is_overdue: bool) -> str | None:
    status = pod.status
    # A running Pod that exceeds its own storage limit is also `Evicted`, and that is a failure.
    has_node_pressure = status.reason == "Evicted" and status.message.startswith("Pod was rejected")
    if status.phase == "Failed" and (status.reason.startswith(NODE_REJECTION_PREFIXES) or has_node_pressure):
        return status.describe_cause()
    condition = status.find_condition("PodScheduled", "False")
    if is_overdue and not pod.spec.node_name and condition and condition.reason == "Unschedulable":
        return condition.describe_cause()
    return None


def _find_failure(status: _Status, has_ended: bool) -> str | None:
    for container in (*status.container_statuses, *status.init_container_statuses):
        waiting, terminated = container.state.waiting, container.state.terminated
        if waiting and waiting.reason in START_FAILURE_REASONS:
            return f"container {container.name}: {waiting.describe_cause()}"
        if has_ended and terminated and terminated.exit_code:
            cause = terminated.describe_cause()
            return f"container {container.name} exited with {terminated.exit_code}: {cause}"
    return (status.describe_cause() or "the Pod failed") if status.phase == "Failed" else None
