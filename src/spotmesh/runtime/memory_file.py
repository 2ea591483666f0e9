"""Files without a name on any disk, for secrets that a library or a child reads only from a path."""

import ctypes
import os

_MFD_CLOEXEC = 1


class MemoryFile:
    """`path` is valid in this process, and in a child that inherits `descriptor`."""

    def __init__(self, content: bytes) -> None:
        # A Python that was built against old headers lacks os.memfd_create().
        self.descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(b"spotmesh", _MFD_CLOEXEC)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), f"memfd_create failed: {os.strerror(ctypes.get_errno())}")
        self.path = f"/proc/self/fd/{self.descriptor}"
        try:
            self.replace_content(content)
        except OSError:
            self.close()
            raise

    def replace_content(self, content: bytes) -> None:
        os.lseek(self.descriptor, 0, os.SEEK_SET)
        with open(self.descriptor, "wb", closefd=False) as file:
            file.write(content)
            file.truncate()

    def read_content(self) -> bytes:
        return os.pread(self.descriptor, os.fstat(self.descriptor).st_size, 0)

    def close(self) -> None:
        os.close(self.descriptor)
