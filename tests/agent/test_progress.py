import pytest

from spotmesh.agent.admission.prefill_queue import PrefillQueue
from spotmesh.agent.progress import ProgressMeter
from spotmesh.agent.progress.generation import State
from spotmesh.config.service import ReplicaConfig

RATED = ReplicaConfig(
    load_time_s=1, rated_streams=10, tokens_per_s=32, first_token_s=0.2, prefill_tokens_per_s=1000
)


class Engine:
    """Advances a meter in steps of an eighth of a second."""

    def __init__(self, stream_count=0):
        self.now = 0.0
        self.prefill = PrefillQueue(RATED)
        self.meter = ProgressMeter(RATED, self.prefill, self.now)
        self.decoding = {}
        for key in range(stream_count):
            self.decoding[key] = self.meter.record_start(key, 1, self.now)
            self.meter.record_first_token(key, self.now)

    def add_prompt(self, key, token_count, predicted_count=None):
        self.prefill.add_prompt(key, predicted_count or token_count, self.now)
        return self.meter.record_start(key, token_count, self.now)

    def run(self, duration_s, tokens_per_s=0):
        """Return the lowest speed."""
        speeds = []
        for _ in range(int(duration_s * 8)):
            self.now += 1 / 8
            for progress in self.decoding.values():
                progress.token_count += tokens_per_s // 8
            self.meter.update_speed(len(self.decoding), self.now)
            speeds.append(self.meter.speed)
        return min(speeds)

    def list_stalled_keys(self):
        return [key for key, _ in self.meter.list_stalls(4, 600, self.now)]


@pytest.mark.parametrize(
    ("stream_count", "tokens_per_s", "speed"), [(5, 32, 1), (5, 8, 0.25), (20, 16, 1), (5, 0, 0)]
)
def test_speed_is_the_token_rate_over_the_rated_one_at_that_load(stream_count, tokens_per_s, speed):
    assert Engine(stream_count).run(1, tokens_per_s) == pytest.approx(speed)


def test_engine_that_hangs_before_the_first_token_has_speed_zero():
    engine = Engine()
    engine.add_prompt("short", 1)
    assert engine.run(1) == 0


def test_short_prompts_that_keep_arriving_do_not_hide_a_hang():
    engine = Engine(5)
    engine.run(1, 32)
    for key in "abcd":
        engine.add_prompt(key, 50)
        engine.run(1 / 8)
    assert engine.meter.speed == 0


@pytest.mark.parametrize(("tokens_per_s", "predicted_count"), [(0, None), (8, None), (0, 1)])
def test_long_prefill_may_block_or_slow_the_other_streams(tokens_per_s, predicted_count):
    engine = Engine(5)
    engine.run(1, 32)
    engine.add_prompt("long", 30_000, predicted_count)
    assert engine.run(30, tokens_per_s) == pytest.approx(1)
    assert not engine.list_stalled_keys()


def test_long_prefill_does_not_hide_a_hang_for_ever():
    engine = Engine(5)
    engine.add_prompt("long", 3000)
    assert engine.run(12) == 0


def test_probed_prefill_rate_overrides_a_rated_figure_that_is_too_high():
    engine = Engine()
    engine.meter.probed_prefill_tokens_per_s = 10
    engine.add_prompt("short by the rated figure", 100)
    assert engine.run(10) == 1


def test_signs_of_work_are_not_a_hang_until_they_stop():
    engine = Engine()
    engine.add_prompt("short", 1)
    for _ in range(30):
        engine.meter.record_activity("short", engine.now)
        assert engine.run(1) == 1
    assert engine.run(3) == 0


def test_answer_that_is_silent_by_design_is_not_a_hang():
    engine = Engine()
    engine.add_prompt("whole reply", 1)
    engine.meter.expect_silence("whole reply")
    assert engine.run(60) == 1
    assert not engine.list_stalled_keys()


@pytest.mark.parametrize("may_be_silent", [False, True])
def test_stream_without_tokens_in_a_working_engine_is_a_stall_unless_it_may_be_silent(may_be_silent):
    engine = Engine(2)
    engine.run(1, 32)
    engine.decoding.pop(0).may_be_silent = may_be_silent
    engine.run(5, 32)
    assert engine.meter.speed == pytest.approx(1)
    assert engine.list_stalled_keys() == ([] if may_be_silent else [0])


def test_short_prompt_that_a_later_long_one_blocks_should_move_but_not_fail():
    engine = Engine()
    engine.add_prompt("short", 1)
    engine.add_prompt("long", 30_000)
    engine.run(20)
    assert engine.meter.list_stalls(4, 600, engine.now) == [("short", 0)]


def test_comments_do_not_hide_a_hang_in_mid_answer():
    engine = Engine(5)
    engine.run(1, 32)
    for _ in range(6):
        for key in engine.decoding:
            engine.meter.record_activity(key, engine.now)
        engine.run(0.5)
    assert engine.meter.speed == 0


