import asyncio
import contextlib
from time import monotonic

import pytest

from spotmesh.sim.cluster.ports import PortReservation
from spotmesh.sim.records import RouterEndpoint, RunMetadata
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.forwarding import ArrivalForwarder
from spotmesh.sim.traffic.routing import list_distant_routers
from tests.support.data_plane import wait_until
from tests.support.recorded_run import REGIONS, create_scenario

ARRIVAL = Arrival(0.0, 2**61, "america", 1, 7, 2**64 - 1, 50, 6, 3, 2, True, False, False, -1.0, 0, 0, True)


def create_metadata(host, first_port=0):
    routers = [
        RouterEndpoint(
            name=name, url="http://127.0.0.1:1", region=name, host=name, forwarding_port=first_port + index
        )
        for index, name in enumerate(REGIONS)
    ]
    return RunMetadata(
        start_time=0, api_key="k", model="m", routers=routers, host=host, generator_hosts=list(REGIONS)
    )


@pytest.fixture
async def start_forwarder():
    with contextlib.ExitStack() as stack:
        first_port = stack.enter_context(contextlib.closing(PortReservation())).allocate_ports(2)

        def start_forwarder(host, zero_time):
            forwarder, arrivals = ArrivalForwarder(create_metadata(host, first_port), zero_time), []
            stack.callback(asyncio.create_task(forwarder.run([0, 1], arrivals.append)).cancel)
            return forwarder, arrivals

        yield start_forwarder


async def test_arrival_keeps_its_lag_on_a_host_with_another_clock(start_forwarder):
    zero_time = monotonic() - 100
    sender, _ = start_forwarder("east", zero_time)
    assert not sender.forward_arrival(ARRIVAL)
    receiver, arrivals = start_forwarder("west", zero_time - 1000)
    await wait_until(lambda: sender.forward_arrival(ARRIVAL._replace(due_s=40.0)))
    assert not sender.forward_arrival(ARRIVAL._replace(router_index=0))
    await wait_until(lambda: arrivals)
    (arrival,) = arrivals
    assert arrival._replace(due_s=0.0) == ARRIVAL
    assert 1040 <= arrival.due_s < 1070
    assert (sender.forwarded_count, receiver.forwarded_count) == (1, -1)


def test_routers_of_other_geographies_are_distant():
    assert list_distant_routers(create_scenario(), create_metadata("east")) == [2]
    assert list_distant_routers(create_scenario(), create_metadata("north")) == [0, 1]
