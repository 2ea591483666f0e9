"""The prefill rate that an agent measures when its engine starts."""

import itertools

import pytest

from spotmesh.agent.http_engine import probe

PROBE_INDEXES = range(len(probe.COLD_PROMPT_WORD_COUNTS) * 2)


@pytest.mark.parametrize("tokens_per_s", [100, 4000, 160_000])
@pytest.mark.parametrize("late_indexes", [*({index} for index in PROBE_INDEXES), {0, 1}], ids=str)
async def test_late_reply_does_not_change_the_measured_rate(monkeypatch, tokens_per_s, late_indexes):
    indexes = itertools.count()

    async def time_prompt(client, text):
        return 0.05 + len(text) / 4 / tokens_per_s + 0.11 * (next(indexes) in late_indexes)

    monkeypatch.setattr(probe, "_time_prompt", time_prompt)
    assert await probe.measure_prefill_rate(None) == pytest.approx(tokens_per_s)
