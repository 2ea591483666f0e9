"""`spotmesh validate --cloud` for one Kubernetes region. Every call is a read or a dry run."""

from collections.abc import Mapping
from typing import Any

from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import ProviderError
from spotmesh.providers.checks import CheckResult
from spotmesh.providers.kubernetes.api import ApiError, KubernetesApi

REQUIRED_VERBS = ("create", "delete", "get", "list")
ACCESS_REVIEW_PATH = "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews"


async def check_namespace(
    api: KubernetesApi, namespace: str, manifests: Mapping[Offering, dict[str, Any]]
) -> list[CheckResult]:
    try:
        denied_verbs = [verb for verb in REQUIRED_VERBS if not await _is_allowed(api, namespace, verb)]
    except ProviderError as error:
        remedy = "Set kubeconfig_file and context, or run this command in a controller's Pod."
        return [CheckResult("failed", "credentials", str(error), remedy)]
    results = [CheckResult("ok", "credentials")]
    if denied_verbs:
        detail = f"may not {', '.join(denied_verbs)} Pods in {namespace}"
        return [*results, CheckResult("failed", "permissions", detail, "Bind a Role with these verbs.")]
    results.append(CheckResult("ok", "permissions"))
    for offering, manifest in manifests.items():
        capacity = offering.reservation_id or offering.capacity_type
        subject = ", ".join(filter(None, (offering.zone, capacity, offering.machine_type)))
        results.append(await _check_launch(api, f"Pod in {subject}", manifest))
        results.append(await _check_nodes(api, f"nodes in {subject}", manifest["spec"]["nodeSelector"]))
    return results


async def _is_allowed(api: KubernetesApi, namespace: str, verb: str) -> bool:
    attributes = {"namespace": namespace, "resource": "pods", "verb": verb}
    review = await api.call(
        "POST", ACCESS_REVIEW_PATH, dict, body={"spec": {"resourceAttributes": attributes}}
    )
    return bool(review["status"]["allowed"])


async def _check_launch(api: KubernetesApi, subject: str, manifest: dict[str, Any]) -> CheckResult:
    query = {"dryRun": "All", "fieldValidation": "Strict"}
    try:
        await api.call("POST", f"{api.namespace_path}/pods", dict, query=query, body=manifest)
    except ApiError as error:
        is_quota = "exceeded quota" in str(error)
        remedy = "Raise the ResourceQuota." if is_quota else "Correct pod_template, or create what it names."
        return CheckResult("failed", subject, str(error), remedy)
    return CheckResult("ok", subject)


async def _check_nodes(api: KubernetesApi, subject: str, selector: Mapping[str, str]) -> CheckResult:
    """No node is no failure, because a node autoscaler adds one only for a pending Pod."""
    labels = ",".join(f"{name}={value}" for name, value in selector.items())
    try:
        nodes = await api.call("GET", "/api/v1/nodes", dict, query={"labelSelector": labels})
    except ApiError as error:
        return CheckResult("skipped", subject, str(error), "Allow `list` on nodes to check this.")
    if not nodes["items"]:
        remedy = "Unless a node autoscaler adds such nodes, correct node_selector or the zone."
        return CheckResult("skipped", subject, f"no node has the labels {labels}", remedy)
    return CheckResult("ok", subject, f"{len(nodes['items'])} match")
