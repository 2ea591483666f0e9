"""A router that cannot keep streams smooth refuses only the transports that have another router."""

import pytest

from spotmesh.router.http.connection import HttpConnection
from tests.client.test_transport import REQUEST, create_async_sdk
from tests.support.data_plane import get_expected_text, read_text
from tests.support.router_pair import start_router_pair


def slow_down_router(router, monkeypatch, input_age_s=0.0):
    """Return a list that collects the codes of the router's errors."""
    capacity, error_codes = router.dispatcher.admission.capacity, []
    capacity.update, capacity.is_machine_slow = lambda *_: None, True
    router.worker._api.count_error = lambda error: error_codes.append(error.code)
    monkeypatch.setattr(HttpConnection, "read_input_age_s", lambda _: input_age_s)
    return error_codes


@pytest.mark.parametrize(
    ("router_count", "slow_count", "input_age_s", "expected_counts"),
    [(2, 1, 0.0, [1]), (2, 2, 0.0, [1, 0]), (1, 1, 0.0, [0]), (2, 1, 0.15, [0])],
    ids=["one slow", "both slow", "no other router", "refusal would be late"],
)
async def test_requests_complete_after_at_most_one_refusal(
    tmp_path, monkeypatch, router_count, slow_count, input_age_s, expected_counts
):
    async with start_router_pair(tmp_path) as pair, create_async_sdk(pair.urls[:router_count]) as client:
        routers = (pair.first, pair.second)[:slow_count]
        refusals = [slow_down_router(router, monkeypatch, input_age_s) for router in routers]
        for _ in range(3):
            stream = await client.chat.completions.create(**REQUEST | {"max_tokens": 2}, stream=True)
            assert await read_text(stream) == get_expected_text("hello", 2)
    assert refusals == [["router_overloaded"] * count for count in expected_counts]


async def test_slow_router_behind_a_balancer_refuses_nothing(tmp_path, monkeypatch):
    async with start_router_pair(tmp_path, router={"weight_port": 1}) as pair:
        refusals = slow_down_router(pair.first, monkeypatch)
        async with create_async_sdk(pair.urls) as client:
            await client.chat.completions.create(**REQUEST | {"max_tokens": 2})
    assert not refusals