def test_comments_keep_a_stream_in_a_working_engine_only_until_the_longest_silence():
    engine = Engine(2)
    del engine.decoding[0]
    for second in range(602):
        engine.meter.record_activity(0, engine.now)
        engine.run(1, 32)
        if second == 590:
            assert not engine.list_stalled_keys()
    assert engine.list_stalled_keys() == [0]


def test_low_reading_does_not_outlast_its_cause_while_long_prompts_keep_arriving():
    engine = Engine(5)
    engine.run(1, 8)
    engine.add_prompt("long", 30_000)
    engine.run(1, 32)
    assert engine.meter.speed == pytest.approx(1)


def test_probe_decides_whether_an_engine_whose_streams_may_be_silent_has_hung():
    engine = Engine(5)
    for progress in engine.decoding.values():
        progress.may_be_silent = True
    engine.run(1, 32)
    assert engine.run(1) == pytest.approx(1)
    assert engine.meter.needs_probe
    engine.add_prompt("probe", 3)
    assert engine.run(1) == 0


def test_prompt_without_a_token_in_a_working_engine_may_move_but_does_not_fail():
    engine = Engine(2)
    engine.add_prompt("short", 1)
    engine.run(20, 32)
    assert engine.meter.list_stalls(4, 600, engine.now) == [("short", 0)]


@pytest.mark.parametrize("step_s", [0.5, 3])
def test_prefill_that_outlasts_its_estimate_is_not_a_hang_while_the_engine_reports_work(step_s):
    engine = Engine(2)
    engine.add_prompt("long", 1000)
    for _ in range(30):
        assert engine.run(step_s) == 1
        assert not engine.list_stalled_keys()
        engine.meter.record_work(engine.now)
    assert engine.run(2 * step_s + 1) == 0


def test_prompt_that_queues_behind_silent_answers_is_not_a_hang_while_the_engine_reports_work():
    engine = Engine()
    engine.add_prompt("whole reply", 1)
    engine.meter.expect_silence("whole reply")
    for key in range(30):
        engine.meter.record_work(engine.now)
        engine.add_prompt(key, 1)
        assert engine.run(1) == 1
    assert engine.run(2) == 0


def test_reported_work_does_not_explain_silent_streams_beside_a_short_prompt():
    engine = Engine(5)
    engine.add_prompt("probe", 3)
    engine.meter.record_work(engine.now)
    assert engine.run(0.5) == 0


@pytest.mark.parametrize(("has_work_reports", "duration_s"), [(False, 72), (True, 13)])
def test_comments_do_not_extend_a_long_prefill(has_work_reports, duration_s):
    engine = Engine()
    engine.meter.has_work_reports = has_work_reports
    engine.add_prompt("long", 3000)
    for _ in range(duration_s):
        engine.meter.record_activity("long", engine.now)
        engine.run(1)
    assert engine.meter.needs_probe
    engine.meter.record_start("probe", 3, engine.now)
    assert engine.run(1) == 0


@pytest.mark.xfail(reason="known-12", strict=True, raises=AssertionError)
def test_engine_without_work_reports_is_not_hung_before_its_first_comment():
    engine = Engine()
    engine.add_prompt("short", 1)
    assert engine.run(1) == 1


@pytest.mark.xfail(reason="known-30", strict=True, raises=AssertionError)
def test_streams_that_another_requests_long_prefill_pauses_may_move():
    engine = Engine(2)
    engine.run(1, 32)
    engine.add_prompt("long", 30_000)
    engine.run(20)
    assert engine.list_stalled_keys() == [0, 1]


def test_interval_between_events_of_many_tokens_is_not_a_hang():
    engine = Engine(1)
    for _ in range(5):
        engine.decoding[0].token_count += 32
        engine.decoding[0].event_token_count = 32
        assert engine.run(1) >= 1
    assert engine.run(1) == 0


def read_prompt(engine, step_token_counts, step_s):
    read_token_count = 0
    for token_count in [0, *step_token_counts]:
        assert not token_count or engine.run(step_s) == 1
        read_token_count += token_count
        engine.meter.record_activity("long", engine.now)
        engine.meter.record_work(engine.now)
        engine.meter.record_prefill_step("long", read_token_count, engine.now)


@pytest.mark.parametrize("step_s", [0.25, 5])
@pytest.mark.parametrize(
    "queued_count",
    [
        1000,
        pytest.param(
            100_000, marks=pytest.mark.xfail(reason="streams-2", strict=True, raises=AssertionError)
        ),
    ],
)
def test_hang_between_the_batches_of_a_long_prompt_is_noticed_after_a_few_of_their_durations(
    step_s, queued_count
):
    engine = Engine(2)
    engine.meter.has_work_reports = True
    engine.add_prompt("long", 100_000)
    engine.add_prompt("queued", queued_count)
    read_prompt(engine, [512, 512, 512], step_s)
    assert engine.run(2 * step_s) == 1
    assert engine.run(4) == 0


