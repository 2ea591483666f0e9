import math
import time

import pytest

from spotmesh.router import batching, cpu_meter
from spotmesh.router.cpu_meter import CpuMeter
from tests.support.data_plane import start_data_plane, wait_until


@pytest.fixture
def statistics_file(tmp_path, monkeypatch):
    path = tmp_path / "schedstat"
    monkeypatch.setattr(cpu_meter, "SCHEDULER_STATISTICS_FILE", path)
    return path


def test_shares_cover_the_time_since_the_previous_sample(statistics_file, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(time, "process_time", iter([5.0, 5.8, 5.9]).__next__)
        statistics_file.write_text("5000000000 3000000000 70\n")
        meter = CpuMeter(now=100)
        statistics_file.write_text("5800000000 3500000000 90\n")
        assert meter.measure_shares(now=102) == pytest.approx((0.4, 0.25))
        assert meter.measure_shares(now=103) == pytest.approx((0.1, 0))


def test_unreadable_statistics_count_as_no_wait(statistics_file):
    meter = CpuMeter(now=0)
    assert meter.measure_shares(now=1)[1] == 0
    statistics_file.write_text("1 1000000000 1\n")
    meter.measure_shares(now=2)
    statistics_file.unlink()
    assert meter.measure_shares(now=3)[1] == 0


async def test_a_worker_that_only_waits_for_a_cpu_asks_its_agents_to_batch(tmp_path, monkeypatch):
    monkeypatch.setattr(CpuMeter, "measure_shares", lambda *_: (0.1, 0.7))
    monkeypatch.setattr(batching, "BUSY_BACKLOG_S", math.inf)
    async with start_data_plane(tmp_path) as plane:
        dispatcher, max_interval_s = (
            plane.worker.dispatcher,
            plane.config.routers["router"].max_flush_interval_s,
        )
        await wait_until(lambda: dispatcher.flush_interval_s > max_interval_s / 2)
