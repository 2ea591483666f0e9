"""A worker's real cost meter, which start_data_plane() replaces, on clocks that the test advances."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from spotmesh.router.admission import cost_meter
from spotmesh.router.admission.worker_capacity import MAX_UTILIZATION
from spotmesh.router.dispatch.dispatcher import Dispatcher
from tests.support.data_plane import create_config


@pytest.mark.parametrize(("cpu_share", "wait_share"), [(0.2, 0.0), (0.7, 0.0), (0.2, 0.5)])
async def test_load_counts_cpu_time_and_the_wait_for_a_cpu(tmp_path, monkeypatch, cpu_share, wait_share):
    now, statistics_file = 0.0, tmp_path / "schedstat"
    clocks = SimpleNamespace(monotonic=lambda: now, thread_time=lambda: cpu_share * now)
    monkeypatch.setattr(cost_meter, "time", clocks)
    monkeypatch.setattr(cost_meter, "SCHEDULER_STATISTICS_FILE", statistics_file)
    admission = Dispatcher(create_config(tmp_path), Mock()).admission
    for _ in range(cost_meter.WINDOW_TICK_COUNT):
        now += cost_meter.TICK_INTERVAL_S
        statistics_file.write_text(f"0 {wait_share * now * 1e9:.0f} 0\n")
        admission.run_tick(0, 0.0)
    assert admission.capacity.load == pytest.approx((cpu_share + wait_share) / MAX_UTILIZATION)
