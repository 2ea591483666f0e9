"""The share of the demand that must stay in a geography follows capacity, and includes refusals."""

import pytest

from spotmesh.controller.demand.estimator import DemandEstimator
from spotmesh.protocol.control import DemandReport
from tests.support.control_plane.world import build_config


@pytest.mark.parametrize(
    ("stream_count", "refusal_count", "token_count", "expected_share"),
    [
        pytest.param(200, 0, 0, 0.25, id="streams"),
        pytest.param(0, 100, 0, 0.5, id="all of its requests are refused"),
        pytest.param(200, 0, 10**9, 1.0, id="prompts that outweigh the streams"),
    ],
)
def test_share(stream_count, refusal_count, token_count, expected_share):
    """Of all keys, 100 requests a second are admitted and keep 800 streams open."""
    estimator = DemandEstimator(build_config(1))
    counts = 800, 100 + refusal_count, 100, refusal_count, token_count
    report = DemandReport(
        *("a", "r0", 1.0, *counts, [], []),
        resident_stream_counts={"europe": stream_count},
        resident_refusal_counts={"europe": refusal_count},
        resident_prompt_token_counts={"europe": token_count},
    )
    for second in range(90):
        estimator.record_report(report, second)
        estimator.update(second)
    assert estimator.demand.resident_shares == {"europe": pytest.approx(expected_share)}


@pytest.mark.parametrize("attempt_count", [0, 100])
def test_limit_without_traffic_is_reported(attempt_count):
    estimator = DemandEstimator(build_config(1))
    report = DemandReport(
        "a", "r0", 1.0, 800, attempt_count, attempt_count, 0, 0, [], [], residency_limits=["uk"]
    )
    for second in range(130):
        estimator.record_report(report, second)
        estimator.update(second)
    assert estimator.demand.resident_shares == {"uk": 0.0}
