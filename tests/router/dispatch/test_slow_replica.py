"""A stream leaves a slow replica only if that saves time. In simulated time."""

import msgspec
import pytest

from tests.support.simulated_data_plane import simulate_data_plane


def withhold_output(monkeypatch, replica):
    # As during a tool call, the agent counts the engine's tokens but forwards none.
    (generation,) = replica.sessions[0].generations.values()
    record_tokens = type(generation).record_tokens
    monkeypatch.setattr(
        type(generation),
        "record_tokens",
        lambda each, count, source: record_tokens(each, count, None if each is generation else source),
    )


def set_speed(replica, speed):
    replica.engine.set_speed(speed)
    replica.meter.speed = speed


@pytest.mark.parametrize(
    ("withheld_s", "speed", "slow_s", "is_moved"),
    [(0, 0.25, 2, True), (15, 0.25, 2, False), (15, 0.25, 60, True), (4, 0.6, 20, True)],
)
def test_move_off_a_slow_replica_weighs_the_withheld_output(
    tmp_path, monkeypatch, withheld_s, speed, slow_s, is_moved
):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        worker = plane.add_worker()
        attempt = plane.send_request(worker, max_tokens=1000)
        plane.loop.run_for(1)
        (replica,) = [each for each in plane.replicas if each.stream_count]
        if withheld_s:
            withhold_output(monkeypatch, replica)
        plane.loop.run_for(withheld_s)
        set_speed(replica, speed)
        plane.loop.run_for(slow_s)
        set_speed(replica, 1.0)
        plane.loop.run_for(60)
    assert attempt.outcome == "complete"
    assert worker.counters.totals["resumes"] == is_moved


@pytest.mark.parametrize(
    ("is_streaming", "silent_s", "is_moved"), [(True, 0.9, True), (False, 0.9, False), (False, 1.3, True)]
)
def test_short_silence_moves_only_a_stream_that_awaits_its_first_token(
    tmp_path, is_streaming, silent_s, is_moved
):
    with simulate_data_plane(tmp_path, 2, prefill_tokens_per_s=1000) as plane:
        worker = plane.add_worker()
        attempt = plane.send_request(worker, 5000, stream=is_streaming)
        plane.loop.run_for(1)
        (link,) = [each for each in worker.links if each.streams]
        link.health.silent_s, link.handle_message = 0.0, lambda _: None
        plane.loop.run_for(silent_s)
        del link.handle_message
        link.health.silent_s = 0.0
        plane.loop.run_for(10)
    assert attempt.outcome == "complete"
    assert worker.counters.totals["resumes"] == is_moved


@pytest.mark.parametrize(
    "token_limit",
    [
        600,
        pytest.param(
            32_768, marks=pytest.mark.xfail(reason="prefills-7", raises=AssertionError, strict=True)
        ),
    ],
)
def test_move_of_a_whole_reply_discards_no_more_time_than_staying_would_cost(
    tmp_path, monkeypatch, token_limit
):
    with simulate_data_plane(tmp_path, 2, tokens_per_s=20) as plane:
        worker = plane.add_worker()
        attempt = plane.send_request(worker, max_tokens=600)
        plane.loop.run_for(0.5)
        (replica,) = [each for each in plane.replicas if each.stream_count]
        # The answer still ends after 600 tokens.
        (stream,) = worker.streams
        stream.request = msgspec.structs.replace(stream.request, max_tokens=token_limit)
        withhold_output(monkeypatch, replica)
        plane.loop.run_for(8)
        set_speed(replica, 0.6)
        plane.loop.run_for(60)
    assert attempt.duration_s <= 8.5 + 21.5 / 0.6 + 1
