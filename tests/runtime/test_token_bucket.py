import math

from spotmesh.runtime.token_bucket import TokenBucket


def test_bucket_starts_full_and_refills_at_its_rate_up_to_its_capacity():
    bucket = TokenBucket(tokens_per_s=10, capacity=2)
    assert [bucket.take_token(0) for _ in range(3)] == [True, True, False]
    assert [bucket.take_token(now) for now in (0.05, 0.1, 0.1)] == [False, True, False]
    assert bucket.get_token_count(100) == 2


def test_rate_change_discards_the_excess_and_keeps_a_debt():
    bucket = TokenBucket(math.inf, math.inf)
    bucket.set_rate(0, max_token_count=1, now=0)
    for _ in range(3):
        bucket.borrow_token()
    bucket.set_rate(1, max_token_count=1, now=5)
    assert bucket.get_token_count(6) == -1
