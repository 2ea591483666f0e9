"""Which routers send their clients elsewhere, in virtual time."""

import asyncio
import contextlib
import itertools
import random
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
import pytest

from spotmesh.router.process import isolation_monitor
from spotmesh.router.process.isolation_monitor import IsolationMonitor
from spotmesh.runtime.admin import AdminConnectionRefusedError, AdminError
from tests.support.control_plane.loop import SimulatedLoop

DEPENDENCIES = {"replicas", "ledger"}
CALL_DURATION_S = 0.7
"""Three round trips between distant geographies."""
DECISION_TIMEOUT_S = 3.5
"""Of the 5 s, the rest is for the detection of silent links."""


class Network:
    """A process's name is its admin address. Routers are r0, r1, ..., and controllers c0, c1, ..."""

    def __init__(self, router_count, controller_count):
        self.loop = SimulatedLoop(0.0)
        self.separated_names, self.stopped_names, self.ever_isolated_names = set(), set(), set()
        self.call_count = 0
        self.routers = [f"r{index}" for index in range(router_count)]
        self.controllers = [f"c{index}" for index in range(controller_count)]
        self.monitors = {name: self._create_monitor(name) for name in self.routers}
        self.set_lacking(self.routers, set())

    def _create_monitor(self, name):
        routers, controllers = (
            {each: SimpleNamespace(admin_address=each) for each in names}
            for names in (self.routers, self.controllers)
        )
        # call_admin() gets `security`, which thus identifies the caller.
        config = SimpleNamespace(routers=routers, controllers=controllers, security=name)
        return IsolationMonitor(config, name, self.loop.time, lambda _: self.ever_isolated_names.add(name))

    def set_lacking(self, names, lacking):
        for name in names:
            served = set() if "replicas" in lacking else DEPENDENCIES - lacking
            self.monitors[name].update_dependencies(served, lacking)

    def get_isolations(self):
        isolations = {name: monitor.isolation.dependencies for name, monitor in self.monitors.items()}
        return {name: dependencies for name, dependencies in isolations.items() if dependencies}

    async def call_admin(self, address, caller, _, timeout_s):
        self.call_count += 1
        if (address in self.separated_names) != (caller in self.separated_names):
            await asyncio.sleep(timeout_s)
            raise AdminError("timeout")
        await asyncio.sleep(CALL_DURATION_S)
        if address in self.stopped_names:
            raise AdminConnectionRefusedError("refused")
        if address in self.controllers:
            raise AdminError("not found", 404)
        return msgspec.json.encode(self.monitors[address].get_uptimes_s())


@contextlib.contextmanager
def run_network(router_count=3, controller_count=3):
    network = Network(router_count, controller_count)
    with patch.object(isolation_monitor, "call_admin", network.call_admin):
        tasks = [network.loop.create_task(monitor.run()) for monitor in network.monitors.values()]
        network.loop.run_for(60)
        try:
            yield network
        finally:
            for task in tasks:
                task.cancel()
            network.loop.run_for(1)


def test_healthy_routers_send_no_probes():
    with run_network() as network:
        assert network.call_count == 0


@pytest.mark.parametrize("lacking", [{"replicas"}, {"ledger"}, DEPENDENCIES], ids=sorted)
@pytest.mark.parametrize("separated_names", [set(), {"r0"}, {"r0", "c0"}], ids=sorted)
def test_router_is_isolated_from_its_own_outage_until_it_serves_again(lacking, separated_names):
    with run_network() as network:
        network.separated_names = separated_names
        network.set_lacking(["r0"], lacking)
        network.loop.run_for(DECISION_TIMEOUT_S)
        for _ in range(100):
            assert network.get_isolations() == {"r0": lacking}
            network.loop.run_for(0.3)
        network.set_lacking(["r0"], set())
        assert network.get_isolations() == {}


@pytest.mark.parametrize("lacking", [{"replicas"}, {"ledger"}], ids=sorted)
@pytest.mark.parametrize("seed", range(10))
def test_flapping_outage_of_the_whole_service_isolates_no_router(lacking, seed):
    rng = random.Random(seed)
    with run_network() as network:
        for _ in range(20):
            for state in (lacking, set()):
                for name in network.routers:
                    network.loop.call_later(rng.uniform(0, 1.2), network.set_lacking, [name], state)
                network.loop.run_for(rng.uniform(1.2, 10))
        assert network.ever_isolated_names == set()


def test_router_returns_when_the_outage_spreads_to_the_whole_service():
    with run_network() as network:
        network.set_lacking(["r0"], {"replicas"})
        network.loop.run_for(10)
        network.set_lacking(["r1", "r2"], {"replicas"})
        network.loop.run_for(1)
        assert (network.get_isolations(), network.ever_isolated_names) == ({}, {"r0"})


@pytest.mark.parametrize("is_separated", [False, True])
def test_evidence_from_an_earlier_outage_does_not_isolate_a_flapping_router(is_separated):
    with run_network() as network:
        network.separated_names = {"r0"} if is_separated else set()
        network.set_lacking(["r0"], {"replicas"})
        network.loop.run_for(10)
        for _ in range(50):
            network.set_lacking(["r0"], set())
            network.loop.run_for(0.2)
            network.set_lacking(["r0"], {"replicas"})
            network.loop.run_for(1.4)
            assert network.get_isolations() == {}


@pytest.mark.parametrize(("router_count", "controller_count"), [(1, 3), (2, 0), (2, 2), (3, 3), (4, 1)])
def test_one_side_of_every_split_still_refuses_with_retry_after(router_count, controller_count):
    for sides in itertools.product([False, True], repeat=router_count + controller_count):
        with run_network(router_count, controller_count) as network:
            network.separated_names = set(itertools.compress(network.routers + network.controllers, sides))
            network.set_lacking(network.routers, DEPENDENCIES)
            network.loop.run_for(20)
            first_side = network.separated_names & set(network.routers)
            second_side = set(network.routers) - first_side
            expected = [first_side, second_side] if first_side and second_side else [set()]
            assert network.ever_isolated_names in expected


def test_last_running_router_is_not_isolated():
    with run_network() as network:
        network.stopped_names = {"r1", "r2", *network.controllers}
        network.set_lacking(["r0"], DEPENDENCIES)
        network.loop.run_for(20)
        assert network.ever_isolated_names == set()


def test_router_stays_isolated_from_the_end_of_a_split_until_its_links_return():
    with run_network() as network:
        network.separated_names = {"r0"}
        network.set_lacking(["r0"], {"replicas"})
        network.loop.run_for(10)
        network.separated_names = set()
        for _ in range(50):
            network.loop.run_for(0.1)
            assert network.get_isolations() == {"r0": {"replicas"}}
