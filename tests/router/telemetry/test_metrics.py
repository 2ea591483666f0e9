from spotmesh.router.telemetry.counters import Counters
from spotmesh.router.telemetry.metrics import collect_router_metrics


def test_failures_that_clients_cause_do_not_count_toward_the_alert():
    counters = Counters()
    for code in ("engine_rejected", "request_completed", "replica_failed"):
        counters.log_request("failed", code, b"id")
        counters.totals["failed"] += 1
    metrics = {metric.name: metric for metric in collect_router_metrics(counters, {}, {})}
    assert metrics["spotmesh_router_failed"].samples[0].value == 1
