"""A monotonic clock for tests on real sockets, which stops while the machine withholds the CPU.

Routers, agents and links act on delays of 0.1 to 1 s, so a stall of the test process would look like a fault.
"""

import asyncio
import contextlib
import threading
import time
from unittest.mock import patch


@contextlib.contextmanager
def use_stall_free_clock():
    """Make time.monotonic() count only the event loop's CPU time and the waits that it asked for.

    Code that computes for too long therefore still causes timeouts, and time.sleep() still causes a pause.
    """
    thread_id, selector = threading.get_ident(), asyncio.get_running_loop()._selector
    cpu_clock_id, get_real_time = time.pthread_getcpuclockid(thread_id), time.monotonic
    offset_s = get_real_time() - time.clock_gettime(cpu_clock_id)

    def count_waits(wait):
        def wait_and_count(timeout_s):
            nonlocal offset_s
            started_at = get_real_time()
            result = wait(timeout_s)
            if threading.get_ident() == thread_id:
                elapsed_s = get_real_time() - started_at
                offset_s += elapsed_s if timeout_s is None else min(elapsed_s, timeout_s)
            return result

        return wait_and_count

    with (
        patch("time.monotonic", lambda: offset_s + time.clock_gettime(cpu_clock_id)),
        patch("time.sleep", count_waits(time.sleep)),
        patch.object(selector, "select", count_waits(selector.select)),
    ):
        yield
