"""A file's birth time, which no copy can preserve. Python's os.stat() lacks it on Linux."""

import ctypes
import os
import struct

_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX = struct.Struct("=I76xqI164x")
"""stx_mask, and the seconds and nanoseconds of stx_btime, in struct statx."""


def read_birth_time_ns(path: str) -> int | None:
    """Return None if path is missing, or if the file system or the C library does not report birth times."""
    statx, buffer = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(_STATX.size)
    if statx is None or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer):
        return None
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return seconds * 10**9 + nanoseconds if mask & _STATX_BTIME else None
