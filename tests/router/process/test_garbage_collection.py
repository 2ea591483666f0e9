import gc

from spotmesh.router.process.worker import collect_garbage
from tests.support.data_plane import wait_until


async def test_worker_collects_young_objects_periodically_and_a_surge_starts_no_full_collection():
    def count_collections(generation):
        return gc.get_stats()[generation]["collections"]

    try:
        collect_garbage()
        young_count, full_count = count_collections(1), count_collections(2)
        surge_objects = [[] for _ in range(1_000_000)]
        del surge_objects
        await wait_until(lambda: count_collections(1) >= young_count + 2)
        assert count_collections(2) == full_count
    finally:
        gc.enable()
