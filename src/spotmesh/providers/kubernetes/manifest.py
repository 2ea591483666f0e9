"""Builds a slot's Pod from the user's template. No I/O."""

import json
from typing import Any

import msgspec

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE, LaunchRequest
from spotmesh.providers.kubernetes.machine import IDENTITY_VARIABLE, IP_VARIABLE, UID_VARIABLE
from spotmesh.providers.kubernetes.options import KubernetesOptions
from spotmesh.providers.tags import SERVICE_TAG, create_offering_tags, create_tags

REGION_ANNOTATION = "spotmesh-region"
ZONE_ANNOTATION = "spotmesh-zone"
CAPACITY_TYPE_ANNOTATION = "spotmesh-capacity-type"
ON_DEMAND_ANNOTATIONS = {"karpenter.sh/do-not-disrupt": "true"}
"""Karpenter would evict the floor's replicas to consolidate nodes, with less notice than a load takes.

A spot Pod must not have it: Karpenter would then not evict it before a reclaim, and it would get no notice.
"""


def get_pod_name(slot_id: str) -> str:
    return f"replica-{slot_id}"


def get_service_label(service_name: str) -> str:
    """A label's value must end with a letter or digit, so the annotations have the exact tags."""
    return service_name.rstrip("._-")


def create_pod(
    service_name: str, request: LaunchRequest, options: KubernetesOptions, grace_period_s: int
) -> dict[str, Any]:
    offering, name = request.offering, get_pod_name(request.slot_id)
    text = json.dumps(options.pod_template)
    for placeholder, value in ("{region}", offering.region), ("{revision}", request.revision):
        text = text.replace(placeholder, json.dumps(value)[1:-1])
    template = json.loads(text)
    metadata, spec = template.get("metadata", {}), template["spec"]
    annotations = {
        **({} if offering.capacity_type == "spot" else ON_DEMAND_ANNOTATIONS),
        **metadata.get("annotations", {}),
        **create_tags(service_name, request.slot_id, request.revision),
        **create_offering_tags(offering),
        REGION_ANNOTATION: offering.region,
        ZONE_ANNOTATION: offering.zone,
        CAPACITY_TYPE_ANNOTATION: offering.capacity_type,
    }
    labels = metadata.get("labels", {}) | {SERVICE_TAG: get_service_label(service_name)}
    [container] = spec["containers"]
    container["env"] = [*container.get("env", []), *_create_environment(request)]
    # The Pod is deleted with its logs, so its status must say why the agent failed.
    container.setdefault("terminationMessagePolicy", "FallbackToLogsOnError")
    if options.resources is not None:
        container["resources"] = options.resources
    # A replica that could read Pods would learn the other slots' credentials.
    spec.setdefault("automountServiceAccountToken", False)
    # A Service named `vllm` would set VLLM_PORT to a URL, with which vLLM does not start.
    spec.setdefault("enableServiceLinks", False)
    spec |= {"restartPolicy": "Never", "terminationGracePeriodSeconds": grace_period_s}
    _select_nodes(spec, offering, options)
    return {
        "apiVersion": "v1",
        "kind": "Pod",
        "metadata": {"name": name, "labels": labels, "annotations": annotations},
        "spec": spec,
    }


def _create_environment(request: LaunchRequest) -> list[dict[str, Any]]:
    identity = MachineIdentity(
        request.slot_id, get_pod_name(request.slot_id), request.offering, request.revision
    )
    values = {
        IDENTITY_VARIABLE: msgspec.json.encode(identity).decode(),
        SLOT_CREDENTIAL_VARIABLE: request.slot_credential,
    }
    return [
        *({"name": name, "value": value} for name, value in values.items() if value),
        {"name": UID_VARIABLE, "valueFrom": {"fieldRef": {"fieldPath": "metadata.uid"}}},
        {"name": IP_VARIABLE, "valueFrom": {"fieldRef": {"fieldPath": "status.podIP"}}},
    ]


def _select_nodes(spec: dict[str, Any], offering: Offering, options: KubernetesOptions) -> None:
    if offering.reservation_id:
        pool = options.reservations[offering.reservation_id]
    else:
        pool = options.spot if offering.capacity_type == "spot" else options.on_demand
    zone_selector = {options.zone_label: offering.zone} if options.zone_label else {}
    spec["nodeSelector"] = (
        spec.get("nodeSelector", {}) | options.node_selector | pool.node_selector | zone_selector
    )
    spec["tolerations"] = [*spec.get("tolerations", []), *pool.tolerations]
