"""Sets the size from which glibc maps a block by itself, so that free() returns its pages.

By default that threshold rises to the largest block freed so far, which is the read buffer of the first TLS
link that closes. The heap then receives those buffers, which are almost unused, and every page of them
becomes resident in time (journal/soak.md).
"""

import ctypes
import functools

MMAP_THRESHOLD_BYTES = 256 << 10
RAISED_MMAP_THRESHOLD_BYTES = 4 << 20
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def configure_allocator(threshold_bytes: int = MMAP_THRESHOLD_BYTES) -> None:
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, threshold_bytes)
        mallopt(_M_TRIM_THRESHOLD, 8 * threshold_bytes)


@functools.cache
def raise_mmap_threshold() -> None:
    """For a process that copies large prompts: mapping each copy costs 1.2 ms per 500 KB prompt.

    The process may then grow by up to MMAP_THRESHOLD_BYTES per TLS link.
    """
    configure_allocator(RAISED_MMAP_THRESHOLD_BYTES)
