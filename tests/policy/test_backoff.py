import pytest

from spotmesh.policy.backoff import OfferingBackoff
from spotmesh.protocol.slots import Offering

OFFERING = Offering("region", "a", "spot")


def list_call_times(is_below_floor):
    backoff, times = OfferingBackoff(), []
    for tenth in range(6000):
        if OFFERING not in backoff.get_unavailable(tenth / 10, is_below_floor):
            times.append(tenth / 10)
            backoff.record_refusal(OFFERING, tenth / 10)
    return times


@pytest.mark.parametrize("is_below_floor", [False, True])
def test_stocked_out_offering_gets_at_most_three_calls_a_minute(is_below_floor):
    times = list_call_times(is_below_floor)
    assert len(times) >= 10
    assert all(later - earlier > 60 for earlier, later in zip(times, times[3:], strict=False))


def test_delay_stays_at_20_s_below_the_floor_and_grows_to_60_s_above_it():
    below, above = list_call_times(True), list_call_times(False)
    assert below[-1] - below[-2] == pytest.approx(20, abs=0.25)
    assert above[-1] - above[-2] == pytest.approx(60, abs=0.25)


def test_concurrent_refusals_do_not_lengthen_the_delay():
    backoff = OfferingBackoff()
    for time in (0.0, 0.1, 0.2):
        backoff.record_refusal(OFFERING, time)
    assert backoff.get_unavailable(20.3, False) == set()


def test_offering_is_probed_until_a_launch_succeeds():
    backoff = OfferingBackoff()
    assert not backoff.is_probing(OFFERING)
    backoff.record_refusal(OFFERING, 0)
    assert backoff.is_probing(OFFERING)
    backoff.record_success(OFFERING)
    assert not backoff.is_probing(OFFERING)
    assert backoff.get_unavailable(1, False) == set()
