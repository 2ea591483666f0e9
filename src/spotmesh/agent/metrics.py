"""The agent's Prometheus metrics."""

import time
from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from spotmesh.agent.replica import Replica


def collect_agent_metrics(replica: Replica) -> Iterator[Metric]:
    wait_s = replica.capacity.get_wait_s(time.monotonic())
    memory_ratio = replica.capacity.memory.used_tokens / replica.capacity.memory.capacity_tokens
    for name, description, value in (
        ("streams", "Open streams.", replica.stream_count),
        ("flex_streams", "Open streams of flex requests.", replica.capacity.flex_stream_count),
        ("prefill_tokens_per_second", "Observed prefill rate.", replica.capacity.prefill.tokens_per_s),
        (
            "kv_memory_ratio",
            "Estimated use of the engine's KV memory. 0 if its size is unknown.",
            memory_ratio,
        ),
        ("links", "Linked router workers.", len(replica.sessions)),
        ("speed_ratio", "Token rate over the rated figure.", replica.meter.speed),
        ("prefill_wait_seconds", "Estimated wait in the prefill queue.", wait_s),
        ("under_notice", "1 after a preemption notice.", replica.handover_at is not None),
    ):
        yield GaugeMetricFamily(f"spotmesh_agent_{name}", description, value=value)
    yield CounterMetricFamily("spotmesh_agent_tokens", "Tokens generated.", value=replica.meter.token_count)
    starts = CounterMetricFamily("spotmesh_agent_starts", "Streams offered by routers.", labels=["outcome"])
    for outcome in ("new", "resumed", "rejected", "warmed", "evicted"):
        starts.add_metric([outcome], replica.start_counts[outcome])
    yield starts
