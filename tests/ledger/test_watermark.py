"""No single wrong clock completes a UUIDv7 twice or keeps current ones refused."""

import pytest
from msgspec.structs import replace

from spotmesh.ledger.format import HEAD_KEY, TIME_MS, decode_batch, encode_batch
from spotmesh.ledger.recovery import recover_log
from spotmesh.protocol.ledger import Checkpoint, Verdict
from tests.support.ledger_model import LogFixture, format_uuid7, make_records, run_now

SKEWS_S = [-8 * 3600, -300, 0, 8 * 3600]


@pytest.fixture
def shard():
    return LogFixture(retention_s=3600)


def recover_shard(shard, skew_s=0):
    run_now(recover_log(shard.store, 0, 1, int((shard.time.get_wall_s() + skew_s) * 1000)))


def start_log(shard, skew_s=0, router_skews_s=()):
    log = shard.start_log()
    clock = shard.clocks[log]
    clock.skew_s = skew_s
    offset_s = shard.time.get_wall_s() - clock.clock.get_monotonic_s()
    if router_skews_s:
        log.wall_clocks.set_router_offsets([offset_s + router_skew_s for router_skew_s in router_skews_s])
    return log


def lose_commit(shard):
    """Return a completed UUIDv7 that the store no longer holds."""
    backup, request_id = dict(shard.store.values), format_uuid7(shard.time.get_wall_s() + 59)
    assert shard.commit(shard.start_log(), request_id, 1) is Verdict.GRANTED
    shard.store.values = backup
    return request_id


def assert_protects_and_resumes(shard, lost_id):
    log = shard.start_log()
    assert shard.commit(log, lost_id, 2) is Verdict.EXPIRED
    shard.time.elapsed_s += 61
    assert shard.commit(log, lost_id, 3) is Verdict.EXPIRED
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 4) is Verdict.GRANTED


@pytest.mark.parametrize("skew_s", SKEWS_S)
def test_halting_servers_clock_does_not_decide_the_watermark(shard, skew_s):
    lost_id = lose_commit(shard)
    run_now(start_log(shard, skew_s).catch_up([Checkpoint(0, 1, 1)]))
    recover_shard(shard)
    assert_protects_and_resumes(shard, lost_id)


@pytest.mark.parametrize("skew_s", [-8 * 3600, -300, 0])
def test_operators_clock_does_not_lower_the_watermark(shard, skew_s):
    lost_id = lose_commit(shard)
    recover_shard(shard, skew_s)
    assert_protects_and_resumes(shard, lost_id)


def test_recovery_with_a_fast_clock_gives_no_verdict_on_uuid7s_until_it_is_repeated(shard):
    lost_id = lose_commit(shard)
    recover_shard(shard, 8 * 3600)
    log = shard.start_log()
    assert shard.commit(log, b"opaque", 5) is Verdict.GRANTED
    for request_id in (lost_id, format_uuid7(shard.time.get_wall_s())):
        assert shard.commit(log, request_id, 6) is Verdict.DISPUTED
    recover_shard(shard)
    assert_protects_and_resumes(shard, lost_id)


def test_backup_of_a_halted_log_gets_a_current_watermark(shard):
    run_now(shard.start_log().catch_up([Checkpoint(0, 1, 1)]))
    backup = dict(shard.store.values)
    recover_shard(shard)
    shard.advance(shard.start_log(), 100)
    lost_id = lose_commit(shard)
    shard.store.values = backup
    recover_shard(shard)
    assert_protects_and_resumes(shard, lost_id)


@pytest.mark.parametrize("skew_s", [-300, 8 * 3600])
def test_recovered_log_waits_for_a_server_that_agrees_with_the_routers(shard, skew_s):
    lost_id = lose_commit(shard)
    recover_shard(shard, skew_s)
    assert shard.commit(start_log(shard, skew_s, [0]), b"new", 5) is Verdict.UNAVAILABLE
    assert shard.commit(start_log(shard, 0, [0, skew_s]), b"new", 5) is Verdict.GRANTED
    if skew_s > 0:
        assert shard.commit(shard.start_log(), lost_id, 2) is Verdict.DISPUTED
        recover_shard(shard)
    assert_protects_and_resumes(shard, lost_id)


