"""Runs in every process of a soak, and keeps the bytes that it has allocated in $SOAK_HEAP_DIRECTORY/PID."""

import ctypes
import os
import re
import sys
import threading
import time
from pathlib import Path

from spotmesh.agent.cache import prefix_index

SAMPLE_INTERVAL_S = 5

# As with the ledger's retention, a lower bound is reached during warm-up. The real one takes 10 minutes.
prefix_index.MAX_GENERATION_BLOCKS //= 20


class MallocInfo(ctypes.Structure):
    _fields_ = tuple((f"field_{index}", ctypes.c_size_t) for index in range(10))


def count_malloc_bytes():
    mallinfo2 = ctypes.CDLL(None).mallinfo2
    mallinfo2.restype = MallocInfo
    info = mallinfo2()
    return info.field_4 + info.field_7  # hblkhd and uordblks


def count_small_object_bytes():
    """CPython prints its own allocator's statistics only to descriptor 2."""
    with open(os.memfd_create("statistics"), "rb") as file:
        stderr_copy = os.dup(2)
        os.dup2(file.fileno(), 2)
        sys._debugmallocstats()
        os.dup2(stderr_copy, 2)
        os.close(stderr_copy)
        file.seek(0)
        return int(re.search(rb"bytes in allocated blocks += +([\d,]+)", file.read())[1].replace(b",", b""))


def write_samples():
    path = Path(os.environ["SOAK_HEAP_DIRECTORY"]) / str(os.getpid())
    while True:
        time.sleep(SAMPLE_INTERVAL_S)
        path.with_suffix(".new").write_text(str(count_malloc_bytes() + count_small_object_bytes()))
        path.with_suffix(".new").replace(path)


def start_sampler():
    threading.Thread(target=write_samples, daemon=True).start()


start_sampler()
os.register_at_fork(after_in_child=start_sampler)
