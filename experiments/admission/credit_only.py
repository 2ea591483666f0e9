"""Strict credit: a worker admits only against credit, and a replica grants no more than its rated streams.

The choice of a replica ignores load reports. The credit that a worker holds is its only measure of free room.
"""

from functools import partial
from unittest.mock import patch

from msgspec.structs import replace

from experiments.admission.roles import serve_patched_replica, serve_patched_router
from spotmesh.protocol.bounds import derive_replica_bounds


def derive_strict_bounds(config):
    bounds = derive_replica_bounds(config)
    return replace(bounds, credit_streams=bounds.rated_streams)


def choose_by_credit(balancer, request, elapsed_s, failed_link):
    output_count = balancer._rules.estimate_output_tokens(request, 0)
    candidates = [
        link
        for link in balancer.links
        if link.load.stream_credit > 0
        and link.load.prompt_credit >= request.prompt_token_count
        and balancer._rules.can_finish(link, request, output_count)
    ]
    # Near replicas are preferred until their credit runs low.
    return min(candidates, key=lambda link: link.round_trip_s + 1 / link.load.stream_credit, default=None)


def patch_worker():
    patch("spotmesh.router.balancing.affinity.ConversationKeys.choose_key", return_value=0).start()
    patch("spotmesh.router.balancing.balancer.Balancer._choose_for_admission", choose_by_credit).start()


def patch_agent():
    patch("spotmesh.agent.admission.capacity.derive_replica_bounds", derive_strict_bounds).start()


serve_router_role = partial(serve_patched_router, patch_worker)
serve_replica_role = partial(serve_patched_replica, patch_agent)
