"""Whether a leader keeps its lease on a real etcd while each iteration of its event loop is long.

python -m benchmarks.scale.lease_lag --iterations-s 0.1 0.2 0.3 0.4 0.5
"""

import argparse
import asyncio
import time

import uvloop

from benchmarks.scale import common
from spotmesh.store.election import Election
from spotmesh.store.factory import open_store


async def measure_term(store, iteration_s, duration_s):
    def block_loop():
        nonlocal handle
        time.sleep(iteration_s)
        handle = loop.call_soon(block_loop)

    loop, leadership = (
        asyncio.get_running_loop(),
        await Election(store, f"leader-{iteration_s}", "a").campaign(),
    )
    hold = asyncio.create_task(leadership.hold())
    await asyncio.sleep(1.9)
    handle = loop.call_soon(block_loop)
    await asyncio.wait([hold], timeout=duration_s)
    handle.cancel()
    await asyncio.wait([hold], timeout=2)
    common.print_row(iteration_s=iteration_s, loss=hold.result().name if hold.done() else None)
    hold.cancel()


async def run_benchmark(options):
    config = common.write_service_config(2000, 256, use_etcd=True)
    arguments = "spotmesh", "store", "--config", "service.json", "--name", "control-store"
    common.start_process(common.INITIAL_CPUS, "store", *arguments)
    store = open_store(config.control_store, config.security)
    for iteration_s in options.iterations_s:
        await measure_term(store, iteration_s, options.duration_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--iterations-s", type=float, nargs="+", default=[0.1, 0.2, 0.3, 0.4, 0.5])
    parser.add_argument("--duration-s", type=float, default=10)
    options = parser.parse_args()
    common.enter_namespaces(__spec__.name)
    uvloop.run(run_benchmark(options))


if __name__ == "__main__":
    main()
