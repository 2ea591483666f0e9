import pytest

from spotmesh.protocol.slots import Offering
from spotmesh.sim.market.inventory import Inventory
from spotmesh.sim.market.model import TERMINATED_LISTING_S, RegionMarket
from tests.support.documents import load_test_scenario

SPOT = Offering("east", "a", "spot")


def create_inventory(directory, **options):
    changes = {f"clouds.aws.{name}": value for name, value in options.items()}
    model = RegionMarket(
        load_test_scenario(directory, changes | {"regions.east.zones.a.spot_capacity": 1}), "east"
    )
    model.start(0)
    return model, Inventory(model)


def list_states(descriptions):
    names = ("provisioning", "stopped", "terminated", "refused")
    return sorted(
        " ".join(x for x in names if getattr(item, f"is_{x}")) or "running" for item in descriptions
    )


@pytest.mark.parametrize(
    ("stops_machines", "state"), [(False, "terminated refused"), (True, "stopped refused")]
)
def test_launch_without_capacity_is_accepted_and_refused_later(tmp_path, stops_machines, state):
    model, inventory = create_inventory(tmp_path, refusal_delay_s=100, stops_machines=stops_machines)
    first, second = (inventory.launch_machine(1, token, SPOT, {}, "") for token in ("first", "second"))
    assert first.is_provisioning and second.is_provisioning
    assert list_states(inventory.list_machines(100)) == ["provisioning", "running"]
    assert list_states(inventory.get_machine(101, second.machine_id)) == [state]
    assert list_states(inventory.list_machines(101)) == ["running", state][: 1 + stops_machines]
    inventory.terminate_machine(102, first.machine_id)
    assert list_states([inventory.launch_machine(103, "second", SPOT, {}, "")]) == [state]
    assert len(model.machines) == 1


@pytest.mark.parametrize("lists_terminated_machines", [False, True])
def test_stopped_machine_frees_its_capacity_and_is_listed_until_it_is_deleted(
    tmp_path, lists_terminated_machines
):
    model, inventory = create_inventory(
        tmp_path, stops_machines=True, lists_terminated_machines=lists_terminated_machines
    )
    machine_id = inventory.launch_machine(1, "first", SPOT, {}, "").machine_id
    model.end_machine(2, machine_id, "reclaim")
    later = 2 * TERMINATED_LISTING_S
    assert list_states(inventory.list_machines(later)) == ["stopped"]
    inventory.terminate_machine(later, machine_id)
    inventory.terminate_machine(later, inventory.launch_machine(later, "second", SPOT, {}, "").machine_id)
    assert list_states(inventory.list_machines(later)) == ["terminated"] * lists_terminated_machines
    assert list_states(inventory.get_machine(later, machine_id)) == ["terminated"]
