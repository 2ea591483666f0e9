"""The timing rule of a good request, for one attempt or for arrays of them."""

from typing import Any

from spotmesh.sim.records.history import Flag
from spotmesh.sim.scenario import Scenario

END_SLACK_S = 2.0


def compute_end_deadline_s(output_tokens: Any, scenario: Scenario) -> Any:
    """Return the time from when a request is due until its end marker is late."""
    return scenario.service.ttft_target_s + output_tokens / scenario.min_tokens_per_s + END_SLACK_S


def check_deadlines(attempt: Any, scenario: Scenario, *, is_streaming: bool) -> tuple[Any, Any]:
    """Return whether the first content, and the end marker, were on time.

    attempt is an AttemptRecord, or a numpy record array with the same fields.
    """
    end_deadline_s = compute_end_deadline_s(attempt.output_tokens, scenario)
    is_slow_reader = attempt.flag_bits & int(Flag.SLOW_READER) != 0
    return (
        (attempt.first_content_s <= scenario.service.ttft_target_s) | (not is_streaming),
        (attempt.end_s <= end_deadline_s) | is_slow_reader,
    )
