"""When resumable streams get heartbeats, without I/O."""

from itertools import pairwise

import pytest

from spotmesh.protocol.envelope import HEARTBEAT_INTERVAL_S
from spotmesh.router.dispatch.heartbeats import Heartbeats

TICK_S = 0.1


class FakeStream:
    def __init__(self, has_head=True):
        self.has_head, self.transcript, self.heartbeat_count = has_head, b"", 0

    def send_heartbeat(self):
        self.heartbeat_count += 1

    def renew_cursor_if_due(self, wall_time):
        pass


def list_gaps(stream, output_ticks, tick_step=1, send_wait_ticks=0):
    """Return the ticks between writes to the client. The worker runs only every tick_step ticks."""
    heartbeats, write_ticks = Heartbeats({stream}, set()), {0, 100}
    for tick in range(1, 100):
        previous_count = stream.heartbeat_count
        stream.transcript += b"a" * (tick in output_ticks)
        if tick % tick_step == 0:
            heartbeats.run_tick(tick * TICK_S, TICK_S, send_wait_ticks * TICK_S)
        if stream.heartbeat_count > previous_count or (
            stream.has_head and tick - send_wait_ticks in output_ticks
        ):
            write_ticks.add(tick)
    return [later - earlier for earlier, later in pairwise(sorted(write_ticks))]


@pytest.mark.parametrize("flush_tick_count", range(1, 5))
def test_stream_with_output_in_every_interval_gets_no_heartbeat(flush_tick_count):
    list_gaps(stream := FakeStream(), range(1, 100, flush_tick_count))
    assert stream.heartbeat_count == 0


@pytest.mark.parametrize("has_head", [True, False])
@pytest.mark.parametrize("last_output_tick", range(1, 9))
def test_silent_stream_gets_a_heartbeat_every_two_intervals(last_output_tick, has_head):
    gaps = list_gaps(stream := FakeStream(has_head), range(last_output_tick + 1))
    assert max(gaps) * TICK_S <= 2 * HEARTBEAT_INTERVAL_S
    assert stream.heartbeat_count <= 100 * TICK_S / (2 * HEARTBEAT_INTERVAL_S)


@pytest.mark.parametrize("tick_step", [1, 3, 5, 7, 9, 13])
@pytest.mark.parametrize("send_wait_ticks", [0, 3, 10, 30])
@pytest.mark.parametrize("flush_tick_count", [1, 10, 25])
def test_slow_worker_stays_within_the_clients_timeout(tick_step, send_wait_ticks, flush_tick_count):
    gaps = list_gaps(FakeStream(), range(1, 100, flush_tick_count), tick_step, send_wait_ticks)
    assert max(gaps) * TICK_S < 4 * HEARTBEAT_INTERVAL_S
