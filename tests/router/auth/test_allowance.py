import pytest

from spotmesh.router.auth.allowance import Allowance


@pytest.mark.parametrize(("used_count", "expected_count"), [(4000, 6000), (900_000, 0), (1_500_000, -5000)])
def test_lowered_limit_refills_no_later_than_the_old_one(used_count, expected_count):
    allowance = Allowance(0, 1_000_000)
    allowance.tokens.borrow_tokens(used_count, 0.0)
    allowance.set_limits(0, 10_000, 0.0)
    assert allowance.tokens.get_token_count(0.0) == expected_count


def test_routers_that_disagree_about_a_limit_forget_no_usage():
    allowance = Allowance(1000, 0)
    for _ in range(9):
        allowance.requests.borrow_tokens(100, 0.0)
        allowance.set_limits(10, 0, 0.0)
        allowance.set_limits(1000, 0, 0.0)
    assert allowance.requests.get_token_count(0.0) == 100
