import asyncio
import gc
import subprocess
import sys
import weakref

import psutil
import pytest
from msgspec.structs import astuple

from spotmesh.runtime import memory
from spotmesh.runtime.certificates import create_authority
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


THREAD_BURST_SCRIPT = """
import ctypes, sys, threading, psutil
from spotmesh.config.security import MutualTlsConfig
from spotmesh.store.etcd import EtcdStore

EtcdStore([], MutualTlsConfig(*sys.argv[1:]))
bytearray(8_000_000)  # Freeing it raises glibc's mmap threshold.
barrier, resident_bytes = threading.Barrier(8), psutil.Process().memory_info().rss
threads = [threading.Thread(target=lambda n: (b"x" * n, barrier.wait()), args=[4_000_000]) for _ in range(8)]
for method in (threading.Thread.start, threading.Thread.join):
    list(map(method, threads))
ctypes.CDLL(None).malloc_trim(0)
print(psutil.Process().memory_info().rss - resident_bytes)
"""


def test_threads_of_an_etcd_client_keep_no_free_memory(tmp_path):
    paths = astuple(create_authority(tmp_path).issue_node_certificate("node", []))
    assert int(subprocess.check_output([sys.executable, "-c", THREAD_BURST_SCRIPT, *paths])) < 4_000_000
