"""Entry points that apply a variant's patches, and record the routers' counters."""

import asyncio
from functools import partial

import msgspec

from spotmesh.sim.cluster.replica import serve_replica_role

COUNTERS_SUFFIX = ".counters.json"


def create_worker_loop(patch_worker, loop_factory):
    """Workers are spawned, so the loop factory is the only code of a variant that reaches them."""
    patch_worker()
    return loop_factory()


async def record_counters(counters, path):
    while True:
        await asyncio.sleep(1)
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(counters))
        temporary_path.replace(path)


async def serve_patched_router(patch_worker, spec):
    from spotmesh.router.process.supervisor import Supervisor

    name = spec.endpoint.name
    supervisor = Supervisor(spec.config, name, partial(create_worker_loop, patch_worker, spec.loop_factory))
    path = spec.run_directory.path / "logs" / (name + COUNTERS_SUFFIX)
    recorder = asyncio.create_task(record_counters(supervisor._all_counters, path))
    try:
        await supervisor.run()
    finally:
        recorder.cancel()


async def serve_patched_replica(patch_agent, spec):
    patch_agent()
    await serve_replica_role(spec)
