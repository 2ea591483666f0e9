import asyncio
import time

from spotmesh.sim.traffic.polling import MIN_BATCHED_STREAMS, LoopPoller


async def test_loaded_loop_still_runs_timers_and_a_stall_is_recorded():
    poller = LoopPoller(lambda: MIN_BATCHED_STREAMS)
    task = asyncio.create_task(poller.run())
    await asyncio.sleep(0.05)
    time.sleep(0.3)
    await asyncio.sleep(0.05)
    task.cancel()
    assert poller.stalled_s >= 0.3
