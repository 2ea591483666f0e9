"""Outages give batches of ever new sizes. Measured in a new process, because NumPy's cache is global."""

import ctypes
import gc
import subprocess
import sys

import numpy as np
import pytest

from spotmesh.ledger.format import COLUMNS, TIME_MS
from tests.support.ledger_model import LogFixture, run_now
from tests.support.store_members import REPOSITORY_DIRECTORY

ALLOCATED_BYTES_FIELD = 7


class MallocInfo(ctypes.Structure):
    _fields_ = (("values", ctypes.c_size_t * 10),)


def measure_after_batches(shard, log, sizes):
    rng, mallinfo2 = np.random.default_rng(len(sizes)), ctypes.CDLL(None).mallinfo2
    mallinfo2.restype = MallocInfo
    for size in sizes:
        records = rng.integers(1, 2**62, (size, len(COLUMNS)), np.uint64)
        records[:, TIME_MS] = 0
        run_now(log.commit_records(records))
        shard.time.elapsed_s += 2
    shard.advance(log, 30)
    gc.collect()
    return mallinfo2().values[ALLOCATED_BYTES_FIELD]


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="needs glibc 2.33")
def test_memory_grows_only_by_numpys_bounded_cache():
    command = [sys.executable, "-m", "tests.ledger.test_memory"]
    filling_bytes, later_bytes = map(int, subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY).split())
    assert filling_bytes < 4_500_000
    assert later_bytes < 600 * 1000


if __name__ == "__main__":
    shard = LogFixture(retention_s=10)
    log = shard.start_log()
    start_bytes = measure_after_batches(shard, log, [1000] * 20)
    for size in range(1024):  # NumPy keeps 7 freed buffers of each of these sizes.
        buffers = [np.ones(size, np.uint8) for _ in range(100)]
    filled_bytes = measure_after_batches(shard, log, [1000] * 20)
    print(filled_bytes - start_bytes, measure_after_batches(shard, log, range(400, 1000)) - filled_bytes)