@pytest.mark.parametrize("skew_s", [-300, -1200, -8 * 3600])
def test_slow_server_and_routers_keep_the_operators_watermark(shard, skew_s):
    lost_id = lose_commit(shard)
    recover_shard(shard)
    assert shard.commit(start_log(shard, skew_s, [skew_s]), b"new", 5) is Verdict.GRANTED
    assert_protects_and_resumes(shard, lost_id)


@pytest.mark.parametrize(("skew_s", "expected"), [(-300, Verdict.GRANTED), (-8 * 3600, Verdict.UNAVAILABLE)])
def test_slow_host_of_operator_server_and_one_of_two_routers_does_not_outvote_the_other(
    shard, skew_s, expected
):
    lost_id = lose_commit(shard)
    recover_shard(shard, skew_s)
    slow_log = start_log(shard, skew_s, [skew_s, 0])
    assert shard.commit(slow_log, b"new", 5) is expected
    assert_protects_and_resumes(shard, lost_id)
    assert shard.commit(slow_log, format_uuid7(shard.time.get_wall_s(), 1), 6) is Verdict.DISPUTED


def test_recovered_log_waits_for_one_of_two_routers_that_is_hours_ahead(shard):
    lost_id = lose_commit(shard)
    recover_shard(shard)
    assert shard.commit(start_log(shard, 0, [0, 8 * 3600]), b"new", 5) is Verdict.UNAVAILABLE
    assert_protects_and_resumes(shard, lost_id)


def test_one_correct_worker_protects_a_recovery_on_a_slow_host_with_more_workers(shard):
    lost_id = lose_commit(shard)
    recover_shard(shard, -300)
    assert shard.commit(start_log(shard, -300, [-300, -300, 0]), b"new", 5) is Verdict.GRANTED
    assert_protects_and_resumes(shard, lost_id)


def test_one_correct_router_protects_a_recovery_on_hosts_that_are_hours_behind(shard):
    lost_id = lose_commit(shard)
    recover_shard(shard, -3 * 3600)
    shard.commit(start_log(shard, -3 * 3600, [-3 * 3600, -3 * 3600, 0]), b"new", 5)
    assert shard.commit(shard.start_log(), lost_id, 2) is not Verdict.GRANTED


@pytest.mark.parametrize(
    ("server_skew_s", "router_skews_s"), [(0, [-50]), (-300, [-300, 0]), (-300, [-300, -300, 0])]
)
def test_recovery_stores_the_latest_clock_for_a_host_that_stays_slow(shard, server_skew_s, router_skews_s):
    lost_id = lose_commit(shard)
    recover_shard(shard, -300)
    assert shard.commit(start_log(shard, server_skew_s, router_skews_s), b"new", 5) is Verdict.GRANTED
    log = start_log(shard, -300, [-300])
    shard.advance(log, 400, interval_s=100)
    assert shard.commit(log, lost_id, 2) is Verdict.EXPIRED


def resume_on_slow_host(shard, skew_s, has_cloud_time=False):
    lost_id = lose_commit(shard)
    recover_shard(shard, skew_s)
    log = start_log(shard, skew_s, [skew_s])
    if has_cloud_time:
        log.wall_clocks.set_cloud_time(shard.time.get_wall_s() - 0.999)
    assert shard.commit(log, b"new", 5) is Verdict.GRANTED
    return log, lost_id


@pytest.mark.parametrize(("skew_s", "has_cloud_time"), [(-300, False), (-840, False), (-3 * 3600, True)])
def test_correct_router_that_links_after_a_recovery_protects_lost_ids_for_good(shard, skew_s, has_cloud_time):
    _, lost_id = resume_on_slow_host(shard, skew_s, has_cloud_time)
    log = start_log(shard, skew_s, [skew_s, 0])
    for _ in range(600):
        assert shard.commit(log, lost_id, 2) in (Verdict.DISPUTED, Verdict.EXPIRED)
        shard.time.elapsed_s += 30
    assert log.head.first_position > 2


