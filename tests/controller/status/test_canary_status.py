"""What an operator sees of a canary."""

import msgspec
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from spotmesh.cli.main import create_app
from spotmesh.cli.status_view import print_status
from spotmesh.config.base import ConfigError
from spotmesh.protocol.canary import Canary
from spotmesh.protocol.control import DemandReport, RevisionCounts
from spotmesh.protocol.status import OperatorSettings, ServiceStatus
from spotmesh.protocol.traffic import TrafficWindow, add_traffic, summarize_traffic
from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.metrics import collect_router_metrics


@pytest.mark.parametrize("share", ["0", "1", "5", "-0.1", "nan"])
def test_invalid_share_is_refused_before_any_call(share):
    error = CliRunner().invoke(create_app(), ["rollout", "2", f"--traffic-share={share}"]).exception
    assert isinstance(error, ConfigError) and "must be above 0 and below 1" in str(error)


def test_counts_of_workers_reach_the_metrics_and_the_status(capsys):
    worker, router = Counters(), Counters()
    worker.by_revision.update({"1": RevisionCounts(95), "2": RevisionCounts(3, 2, 1)})
    worker.record_ttft(0.9, worker.by_revision["2"])
    router.add(msgspec.msgpack.decode(msgspec.msgpack.encode(worker), type=Counters))
    samples = {
        (sample.name.removeprefix("spotmesh_router_"), *sample.labels.values()): sample.value
        for metric in collect_router_metrics(router, {}, {})
        for sample in metric.samples
    }
    assert samples["revision_events_total", "2", "failure"] == 2
    assert samples["revision_ttft_seconds_sum", "2"] == 0.9

    window, report = TrafficWindow(), DemandReport("router", "r", 1.0, 0, 0, 0, 0, 0, [], [])
    window.add_report(replace(report, revision_counts=router.by_revision), 0.0)
    traffic = summarize_traffic([window])
    status = ServiceStatus(
        time=0,
        service="coder",
        source="leader",
        health="healthy",
        min_ready_replicas=1,
        min_regions=1,
        max_replicas=9,
        traffic=add_traffic(traffic, traffic),
        settings=OperatorSettings(canary=Canary("2", 0.05)),
        revision="1",
        replicas_by_revision={"1": 4, "2": 2},
        ready_replicas_by_revision={"1": 4, "2": 2},
    )
    print_status(status)
    lines = [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]
    assert "Revision 1 (canary 2 gets 5% of the conversations)" in lines
    assert lines[-2:] == ["1 4 95.0% 190.0 0.0 0.0", "2 2 5.0% 6.0 4.0 2.0 0.90 s 1.00 s"]
