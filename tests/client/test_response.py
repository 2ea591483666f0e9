"""The client's state machines, without I/O."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from spotmesh.client.call import MAX_ASKED_ROUTERS, ResumableCall
from spotmesh.client.response import Reply, ResumableResponse
from spotmesh.client.routers import AVOIDANCE_S, RouterPool
from spotmesh.protocol.envelope import SILENCE_TIMEOUT_S
from spotmesh.router import errors

RECONNECT_TIMEOUT_S = 15.0
CURSOR = b": spotmesh-cursor C\n\n"
RECORD = b"data: a\n\n:+[1]\t\n\n"
RECEIPT = b': spotmesh-receipt "R"\n\n'
MARKER = b"data: finish\n\ndata: [DONE]\n\n"
END = MARKER + b": spotmesh-end\n\n"


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 3), max_size=6), st.randoms(use_true_random=False))
def test_any_cuts_deliver_each_record_once_and_the_marker_whole(event_counts, rng):
    events = [b"data: \xc3\xa9%d\n\n" % index * count for index, count in enumerate(event_counts)]
    records = [b"%b:+[%d]\t\n\n" % (each, index) for index, each in enumerate(events)]
    response, output = ResumableResponse(b"{}"), b""
    response.begin_exchange()
    response.feed_data(CURSOR)
    for cut_count in range(20, -1, -1):
        header, body = response.begin_exchange()
        _, offset, _, transcript_size = header.split(".")
        count = next(count for count in range(7) if len(b"".join(records[:count])) == int(offset))
        assert output == b"".join(events[:count])
        assert body[-int(transcript_size) or len(body) :] == b"".join(b"[%d]\t" % i for i in range(count))
        data = b":\n\n".join([*records[count:], MARKER + b": spotmesh-end\n\n"])
        data = data[: rng.randint(0, len(data))] if cut_count else data
        while data:
            size = rng.randint(1, len(data))
            output, data = output + response.feed_data(data[:size]), data[size:]
        if response.has_ended:
            break
    assert response.is_complete and output == b"".join(events) + MARKER


def test_reply_restores_the_cursor_with_which_the_exchange_began():
    response = ResumableResponse(b"{}")
    response.begin_exchange()
    response.feed_data(CURSOR + b': spotmesh-reply [429,{"retry-after":"1"}]\n: {}\n\n')
    assert response.reply == Reply(429, {"retry-after": "1"}, b"{}")
    assert response.begin_exchange() == ("new", b"{}")
    response.feed_data(CURSOR + RECORD)
    response.begin_exchange()
    response.feed_data(b": spotmesh-cursor D\n\n: spotmesh-reply [410,{}]\n: {}\n\n")
    assert response.begin_exchange()[0] == f"C.{len(RECORD)}.2.4"


def run_call(respond, urls="abcde", pool=None):
    """respond(index) returns an exchange's body, or its reply. Return the exchanges and the time."""
    pool = pool or RouterPool(urls)
    call = ResumableCall(b"{}", pool, random.Random(1), reconnect_timeout_s=RECONNECT_TIMEOUT_S)
    exchanges, now = [], 0.0
    while not exchanges or call.end_exchange(now):
        exchanges.append(exchange := call.begin_exchange(now))
        now += exchange.delay_s + 0.01
        result = respond(len(exchanges) - 1)
        if isinstance(result, Reply):
            call.response.set_reply(result)
        elif result:
            call.feed_data(result, now)
    return exchanges, now


def format_routers(exchanges):
    """The router of an attach-only exchange is in upper case."""
    return "".join(
        each.router_url.upper() if each.resume_header.endswith(".attach") else each.router_url
        for each in exchanges
    )


def create_reply(status, is_retryable=True):
    return Reply(status, {"x-should-retry": str(is_retryable).lower()}, b"")


@pytest.mark.parametrize(
    ("result", "router_urls"),
    [
        (create_reply(429), "a"),
        (create_reply(409), "a"),
        (create_reply(400), "a"),
        (create_reply(503, False), "a"),
        (create_reply(503), "abcde"[:MAX_ASKED_ROUTERS]),
        (b"", "abcdea"),
    ],
)
def test_new_request_goes_to_other_routers_only_after_a_routers_fault(result, router_urls):
    assert "".join(each.router_url for each in run_call(lambda _: result)[0]) == router_urls


