"""The provider_options of a Kubernetes region."""

from typing import Annotated, Any

import msgspec

from spotmesh.config.base import ConfigError, NonNegativeFloat, PositiveFloat, Section
from spotmesh.config.document import convert_document
from spotmesh.config.service import ServiceConfig
from spotmesh.providers.options import read_options_by_type

TYPE_KEYS = frozenset({"node_selector", "pod_template", "resources"})


class NodePool(Section, frozen=True):
    node_selector: dict[str, str] = {}  # noqa: RUF012 (msgspec copies empty defaults)
    tolerations: tuple[dict[str, Any], ...] = ()


class KubernetesOptions(Section, frozen=True, kw_only=True):
    namespace: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9]([a-z0-9-]*[a-z0-9])?\Z", max_length=63)]
    pod_template: dict[str, Any]
    """`metadata` and `spec` of a replica's Pod. `{region}` and `{revision}` are replaced in all strings."""
    spot: NodePool
    on_demand: NodePool
    """Both are required, because the floor relies on on-demand replicas not being on spot nodes."""
    reservations: dict[str, NodePool] = {}  # noqa: RUF012
    """By reservation_id."""
    scheduling_timeout_s: NonNegativeFloat
    """A Pod that is unschedulable at this age is a stockout. It must cover a node autoscaler's delay."""
    node_selector: dict[str, str] = {}  # noqa: RUF012
    resources: dict[str, Any] | None = None
    """Replaces the agent container's resources."""
    zone_label: str | None = "topology.kubernetes.io/zone"
    """The node label whose values are the region's `zones`. None: Pods run in any zone."""
    agent_port: Annotated[int, msgspec.Meta(gt=0, lt=65536)] = 7100
    kubeconfig_file: Annotated[str, msgspec.Meta(pattern="^/")] | None = None
    """None: the cluster in which the controller runs, with its Pod's service account."""
    context: str | None = None
    timeout_s: PositiveFloat = 15.0


class _Container(msgspec.Struct):
    name: str
    env: list[dict[str, Any]] = []


class _PodSpec(msgspec.Struct, rename="camel"):
    containers: list[_Container]
    node_selector: dict[str, str] = {}
    tolerations: list[dict[str, Any]] = []


class _Metadata(Section, frozen=True):
    labels: dict[str, str] = {}  # noqa: RUF012
    annotations: dict[str, str] = {}  # noqa: RUF012


class _PodTemplate(Section, frozen=True):
    """The fields that the provider extends. The API server validates the others."""

    spec: _PodSpec
    metadata: _Metadata = _Metadata()


def read_type_options(config: ServiceConfig, region: str) -> dict[str, KubernetesOptions]:
    source = f"regions.{region}.provider_options"
    options_by_type = read_options_by_type(config, region, KubernetesOptions, TYPE_KEYS)
    for options in options_by_type.values():
        template = convert_document(options.pod_template, _PodTemplate, f"{source}.pod_template")
        if len(template.spec.containers) != 1:
            raise ConfigError(
                f"{source}.pod_template must have one container, the agent's, so that the Pod ends with it; "
                "move others to initContainers, with restartPolicy: Always"
            )
        if options.zone_label is None and len(config.regions[region].zones) > 1:
            raise ConfigError(f"{source}.zone_label is null, so the region must have one zone")
        if options.context is not None and options.kubeconfig_file is None:
            raise ConfigError(f"{source}.context requires kubeconfig_file")
        for reservation in config.regions[region].reservations:
            if reservation.reservation_id not in options.reservations:
                raise ConfigError(f"{source}.reservations has no nodes for {reservation.reservation_id}")
    if config.security.tls is None:
        raise ConfigError(f"region {region} uses provider 'kubernetes', which requires security.tls")
    return options_by_type
