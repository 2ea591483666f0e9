"""Optimistic admission: a worker admits to any replica, near or far, whose last load report shows room.

The targets and the agent's hard bounds are the product's. Nothing is reserved, so any Start may be rejected.
"""

from functools import partial
from unittest.mock import patch

from experiments.admission.roles import serve_patched_replica, serve_patched_router


def has_reported_room(link, request, elapsed_s):
    bounds = link.load.bounds
    has_room = link.load.has_prefill_room(request.prompt_token_count, bounds.credit_prefill_wait_s)
    return has_room and link.load.prefill_wait_s < bounds.target_prefill_wait_s


def grant_no_credit(pool, account, free):
    return account.used


def patch_worker():
    patch("spotmesh.router.balancing.balancer.passes_credit_check", has_reported_room).start()


def patch_agent():
    patch("spotmesh.agent.admission.credit.CreditPool.grant_credit", grant_no_credit).start()


serve_router_role = partial(serve_patched_router, patch_worker)
serve_replica_role = partial(serve_patched_replica, patch_agent)
