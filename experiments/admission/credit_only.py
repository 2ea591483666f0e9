"""Strict credit: a worker admits only against credit, and a replica grants no more than its rated streams.

The choice of a replica ignores load reports. The credit that a worker holds is its only measure of free room.
"""

from collections import defaultdict
from functools import partial
from unittest.mock import patch

from experiments.admission.credit_pool import CREDIT_LIFETIME_S, CreditPool
from experiments.admission.roles import serve_patched_replica, serve_patched_router
from spotmesh.agent.admission.capacity import Capacity
from spotmesh.router.replicas.load import ReplicaLoad

_report_load, _apply_status = Capacity.report_load, ReplicaLoad.apply_status


class CreditGranter:
    """Grants one resource of the process's replica. A closed link's account keeps its share."""

    def __init__(self):
        self._pool = CreditPool()
        self._accounts = defaultdict(self._pool.open_account)
        self._expired_at = 0.0

    def grant_credit(self, worker_account, used_amount, free_amount, now):
        if now - self._expired_at >= CREDIT_LIFETIME_S:
            self._expired_at = now
            self._pool.expire_grants()
        account = self._accounts[worker_account]
        self._pool.charge_account(account, used_amount - account.used)
        return self._pool.grant_credit(account, free_amount)


_streams, _prompt_tokens = CreditGranter(), CreditGranter()


def report_credit(capacity, account, now):
    load, bounds = _report_load(capacity, account, now), capacity.bounds
    free_count = bounds.rated_streams - capacity.stream_count
    load.stream_limit = _streams.grant_credit(account, account.stream_count, free_count, now)
    free_count = int((bounds.max_prefill_wait_s - load.prefill_wait_s) * load.prefill_tokens_per_s)
    load.token_limit = _prompt_tokens.grant_credit(account, account.charged_token_count, free_count, now)
    return load


def apply_credit(load, status):
    _apply_status(load, status)
    load.stream_limit, load.token_limit = status.load.stream_limit, status.load.token_limit


def count_credit(link):
    return link.load.stream_limit - link.load._sent_stream_count


def choose_by_credit(chooser, links, placement, holder):
    candidates = [
        link
        for link in links
        if count_credit(link) > 0
        and link.load.token_limit - link.load._sent_token_count >= placement.request.prompt_token_count
        and chooser._rules.can_finish(link, placement.request, placement.output_count)
    ]
    # Near replicas are preferred until their credit runs low.
    return min(candidates, key=lambda link: link.round_trip_s + 1 / count_credit(link), default=None)


def patch_worker():
    patch("spotmesh.router.balancing.affinity.ConversationKeys.choose_key", return_value=0).start()
    patch("spotmesh.router.balancing.request_choice.RequestChooser.choose_link", choose_by_credit).start()
    patch.object(ReplicaLoad, "apply_status", apply_credit).start()


def patch_agent():
    patch.object(Capacity, "report_load", report_credit).start()


serve_router_role = partial(serve_patched_router, patch_worker)
serve_replica_role = partial(serve_patched_replica, patch_agent)
