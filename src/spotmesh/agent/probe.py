"""A short generation that shows whether the engine works while no client's stream does."""

import math
import time

import msgspec

from spotmesh.agent.engine import OutputSource, TokenCounts
from spotmesh.agent.replica import Replica
from spotmesh.protocol.control import HUNG_SPEED
from spotmesh.protocol.frames import CutCause, Start
from spotmesh.protocol.load import Endpoint, Workload
from spotmesh.protocol.usage import TokenUsage

PROBE_INTERVAL_S = 2.0
IDLE_PROBE_INTERVAL_S = 3.0
"""A hang must show in the service's status within 5 s, also without traffic."""
PROBE_TOKEN_COUNT = 16
HEALTHY_SPEED = 0.8
_PROMPT = "1, 2, 3, 4,"
_PROMPT_FIELDS: dict[Endpoint, dict[str, object]] = {
    "completions": {"prompt": _PROMPT},
    "chat": {"messages": [{"role": "user", "content": _PROMPT}]},
}


class _Probe:
    """Implements spotmesh.agent.engine.Generation."""

    def __init__(
        self, replica: Replica, model: str, endpoint: Endpoint, token_count: int, now: float
    ) -> None:
        body = {"model": model, **_PROMPT_FIELDS[endpoint], "max_tokens": token_count, "stream": True}
        self.request = Start(0, "probe", endpoint, msgspec.json.encode(body), Workload(3), "probe", 0)
        self.has_ended = self.was_refused = False
        self._meter = replica.meter
        self.progress = replica.meter.record_start(self, self.request.workload.prompt_token_count, now)

    @property
    def has_token(self) -> bool:
        return self.progress.token_count > 0

    def record_tokens(self, token_count: int, source: OutputSource | None) -> None:
        if token_count:
            self.progress.token_count += token_count
            self._meter.record_first_token(self, time.monotonic())

    def record_activity(self) -> None:
        pass

    def record_work(self, read_token_count: int) -> None:
        pass

    def save_prompt_details(self, details: bytes) -> None:
        pass

    def expect_silence(self, token_limit: float = math.inf) -> None:
        pass

    def allow_silence(self) -> None:
        pass

    def seal(self, *, may_resume: bool = False, needs_replay: bool = False) -> None:
        pass

    def finish(
        self, end: bytes, counts: TokenCounts, last_events: bytes = b"", usage: TokenUsage | None = None
    ) -> None:
        self.end()
        if self._meter.speed < HUNG_SPEED:
            self._meter.reset_speed()

    def respond(self, status: int, body: bytes) -> None:
        self.was_refused = True
        self.end()

    def cut(self, cause: CutCause, message: str = "") -> None:
        self.was_refused = cause in ("engine_failure", "unavailable")
        self.end()

    def end(self) -> None:
        self.has_ended = True
        self._meter.record_end(self, time.monotonic())


class Prober:
    """Detects the hang of an idle engine, the recovery of an ejected one, and life behind silent streams."""

    def __init__(self, replica: Replica, model: str) -> None:
        self._replica = replica
        self._model = model
        self._endpoint: Endpoint = "completions"
        self._probe: _Probe | None = None
        self._started_at = -math.inf
        self._measured_at = time.monotonic()

    def run_tick(self, now: float) -> None:
        meter = self._replica.meter
        is_due = now - self._started_at >= PROBE_INTERVAL_S
        if self._probe is not None and not self._probe.has_ended:
            if now > self._probe.progress.deadline + PROBE_INTERVAL_S:
                self.cancel()
        elif meter.is_measuring:
            self._measured_at = now
            if is_due and meter.needs_probe:
                self._start_probe(PROBE_TOKEN_COUNT, now)
        elif meter.speed < HEALTHY_SPEED:
            if is_due:
                self._start_probe(PROBE_TOKEN_COUNT, now)
        elif now - self._measured_at >= IDLE_PROBE_INTERVAL_S:
            self._start_probe(1, now)

    def cancel(self) -> None:
        if self._probe is not None and not self._probe.has_ended:
            self._replica.engine.cancel(self._probe)
            self._probe.end()

    def _start_probe(self, token_count: int, now: float) -> None:
        self._measured_at = now
        if token_count == PROBE_TOKEN_COUNT:
            self._started_at = now
        if self._probe is not None and self._probe.was_refused:
            # A server may have, or permit, only one of the two endpoints.
            self._endpoint = "chat" if self._endpoint == "completions" else "completions"
        self._probe = _Probe(self._replica, self._model, self._endpoint, token_count, now)
        self._replica.engine.start(self._probe)
