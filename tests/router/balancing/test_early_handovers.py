"""Early handovers of answers whose second half is a withheld tool call, in simulated time."""

import pytest

from spotmesh.protocol.bounds import MAX_SLOWDOWN_S

TOOLS = [{"type": "function", "function": {"name": "read_file", "parameters": {"type": "object"}}}]
ANSWER_S = 20


@pytest.mark.parametrize("start_delay_s", [0.0, 0.4, 0.8, 1.2])
@pytest.mark.parametrize("call_age_s", [-2.0, 0.5, 1.8, 2.2, 2.6, 5.0])
def test_early_handover_makes_no_tool_call_late(fleet, start_delay_s, call_age_s):
    """The stream qualifies for a handover call_age_s into its call, and could also finish where it is.

    start_delay_s varies the phase of the worker's keep-alive timer.
    """
    fleet.start({}, {}, has_reuse=True)
    fleet.run_for(start_delay_s)
    attempt = fleet.send_turn("topic", tools=TOOLS, max_tokens=10 * ANSWER_S)
    replica = fleet.find_replica(attempt)
    # max_tokens becomes a loose bound for the router only. The engine generates the body's number of tokens.
    attempt.stream.request.max_tokens = 10_000
    replica.handover_at = attempt.sent_at + 2 * (attempt.ttft_s + ANSWER_S / 2 + call_age_s)
    replica.schedule_statuses()
    fleet.run_for(2 * ANSWER_S)
    assert attempt.outcome == "complete"
    assert attempt.duration_s < attempt.ttft_s + ANSWER_S + MAX_SLOWDOWN_S
    assert (fleet.get_replica(attempt) is replica) == (call_age_s > 1)
