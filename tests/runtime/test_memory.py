import asyncio
import gc
import weakref

import psutil
import pytest

from spotmesh.runtime import memory
from tests.support.store_members import wait_until


@pytest.fixture(autouse=True)
def use_short_interval(monkeypatch):
    monkeypatch.setattr(memory, "INTERVAL_S", 0.01)


async def test_free_pages_between_live_blocks_are_released():
    blocks = [bytearray(b"x" * 50_000) for _ in range(2000)]
    blocks = blocks[::20]
    resident_bytes = psutil.Process().memory_info().rss
    task = asyncio.create_task(memory.release_free_pages())
    await wait_until(lambda: asyncio.sleep(0, psutil.Process().memory_info().rss < resident_bytes - 50e6), 10)
    task.cancel()


async def test_cycle_in_the_oldest_generation_is_collected():
    cycle = asyncio.Event()
    cycle.itself, reference = cycle, weakref.ref(cycle)
    gc.collect()
    del cycle
    task = asyncio.create_task(memory.collect_cycles())
    await wait_until(lambda: asyncio.sleep(0, reference() is None), 10)
    task.cancel()