def test_only_the_first_exchange_offers_a_failover_and_its_router_is_the_last_resort():
    pool = RouterPool("ab")
    exchanges, _ = run_call(lambda _: create_reply(503), pool=pool)
    expected = [("a", "new.failover"), ("b", "new"), ("a", "new")]
    assert [(each.router_url, each.resume_header) for each in exchanges] == expected
    assert exchanges[1].delay_s == 0
    assert [each.resume_header for each in run_call(lambda _: create_reply(503), pool=pool)[0]] == ["new"] * 2
    assert [each.resume_header for each in run_call(lambda _: create_reply(503), "a")[0]] == ["new"]


def test_request_waits_for_one_router_while_all_are_overloaded():
    pool, refusal = RouterPool("abc"), Reply(503, {}, errors.ROUTER_OVERLOADED.encode("chat"))
    assert format_routers(run_call(lambda _: refusal, pool=pool)[0]) == "abc"
    (exchange,), _ = run_call(lambda _: refusal, pool=pool)
    assert exchange.head_timeout_s >= 4 * SILENCE_TIMEOUT_S


@pytest.mark.parametrize("status", [409, 410])
def test_refused_cursor_is_offered_to_other_routers_before_the_call_fails(status):
    exchanges, _ = run_call(lambda index: create_reply(status, False) if index else CURSOR + RECORD)
    assert format_routers(exchanges) == "aBabc"


@pytest.mark.parametrize(
    ("urls", "results", "expected_routers"),
    [
        ("ab", [create_reply(410), END], "aBa"),
        ("ab", [create_reply(409, False), END], "aBa"),
        ("abcde", [create_reply(410), END], "aBa"),
        ("ab", [create_reply(410), b"", END], "aBab"),
        ("ab", [create_reply(410), b"", create_reply(409, False)], "aBab"),
        ("ab", [create_reply(410), b"data: b", create_reply(410), END], "aBaBa"),
        ("ab", [b"", b"", create_reply(410), END], "aBaBa"),
        ("ab", [RECORD, create_reply(410), END], "aBAb"),
        ("a", [create_reply(410), create_reply(410), END], "aaaa"),
        ("a", [create_reply(410)] * MAX_ASKED_ROUTERS, "aaaa"),
    ],
)
def test_refused_cursor_returns_to_the_router_that_was_only_cut(urls, results, expected_routers):
    exchanges, _ = run_call([CURSOR + RECORD, *results].__getitem__, urls)
    assert format_routers(exchanges) == expected_routers


def test_router_that_cuts_each_recheck_is_asked_with_backoff():
    exchanges, _ = run_call(lambda index: create_reply(410) if index % 2 else CURSOR, "ab")
    assert len(exchanges) < 100


def test_recheck_of_a_dead_router_adds_no_backoff():
    exchanges, _ = run_call([CURSOR, create_reply(410), b"", END].__getitem__, "ab")
    assert format_routers(exchanges) == "aBab" and [each.delay_s for each in exchanges[2:]] == [0, 0]


def test_silent_router_is_rechecked_only_if_the_answer_would_be_lost():
    call = ResumableCall(b"{}", RouterPool("ab"), random.Random(1))
    exchanges = [call.begin_exchange(0)]
    call.feed_data(CURSOR + RECORD, 0)
    assert call.end_exchange(SILENCE_TIMEOUT_S)
    exchanges.append(call.begin_exchange(SILENCE_TIMEOUT_S))
    call.response.set_reply(create_reply(410))
    assert call.end_exchange(SILENCE_TIMEOUT_S)
    assert format_routers([*exchanges, call.begin_exchange(SILENCE_TIMEOUT_S)]) == "aba"


@pytest.mark.parametrize("result", [b"", create_reply(503)])
def test_reconnects_back_off_until_the_timeout(result):
    exchanges, now = run_call(lambda index: result if index else CURSOR + RECORD, "a")
    assert RECONNECT_TIMEOUT_S <= now < RECONNECT_TIMEOUT_S + 1.1 and len(exchanges) < 50
    assert exchanges[0].read_timeout_s == SILENCE_TIMEOUT_S < exchanges[-1].read_timeout_s