@pytest.mark.parametrize("skew_s", [-300, -3 * 3600])
def test_clock_that_is_corrected_after_a_recovery_protects_lost_ids(shard, skew_s):
    _, lost_id = resume_on_slow_host(shard, skew_s)
    assert_protects_and_resumes(shard, lost_id)


def test_lost_id_stays_refused_while_every_clock_stays_slow(shard):
    log, lost_id = resume_on_slow_host(shard, -300, has_cloud_time=True)
    shard.advance(log, 400, interval_s=100)
    assert shard.commit(log, lost_id, 2) is not Verdict.GRANTED


@pytest.mark.parametrize("router_skew_s", [0, 8 * 3600])
def test_clock_that_jumps_ahead_after_a_recovery_leaves_no_trace(shard, router_skew_s):
    recover_shard(shard)
    shard.advance(shard.start_log(), 200, interval_s=100)
    shard.advance(start_log(shard, 8 * 3600, [router_skew_s]), 200, interval_s=100)
    assert shard.commit(shard.start_log(), format_uuid7(shard.time.get_wall_s()), 1) is Verdict.GRANTED


@pytest.mark.parametrize(
    ("skew_s", "router_skews_s"), [(0, [0, 7200]), (0, [7200]), (7200, [0]), (7200, [0, 7200])]
)
def test_one_clock_that_is_hours_ahead_after_a_recovery_refuses_no_current_id(shard, skew_s, router_skews_s):
    recover_shard(shard)
    shard.advance(shard.start_log(), 200, interval_s=100)
    log = start_log(shard, skew_s, router_skews_s)
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 1) is Verdict.GRANTED
    shard.advance(log, 3900, interval_s=100)
    assert log.head.first_position > 1


def test_fast_clock_has_no_effect_once_the_recovery_is_trimmed(shard):
    recover_shard(shard)
    shard.advance(shard.start_log(), 3900, interval_s=100)
    log = start_log(shard, 0, [0, 600])
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s() - 3400), 1) is Verdict.GRANTED


def test_one_fast_router_of_two_gives_no_final_refusal_after_a_recovery(shard):
    recover_shard(shard)
    assert shard.commit(start_log(shard, 8 * 3600, [0, 8 * 3600]), b"new", 1) is Verdict.UNAVAILABLE
    log = start_log(shard, 0, [0, 600])
    assert shard.commit(log, b"new", 1) is Verdict.GRANTED
    shard.time.elapsed_s += 80
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 2) is Verdict.DISPUTED


def test_first_batch_stores_no_clock_reading(shard):
    shard.commit(start_log(shard, 8 * 3600), b"first", 1)
    assert shard.commit(shard.start_log(), format_uuid7(shard.time.get_wall_s()), 2) is Verdict.GRANTED


def rewrite_as_earlier_release(shard, **fields):
    for key, value in shard.store.values.items():
        if key <= HEAD_KEY:
            header, records = decode_batch(value)
            shard.store.values[key] = encode_batch(replace(header, writer_id=1, **fields), records)


def test_recovery_repairs_a_stored_watermark_that_is_hours_ahead(shard):
    request_id = format_uuid7(shard.time.get_wall_s())
    shard.commit(shard.start_log(), b"first", 1)
    rewrite_as_earlier_release(shard, watermark_ms=int((shard.time.get_wall_s() + 7 * 3600) * 1000))
    recover_shard(shard)
    assert_protects_and_resumes(shard, request_id)


def test_unused_uuid7_expires_although_nothing_later_was_trimmed(shard):
    log, request_id = shard.start_log(), format_uuid7(shard.time.get_wall_s())
    shard.advance(log, 3700, interval_s=100)
    assert shard.commit(log, request_id, 1) is Verdict.EXPIRED


