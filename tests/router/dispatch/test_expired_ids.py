"""A UUIDv7 that the ledger rejects is the client's fault only if its time is outside the documented range."""

import time
from collections import Counter

import openai
import pytest

from spotmesh.ledger.log import RequestLog
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.summary import RouterSummary
from tests.support.data_plane import read_text, start_data_plane
from tests.support.ledger_model import format_uuid7


@pytest.mark.parametrize(("age_s", "expected_count"), [(0, 1), (600, 1), (4000, 0), (-600, 0)])
async def test_current_id_below_the_watermark_is_reported_as_a_refusal(
    tmp_path, monkeypatch, age_s, expected_count
):
    async with start_data_plane(tmp_path) as plane:
        watermark_ms = int(time.time() * 1000) + 60_000
        monkeypatch.setattr(RequestLog, "get_watermark_ms", lambda _: watermark_ms)
        monkeypatch.setattr(Counters, "clear", lambda _: None)
        request_id = format_uuid7(time.time() - age_s).decode()
        with pytest.raises(openai.APIError) as error:
            await read_text(await plane.open_stream(max_tokens=2000, request_id=request_id))
        assert error.value.code == "request_id_expired"
        summary = RouterSummary(plane.config, "router", [])
        report = summary.build_demand_report(plane.worker.dispatcher.counters, 1.0, "", True)
    assert (report.admitted_count, report.refused_count) == (0, expected_count)
    assert Counter(report.refusal_counts) == Counter(request_id_expired=expected_count)
    assert not report.failure_counts
