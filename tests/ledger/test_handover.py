"""A writer that is short of CPU time hands over to a standby, in virtual time."""

import asyncio

import pytest

from experiments.ledger_without_compare import UnconditionalStore
from spotmesh.ledger.format import HANDOVER_KEY, OFFER_KEY_PREFIX
from spotmesh.ledger.handover import Handover
from spotmesh.protocol.ledger import Verdict
from tests.ledger.simulated_shard import NAMES, simulate_shard

SLOW_PAUSE_S = 0.15
"""Too short for a worker to suspect the server."""
HEALTHY_COMMIT_S = 0.3


@pytest.fixture
def shard():
    with simulate_shard() as shard:
        yield shard
        finish_commits(shard)
        assert all(sorted(item) == [Verdict.GRANTED, Verdict.COMPLETED] for item in shard.verdicts.values())


def finish_commits(shard):
    shard.load_task.cancel()
    shard.run_for(10)


def throttle_servers(shard, names, standby_pause_s=SLOW_PAUSE_S):
    for name in names:
        shard.servers[name].set_pauses(SLOW_PAUSE_S, standby_pause_s)


def test_slow_writer_is_replaced_once_by_the_standby_with_the_least_delay(shard):
    throttle_servers(shard, "a")
    shard.servers["b"].set_pauses(0.02, 0.02)
    assert shard.run_for(7) < 1.5
    assert shard.writers == ["a", "c"]
    assert shard.run_for(120) < HEALTHY_COMMIT_S
    assert shard.writers == ["a", "c"]


def test_writer_stays_if_every_server_is_as_slow(shard):
    throttle_servers(shard, NAMES)
    shard.run_for(120)
    assert shard.writers == ["a"]


def test_servers_that_are_slow_only_as_writers_are_each_tried_once_in_two_minutes(shard):
    """As under a CPU quota that exceeds a standby's load."""
    throttle_servers(shard, NAMES, standby_pause_s=0)
    shard.run_for(120)
    assert shard.writers == ["a", "b", "c"]


def test_former_writer_takes_over_again_after_its_host_has_recovered(shard):
    throttle_servers(shard, NAMES, standby_pause_s=0)
    shard.run_for(30)
    shard.servers["a"].set_pauses(0, 0)
    shard.run_for(300)
    assert shard.writers[-1] == "a"
    assert len(shard.writers) <= 5


def test_short_pauses_cause_no_handover(shard):
    for _ in range(10):
        shard.servers["a"].pause_process(0.35)
        shard.run_for(4)
    assert shard.writers == ["a"]
    assert HANDOVER_KEY not in shard.store.values


def test_slow_store_causes_no_handover(shard):
    for server in shard.servers.values():
        server.store.round_trip_s = 0.15
    shard.run_for(30)
    assert HANDOVER_KEY not in shard.store.values


def test_successor_wins_the_compare_against_a_writer_that_appends_continuously(shard):
    for server in shard.servers.values():
        server.store.round_trip_s = 0.15
    throttle_servers(shard, "a")
    shard.run_for(9)
    assert shard.writers == ["a", "b"]


def test_standby_that_is_far_from_the_store_is_not_named(shard):
    for name in "bc":
        shard.servers[name].store.round_trip_s = 0.3
    shard.run_for(10)
    shard.servers["a"].set_pauses(0.08, 0.08)
    shard.run_for(30)
    assert OFFER_KEY_PREFIX + "b" in shard.store.values
    assert shard.writers == ["a"]


def test_standby_that_a_worker_cannot_reach_is_not_named(shard):
    shard.add_worker(reachable_names="ac")
    throttle_servers(shard, "a")
    shard.run_for(30)
    assert shard.writers == ["a", "c"]


def test_standby_that_makes_no_offer_is_not_named(shard, monkeypatch):
    """As one of 0.3.0."""
    monkeypatch.setattr(shard.servers["b"].service.handover, "_answer_request", lambda _: asyncio.sleep(0))
    throttle_servers(shard, "a")
    shard.run_for(30)
    assert shard.writers == ["a", "c"]


def test_writer_resumes_if_its_successors_fail_and_does_not_name_them_again(shard, caplog):
    for name in "bc":
        shard.servers[name].store.refuses_appends = True
    throttle_servers(shard, "a")
    assert shard.run_for(60) < 2.5
    assert shard.writers == ["a"]
    assert caplog.text.count("handing over") == 2


def test_damaged_request_and_offer_are_ignored(shard):
    shard.store.values |= {HANDOVER_KEY: b"damaged", OFFER_KEY_PREFIX + "other": b"damaged"}
    throttle_servers(shard, "a")
    shard.run_for(7)
    assert shard.writers == ["a", "b"]


def run_random_faults(shard):
    rng = shard.rng
    for _ in range(12):
        for name, server in shard.servers.items():
            pause_s = rng.choice([0.1, 0.15, 0.3] if name == shard.writers[-1] else [0, 0, 0, 0.15])
            server.set_pauses(pause_s, rng.choice([0, pause_s]))
            server.store.round_trip_s = rng.choice([0.01, 0.02, 0.1])
            server.store.failure_probability = rng.choice([0, 0, 0, 0.1])
            if rng.random() < 0.15:
                shard.loop.call_later(rng.uniform(0, 8), server.pause_process, rng.uniform(0.2, 4))
        shard.run_for(rng.uniform(2, 10))
    for server in shard.servers.values():
        server.set_pauses(0, 0)
        server.store.failure_probability = 0
    shard.run_for(20)
    finish_commits(shard)
    return [verdicts.count(Verdict.GRANTED) for verdicts in shard.verdicts.values()]


def ignore_handover_rules(monkeypatch):
    """Every standby acts as the successor for half of the time, and the writer never waits for it."""
    is_successor = property(lambda _: asyncio.get_running_loop().time() % 4 < 2)
    monkeypatch.setattr(Handover, "is_successor", is_successor)
    monkeypatch.setattr(Handover, "is_suspended", False)


@pytest.mark.parametrize("follows_rules", [True, False])
@pytest.mark.parametrize("seed", range(4))
def test_no_id_is_granted_twice_under_random_faults(seed, follows_rules, monkeypatch):
    with simulate_shard(seed) as shard:
        if not follows_rules:
            ignore_handover_rules(monkeypatch)
        grant_counts = run_random_faults(shard)
    assert len(shard.writers) > 2
    assert max(grant_counts) == 1
    assert grant_counts[-50:] == [1] * 50


def test_random_faults_break_a_log_without_the_compare(monkeypatch):
    with simulate_shard(wrap_store=UnconditionalStore) as shard:
        ignore_handover_rules(monkeypatch)
        grant_counts = run_random_faults(shard)
    assert max(grant_counts) > 1 or any(item.service.log.halt_reason for item in shard.servers.values())
