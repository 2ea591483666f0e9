import subprocess
import sys

ALLOCATION_SCRIPT = """
import psutil
from spotmesh.runtime.process import MMAP_THRESHOLD_BYTES, run_process

async def measure_growth():
    bytearray(8 << 20)  # By default, freeing this raises the mmap threshold.
    start_bytes = psutil.Process().memory_info().rss
    blocks = [bytearray(MMAP_THRESHOLD_BYTES) for _ in range(256)]
    del blocks[:-1]
    print(psutil.Process().memory_info().rss - start_bytes)

run_process(measure_growth)
"""


def test_freed_large_blocks_return_their_pages_while_a_later_block_is_live():
    assert int(subprocess.check_output([sys.executable, "-c", ALLOCATION_SCRIPT])) < 8 << 20