@pytest.mark.parametrize("lead_s", [0, 59])
def test_uuid7_that_was_stored_without_its_time_never_completes_again(lead_s):
    shard = LogFixture(retention_s=20)
    request_id = b'"%b"' % format_uuid7(shard.time.get_wall_s() + lead_s)
    records = make_records([(request_id, 1)])
    records[:, TIME_MS] = 0
    run_now(shard.start_log().commit_records(records))
    rewrite_as_earlier_release(shard)
    log, verdicts = shard.start_log(), set()
    for _ in range(100):
        verdicts.add(shard.commit(log, request_id, 2))
        shard.time.elapsed_s += 1
    assert verdicts == {Verdict.COMPLETED, Verdict.EXPIRED}


@pytest.mark.parametrize(("skew_s", "router_skews_s"), [(0, [0]), (-300, [0]), (8 * 3600, [0])])
def test_fence_protects_lost_ids_and_stores_no_single_clock(shard, skew_s, router_skews_s):
    shard.commit(shard.start_log(), b"first", 1)
    lost_id = lose_commit(shard)
    log = start_log(shard, skew_s, router_skews_s)
    run_now(log.catch_up())
    assert run_now(log.append_fence())
    assert_protects_and_resumes(shard, lost_id)


def test_fast_routers_cost_only_an_id_that_would_raise_the_watermark(shard):
    log = start_log(shard, 0, [8 * 3600])
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 1) is Verdict.GRANTED
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s() + 8 * 3600), 2) is Verdict.DISPUTED
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s(), 1), 4) is Verdict.GRANTED
    shard.advance(log, 3900, interval_s=100)
    log.wall_clocks.set_router_offsets([])
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 3) is Verdict.GRANTED


def test_id_that_a_fast_server_accepted_does_not_block_current_ones(shard):
    log = start_log(shard, 8 * 3600, [0])
    shard.commit(log, format_uuid7(shard.time.get_wall_s() + 8 * 3600), 1)
    shard.advance(log, 3900, interval_s=100)
    assert shard.commit(shard.start_log(), format_uuid7(shard.time.get_wall_s()), 2) is Verdict.GRANTED


def test_fast_servers_id_stays_refused_and_is_trimmed_once_its_time_has_passed(shard):
    log, request_id = start_log(shard, 8 * 3600, [0]), format_uuid7(shard.time.get_wall_s() + 8 * 3600)
    assert shard.commit(log, request_id, 1) is Verdict.GRANTED
    shard.advance(log, 8 * 3600, interval_s=600)
    assert shard.commit(shard.start_log(), request_id, 2) is Verdict.COMPLETED
    shard.advance(log, 4800, interval_s=600)
    assert shard.commit(shard.start_log(), request_id, 2) is Verdict.EXPIRED
    assert log.head.first_position > 40


def test_routers_whose_clock_steps_back_do_not_delay_trimming(shard):
    log = start_log(shard, 0, [0])
    offset_s = shard.time.get_wall_s() - shard.clocks[log].clock.get_monotonic_s()
    log.wall_clocks.set_router_offsets([offset_s - 8 * 3600])
    assert shard.commit(log, format_uuid7(shard.time.get_wall_s()), 1) is Verdict.GRANTED
    shard.advance(log, 4800, interval_s=600)
    assert log.head.first_position > 1


@pytest.mark.xfail(reason="storage-12: no clock in the service is right", raises=AssertionError, strict=True)
def test_id_that_every_clock_found_current_does_not_block_later_ones(shard):
    log = start_log(shard, 8 * 3600, [8 * 3600])
    shard.commit(log, format_uuid7(shard.time.get_wall_s() + 8 * 3600), 1)
    shard.advance(log, 3900, interval_s=100)
    assert shard.commit(shard.start_log(), format_uuid7(shard.time.get_wall_s()), 2) is Verdict.GRANTED
