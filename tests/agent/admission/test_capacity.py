"""Admission follows what the engine does, not what the rated figures predict."""

import itertools
import random

import pytest

from spotmesh.agent.admission.capacity import Capacity
from spotmesh.protocol.load import Workload
from tests.support.data_plane import create_config

FIRST_TOKEN_S = 0.2
MAX_DELAY_S = 1.23


class Driver:
    """A replica of 1,000 prompt tokens a second and 10 streams, in virtual time."""

    def __init__(self, directory):
        rated = {"rated_streams": 10, "prefill_tokens_per_s": 1000, "first_token_s": FIRST_TOKEN_S}
        self.capacity = Capacity(create_config(directory, replica=rated))
        self.account = self.capacity.open_account()
        self.now = 1.0

    def start(self, token_count, kind="balanced", prompt=b"", **options):
        key, workload = object(), Workload(token_count, kind, max_delay_s=MAX_DELAY_S, **options)
        is_admitted = self.capacity.admit_stream(key, workload, prompt, self.account, self.now)
        self.start_queued_streams()
        return key if is_admitted else None

    def start_queued_streams(self):
        while self.capacity.take_next_stream(self.now):
            pass

    def emit_first_token(self, key, prefill_s=0.0):
        self.now += prefill_s + FIRST_TOKEN_S
        self.start_queued_streams()
        self.capacity.record_first_token(key, self.now)

    def serve(self, prompt, cached_token_count):
        token_count = len(prompt) // 4
        key = self.start(token_count, "hashed", prompt)
        self.emit_first_token(key, (token_count - (cached_token_count or 0)) / 1000)
        self.capacity.record_usage(key, token_count, cached_token_count)
        self.capacity.release_stream(key, self.now)

    def predict_prefill_s(self, prompt):
        key = self.start(len(prompt) // 4, "hashed", prompt)
        wait_s = self.get_wait_s()
        self.capacity.release_stream(key, self.now)
        return wait_s

    def get_wait_s(self):
        return self.capacity.get_wait_s(self.now)


@pytest.fixture
def driver(tmp_path):
    return Driver(tmp_path)


def create_prompt(seed, token_count=2000):
    return random.Random(seed).randbytes(4 * token_count)


def test_prompt_that_the_engine_rejects_is_refunded(driver):
    key = driver.start(200_000)
    assert driver.start(1) is None
    driver.now += 0.01
    driver.capacity.release_stream(key, driver.now)
    assert driver.start(1)


def test_cancelled_prompt_leaves_the_middle_of_the_queue(driver):
    keys = [driver.start(300) for _ in range(3)]
    driver.capacity.release_stream(keys[1], driver.now)
    assert driver.get_wait_s() == pytest.approx(0.6)


def test_early_first_token_frees_the_queue(driver):
    for _ in range(12):
        key = driver.start(5000)
        assert key
        driver.emit_first_token(key, 0.01)
        assert driver.get_wait_s() == 0


@pytest.mark.parametrize("token_count", [100, 2000])
def test_overdue_prompt_keeps_others_out_until_its_first_token(driver, token_count):
    key = driver.start(token_count)
    driver.now += 5
    assert driver.start(1) is None
    driver.emit_first_token(key)
    assert driver.start(1)


@pytest.mark.parametrize("is_announced", [False, True])
def test_output_that_the_engine_holds_back_blocks_nothing_and_gives_no_rate(driver, is_announced):
    keys = [driver.start(50) for _ in range(4)]
    driver.now += 0.1
    driver.start_queued_streams()
    if is_announced:
        for key in keys:
            driver.capacity.prefill.expect_silence(key)
        driver.now += 1
    else:
        driver.emit_first_token(driver.start(1), 1)
    assert driver.get_wait_s() == 0
    for key in keys:
        driver.emit_first_token(key, 7)
    assert driver.capacity.prefill.tokens_per_s == 1000


@pytest.mark.parametrize("actual_tokens_per_s", [100, 10_000])
def test_rate_converges_to_the_observed_one(driver, actual_tokens_per_s):
    for _ in range(20):
        key = driver.start(5000)
        driver.emit_first_token(key, 5000 / actual_tokens_per_s)
        driver.capacity.release_stream(key, driver.now)
    assert driver.capacity.prefill.tokens_per_s == pytest.approx(actual_tokens_per_s, rel=0.2)


def test_measurement_at_the_start_replaces_the_rated_figure_once(driver):
    prefill = driver.capacity.prefill
    prefill.apply_measured_rate(20_000)
    key = driver.start(10_000)
    assert driver.get_wait_s() == pytest.approx(0.5)
    driver.emit_first_token(key, 5)
    prefill.apply_measured_rate(20_000)
    assert prefill.tokens_per_s < 5000


def test_fixed_latency_of_short_prompts_does_not_lower_the_rate(driver):
    for _ in range(100):
        key = driver.start(2)
        driver.emit_first_token(key, 0.3)
        driver.capacity.release_stream(key, driver.now)
    assert driver.capacity.prefill.tokens_per_s == 1000


@pytest.mark.parametrize(("cached_token_count", "is_cached"), [(2000, True), (0, False)])
def test_repeated_prefix_is_free_only_if_the_engine_has_shown_a_cache(driver, cached_token_count, is_cached):
    prompt = create_prompt(1)
    driver.serve(prompt, 0)
    driver.serve(prompt + b"second turn.", cached_token_count)
    assert (driver.predict_prefill_s(prompt + b"third turn..") < 0.3) == is_cached
    assert driver.predict_prefill_s(create_prompt(2)) > 1


def test_hit_that_was_not_predicted_does_not_raise_the_rate(driver):
    driver.serve(create_prompt(1), 0)
    driver.serve(create_prompt(1), 2000)
    assert driver.capacity.prefill.tokens_per_s == pytest.approx(1000)


def test_hits_and_misses_teach_how_much_new_text_evicts_a_prefix(driver):
    other_prompts = map(create_prompt, itertools.count(100))

    def serve_after_others(prompt, other_count, cached_token_count):
        driver.serve(prompt, 0)
        for other_prompt in itertools.islice(other_prompts, other_count):
            driver.serve(other_prompt, 0)
        is_predicted = driver.predict_prefill_s(prompt) < 0.3
        driver.serve(prompt, cached_token_count)
        return is_predicted

    assert not serve_after_others(create_prompt(1), 10, 2000)
    assert serve_after_others(create_prompt(2), 7, 0)
    assert not serve_after_others(create_prompt(3), 7, 0)
    assert serve_after_others(create_prompt(4), 4, 2000)


@pytest.mark.parametrize(("hit_count", "is_predicted"), [(1, False), (12, True)])
def test_one_hit_far_beyond_a_miss_does_not_make_evicted_prompts_look_cached(driver, hit_count, is_predicted):
    prompts = [create_prompt(seed) for seed in range(30)]
    for prompt in prompts:
        driver.serve(prompt, 0)
    driver.serve(prompts[-5], 2000)
    driver.serve(prompts[-8], 0)
    for prompt in prompts[:hit_count]:
        driver.serve(prompt, 2000)
    assert (driver.predict_prefill_s(prompts[-10]) < 0.3) == is_predicted


def test_hits_are_predicted_although_the_first_evidence_was_a_miss(driver):
    for cached_token_count in (0, 0, 2000):
        driver.serve(create_prompt(1), cached_token_count)
    assert driver.predict_prefill_s(create_prompt(1)) < 0.3


def test_hit_on_an_older_prompt_ages_a_prefix_once(driver):
    def get_age():
        return driver.capacity.index.match_prompt(prompt, len(prompt)).age

    older_prompt, prompt = create_prompt(1), create_prompt(2)
    driver.serve(older_prompt, 0)
    driver.serve(older_prompt, 2000)
    driver.serve(prompt, 0)
    assert get_age() == 0
    for _ in range(3):
        driver.serve(older_prompt, 2000)
    assert get_age() == pytest.approx(len(older_prompt), rel=0.1)


def test_growing_conversations_that_take_turns_are_predicted_as_hits(driver):
    prompts = [create_prompt(seed, 4000) for seed in range(5)]
    for token_count in (2000, 2100, 2200, 2300):
        for prompt in prompts:
            assert token_count < 2200 or driver.predict_prefill_s(prompt[: 4 * token_count]) < 0.3
            driver.serve(prompt[: 4 * token_count], token_count - 100 if token_count > 2000 else 0)


def test_hit_on_a_shared_system_prompt_proves_nothing_about_the_older_rest(driver):
    system_prompt, old_rest = create_prompt(0, 1200), create_prompt(1, 800)
    driver.serve(system_prompt + old_rest, 0)
    driver.serve(create_prompt(2), 0)
    for seed in range(10, 30):
        driver.serve(system_prompt + create_prompt(seed, 800), 1200)
    driver.serve(system_prompt + old_rest, 1200)
    assert driver.predict_prefill_s(system_prompt + create_prompt(20, 800)) > 0.7


def test_choices_count_as_streams_and_any_number_runs_alone(driver):
    key = driver.start(1, stream_count=16)
    assert driver.capacity.stream_count == 16
    assert driver.start(1) is None
    driver.capacity.release_stream(key, driver.now)
    assert driver.start(1)
    assert driver.start(1, stream_count=16) is None


def test_warming_uses_only_a_short_queue(driver):
    assert driver.start(700)
    assert driver.start(100, "warm") is None
    assert driver.start(100, "hashed")


def test_newest_flex_stream_with_output_gives_way_above_the_rated_streams(driver):
    keys = [driver.start(1, is_flex=True) for _ in range(9)]
    for key in keys:
        driver.emit_first_token(key)
    for key in keys[:-1]:
        driver.capacity.record_first_output(key)
    assert driver.start(1)
    assert driver.capacity.choose_eviction() is None
    assert driver.start(1)
    assert driver.capacity.choose_eviction() is keys[-2]
    driver.capacity.release_stream(keys[-2], driver.now)
    assert driver.capacity.choose_eviction() is None


@pytest.mark.parametrize("seed", range(20))
def test_wait_returns_to_zero_after_any_order_of_events(driver, seed):
    rng, pending, running = random.Random(seed), [], []
    for _ in range(300):
        driver.now += rng.expovariate(10)
        action = rng.random()
        if action < 0.4:
            pending += filter(None, [driver.start(rng.choice([0, 10, 500, 50_000]), "hashed")])
        elif action < 0.7 and pending:
            running.append(pending.pop(rng.randrange(len(pending))))
            driver.capacity.record_first_token(running[-1], driver.now)
        elif keys := rng.choice([pending, running]):
            driver.capacity.release_stream(keys.pop(rng.randrange(len(keys))), driver.now)
        assert driver.get_wait_s() >= 0
        assert driver.capacity.prefill.tokens_per_s > 0
    for key in pending + running:
        driver.capacity.release_stream(key, driver.now)
    assert (driver.get_wait_s(), driver.capacity.stream_count) == (0, 0)


def test_hits_restore_the_retention_after_one_miss_of_a_fresh_prompt(driver):
    prompts = [create_prompt(seed, 250) for seed in range(200)]
    for cached_token_count in (0, 250):
        for prompt in prompts:
            driver.serve(prompt, cached_token_count)
    driver.serve(prompts[-1], 0)
    for prompt in prompts[:10]:
        driver.serve(prompt, 250)
    assert driver.predict_prefill_s(prompts[10]) < 0.1


def test_occasional_hits_far_beyond_the_misses_do_not_add_up(driver):
    prompts = [create_prompt(seed, 250) for seed in range(200)]
    for prompt in prompts:
        driver.serve(prompt, 0)
    driver.serve(prompts[-90], 250)
    driver.serve(prompts[-100], 0)
    for prompt in prompts[:3]:
        driver.serve(prompt, 250)
    assert driver.predict_prefill_s(prompts[-80]) < 0.1
    assert driver.predict_prefill_s(prompts[-110]) > 0.2
