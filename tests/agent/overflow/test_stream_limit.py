from spotmesh.agent.overflow.stream_limit import HOLD_S, RECOVERY_S, StreamLimit


def test_limit_falls_to_what_the_endpoint_accepted_and_then_recovers():
    limit = StreamLimit(100)
    assert limit.get_count(0) == 100
    for open_count in (45, 40, 60):
        limit.record_refusal(open_count, 10)
    times = 10, 10 + HOLD_S, 10 + HOLD_S + RECOVERY_S / 4, 1000
    assert list(map(limit.get_count, times)) == [40, 40, 65, 100]
