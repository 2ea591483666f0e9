"""The CPU time of a control store's member, for routers' idle watches and for readers of all slot records.

python -m benchmarks.scale.store_clients --routers 52 --readers 101
"""

import argparse
import asyncio
import random

import psutil
import uvloop

from benchmarks.scale import common
from spotmesh.protocol.slots import SLOT_PREFIX
from spotmesh.store.base import Put, get_prefix_end
from spotmesh.store.factory import open_store

RECORD_BYTES = 300
WATCHES_PER_ROUTER = 4


async def watch_prefix(store, prefix):
    result = await store.read_range(prefix, get_prefix_end(prefix))
    await asyncio.sleep(random.random())
    async for _ in store.watch_range(prefix, get_prefix_end(prefix), result.revision):
        pass


async def run_benchmark(options):
    config = common.write_service_config(options.replicas, 256, use_etcd=True)
    arguments = "spotmesh", "store", "--config", "service.json", "--name", "control-store"
    member = common.start_process(common.INITIAL_CPUS, "store", *arguments)
    await asyncio.sleep(10)
    stores = [open_store(config.control_store, config.security) for _ in range(options.routers)]
    for start in range(0, options.replicas, 100):
        await stores[0].commit(
            [], [Put(f"{SLOT_PREFIX}{start + index}", bytes(RECORD_BYTES)) for index in range(100)]
        )
    (pid,) = [each.pid for each in psutil.Process(member.pid).children() if each.name() == "etcd"]

    start_cpu_s = common.read_cpu_s(pid)
    for _ in range(options.readers):
        await stores[0].read_range(SLOT_PREFIX, get_prefix_end(SLOT_PREFIX))
    common.print_row(
        readers=options.readers, cores_at_one_read_per_s=round(common.read_cpu_s(pid) - start_cpu_s, 2)
    )

    watches = [
        asyncio.create_task(watch_prefix(store, f"idle-{index}/"))
        for store in stores
        for index in range(WATCHES_PER_ROUTER)
    ]
    await asyncio.sleep(5)
    cores = await common.measure_cores([pid], 10)
    common.print_row(watches=sum(not task.done() for task in watches), cores=cores)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--replicas", type=int, default=2500)
    parser.add_argument("--routers", type=int, default=52)
    parser.add_argument("--readers", type=int, default=101)
    options = parser.parse_args()
    common.enter_namespaces(__spec__.name)
    uvloop.run(run_benchmark(options))


if __name__ == "__main__":
    main()
