from spotmesh.sim.cluster.disks import replace_disk, save_disk
from spotmesh.sim.cluster.selection import order_targets

NAMES = [f"machine-{index}" for index in range(50)]


def test_leader_is_first_and_processes_under_another_fault_are_last():
    order = order_targets(NAMES, "1/0", leader="machine-7", last_names={"machine-3"})
    assert (order[0], order[-1]) == ("machine-7", "machine-3")


def test_hosts_with_slightly_different_views_agree_on_the_order():
    order = order_targets(NAMES, "1/0")
    assert order_targets(reversed(NAMES[1:]), "1/0") == [name for name in order if name != NAMES[0]]
    assert order_targets(NAMES, "2/0") != order


def test_disk_is_kept_restored_or_emptied(tmp_path):
    directory = tmp_path / "member"
    directory.mkdir()
    (directory / "early").touch()
    save_disk(directory)
    (directory / "late").touch()
    for disk, expected_names in (("keep", ["early", "late"]), ("old", ["early"]), ("empty", [])):
        replace_disk(directory, disk)
        assert sorted(path.name for path in directory.glob("*")) == expected_names
