import pytest

from spotmesh.sim.prefill_queue import PrefillQueue

A, B, C = (letter * 640 for letter in (b"a", b"b", b"c"))
"""160 tokens each: one second of prefill."""


def test_only_what_follows_the_longest_cached_prefix_is_prefilled():
    queue = PrefillQueue(160, 10_000)
    entries = [queue.add_prompt(index, prompt, 0) for index, prompt in enumerate([A + b"x", A + B, B, B + A])]
    assert [entry.cached_tokens for entry in entries] == [0, 160, 0, 160]
    assert [entry.ends_at for entry in entries] == pytest.approx([1, 2, 3, 4], abs=0.01)


def test_least_recently_used_prompt_is_evicted_from_its_end():
    queue = PrefillQueue(160, 400)
    counts = [queue.add_prompt(0, prompt, 0).cached_tokens for prompt in (A, B, A, C, A, B)]
    assert counts == [0, 0, 160, 0, 160, 80]


def test_without_capacity_nothing_is_cached():
    queue = PrefillQueue(160, 0)
    assert [queue.add_prompt(0, A, 0).cached_tokens for _ in range(2)] == [0, 0]


def test_cancelled_prompt_leaves_the_queue_and_the_cache():
    queue = PrefillQueue(160, 10_000)
    for owner, prompt in (("first", C), ("cancelled", A + B), ("last", A)):
        queue.add_prompt(owner, prompt, 0)
    queue.cancel_prompt("cancelled", 0.5)
    assert [(entry.owner, entry.cached_tokens, entry.ends_at) for entry in queue.entries] == [
        ("first", 0, 1),
        ("last", 0, 2),
    ]


def test_prompt_cancelled_after_its_prefill_stays_cached():
    queue = PrefillQueue(160, 10_000)
    queue.add_prompt("warm", A, 0)
    queue.cancel_prompt("warm", 1.1)
    assert queue.add_prompt("next", A, 2).cached_tokens == 160
