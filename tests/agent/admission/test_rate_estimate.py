"""Wrong rated figures must not limit an engine, although the agent feeds it by its estimates."""

import itertools
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import pytest

from spotmesh.agent.admission.prefill_queue import PrefillQueue
from tests.support.simulated_data_plane import compute_refused_share, simulate_data_plane


@pytest.mark.parametrize(
    ("prompt_token_count", "tokens_per_s", "first_token_s"),
    [(20, 1000, 0.2), (20, 1000, 0.5), (100, 1000, 0.1), (100, 1000, 0.3), (20, 5000, 0.7)],
)
def test_engine_at_70_percent_of_its_rate_refuses_nothing(
    tmp_path, prompt_token_count, tokens_per_s, first_token_s
):
    """tokens_per_s is configured, and is really 5,000. first_token_s is real, and is configured as 0.2."""
    with simulate_data_plane(
        tmp_path, 0, rated_streams=1000, prefill_tokens_per_s=tokens_per_s, first_token_s=0.2
    ) as plane:
        actual = {"prefill_tokens_per_s": 5000, "first_token_s": first_token_s}
        plane.add_replicas(1, engine_spec=msgspec.structs.replace(plane.config.replica, **actual))
        worker = plane.add_worker()
        attempts = plane.schedule_load(
            3500 / prompt_token_count, 20, lambda: plane.send_request(worker, prompt_token_count)
        )
        plane.loop.run_for(22)
    assert compute_refused_share(attempts[len(attempts) // 2 :]) == 0
    assert max(each.ttft_s for each in attempts[len(attempts) // 2 :]) < first_token_s + 0.3


def test_late_first_tokens_correct_the_estimates_although_the_clock_advances_during_a_call(tmp_path):
    """A simulated clock stands still within a callback, but a real one does not."""
    call_counts = itertools.count()
    with (
        simulate_data_plane(tmp_path, 0, prefill_tokens_per_s=2000) as plane,
        patch("time.monotonic", lambda: plane.loop.time() + 1e-9 * next(call_counts)),
    ):
        engine_spec = msgspec.structs.replace(plane.config.replica, prefill_tokens_per_s=1000)
        plane.add_replicas(1, engine_spec=engine_spec)
        worker = plane.add_worker()
        attempts = plane.schedule_load(6, 20, lambda: plane.send_request(worker, 300))
        plane.loop.run_for(22)
    assert plane.replicas[0].capacity.prefill.tokens_per_s == pytest.approx(1000, rel=0.1)
    assert max(each.ttft_s or 0 for each in attempts[len(attempts) // 2 :]) < plane.config.ttft_target_s


@pytest.mark.parametrize("uncertain_token_count", [0, 150])
def test_engine_gets_more_work_behind_a_prompt_that_may_be_cached(uncertain_token_count):
    queue = PrefillQueue(SimpleNamespace(prefill_tokens_per_s=1000, first_token_s=0.2))
    queue.add_prompt("prompt", 150, 0.0, uncertain_token_count=uncertain_token_count)
    assert queue.get_free_time(0.0) == pytest.approx((150 - uncertain_token_count) / 1000)
    assert queue.get_wait_s(0.0) == pytest.approx(0.15)
