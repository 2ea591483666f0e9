"""Trimming, rollback and recovery of the log."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from spotmesh.config.base import ConfigError
from spotmesh.ledger.format import HEAD_KEY, TRIMS_RECORDED_KEY, LogFormatError, get_batch_key
from spotmesh.ledger.recovery import recover_log
from spotmesh.ledger.verdicts import judge_records
from spotmesh.protocol.ledger import RECOVERY_COMMAND, Verdict
from spotmesh.store.base import StoreFullError, StoreUnavailableError
from tests.support.ledger_model import LogFixture, format_uuid7, make_key, make_records, run_now


@pytest.fixture
def shard():
    return LogFixture(retention_s=100)


def recover(shard, shard_count=1, **options):
    return run_now(recover_log(shard.store, 0, shard_count, int(shard.time.get_wall_s() * 1000), **options))


def test_repeated_commit_is_granted_only_to_the_same_token(shard):
    assert shard.commit(shard.start_log(), b"id", 1) is Verdict.GRANTED
    assert shard.commit(shard.start_log(), b"id", 2) is Verdict.COMPLETED
    assert shard.commit(shard.start_log(), b"id", 1) is Verdict.GRANTED


def test_one_of_two_attempts_in_a_batch_is_granted(shard):
    log, records = shard.start_log(), make_records([(b"id", 1), (b"id", 2)])
    assert run_now(log.commit_records(records)).tolist() == [Verdict.GRANTED, Verdict.UNAVAILABLE]
    assert run_now(log.commit_records(records)).tolist() == [Verdict.GRANTED, Verdict.COMPLETED]


def test_uuid7_outside_the_window_is_refused(shard):
    log, now_s = shard.start_log(), shard.time.get_wall_s()
    shard.advance(log, 2)
    verdicts = [shard.commit(log, format_uuid7(now_s + offset_s), 1) for offset_s in (-101, -90, 60, 63)]
    assert verdicts == [Verdict.EXPIRED, Verdict.GRANTED, Verdict.GRANTED, Verdict.EXPIRED]


def test_after_retention_a_uuid7_stays_refused_and_an_opaque_id_is_forgotten(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s())
    shard.commit(log, uuid7, 1)
    shard.commit(log, b"opaque", 2)
    shard.advance(log, 300)
    assert len(log.index) == 0
    assert len(shard.store.values) <= 55
    assert shard.commit(shard.start_log(), uuid7, 3) is Verdict.EXPIRED
    assert shard.commit(shard.start_log(), b"opaque", 4) is Verdict.GRANTED


def test_uuid7_from_the_future_is_retained_from_its_own_time(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s() + 50)
    shard.commit(log, uuid7, 1)
    shard.advance(log, 148)
    assert shard.commit(shard.start_log(), uuid7, 2) is Verdict.COMPLETED


@given(
    st.lists(st.tuples(st.integers(0, 1), st.integers(1, 40), st.sampled_from([0, -1e6, 1e6])), max_size=30)
)
def test_no_id_is_lost_early_when_clocks_jump_and_writers_change(steps):
    shard, commit_times_s = LogFixture(retention_s=100), {}
    logs = [shard.start_log(), shard.start_log()]
    for token, (log_index, elapsed_s, skew_s) in enumerate(steps, start=1):
        shard.time.elapsed_s += elapsed_s
        shard.clocks[logs[log_index]].skew_s = skew_s
        assert shard.commit(logs[log_index], b"%d" % token, token) is Verdict.GRANTED
        commit_times_s[b"%d" % token] = shard.time.elapsed_s
        cold_log = shard.start_log()
        run_now(cold_log.catch_up())
        recent = [(key, 999) for key, time_s in commit_times_s.items() if shard.time.elapsed_s - time_s < 100]
        assert set(judge_records(cold_log, make_records(recent))) == {Verdict.COMPLETED}


def test_wall_clock_that_jumped_ahead_does_not_raise_the_watermark(shard):
    log = shard.start_log()
    shard.commit(log, format_uuid7(shard.time.get_wall_s()), 1)
    shard.clocks[log].skew_s = 86_400
    shard.advance(log, 300)
    shard.clocks[log].skew_s = 0
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s() - 90), 2) is Verdict.GRANTED


def test_standby_that_fell_behind_the_trim_catches_up(shard):
    writer, standby = shard.start_log(), shard.start_log()
    shard.commit(standby, b"first", 1)
    shard.advance(writer, 300)
    shard.commit(writer, b"second", 2)
    assert shard.commit(standby, b"second", 3) is Verdict.COMPLETED


@pytest.fixture(params=["old", "empty", "forked", "forked and longer"])
def rollback(request, shard):
    """Return a server that committed a UUIDv7 which the store then lost, and that ID."""
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s() + 30)
    shard.commit(log, b"kept", 1)
    backup = {} if request.param == "empty" else dict(shard.store.values)
    shard.commit(log, uuid7, 2)
    shard.store.values = backup
    shard.advance(shard.start_log(), {"forked": 2, "forked and longer": 90}.get(request.param, 0))
    return log, uuid7


def test_rollback_seen_by_one_server_halts_every_server(shard, rollback):
    log, uuid7 = rollback
    other_log = shard.start_log()
    run_now(other_log.catch_up())
    assert shard.commit(log, b"new", 3) is Verdict.UNAVAILABLE
    assert RECOVERY_COMMAND in log.halt_reason
    assert shard.commit(other_log, uuid7, 4) is Verdict.UNAVAILABLE
    assert shard.commit(shard.start_log(), uuid7, 5) is Verdict.UNAVAILABLE


def test_rollback_seen_only_by_a_router_halts_a_cold_server(shard, rollback):
    log, uuid7 = rollback
    cold_log = shard.start_log()
    run_now(cold_log.catch_up([log.head.get_checkpoint()]))
    assert shard.commit(cold_log, uuid7, 3) is Verdict.UNAVAILABLE


def test_recovery_resumes_servers_and_keeps_a_lost_uuid7_refused(shard, rollback):
    log, uuid7 = rollback
    checkpoint = log.head.get_checkpoint()
    run_now(log.catch_up())
    recover(shard)
    for server in (log, shard.start_log()):
        run_now(server.catch_up([checkpoint]))
        assert shard.commit(server, uuid7, 3) is Verdict.EXPIRED
        assert shard.commit(server, b"new", 4) is Verdict.GRANTED
    shard.time.elapsed_s += 61
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 5) is Verdict.GRANTED


def test_recovery_keeps_the_ids_that_the_store_holds(shard):
    log = shard.start_log()
    shard.commit(log, b"kept", 1)
    recover(shard)
    assert shard.commit(log, b"new", 2) is Verdict.GRANTED
    assert shard.commit(log, b"kept", 3) is Verdict.COMPLETED


def test_rollback_to_before_a_recovery_halts_again(shard):
    log = shard.start_log()
    shard.commit(log, b"first", 1)
    backup = dict(shard.store.values)
    checkpoint = recover(shard).get_checkpoint()
    shard.store.values = backup
    run_now(log.catch_up([checkpoint]))
    assert log.halt_reason
    assert recover(shard).epoch > checkpoint.epoch


@pytest.mark.parametrize("missing_position", [1, 20, 45])
def test_log_with_a_gap_halts_until_it_is_discarded(shard, missing_position):
    shard.advance(shard.start_log(), 90)
    del shard.store.values[get_batch_key(missing_position)]
    log = shard.start_log()
    assert shard.commit(log, b"id", 1) is Verdict.UNAVAILABLE
    recover(shard, discards_log=True)
    assert shard.commit(log, b"id", 1) is Verdict.GRANTED


def retry_while_full(shard, log, duration_s):
    shard.store.is_full = True
    for _ in range(duration_s):
        shard.time.elapsed_s += 1
        with pytest.raises(StoreFullError):
            run_now(log.commit_records(make_records([])))


def test_full_store_loses_its_expired_batches_and_no_others(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s())
    shard.commit(log, uuid7, 1)
    shard.advance(log, 80)
    shard.commit(log, b"recent", 2)
    retry_while_full(shard, log, 60)
    assert len(shard.store.values) < 25
    shard.store.is_full = False
    assert shard.commit(log, b"new", 3) is Verdict.GRANTED
    cold_log = shard.start_log()
    assert shard.commit(cold_log, b"recent", 4) is Verdict.COMPLETED
    assert shard.commit(cold_log, uuid7, 5) is Verdict.EXPIRED


def test_server_that_starts_after_a_full_store_was_trimmed_resumes_at_once(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s())
    shard.commit(log, uuid7, 1)
    shard.advance(log, 80)
    shard.commit(log, b"recent", 2)
    retry_while_full(shard, log, 60)
    shard.store.is_full = False
    cold_log = shard.start_log()
    verdicts = [shard.commit(cold_log, request_id, 3) for request_id in (uuid7, b"recent", b"new")]
    assert verdicts == [Verdict.EXPIRED, Verdict.COMPLETED, Verdict.GRANTED]
    del shard.store.values[get_batch_key(cold_log.head.first_position)]
    assert shard.commit(shard.start_log(), b"other", 4) is Verdict.UNAVAILABLE


def test_server_that_starts_after_an_unrecorded_trim_waits_for_it_and_keeps_uuid7s_refused(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s())
    shard.commit(log, uuid7, 1)
    shard.advance(log, 80)
    retry_while_full(shard, log, 60)
    shard.store.is_full = False
    shard.store.values[TRIMS_RECORDED_KEY] = b""  # A server of ce442ee does not delete it.
    cold_log = shard.start_log()
    assert shard.commit(cold_log, uuid7, 2) is Verdict.UNAVAILABLE
    assert cold_log.is_awaiting_expiry() and not cold_log.halt_reason
    shard.time.elapsed_s += 62
    assert shard.commit(cold_log, uuid7, 3) is Verdict.EXPIRED
    assert shard.commit(cold_log, b"new", 4) is Verdict.GRANTED


def test_idle_time_counts_only_for_the_current_head(shard):
    log = shard.start_log()
    shard.advance(log, 10)
    old_checkpoint = log.head.get_checkpoint()
    shard.advance(log, 10)
    log.add_idle_time(old_checkpoint, 1000_000)
    assert log.get_idle_s() == 0
    for idle_ms in (5000, 5000, 1000):
        log.add_idle_time(log.head.get_checkpoint(), idle_ms)
        assert log.get_idle_s() == 5


def test_discarding_the_log_of_a_full_store_frees_it_first(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s())
    shard.commit(log, uuid7, 1)
    shard.store.is_full = True
    for discards_log, key_count in ((False, 3), (True, 2)):
        with pytest.raises(StoreFullError):
            recover(shard, discards_log=discards_log)
        assert len(shard.store.values) == key_count
    shard.store.is_full = False
    recover(shard, discards_log=True)
    for server in (log, shard.start_log()):
        assert shard.commit(server, uuid7, 2) in (Verdict.COMPLETED, Verdict.EXPIRED)
        assert shard.commit(server, b"new", 3) is Verdict.GRANTED


def test_missing_batches_block_a_recovered_log_for_only_the_retention(shard):
    log, uuid7 = shard.start_log(), format_uuid7(shard.time.get_wall_s() + 50)
    shard.commit(log, uuid7, 1)
    shard.store.is_full = True
    with pytest.raises(StoreFullError):
        recover(shard, discards_log=True)
    shard.store.is_full = False
    recover(shard)
    cold_log = shard.start_log()
    for elapsed_s, expected in ((0, Verdict.UNAVAILABLE), (99, Verdict.UNAVAILABLE), (1, Verdict.GRANTED)):
        shard.time.elapsed_s += elapsed_s
        assert shard.commit(cold_log, b"new", 2) is expected
    assert shard.commit(cold_log, uuid7, 3) is Verdict.EXPIRED


def test_no_flipped_bit_in_a_batch_grants_its_id_again(shard):
    log = shard.start_log()
    for token, request_id in enumerate([b"before", b"id", b"after"], start=1):
        shard.commit(log, request_id, token)
    values, key = dict(shard.store.values), get_batch_key(2)
    for bit_index in range(8 * len(values[key])):
        batch = bytearray(values[key])
        batch[bit_index // 8] ^= 1 << bit_index % 8
        shard.store.values = values | {key: bytes(batch)}
        cold_log = shard.start_log()
        try:
            assert shard.commit(cold_log, b"id", 9) is Verdict.COMPLETED
        except StoreUnavailableError as error:
            assert "batch 2 has a wrong checksum" in str(error)
            shard.store.values = dict(values)
            assert shard.commit(cold_log, b"id", 9) is Verdict.COMPLETED


@pytest.mark.parametrize("count", [1, 3])
def test_shard_count_that_is_no_multiple_is_refused_until_the_log_is_discarded(shard, count):
    shard.advance(shard.start_log(shard_count=2), 2)
    with pytest.raises(ConfigError, match=f"shard 0 of {count}, but its log is shard 0 of 2"):
        shard.commit(shard.start_log(shard_count=count), b"id", 2)
    recover(shard, shard_count=count, discards_log=True)
    request_id = next(
        item for item in (b"%d" % n for n in range(99)) if not make_key(item).get_shard_index(count)
    )
    assert shard.commit(shard.start_log(shard_count=count), request_id, 3) is Verdict.GRANTED


def test_longer_list_of_shards_changes_nothing_until_the_seal(shard):
    assert shard.commit(shard.start_log(), b"id", 1) is Verdict.GRANTED
    log, request_ids = shard.start_log(shard_count=2), [b"%d" % n for n in range(9)]
    assert shard.commit(log, b"id", 2) is Verdict.COMPLETED
    assert {shard.commit(log, request_id, 3) for request_id in request_ids} == {Verdict.GRANTED}
    assert run_now(log.append_seal())
    for request_id in request_ids:
        expected = Verdict.MOVED if make_key(request_id).get_shard_index(2) else Verdict.COMPLETED
        assert shard.commit(log, request_id, 4) is expected


@pytest.mark.parametrize(("value", "message"), [(b"\x02\x00", "format version 2"), (b"\x01\x00", "2 bytes")])
def test_unknown_format_is_refused(shard, value, message):
    shard.store.values[HEAD_KEY] = value
    with pytest.raises(LogFormatError, match=message):
        run_now(shard.start_log().catch_up())
