"""Says why the service is degraded, and what else an operator should know. No I/O.

The service is healthy only while clients can be served. Each message names where the fault is, and its cause.
"""

from collections.abc import Iterable, Iterator, Mapping

from spotmesh.protocol.status import RouterStatus, ServiceStatus
from spotmesh.protocol.traffic import (
    MAX_HEALTHY_ERROR_SHARE,
    describe_causes,
    get_failed_share,
    get_refused_share,
)

MAX_NAME_COUNT = 5
NO_ROUTER_REASON = "no router can serve"


def list_reasons(status: ServiceStatus) -> list[str]:
    return list_floor_reasons(status) + list_traffic_reasons(status)


def list_known_reasons(status: ServiceStatus) -> list[str]:
    """Return status.reasons, with those reworded that rest on status.unknown_figures."""
    reasons = status.reasons
    if "traffic" in status.unknown_figures:
        reasons = [
            item.replace(NO_ROUTER_REASON, f"as far as is known, {NO_ROUTER_REASON}") for item in reasons
        ]
    if "replicas" in status.unknown_figures and (floor_reasons := list_floor_reasons(status)):
        reason = f"the floor cannot be confirmed, because most replicas do not report to {status.source_name}"
        reasons = [reason, *(item for item in reasons if item not in floor_reasons)]
    return reasons


def list_floor_reasons(status: ServiceStatus) -> list[str]:
    reasons = []
    if status.ready_replicas < status.min_ready_replicas:
        floor = status.min_ready_replicas
        reasons.append(f"{status.ready_replicas} replicas are ready, and min_ready_replicas is {floor}")
    elif not status.ready_replicas:
        reasons.append("no replica is ready")
    if status.ready_regions < min(status.min_regions, status.min_ready_replicas):
        reasons.append(
            f"{status.ready_regions} regions have ready replicas, and min_regions is {status.min_regions}"
        )
    return reasons


def list_traffic_reasons(status: ServiceStatus) -> list[str]:
    reasons = []
    if not _has_ready_router(status):
        reasons.append("; ".join([NO_ROUTER_REASON, *_describe_unready_routers(status.routers)]))
    ledger_errors = {name: router.ledger_error for name, router in status.routers.items()}
    for error, names in _group_names(ledger_errors).items():
        reasons.append(f"requests with an ID cannot complete on {_name_routers(names)}; the ledger: {error}")
    return reasons + list(_describe_errors(status, is_service_wide=True))


def list_traffic_warnings(status: ServiceStatus) -> list[str]:
    warnings = list(_describe_unready_routers(status.routers)) if _has_ready_router(status) else []
    router_warnings = {name: "; ".join(router.warnings) or None for name, router in status.routers.items()}
    warnings += [f"{_name_routers(names)}: {text}" for text, names in _group_names(router_warnings).items()]
    warnings += _describe_errors(status, is_service_wide=False)
    target_s = status.ttft_target_s
    ttfts = {name: router.traffic.ttft_p99_s or 0.0 for name, router in status.routers.items()}
    if target_s is not None and (names := [name for name, ttft_s in ttfts.items() if ttft_s > target_s]):
        names.sort(key=lambda name: -ttfts[name])
        warnings.append(
            f"p99 TTFT misses the target of {target_s:g} s on {_name_routers(names)}: "
            f"up to {ttfts[names[0]]:.1f} s"
        )
    return warnings


def list_unaccounted_reasons(status: ServiceStatus, unknown_names: Iterable[str]) -> list[str]:
    """`unknown_names` are the configured routers that have neither answered nor been found stopped."""
    silent_names = [name for name, router in status.routers.items() if router.state == "silent"]
    if silent_names and status.has_unreported_requests:
        return [
            f"replicas serve requests that no router reports; no answer from {_name_routers(silent_names)}"
        ]
    if names := sorted(unknown_names):
        return [f"no answer from {_name_routers(names)}, which may be refusing clients"]
    return []


def _has_ready_router(status: ServiceStatus) -> bool:
    return any(router.state == "ready" for router in status.routers.values())


def _describe_unready_routers(routers: Mapping[str, RouterStatus]) -> Iterator[str]:
    if names := [name for name, router in routers.items() if router.state == "silent"]:
        yield f"no report from {_name_routers(names)}"
    for reason, names in _group_names({name: item.unready_reason for name, item in routers.items()}).items():
        yield f"{_name_routers(names)} not ready: {reason}"


def _describe_errors(status: ServiceStatus, *, is_service_wide: bool) -> Iterator[str]:
    """Describe refusals and failures above the healthy share: the service's, or only some routers'."""
    traffic = status.traffic
    for verb, get_share, rates in (
        ("refused", get_refused_share, traffic.refusals_by_cause),
        ("failed", get_failed_share, traffic.failures_by_cause),
    ):
        shares = {name: get_share(router.traffic) for name, router in status.routers.items()}
        names = [name for name, share in shares.items() if share > MAX_HEALTHY_ERROR_SHARE]
        if not names or (get_share(traffic) > MAX_HEALTHY_ERROR_SHARE) != is_service_wide:
            continue
        names.sort(key=lambda name: -shares[name])
        text = f"{get_share(traffic):.1%} of attempts {verb}, on "
        text += _name_routers(f"{name} ({shares[name]:.0%})" for name in names)
        if rates:
            text += f": {describe_causes(rates)}"
        if verb == "refused" and (traffic.offered_streams or 0) > traffic.capacity_streams:
            text += f"; demand is {traffic.offered_streams:,.0f} streams"
            text += f", and capacity is {traffic.capacity_streams:,}"
        yield text


def _group_names(messages: Mapping[str, str | None]) -> dict[str, list[str]]:
    names_by_message: dict[str, list[str]] = {}
    for name, message in messages.items():
        if message:
            names_by_message.setdefault(message, []).append(name)
    return names_by_message


def _name_routers(labels: Iterable[str]) -> str:
    names = list(labels)
    text = f"router{'s' * (len(names) > 1)} {', '.join(names[:MAX_NAME_COUNT])}"
    return f"{text} and {len(names) - MAX_NAME_COUNT} more" if len(names) > MAX_NAME_COUNT else text