def test_reconnects_end_after_60_s_by_default():
    call, now = ResumableCall(b"{}", RouterPool("a"), random.Random(1)), 0.0
    call.begin_exchange(now)
    call.feed_data(CURSOR + RECORD, now)
    while call.end_exchange(now) and now < 100:
        now += call.begin_exchange(now).delay_s + 0.01
    assert 60 <= now < 61.1


def test_progress_renews_the_reconnect_timeout():
    exchanges, now = run_call(lambda index: CURSOR + RECORD + b": spotmesh-end\n\n" * (index == 2000))
    assert len(exchanges) == 2001 and now > RECONNECT_TIMEOUT_S


def test_claim_of_the_calls_own_cut_exchange_is_awaited():
    results = [b"", create_reply(409), create_reply(409), create_reply(200)]
    assert len(run_call(results.__getitem__)[0]) == len(results)


def test_failed_router_gets_one_probe_after_the_avoidance_time():
    pool = RouterPool("ab")
    pool.record_failure("a", 0)
    assert [pool.choose_router(now, []) for now in (1, AVOIDANCE_S, AVOIDANCE_S)] == ["b", "a", "b"]
    pool.record_success("a")
    assert pool.choose_router(AVOIDANCE_S, []) == "a"


@pytest.mark.parametrize(("is_silent", "factors"), [(True, [1, 2, 4, 8, 8]), (False, [1] * 5)])
def test_each_silence_doubles_the_read_timeout_even_after_progress(is_silent, factors):
    call, now = ResumableCall(b"{}", RouterPool("ab"), random.Random(1)), 0.0
    for factor in factors:
        exchange = call.begin_exchange(now)
        assert exchange.read_timeout_s == factor * SILENCE_TIMEOUT_S
        call.feed_data(CURSOR + RECORD, now)
        now += exchange.read_timeout_s * is_silent
        assert call.end_exchange(now)


@pytest.mark.parametrize(("has_timed_out", "factors"), [(True, [1, 2, 4]), (False, [1] * 3)])
def test_each_unanswered_exchange_doubles_the_next_routers_timeout(has_timed_out, factors):
    call, now = ResumableCall(b"", RouterPool("abcde"), random.Random(1)), 0.0
    for factor in factors:
        exchange = call.begin_exchange(now)
        assert exchange.head_timeout_s == factor * SILENCE_TIMEOUT_S
        now += exchange.delay_s + exchange.head_timeout_s * has_timed_out
        assert call.end_exchange(now)


def test_new_request_on_a_slow_path_gets_the_longest_timeout_before_the_call_fails():
    call, timeouts_s = ResumableCall(b"", RouterPool("a"), random.Random(1)), []
    while not timeouts_s or call.end_exchange(sum(timeouts_s)):
        timeouts_s.append(call.begin_exchange(sum(timeouts_s)).head_timeout_s)
    assert timeouts_s == [factor * SILENCE_TIMEOUT_S for factor in (1, 2, 4, 8)]


def test_receipt_goes_to_its_router_at_once_and_then_to_the_others():
    results = [CURSOR + RECORD + RECEIPT, b"", create_reply(504, False), create_reply(503), END]
    _, *exchanges = run_call(results.__getitem__, "abc")[0]
    assert (format_routers(exchanges), exchanges[0].delay_s) == ("abcb", 0)
    assert [each.resume_header for each in exchanges] == ["commit"] + ["commit.retry"] * 3
    assert {each.body for each in exchanges} == {b'"R"'}


@pytest.mark.parametrize("status", [400, 409, 410])
def test_refused_receipt_ends_the_call(status):
    assert len(run_call([CURSOR + RECEIPT, create_reply(status)].__getitem__)[0]) == 2


def test_keep_alives_during_a_commit_do_not_renew_the_reconnect_timeout():
    _, now = run_call(lambda index: b": keep-alive\n\n" * (index < 1000) if index else CURSOR + RECEIPT)
    assert RECONNECT_TIMEOUT_S <= now < RECONNECT_TIMEOUT_S + 1.1


