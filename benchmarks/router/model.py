"""What one measurement is, and what it yields."""

import csv
from collections import Counter

import msgspec

TOKENS_PER_S = 30
TOKEN_BYTES = 12
CHAT_TOKEN_COUNT = 240
CHAT_DURATION_S = CHAT_TOKEN_COUNT / TOKENS_PER_S
STREAMS_PER_LINK = 50
CORES_PER_WORKER = 4
"""One for the proxy, one for the ledger or the backend, and two for generators. Agents share the last 3."""
STORM_CORE_COUNT = 2
DISTURBANCE_INTERVAL_S = 3.0
MAX_ADDED_DELAY_MS = 50
MAX_ADDED_TTFT_MS = 100


class Tools(msgspec.Struct, frozen=True):
    build_directory: str
    source_trees: dict[str, str]
    """Checkouts of spotmesh, by the proxy name under which they are reported."""
    sglang_python: str | None
    lengths_file: str | None


class Case(msgspec.Struct, frozen=True, kw_only=True):
    proxy: str
    request_rate: float = 0.0
    prompt_bytes: tuple[int, int] = (5000, 8000)
    token_count: int = CHAT_TOKEN_COUNT
    uses_lengths_file: bool = False
    cancelled_share: float = 0.0
    is_streaming: bool = True
    reconnects: bool = False
    has_client_tls: bool = False
    has_internal_tls: bool = False
    has_usage_records: bool = False
    key_options: str = ""
    alternates_accounting: bool = False
    """Usage records and limits per minute are switched off in every other slice of time."""
    flush_interval_s: float = 0.0
    has_fixed_interval: bool = False
    """Agents flush at flush_interval_s whatever the router asks for, so that versions do equal work."""
    max_events_per_read: float = 1.05
    """A proxy that falls behind merges events by itself. Above this, delivery no longer counts as equal."""
    worker_count: int = 1
    replica_count: int | None = None
    """None: as many as give each link STREAMS_PER_LINK streams."""
    rated_streams: int = 400
    preload_s: float = 5.0
    warmup_s: float = 5.5
    window_s: float = 5.0
    stall_s: float = 0.0
    """The proxy is stopped for this long, once per DISTURBANCE_INTERVAL_S of the window."""
    contention_s: float = 0.0
    """A busy loop shares the proxy's cores for this long, once per DISTURBANCE_INTERVAL_S of the window."""
    storm_count: int = 0
    """This many further clients connect at once, 1 s into the window, and ask for one token each."""

    def with_streams(self, stream_count):
        return msgspec.structs.replace(self, request_rate=stream_count / CHAT_DURATION_S)

    def count_cores(self):
        return CORES_PER_WORKER * self.worker_count + (STORM_CORE_COUNT if self.storm_count else 0)

    def count_replicas(self):
        stream_count = self.request_rate * self.token_count / TOKENS_PER_S
        # A replica serves at most 4 workers, which keeps it at half of rated_streams.
        return self.replica_count or max(
            1, round(stream_count / STREAMS_PER_LINK / min(4, self.worker_count))
        )

    def list_lengths(self, tools):
        """Return the prompt bytes and the token count of the requests to draw from."""
        if not self.uses_lengths_file:
            smallest, largest = self.prompt_bytes
            return [(smallest + (largest - smallest) * step // 100, self.token_count) for step in range(101)]
        with open(tools.lengths_file, newline="") as file:
            rows = csv.DictReader(file)
            return [(4 * int(row["ContextTokens"]), max(1, int(row["GeneratedTokens"]))) for row in rows]


class Result(msgspec.Struct, kw_only=True):
    stream_count: int
    """Offered, by Little's law."""
    utilization: float
    cpu_us_per_token: float
    cpu_us_per_request: float
    events_per_read: float
    event_bytes: float
    delay_p99_ms: float
    """From the time at which a token was due in the engine to its arrival at the client."""
    ttft_p99_ms: float
    """Beyond the engine's own time to the first token."""
    gap_p99_ms: float
    """Of each stream's longest gap between tokens."""
    refusal_max_ms: float
    refused_share: float
    storm_ttft_p99_ms: float
    error_count: int
    memory_kib_per_stream: float
    """Growth of resident memory, less the prompt and the text so far."""
    support_utilization: float
    """Of the busiest core that runs replicas or generators. Near 1, the benchmark is the bottleneck."""

    def meets_target(self, case):
        limit_ms = MAX_ADDED_DELAY_MS + 1000 * case.flush_interval_s
        is_timely = self.delay_p99_ms < limit_ms and self.ttft_p99_ms < MAX_ADDED_TTFT_MS
        is_equal = self.events_per_read <= case.max_events_per_read
        return is_timely and is_equal and not self.error_count and not self.refused_share


def compute_quantile_ms(histogram_us: Counter, fraction):
    remaining_count = fraction * histogram_us.total()
    for duration_us in sorted(histogram_us, key=int):
        remaining_count -= histogram_us[duration_us]
        if remaining_count <= 0:
            return int(duration_us) / 1000
    return 0.0
