"""Negative control: routers refuse nothing while they have a replica, and agents accept every Start.

Balancing, ejection and resumption stay. In an overload, engines are expected to crash.
"""

from functools import partial
from unittest.mock import patch

from experiments.admission.roles import serve_patched_replica, serve_patched_router


def return_true(*arguments):
    return True


def return_zero(*arguments):
    return 0.0


def choose_least_loaded(balancer, stream):
    links = [link for link in balancer.links if link.is_ready and link.load.remaining_s > 0]
    return min(links, key=lambda link: (link is stream.failed_link, link.load.cost), default=None)


def has_time_left(rules, link, request, output_count, *_):
    return rules.can_finish(link, request, output_count)


def patch_worker():
    patch("spotmesh.router.balancing.capacity_rules.CapacityRules.has_capacity", has_time_left).start()
    patch("spotmesh.router.balancing.balancer.passes_credit_check", return_true).start()
    patch("spotmesh.router.balancing.balancer.Balancer.choose_for_resume", choose_least_loaded).start()
    patch("spotmesh.router.admission.fair_share.LoadShedder.get_pressure", return_zero).start()


def patch_agent():
    patch("spotmesh.agent.admission.capacity.Capacity._has_stream_room", return_true).start()
    patch("spotmesh.agent.admission.capacity.Capacity._has_prefill_room", return_true).start()


serve_router_role = partial(serve_patched_router, patch_worker)
serve_replica_role = partial(serve_patched_replica, patch_agent)
