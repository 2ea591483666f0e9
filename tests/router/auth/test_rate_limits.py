"""Limits per minute across workers and routers, in virtual time."""

import asyncio
import itertools
import math
import random
from functools import partial

import msgspec
import pytest

from spotmesh.protocol.openai import ApiKey
from spotmesh.router.auth.allowance import get_sync_interval_s
from spotmesh.router.auth.limit_totals import LimitTotals
from spotmesh.router.auth.rate_limiter import RateLimiter
from spotmesh.runtime.deadline_timer import DeadlineTimer
from tests.support.control_plane.loop import SimulatedLoop

ONE_WAY_DELAY_S = 0.08


@pytest.fixture(autouse=True)
def reset_running_loop():
    yield
    asyncio._set_running_loop(None)


def copy_message(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


class Router:
    def __init__(self, service, worker_count):
        self.totals, self.is_alive = LimitTotals(), True
        self.workers = [RateLimiter(service.rng.random) for _ in range(worker_count)]
        self._service, self._loop, self._timer = service, service.loop, DeadlineTimer(self._send_changes)
        for worker in self.workers:
            worker.schedule_report = DeadlineTimer(partial(self._receive_report, worker)).schedule_within

    def receive(self, add_usages, usages):
        add_usages(usages, self._loop.time())
        if self.is_alive:
            self._timer.schedule_within(get_sync_interval_s(usages))

    def _receive_report(self, worker):
        self.receive(self.totals.add_local_usages, worker.take_usages(self._loop.time()))

    def _send_changes(self):
        levels, usages = self.totals.take_changes(self._loop.time())
        for worker in self.workers:
            worker.set_levels(levels)
        for peer in self._service.routers if usages.usages else ():
            if peer is not self:
                self._loop.call_later(
                    ONE_WAY_DELAY_S, peer.receive, peer.totals.add_usages, copy_message(usages).usages
                )


class Service:
    def __init__(self, key, router_count, worker_count):
        self.key, self.loop, self.rng = key, SimulatedLoop(1000.0), random.Random(1)
        asyncio._set_running_loop(self.loop)
        self.routers = [Router(self, worker_count) for _ in range(router_count)]
        self.admissions = []
        """The time and the tokens of each admitted request."""
        self.refusal_count = 0

    def send_load(self, requests_per_s, duration_s, weights=None):
        """Answers last 8 s and have 600 tokens on average. Prompts have 15% fewer than their estimate."""
        end_time = self.loop.time() + duration_s
        while self.loop.time() < end_time:
            self.loop.run_for(self.rng.expovariate(requests_per_s))
            self.send_request(self.rng.choice(self.rng.choices(self.routers, weights)[0].workers))

    def send_request(self, worker):
        if error := worker.admit_request(self.key, self.loop.time()):
            self.refusal_count += 1
            return error
        prompt_count, output_count = self.rng.randint(200, 600), self.rng.randint(100, 1100)
        self.admissions.append((self.loop.time(), prompt_count + output_count))
        if self.key.tokens_per_minute:
            reserved_count = worker.reserve_tokens(self.key, round(prompt_count / 0.85), math.inf)
            difference = prompt_count + output_count - reserved_count
            self.loop.call_later(
                output_count / 75,
                lambda: worker.settle_tokens(self.key, difference, output_count, self.loop.time()),
            )
        return None

    def list_minute_shares(self, start_s):
        """Return the usage over the limit, for windows of a minute that begin every 5 s from start_s."""
        shares, key = [], self.key
        for start in itertools.takewhile(
            lambda at: at + 60 < self.loop.time(), itertools.count(1000 + start_s, 5)
        ):
            counts = [count for at, count in self.admissions if start <= at < start + 60]
            shares.append(
                sum(counts) / key.tokens_per_minute
                if key.tokens_per_minute
                else len(counts) / key.requests_per_minute
            )
        return shares


@pytest.mark.parametrize(
    ("key", "requests_per_s", "weights"),
    [
        (ApiKey(1, requests_per_minute=60), 100, None),
        (ApiKey(1, requests_per_minute=600), 100, [100, 10, 1, 0]),
        (ApiKey(1, requests_per_minute=3000), 100, None),
        (ApiKey(1, tokens_per_minute=300_000), 50, None),
        (ApiKey(1, tokens_per_minute=1_000_000), 50, [1, 0, 5, 20]),
    ],
)
def test_every_minute_of_a_flood_is_within_a_tenth_of_the_limit(key, requests_per_s, weights):
    service = Service(key, 4, 8)
    service.send_load(requests_per_s, 160, weights)
    assert service.list_minute_shares(70) == pytest.approx([1] * 7, abs=0.1)


def test_survivors_get_the_whole_limit_when_the_busiest_router_dies():
    service = Service(ApiKey(1, requests_per_minute=600), 3, 4)
    service.send_load(40, 50, [20, 1, 1])
    service.routers[0].is_alive = False
    service.send_load(40, 70, [0, 1, 5])
    assert all(0.9 < share < 1.1 for share in service.list_minute_shares(25))


def test_key_below_its_limits_is_never_refused():
    service = Service(ApiKey(1, requests_per_minute=600, tokens_per_minute=600_000), 4, 8)
    service.send_load(9, 300)
    assert service.refusal_count == 0


def test_burst_at_one_worker_gets_exactly_a_minute_and_then_the_time_of_its_retry():
    service = Service(ApiKey(1, requests_per_minute=6), 2, 1)
    (worker,), errors = service.routers[0].workers, []
    for _ in range(8):
        errors.append(service.send_request(worker))
        service.loop.run_for(0.013)
    assert errors[:6] == [None] * 6 and "6 requests per minute" in str(errors[6])
    assert errors[7].retry_delay_s == pytest.approx(10, abs=0.2)
    service.loop.run_for(errors[7].retry_delay_s)
    assert service.send_request(service.routers[1].workers[0]) is None


def test_restarted_router_takes_the_levels_of_a_peer():
    service = Service(ApiKey(1, requests_per_minute=6), 1, 1)
    service.send_load(10, 2)
    totals, worker, now = LimitTotals(), RateLimiter(random.random), service.loop.time()
    totals.merge_levels(service.routers[0].totals.build_snapshot(now).levels, now)
    worker.set_levels(totals.build_snapshot(now))
    assert worker.admit_request(service.key, now)
    totals.take_changes(now)
    assert totals.build_snapshot(now + 61).levels == {}


def test_changed_limit_keeps_what_was_used():
    service = Service(ApiKey(1, requests_per_minute=10), 2, 2)
    service.send_load(5, 4)
    service.key = ApiKey(1, requests_per_minute=20)
    service.send_load(5, 6)
    assert 20 <= len(service.admissions) <= 24
