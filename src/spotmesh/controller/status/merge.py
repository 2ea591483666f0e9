"""Combines the statuses of controllers and routers, each of which sees only what it is linked to. No I/O."""

from collections.abc import Mapping, Set

import msgspec

from spotmesh.config.router import RouterConfig
from spotmesh.controller.status.diagnosis import (
    list_known_reasons,
    list_traffic_reasons,
    list_unaccounted_reasons,
)
from spotmesh.protocol.status import RouterStatus, ServiceStatus
from spotmesh.protocol.traffic import add_traffic

MIN_REACH_RATIO = 1.1
"""A standby's view replaces the leader's if it includes this many times the replicas and routers."""


def choose_status(replies: list[ServiceStatus]) -> ServiceStatus:
    """Return the reply that counts most, with the traffic of the routers that only other replies include."""
    return _add_silent_routers(_choose_reply(replies), replies)


def merge_statuses(
    replies: list[ServiceStatus], routers: Mapping[str, RouterConfig], stopped_names: Set[str]
) -> ServiceStatus:
    """Return the status that operators see. It is healthy only if each of `routers` is accounted for.

    A router that nobody reaches may be refusing all its clients, which no replica's count would show.
    `stopped_names` are those whose hosts refused the caller's connection.
    """
    status = choose_status(replies)
    stopped_names |= {name for reply in replies for name, item in reply.routers.items() if item.is_stopped}
    silent_routers = {
        name: RouterStatus(region=routers[name].region, state="silent", is_stopped=name in stopped_names)
        for name in sorted(routers.keys() - get_reported_routers(status))
    }
    status = msgspec.structs.replace(status, routers=status.routers | silent_routers)
    # A router that has just started answers before it has a report.
    answered_names = {reply.source_name for reply in replies if reply.source == "routers"}
    unknown_names = silent_routers.keys() - stopped_names - answered_names
    reasons = list_unaccounted_reasons(status, unknown_names)
    if reasons:
        status = msgspec.structs.replace(status, unknown_figures=[*status.unknown_figures, "traffic"])
    status = msgspec.structs.replace(status, reasons=list_known_reasons(status))
    if not reasons:
        return status
    return msgspec.structs.replace(status, health="degraded", reasons=status.reasons + reasons)


def has_router_reports(status: ServiceStatus) -> bool:
    return status.source != "routers" and status.traffic.reporting_routers > 0


def get_reported_routers(status: ServiceStatus) -> set[str]:
    return {name for name, router in status.routers.items() if router.state != "silent"}


def _choose_reply(replies: list[ServiceStatus]) -> ServiceStatus:
    controllers = [reply for reply in replies if reply.source != "routers"]
    routers = [reply for reply in replies if reply.source == "routers"]

    def get_reach(reply: ServiceStatus) -> float:
        reach = reply.ready_replicas + reply.traffic.reporting_routers
        return reach * MIN_REACH_RATIO if reply.source == "leader" else reach

    best = max(controllers, key=lambda reply: (get_reach(reply), reply.source == "leader"), default=None)
    if routers:
        router = max(routers, key=lambda reply: (reply.ready_replicas, reply.health == "degraded"))
        if best is None or (not has_router_reports(best) and router.ready_replicas > best.ready_replicas):
            warning = "the controllers are cut off from the routers" if best else "no controller answered"
            return msgspec.structs.replace(router, warnings=[warning])
    assert best is not None
    warnings = [
        f"the leader {reply.source_name} reaches only {reply.ready_replicas} ready replicas and "
        f"{reply.traffic.reporting_routers} routers"
        for reply in controllers
        if reply.source == "leader" and best.source != "leader"
    ]
    return msgspec.structs.replace(best, warnings=warnings + best.warnings)


def _add_silent_routers(status: ServiceStatus, replies: list[ServiceStatus]) -> ServiceStatus:
    merged = status
    for reply in replies:
        for name in sorted(get_reported_routers(reply) - get_reported_routers(merged)):
            router = reply.routers[name]
            traffic = add_traffic(merged.traffic, router.traffic)
            merged = msgspec.structs.replace(merged, routers=merged.routers | {name: router}, traffic=traffic)
    if merged is status:
        return status
    outdated_reasons = list_traffic_reasons(status)
    reasons = [reason for reason in status.reasons if reason not in outdated_reasons] + list_traffic_reasons(
        merged
    )
    return msgspec.structs.replace(merged, health="degraded" if reasons else "healthy", reasons=reasons)