def test_transport_keeps_its_cursor_when_it_replaces_a_taken_id():
    call = ResumableCall(b"{}", RouterPool("a"), random.Random(1), owns_id=True)
    assert call.begin_exchange(0).resume_header == "new.replaceable"
    call.feed_data(CURSOR + RECORD, 0)
    assert call.end_exchange(0) and not call.needs_new_id
    call.begin_exchange(0)
    call.response.set_reply(create_reply(409, False))
    assert call.end_exchange(0) and call.needs_new_id
    assert call.begin_exchange(0).resume_header == f"C.{len(RECORD)}.2.4.replaceable"


@pytest.mark.parametrize("round_trip_s", [3, 8])
def test_new_id_keeps_the_timeout_with_which_the_slow_path_has_replied(round_trip_s):
    call, now, is_id_taken = ResumableCall(b"", RouterPool("ab"), random.Random(1), owns_id=True), 0.0, False
    for _ in range(6):
        is_id_taken &= not call.needs_new_id
        exchange = call.begin_exchange(now)
        now += exchange.delay_s + min(round_trip_s, exchange.head_timeout_s)
        if exchange.head_timeout_s > round_trip_s and is_id_taken:
            call.response.set_reply(create_reply(409, False))
        elif exchange.head_timeout_s > round_trip_s:
            call.feed_data(CURSOR + END, now)
        is_id_taken = True
        if not call.end_exchange(now):
            break
    assert call.response.is_complete


@pytest.mark.parametrize("owns_id", [True, False])
@pytest.mark.parametrize("data", [b"", CURSOR])
def test_exchange_that_timed_out_without_a_cursor_shares_no_id_with_the_next(owns_id, data):
    call = ResumableCall(b"", RouterPool("ab"), random.Random(1), owns_id=owns_id)
    call.begin_exchange(0)
    if data:
        call.feed_data(data, 0)
    assert call.end_exchange(SILENCE_TIMEOUT_S) and call.needs_new_id == (owns_id and not data)


def test_dead_router_does_not_end_the_call_before_a_slow_one_gets_the_longest_timeout():
    call, now, timeouts_s = ResumableCall(b"", RouterPool("ab"), random.Random(1)), 0.0, []
    while not timeouts_s or call.end_exchange(now):
        exchange = call.begin_exchange(now)
        timeouts_s.append(exchange.head_timeout_s * (exchange.router_url == "a"))
        now += exchange.delay_s + timeouts_s[-1]
    assert max(timeouts_s) == 8 * SILENCE_TIMEOUT_S


def test_renewal_replaces_the_cursor_and_keeps_the_offset():
    response = ResumableResponse(b"{}")
    response.begin_exchange()
    response.feed_data(CURSOR + RECORD + b": spotmesh-renew D\n\n")
    assert response.begin_exchange()[0] == f"D.{len(RECORD)}.1.4"


@pytest.mark.parametrize(("urls", "expected_routers"), [("ab", "bbA"), ("abc", "bCbA")])
def test_reconnect_returns_to_its_router_before_it_asks_one_that_has_timed_out(urls, expected_routers):
    pool = RouterPool(urls)
    earlier_call = ResumableCall(b"{}", pool, random.Random(1))
    earlier_call.begin_exchange(-10)
    earlier_call.end_exchange(-10 + SILENCE_TIMEOUT_S)
    exchanges, _ = run_call(lambda index: b"" if index else CURSOR + RECORD, pool=pool)
    assert format_routers(exchanges).startswith(expected_routers)


def test_connect_timeout_does_not_grow_with_the_body():
    exchange = ResumableCall(bytes(1 << 20), RouterPool("ab"), random.Random(1)).begin_exchange(0)
    assert exchange.connect_timeout_s == SILENCE_TIMEOUT_S < exchange.head_timeout_s


def test_routers_that_cannot_be_reached_do_not_count_as_refusals():
    results = [b"", b"", create_reply(503), END]
    assert format_routers(run_call(results.__getitem__, "abcd")[0]) == "abcd"


def test_own_id_is_replaced_if_a_router_that_refused_it_still_has_its_claim():
    call = ResumableCall(b"{}", RouterPool("ab"), random.Random(1), owns_id=True)
    for status in 503, 409:
        call.begin_exchange(0)
        call.response.set_reply(create_reply(status))
        assert call.end_exchange(0)
    assert call.needs_new_id
