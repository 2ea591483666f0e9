"""Runs `spotmesh`, with workers that skip usage records and limits per minute in even slices of time."""

import asyncio
import time

from spotmesh.router.dispatch.key_limits import KeyLimits
from spotmesh.router.process.worker import Worker
from spotmesh.router.streams.usage_recorder import UsageRecorder

SLICE_S = 0.53
"""With WASHOUT_S, a whole number of neither ticks nor flush intervals, whose phases thus average out."""
WASHOUT_S = 0.21
"""The usage of one slice is still being exchanged for this long."""
METHODS = {
    (UsageRecorder, "record_stream"): None,
    (KeyLimits, "admit_request"): None,
    (KeyLimits, "reserve_tokens"): 0.0,
    (KeyLimits, "_settle_stream"): None,
}
"""With what each returns while it is skipped."""


def alternate_methods():
    is_enabled = True

    def wrap_method(method, result):
        return lambda *arguments: method(*arguments) if is_enabled else result

    def start_slice():
        nonlocal is_enabled
        index = round(time.monotonic() / SLICE_S)
        is_enabled = index % 2 == 1
        asyncio.get_running_loop().call_later((index + 1) * SLICE_S - time.monotonic(), start_slice)

    for (owner, name), result in METHODS.items():
        setattr(owner, name, wrap_method(getattr(owner, name), result))
    start_slice()


if __name__ == "__mp_main__":
    run_worker = Worker.run
    Worker.run = lambda *arguments: alternate_methods() or run_worker(*arguments)
elif __name__ == "__main__":
    from spotmesh.cli.main import main

    main()
