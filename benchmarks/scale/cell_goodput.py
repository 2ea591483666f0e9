"""Runs benchmarks.goodput with one worker per router, and with the bounds of cells scaled down.

    python -m benchmarks.scale.cell_goodput --cell-workers 13 --cell-replicas 20 --sticky -- ARGUMENT...

The event `narrow` lowers the bound on replicas by half within 60 s, as if the fleet doubled.
"""

import argparse
import sys
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks.goodput import __main__ as goodput
from benchmarks.goodput import fleet
from spotmesh.router.balancing import cells
from spotmesh.router.directory import DirectoryUpdate
from spotmesh.router.dispatch import subset
from spotmesh.sim.traffic.arrivals import ArrivalSchedule

SCALE = 0.2
"""Pass the same as --scale."""
NARROWING_S = 60


def narrow_cells(fleet, clients):
    def lower_bound():
        cells.MAX_CELL_REPLICAS *= 0.5 ** (1 / NARROWING_S)
        fleet.publish_update(DirectoryUpdate([], []))

    for delay_s in range(NARROWING_S):
        fleet.loop.call_later(delay_s, lower_bound)
    return NARROWING_S


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cell-workers", type=int, required=True)
    parser.add_argument("--cell-replicas", type=int, required=True)
    parser.add_argument("--sticky", action="store_true", help="a user always gets the same router")
    parser.add_argument("arguments", nargs="+")
    options = parser.parse_args()
    create_service_config, iterate_arrivals = fleet.create_service_config, ArrivalSchedule.iterate_arrivals
    regions = []

    def create_split_config(*arguments):
        config = create_service_config(*arguments)
        routers = {
            f"{name}-{index}": replace(router, worker_count=1)
            for name, router in config.routers.items()
            for index in range(router.worker_count)
        }
        regions.extend(router.region for router in routers.values())
        return replace(config, routers=routers)

    def iterate_sticky_arrivals(*arguments):
        for arrival in iterate_arrivals(*arguments):
            region = regions[arrival.router_index]
            yield arrival._replace(router_index=regions.index(region) + arrival.user % regions.count(region))

    cells.MAX_CELL_WORKERS, cells.MAX_CELL_REPLICAS = options.cell_workers, options.cell_replicas
    cells.MIN_CELL_REPLICAS = min(options.cell_replicas // 3, round(SCALE * cells.MIN_CELL_REPLICAS))
    cells.MIN_SHARED_REPLICAS = round(SCALE * cells.MIN_SHARED_REPLICAS)
    subset.MIN_LINK_COUNT = round(SCALE * subset.MIN_LINK_COUNT)
    subset.LinkSubset._is_near_floor = lambda _: False
    goodput.EVENTS["narrow"] = narrow_cells
    if options.sticky:
        ArrivalSchedule.iterate_arrivals = iterate_sticky_arrivals
    with patch.object(fleet, "create_service_config", create_split_config):
        sys.argv[1:] = options.arguments
        goodput.main()


if __name__ == "__main__":
    main()
