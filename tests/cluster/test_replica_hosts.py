import asyncio
import contextlib
import math

import pytest

from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.runtime.credentials import Credentials
from spotmesh.runtime.link import accept_links
from spotmesh.sim.cluster.replica_hosts import HostPool, follow_market
from tests.support.data_plane import wait_until

CREDENTIALS = Credentials(b"t" * 32)


class RecordingHost:
    def __init__(self):
        self.load_times_s = {}
        self.exited_ids = set()

    def start_machine(self, identity, load_time_s, slot_credential):
        self.load_times_s[identity.machine_id] = load_time_s
        return 1

    def stop_machine(self, machine_id):
        del self.load_times_s[machine_id]

    def has_machine_exited(self, machine_id):
        return machine_id in self.exited_ids


def start_machine(pool, machine_id):
    offering = Offering("east", "a", "spot")
    identity = MachineIdentity(machine_id=machine_id, slot_id="slot", offering=offering, revision="1")
    return pool.start_machine(identity, math.inf, "credential")


@pytest.fixture
async def hosts():
    local, remote = RecordingHost(), RecordingHost()
    pool = HostPool(local)
    with contextlib.closing(await accept_links("127.0.0.1:0", CREDENTIALS, pool.create_link)) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        follower = asyncio.create_task(follow_market(address, CREDENTIALS, remote))
        await pool.wait_for_hosts(1)
        yield pool, local, remote, follower
        follower.cancel()
        await asyncio.wait([follower])


async def test_machines_go_to_the_host_with_the_fewest_and_their_exits_return(hosts):
    pool, local, remote, _ = hosts
    assert [start_machine(pool, name) for name in "abcd"] == [1, None, 1, None]
    pool.stop_machine("b")
    start_machine(pool, "e")
    await wait_until(lambda: remote.load_times_s == {"d": math.inf, "e": math.inf})
    assert list(local.load_times_s) == ["a", "c"]
    remote.exited_ids.add("d")
    await wait_until(lambda: pool.has_machine_exited("d"))
    assert not pool.has_machine_exited("e")


async def test_host_that_leaves_takes_its_machines_and_gets_no_more(hosts):
    pool, local, remote, follower = hosts
    for name in "abc":
        start_machine(pool, name)
    await wait_until(lambda: remote.load_times_s)
    follower.cancel()
    await wait_until(lambda: pool.has_machine_exited("b"))
    start_machine(pool, "d")
    assert (list(local.load_times_s), remote.load_times_s) == (["a", "c", "d"], {})
