"""Gives back the memory that a burst or an outage leaves behind (journal/measurements/soak.md)."""

import asyncio
import ctypes
import gc

INTERVAL_S = 30.0
M_ARENA_MAX = -8


def limit_malloc_arenas() -> None:
    """Make threads that start later share the existing arenas.

    glibc otherwise gives each thread its own, and malloc_trim cannot release the free end of such an arena.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(M_ARENA_MAX, 1)


async def release_free_pages() -> None:
    """Run until cancelled. glibc otherwise keeps each arena at the largest size that it has had."""
    # musl has no malloc_trim, and releases free pages by itself.
    malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
    while malloc_trim:
        await asyncio.sleep(INTERVAL_S)
        malloc_trim(ctypes.c_size_t(0))


async def collect_cycles() -> None:
    """Run until cancelled, in a process that can pause for tens of milliseconds.

    Each failed gRPC call leaves a reference cycle. The collector counts objects, so it would wait for hours.
    """
    while True:
        await asyncio.sleep(INTERVAL_S)
        gc.collect()
