"""Negative control: routers refuse nothing while they have a replica, and agents accept every Start.

Balancing, ejection and resumption stay. In an overload, engines are expected to crash.
"""

from functools import partial
from unittest.mock import patch

from experiments.admission.roles import serve_patched_replica, serve_patched_router


def return_true(*arguments, **options):
    return True


def choose_least_loaded(balancer, stream):
    links = [link for link in balancer.links if link.is_ready and link.load.remaining_s > 0]
    return min(links, key=lambda link: (link is stream.failed_link, link.load.cost), default=None)


def patch_worker():
    patch("spotmesh.router.balancing.request_choice.has_capacity", return_true).start()
    patch("spotmesh.router.balancing.request_choice.has_streams_for_turn", return_true).start()
    patch("spotmesh.router.balancing.balancer.Balancer.choose_for_resume", choose_least_loaded).start()


def patch_agent():
    patch("spotmesh.agent.admission.capacity.Capacity._has_stream_room", return_true).start()
    patch("spotmesh.agent.admission.scheduler.PrefillScheduler.has_room", return_true).start()


serve_router_role = partial(serve_patched_router, patch_worker)
serve_replica_role = partial(serve_patched_replica, patch_agent)
