import asyncio
import contextlib
import random
import re
from collections import Counter
from pathlib import Path

import pytest

from spotmesh.sim.records import RouterEndpoint, RunMetadata
from spotmesh.sim.traffic import load_balancer
from spotmesh.sim.traffic.arrivals import Arrival
from spotmesh.sim.traffic.load_balancer import LoadBalancer
from spotmesh.sim.traffic.routing import RouterSelector
from tests.support.data_plane import wait_until
from tests.support.recorded_run import REGIONS, create_scenario
from tests.support.scripted_router import ScriptedRouter

ARRIVAL = Arrival._make([0] * len(Arrival._fields))._replace(geography="america")
EAST, WEST, NORTH = range(3)


class PolledRouters:
    def __init__(self):
        self.routers = [ScriptedRouter() for _ in REGIONS]
        self.replies = [b"ready up 100%\n"] * len(REGIONS)

    async def start(self, stack):
        endpoints = []
        for index, (region, router) in enumerate(zip(REGIONS, self.routers, strict=True)):

            def write_weight(_, writer, index=index):
                writer.write(self.replies[index])
                writer.close()

            await stack.enter_async_context(router)
            server = await asyncio.start_server(write_weight, "127.0.0.1", 0)
            stack.callback(server.close)
            port = server.sockets[0].getsockname()[1]
            endpoints.append(RouterEndpoint(name=region, url=router.url, region=region, weight_port=port))
        metadata = RunMetadata(start_time=0, api_key="", model="", routers=endpoints, generator_hosts=[])
        balancer = LoadBalancer(endpoints, None, random.Random(0), backup_indexes=[NORTH])
        self.balancer = balancer
        self._selector = RouterSelector(create_scenario(), metadata, balancer)
        stack.callback(asyncio.create_task(balancer.poll_routers()).cancel)

    def count_choices(self, failed_indexes=()):
        return Counter(self._selector.choose_router(ARRIVAL, EAST, failed_indexes) for _ in range(10))


@pytest.fixture
async def fleet(monkeypatch):
    for name in "CHECK_INTERVAL_S", "WEIGHT_INTERVAL_S":
        monkeypatch.setattr(load_balancer, name, 0.02)
    async with contextlib.AsyncExitStack() as stack:
        fleet = PolledRouters()
        await fleet.start(stack)
        yield fleet


async def test_requests_follow_the_reported_weights_within_their_geography(fleet):
    assert fleet.count_choices() == {EAST: 5, WEST: 5}
    assert fleet.count_choices([EAST]) == {WEST: 10}
    fleet.replies[EAST] = b"ready up 25%\n"
    await wait_until(lambda: fleet.count_choices() == {EAST: 2, WEST: 8})


async def test_preference_for_a_uniformly_drawn_router_keeps_the_weighted_shares(fleet):
    assert {fleet.balancer.choose_router([EAST, WEST], EAST) for _ in range(100)} == {EAST}
    fleet.replies[EAST] = b"ready up 25%\n"
    await wait_until(lambda: fleet.count_choices() == {EAST: 2, WEST: 8})
    choices = [fleet.balancer.choose_router([EAST, WEST], index) for index in [EAST, WEST] * 5000]
    assert set(choices[1::2]) == {WEST}
    assert choices.count(EAST) / len(choices) == pytest.approx(0.2, abs=0.02)


async def test_clients_leave_their_geography_only_while_it_has_no_ready_router(fleet):
    fleet.replies[EAST] = b"drain\n"
    await wait_until(lambda: fleet.count_choices() == {WEST: 10})
    fleet.routers[WEST].is_ready = False
    await wait_until(lambda: fleet.count_choices() == {NORTH: 10})
    fleet.routers[NORTH].is_ready = False
    await wait_until(lambda: fleet.count_choices() == {EAST: 10})
    fleet.routers[WEST].is_ready = True
    await wait_until(lambda: fleet.count_choices() == {WEST: 10})


async def test_clients_leave_routers_without_the_ledger_unless_no_router_has_it(fleet):
    fleet.routers[EAST].has_ledger = fleet.routers[WEST].has_ledger = False
    await wait_until(lambda: fleet.count_choices() == {NORTH: 10})
    fleet.routers[NORTH].has_ledger = False
    await wait_until(lambda: fleet.count_choices() == {EAST: 5, WEST: 5})


@pytest.mark.parametrize(
    ("setting", "value"),
    [
        ("check inter", load_balancer.CHECK_INTERVAL_S),
        ("downinter", load_balancer.DOWN_CHECK_INTERVAL_S),
        ("agent-inter", load_balancer.WEIGHT_INTERVAL_S),
        ("timeout connect", load_balancer.CONNECT_TIMEOUT_S),
        ("timeout check", load_balancer.REPLY_TIMEOUT_S),
        ("fall", load_balancer.FAILED_CHECK_LIMIT),
    ],
)
def test_polling_is_no_faster_than_the_shipped_haproxy_configuration(setting, value):
    text = (Path(__file__).parents[2] / "deploy" / "haproxy.cfg").read_text()
    number, unit = re.search(rf" {setting} (\d+)(ms)?", text).groups()
    assert value >= int(number) / (1000 if unit else 1)
