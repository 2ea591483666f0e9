import pytest

from spotmesh.sim.network.topology import Endpoint, Listener, Partition, Topology

CONTROLLER = Endpoint("controller", "controller-1", "us")
OTHER_CONTROLLER = Endpoint("controller", "controller-2", "eu")
STORE = Endpoint("store", "store-1", "us")
MARKET = Endpoint("market", "market-eu", "eu")


@pytest.mark.parametrize(
    ("partition", "expected_cuts"),
    [
        (Partition(names=frozenset({"controller-1"})), {STORE, MARKET, OTHER_CONTROLLER}),
        (Partition(names=frozenset({"controller-1"}), peer_role="store"), {STORE}),
        (Partition(names=frozenset({"controller-1", "controller-2"})), {STORE, MARKET}),
        (Partition(regions=frozenset({"us"})), {MARKET, OTHER_CONTROLLER}),
        (Partition(regions=frozenset({"us"}), peer_role="store"), {STORE}),
        (Partition(regions=frozenset({"us"}), peer_regions=frozenset({"eu"})), {MARKET, OTHER_CONTROLLER}),
        (Partition(regions=frozenset({"us"}), peer_regions=frozenset({"asia"})), set()),
    ],
)
def test_partition_cuts_both_directions_to_exactly_its_peers(partition, expected_cuts):
    others = (STORE, MARKET, OTHER_CONTROLLER)
    assert {other for other in others if partition.is_cut(CONTROLLER, other)} == expected_cuts
    assert {other for other in others if partition.is_cut(other, CONTROLLER)} == expected_cuts


def test_one_way_partition_cuts_only_what_its_targets_send():
    partition = Partition(names=frozenset({"controller-1"}), is_one_way=True)
    assert partition.is_cut(CONTROLLER, STORE)
    assert not partition.is_cut(STORE, CONTROLLER)


def test_replica_is_named_by_its_address_within_its_regions_ports():
    listener = Listener(Endpoint("replica", "", "eu"), "127.0.0.1", 11000, 10)
    topology = Topology(listeners=[listener], geographies={}, round_trips_s={}, has_partitions=False)
    assert topology.find_endpoint("127.0.0.1", 11009) == Endpoint("replica", "127.0.0.1:11009", "eu")
    assert topology.find_endpoint("127.0.0.1", 11010) is None
    assert topology.find_endpoint("127.0.0.2", 11009) is None
    assert not topology.is_emulated