@pytest.mark.parametrize(("token_count", "excused_s"), [(20_000, 2), (200_000, 20)])
def test_prompt_that_arrives_after_a_hang_hides_it_for_a_batch_at_its_context(token_count, excused_s):
    engine = Engine()
    engine.meter.has_work_reports = True
    engine.add_prompt("long", 20_000)
    read_prompt(engine, [2000] * 10, 1)
    engine.meter.record_first_token("long", engine.now)
    engine.decoding["long"] = engine.meter._progresses["long"]
    engine.run(1, 32)
    engine.add_prompt("next turn", token_count, 1)
    assert engine.run(excused_s) == 1
    assert engine.run(1) == 0


def test_batches_of_one_prompt_do_not_bound_those_of_another_with_a_longer_context():
    engine = Engine(2)
    engine.meter.has_work_reports = True
    engine.add_prompt("long", 5000)
    engine.add_prompt("mostly cached", 100_000, 5000)
    read_prompt(engine, [512, 512, 512], 0.25)
    assert engine.run(10) == 1


def test_steps_that_are_not_full_batches_do_not_bound_the_next():
    engine = Engine(2)
    engine.meter.has_work_reports = True
    engine.add_prompt("long", 100_000)
    read_prompt(engine, [30, 40], 0.25)
    assert engine.run(60) == 1


@pytest.mark.xfail(reason="streams-2", strict=True, raises=AssertionError)
def test_hang_during_a_long_prompt_is_noticed_without_that_prompts_progress():
    engine = Engine(2)
    engine.meter.has_work_reports = True
    engine.add_prompt("long", 100_000)
    for _ in range(8):
        engine.run(0.25)
        engine.meter.record_work(engine.now)
    assert engine.run(10) == 0


def test_generation_passes_through_the_four_states():
    engine = Engine()
    first, second = engine.add_prompt("first", 200), engine.add_prompt("second", 1)
    for _ in range(4):
        engine.meter.record_work(engine.now)
        engine.run(0.5)
    assert (first.state, second.state) == (State.PREFILLING, State.QUEUED)
    for key, progress in [("first", first), ("second", second)]:
        engine.meter.record_first_token(key, engine.now)
        engine.decoding[key] = progress
    engine.run(1, 32)
    del engine.decoding["second"]
    engine.run(1, 32)
    assert (first.state, second.state) == (State.DECODING, State.WITHHELD)


def test_comments_alone_reveal_a_hang_although_no_probe_runs():
    engine = Engine()
    engine.add_prompt("short", 1)
    for _ in range(62):
        engine.meter.record_activity("short", engine.now)
        engine.run(1)
    assert engine.meter.speed == 0


def cancel_long_prompt(engine):
    """The engine is predicted to need 30 s for it."""
    engine.add_prompt("long", 30_000)
    engine.run(1)
    engine.prefill.remove_prompt("long", engine.now)
    engine.meter.record_end("long", engine.now)


@pytest.mark.parametrize("stream_count", [0, 2])
@pytest.mark.parametrize("last_step_s", [0.125, 1])
def test_cancelled_prompt_explains_silence_until_its_deadline(stream_count, last_step_s):
    engine = Engine(stream_count)
    cancel_long_prompt(engine)
    engine.run(last_step_s, 32)
    engine.add_prompt("probe", 3)
    assert engine.run(60) == pytest.approx(1)
    assert engine.run(35) == 0


def test_cancelled_prompt_explains_no_silence_once_the_engine_has_generated_again():
    engine = Engine(2)
    cancel_long_prompt(engine)
    engine.run(5)
    engine.run(1, 32)
    assert engine.run(1) == 0


def test_cancelled_prompt_explains_only_the_time_of_a_batch_if_that_is_known():
    engine = Engine(2)
    engine.meter.has_work_reports = True
    engine.add_prompt("long", 100_000)
    read_prompt(engine, [512, 512, 512], 5)
    engine.meter.record_end("long", engine.now)
    assert engine.run(10) == 1
    assert engine.run(4) == 0


@pytest.mark.parametrize("is_answered", [False, True])
def test_prompt_that_the_engine_has_answered_or_never_got_explains_no_silence(is_answered):
    engine = Engine(2)
    engine.add_prompt("long", 30_000)
    if is_answered:
        engine.run(1)
        engine.meter.record_reply("long")
    engine.meter.record_end("long", engine.now)
    assert engine.run(1) == 0


def test_whole_replies_are_overdue_once_a_tenth_of_the_rated_speed_would_have_finished_one():
    engine = Engine()
    for key, token_limit in [("first", 32), ("second", 64), ("third", 64)]:
        engine.add_prompt(key, 1)
        engine.meter.expect_silence(key, token_limit)
    engine.run(19)
    engine.meter.record_reply("third")
    engine.meter.record_end("third", engine.now)
    assert not engine.meter.are_replies_overdue(engine.now + 19)
    assert engine.meter.are_replies_overdue(engine.now + 21)
