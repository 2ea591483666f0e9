import subprocess
import sys

ALLOCATION_SCRIPT = """
import sys
import psutil
from spotmesh.runtime.allocator import MMAP_THRESHOLD_BYTES, raise_mmap_threshold
from spotmesh.runtime.process import run_process

async def measure_growth():
    bytearray(8 << 20)  # By default, freeing this raises the mmap threshold.
    if "raised" in sys.argv:
        raise_mmap_threshold()
    start_bytes = psutil.Process().memory_info().rss
    blocks = [bytearray(MMAP_THRESHOLD_BYTES) for _ in range(256)]
    del blocks[:-1]
    print(psutil.Process().memory_info().rss - start_bytes)

run_process(measure_growth)
"""


def test_freed_large_blocks_return_their_pages_while_a_later_block_is_live():
    assert int(subprocess.check_output([sys.executable, "-c", ALLOCATION_SCRIPT])) < 8 << 20


def test_raised_threshold_keeps_large_blocks_in_the_heap():
    assert int(subprocess.check_output([sys.executable, "-c", ALLOCATION_SCRIPT, "raised"])) > 32 << 20
