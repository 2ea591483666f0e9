"""When resumable streams get heartbeats, without I/O."""

from itertools import pairwise

import pytest

from spotmesh.protocol.envelope import HEARTBEAT_INTERVAL_S, SILENCE_TIMEOUT_S
from spotmesh.router.dispatch.heartbeats import Heartbeats

TICK_S = 0.1


class FakeStream:
    def __init__(self, has_head=True):
        self.has_head, self.transcript, self.heartbeat_count = has_head, b"", 0

    def send_heartbeat(self):
        self.heartbeat_count += 1

    def renew_cursor_if_due(self, wall_time):
        pass


def run_ticks(stream, flush_interval_s, output_ticks):
    """Return the ticks of all writes to the client."""
    heartbeats, write_ticks = Heartbeats({stream}, set()), [0]
    for tick in range(1, 100):
        previous_count = stream.heartbeat_count
        stream.transcript += b"a" * (tick in output_ticks)
        heartbeats.run_tick(tick * TICK_S, TICK_S, flush_interval_s)
        if stream.heartbeat_count > previous_count or (tick in output_ticks and stream.has_head):
            write_ticks.append(tick)
    return [*write_ticks, 100]


@pytest.mark.parametrize("flush_tick_count", range(1, 11))
def test_stream_with_output_in_every_flush_gets_no_heartbeat(flush_tick_count):
    run_ticks(stream := FakeStream(), flush_tick_count * TICK_S, range(1, 100, flush_tick_count))
    assert stream.heartbeat_count == 0


@pytest.mark.parametrize("has_head", [True, False])
@pytest.mark.parametrize("last_output_tick", range(1, 9))
@pytest.mark.parametrize(("flush_interval_s", "interval_count"), [(0.0, 2), (0.2, 2), (1.0, 4)])
def test_no_silence_reaches_the_clients_timeout(flush_interval_s, interval_count, last_output_tick, has_head):
    ticks = run_ticks(stream := FakeStream(has_head), flush_interval_s, range(last_output_tick + 1))
    longest_gap_s = max(later - earlier for earlier, later in pairwise(ticks)) * TICK_S
    assert longest_gap_s <= interval_count * HEARTBEAT_INTERVAL_S < SILENCE_TIMEOUT_S
    assert stream.heartbeat_count <= 100 * TICK_S / (2 * HEARTBEAT_INTERVAL_S)
