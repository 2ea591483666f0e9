"""A ledger server's Prometheus metrics."""

from collections.abc import Iterator

from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from spotmesh.ledger.service import LedgerService
from spotmesh.protocol.ledger import REVOCATION_BIT, ServerState, Verdict

PREFIX = "spotmesh_ledger_"


def collect_metrics(service: LedgerService) -> Iterator[Metric]:
    log = service.log
    states = GaugeMetricFamily(PREFIX + "state", "1 for the server's current state.", labels=["state"])
    for state in ServerState:
        states.add_metric([state.value], state is service.status.state)
    yield states
    for name, description, counts in (
        ("claims", "Soft claims by verdict.", service.attempts.claim_counts),
        ("commits", "Commits by verdict; an unavailable one is retried.", service.attempts.commit_counts),
    ):
        family = CounterMetricFamily(PREFIX + name, description, labels=["verdict"])
        for verdict in Verdict:
            family.add_metric([verdict.name.lower()], counts[verdict])
        yield family
    for name, description, count in (
        ("conflicts", "Appends whose compare failed.", log.conflict_count),
        ("store_errors", "Store calls that failed or timed out.", service.health.error_count),
        ("takeovers", "Times that this server became the writer.", service.takeover_count),
    ):
        yield CounterMetricFamily(PREFIX + name, description, count)
    pending_commit_count = sum(
        token < REVOCATION_BIT for session in service.sessions for token in session.unanswered_commits
    )
    for name, description, value in (
        ("ids", "Completed IDs and revocations in the index.", len(log.index)),
        ("unconfirmed_ids", "Commits that are neither confirmed nor revoked.", len(log.unconfirmed)),
        ("index_bytes", "Memory allocated to the index.", log.index.get_byte_count()),
        ("log_position", "Position of the last applied batch.", log.head.position),
        ("retained_batches", "Batches in the store.", len(log.batches)),
        ("watermark_timestamp_seconds", "Older UUIDv7 IDs are refused.", log.head.watermark_ms / 1000),
        ("open_claims", "Soft claims held.", len(service.attempts.claims.tokens)),
        ("pending_commits", "Commits that await an append.", pending_commit_count),
        ("forwarding", "1 while this standby forwards commits to the writer.", service.forwarder.is_served),
        ("worker_links", "Open links from router workers.", len(service.sessions)),
        ("store_latency_seconds", "Moving average of an append or a poll.", service.health.latency_s),
        ("loop_delay_seconds", "How late timers run, over 5 s.", service.handover.loop_delay.current_s),
    ):
        yield GaugeMetricFamily(PREFIX + name, description, value)
