"""The goodput benchmark without credit: workers go by load reports, and agents by deadlines alone.

python -m experiments.admission.without_credit experiments/admission/large-prompts-far.yaml none ...

It takes the arguments of benchmarks.goodput. journal/decisions/deadline-admission.md has the results.
"""

from unittest.mock import patch

from benchmarks.goodput.__main__ import main
from spotmesh.agent.admission.capacity import Capacity
from spotmesh.agent.admission.credit import CreditPool

UNLIMITED_CREDIT = 1 << 40
_has_prefill_room = Capacity._has_prefill_room


def has_prefill_room(capacity, workload, token_count, account, now):
    """A far request is admitted even if its own prefill makes it late, since its refusal would be too."""
    if workload.kind != "balanced" or capacity._reservation:
        return _has_prefill_room(capacity, workload, token_count, account, now)
    bounds, wait_s = capacity.bounds, capacity._place_prompt(workload, token_count, now).starts_at - now
    if workload.is_far:
        return wait_s <= workload.max_wait_s
    own_s = token_count / capacity.prefill.tokens_per_s
    return wait_s <= bounds.idle_prefill_wait_s or wait_s + own_s <= bounds.max_prefill_wait_s


if __name__ == "__main__":
    with (
        patch.object(CreditPool, "grant_credit", lambda pool, account, free: account.used + UNLIMITED_CREDIT),
        patch.object(Capacity, "_has_prefill_room", has_prefill_room),
    ):
        main()
