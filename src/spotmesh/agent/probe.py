"""A short generation that measures the engine's speed while no client's stream does."""

import asyncio
import time
from collections.abc import Sequence

import msgspec

from spotmesh.agent.replica import Replica
from spotmesh.protocol.frames import Start

PROBE_INTERVAL_S = 2.0
PROBE_TOKEN_COUNT = 16
HEALTHY_SPEED = 0.8


class _Probe:
    def __init__(self, replica: Replica, model: str) -> None:
        body = {"model": model, "prompt": "1, 2, 3, 4,", "max_tokens": PROBE_TOKEN_COUNT, "stream": True}
        self.request = Start(0, "probe", "completions", msgspec.json.encode(body), 3, "probe", 0)
        self.has_ended = False
        self._meter = replica.meter

    def add_chunks(self, chunks: bytes, token_count: int) -> None:
        self._meter.token_count += token_count
        self._meter.record_first_token(self, time.monotonic())

    def add_token_surplus(self, token_count: int) -> None:
        pass

    def add_event(self, payload: bytes) -> None:
        self.add_chunks(payload, 1)

    def finish(
        self,
        finish_reason: str,
        prompt_tokens: int,
        completion_tokens: int,
        marker_events: Sequence[bytes] = (),
    ) -> None:
        self.cut(finish_reason)

    def respond(self, status: int, body: bytes) -> None:
        self.cut(str(status))

    def cut(self, cause: str) -> None:
        self.has_ended = True
        self._meter.record_end(self, time.monotonic())


async def probe_engine(replica: Replica, model: str) -> None:
    """Show when an ejected engine recovers, and when one that serves only unmetered streams hangs."""
    meter = replica.meter
    while True:
        await asyncio.sleep(PROBE_INTERVAL_S)
        if not replica.is_engine_ready or meter.is_measuring:
            continue
        if meter.speed < HEALTHY_SPEED or replica.stream_count:
            probe = _Probe(replica, model)
            meter.record_start(probe, probe.request.prompt_token_count, True, time.monotonic())
            replica.engine.start(probe)
            await asyncio.sleep(PROBE_INTERVAL_S)
            if not probe.has_ended:
                replica.engine.cancel(probe)
                probe.cut("timeout")
