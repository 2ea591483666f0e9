"""What servers and commands do, and refuse, when a store is unreachable or the list of shards is wrong."""

import copy

import pytest

from spotmesh.ledger import service as service_module
from spotmesh.ledger.ownership import read_shard
from spotmesh.protocol.ledger import Verdict
from tests.ledger.operator_model import BrokenPromiseError, simulate_operator
from tests.support.ledger_model import format_uuid7_for_shard, make_key, run_now


@pytest.fixture
def operator():
    with simulate_operator() as operator:
        yield operator


def run_steps(operator, steps):
    for step in steps.split(", "):
        operator.run_step(step)


def get_states(operator):
    service = operator.service
    return [service.get_status(f"{index}-0")["state"] for index in range(service.shard_count)]


def get_ownerships(operator):
    return [run_now(read_shard(store)).ownership for store in operator.service.stores[:2]]


def is_serving(operator):
    return not operator.client.send_traffic(operator.service.router)


def assert_recovery_is_refused(operator, shard_index, message, **options):
    service = operator.service
    service.stop_servers(list(service.servers))
    stores = [*service.stores, service.control_store]
    values = copy.deepcopy([store.values for store in stores])
    is_success, output = operator.recover(shard_index, **options)
    assert not is_success
    assert message in output
    assert [store.values for store in stores] == values


def test_store_of_a_shard_that_was_never_added_blocks_neither_a_reboot_nor_a_recovery(operator):
    run_steps(operator, "edit_list 2, stop_store 1, reboot site_failure, wait 5")
    assert is_serving(operator)
    assert operator.recover(0)[0]
    operator.run_step("wait 5")
    assert is_serving(operator)


@pytest.mark.parametrize("discards_checkpoint", [False, True])
def test_parent_that_may_have_lost_its_seal_names_the_unreachable_child(operator, discards_checkpoint):
    run_steps(operator, "back_up, list_shards 2, reshard, stop_store 1, restore 0 site_failure")
    message = "the store of ledger shard 1 is unavailable"
    assert_recovery_is_refused(operator, 0, message, discards_checkpoint=discards_checkpoint)


def test_parent_waits_for_an_unreachable_child_after_the_control_store_was_lost(operator):
    run_steps(operator, "back_up, list_shards 2, reshard, stop_store 1")
    operator.erase_control_store()
    run_steps(operator, "restore 0 site_failure, wait 5")
    assert "the store of ledger shard 1 is unavailable" in operator.service.get_status("0-0")["reason"]


def test_recovery_with_the_list_from_before_a_resharding_is_refused(operator):
    run_steps(operator, "back_up, list_shards 2, reshard, wait 2, restore 0")
    operator.service.shard_count = 1
    assert_recovery_is_refused(operator, 0, "shard 0 was last one of 2")


def test_lost_shards_keep_their_layout(operator):
    run_steps(operator, "list_shards 2, reshard, wait 2, erase 0, erase 1")
    assert "recover-ledger --shard 1" in operator.recover(0)[1]
    operator.run_step("recover 1")
    assert get_ownerships(operator) == [(0, 2), (1, 2)]
    assert is_serving(operator)


@pytest.mark.parametrize("step", ["erase 0, recover 0", "discard_log 0"])
def test_recovery_leaves_a_staged_shard_staged(operator, step):
    run_steps(operator, f"list_shards 2, {step}")
    assert get_ownerships(operator) == [(0, 1), None]
    assert is_serving(operator)


def test_recovery_of_one_shard_does_not_fence_another(operator):
    run_steps(operator, "list_shards 2, reshard, wait 2, back_up, restore 0")
    epoch = operator.service.get_status("1-0")["epoch"]
    operator.run_step("recover 0")
    assert operator.service.get_status("1-0")["epoch"] == epoch


def test_removed_shard_that_is_listed_again_halts_alone_and_is_added_without_a_loss():
    with simulate_operator(shard_count=2) as operator:
        run_steps(operator, "change_count 1, list_shards 2")
        assert get_states(operator) == ["active", "halted"]
        assert is_serving(operator)
        operator.client.forget_ids = lambda _: None
        run_steps(operator, "recover 1, reshard")
        assert get_ownerships(operator) == [(0, 2), (1, 2)]


@pytest.mark.parametrize(
    "step",
    [
        "reboot",
        pytest.param(
            "erase_control_store",
            marks=pytest.mark.xfail(
                reason="partitions-4: nothing shows which IDs the parent owns",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_router_that_starts_while_a_parents_store_is_down_uses_the_child(operator, step):
    run_steps(operator, f"list_shards 2, reshard, wait 2, stop_store 0, {step}, reboot, wait 10")
    request_ids = operator.client.create_ids()
    operator.client.commit_ids(operator.service.router.client, request_ids)
    expected = {item for item in request_ids if make_key(item).get_shard_index(2) == 1}
    assert operator.client.completed_ids.intersection(request_ids) == expected


def test_server_does_not_repeat_a_seal_after_both_stores_were_restored(operator):
    run_steps(operator, f"list_shards 2, back_up, reshard, wait {service_module.SEAL_REQUEST_TTL_S:.0f}")
    run_steps(operator, "erase 1, restore 0, recover 0, wait 3")
    assert get_ownerships(operator) == [(0, 1), None]
    assert is_serving(operator)


@pytest.mark.parametrize(
    "steps", ["list_shards 2", "list_shards 2, reshard", "list_shards 4, reshard, reboot"]
)
def test_server_closes_the_stores_of_other_shards_after_each_use(steps):
    with simulate_operator(store_kind="sqlite") as operator:
        run_steps(operator, f"{steps}, wait 1")
        stores = operator.service.stores[: operator.service.shard_count]
        assert [len(store.clients) for store in stores] == [1] * len(stores)


def test_running_server_creates_no_etcd_client_which_would_read_the_certificate_files(operator):
    run_steps(operator, "list_shards 2")
    clients = set(operator.service.stores[0].clients)
    run_steps(operator, "reshard, stop_store 1, start_stores, wait 6")
    assert len(clients) == 2
    assert operator.service.stores[0].clients == clients


@pytest.mark.parametrize("restarts_parent", [False, True])
@pytest.mark.parametrize(
    ("shard_count", "steps"),
    [(1, "list_shards 2, reshard, wait 2, change_count 1 without_control_store"), (3, "change_count 1")],
)
def test_advised_recovery_of_a_removed_shard_leaves_its_parent_serving(shard_count, steps, restarts_parent):
    with simulate_operator(shard_count) as operator:
        run_steps(operator, f"{steps}, wait 2, edit_list 2")
        operator.client.forget_ids = lambda _: None
        run_steps(
            operator, "restart_servers 0, restart_servers 1" if restarts_parent else "restart_servers 1"
        )
        discards_log = "--discard-log" in operator.service.get_status("1-0")["reason"]
        assert operator.recover(1, discards_log=discards_log)[0]
        operator.run_step("wait 1")
        assert get_states(operator)[0] == "active"
        run_steps(operator, "list_shards 2, reshard")
        assert get_ownerships(operator) == [(0, 2), (1, 2)]


class AllProcessesExcept:
    def __init__(self, excluded_process):
        self._excluded_process = excluded_process

    def __contains__(self, process):
        return process is not self._excluded_process


def restore_parent_and_control_store(operator):
    operator.restore_control_store()
    operator.restore(0)
    operator.service.run_for(0.3)
    assert operator.recover(0)[0]
    operator.client.forget_ids(1)


@pytest.mark.parametrize("stopped_name", ["0-0", "1-0"])
def test_child_that_restored_records_hid_halts_once_either_shard_reaches_its_store(operator, stopped_name):
    run_steps(operator, "back_up, list_shards 2, reshard, wait 2, stop_store 1")
    restore_parent_and_control_store(operator)
    operator.run_step("wait 5")
    operator.service.stop_servers([stopped_name])
    operator.service.stores[1].is_down = False  # It has not restarted.
    run_steps(operator, "wait 0, wait 5")
    assert run_now(read_shard(operator.service.stores[1])).head.is_halted
    running_name, expected_state = ("1-0", "halted") if stopped_name == "0-0" else ("0-0", "active")
    assert operator.service.get_status(running_name)["state"] == expected_state


def test_child_that_only_its_parent_cannot_reach_is_no_second_owner_after_a_restore(operator):
    run_steps(operator, "back_up, list_shards 2, reshard, wait 2")
    operator.wait(2)  # A later commit would write the child's record again.
    operator.service.stores[1].allowed_processes = [operator.service.servers["1-0"]]
    restore_parent_and_control_store(operator)
    run_steps(operator, "wait 5, wait 5")


@pytest.mark.xfail(
    reason="owners-4: neither shard can learn of the other", raises=BrokenPromiseError, strict=True
)
def test_child_that_is_cut_off_from_both_restored_stores_is_no_second_owner(operator):
    run_steps(operator, "back_up, list_shards 2, reshard, wait 2")
    operator.wait(2)
    service = operator.service
    service.stores[1].allowed_processes = [service.servers["1-0"]]
    for store in service.stores[0], service.control_store:
        store.allowed_processes = AllProcessesExcept(service.servers["1-0"])
    restore_parent_and_control_store(operator)
    run_steps(operator, "wait 5, wait 5")


def test_commit_that_moves_to_a_child_keeps_its_timeout(operator):
    run_steps(operator, "list_shards 2, interrupt_reshard")
    service, verdicts = operator.service, []
    client = service.router.client
    client._shards[0].handle_verdicts = lambda *_: None
    client.commit(make_key(format_uuid7_for_shard(service.loop.time(), 1, 2)), 1, verdicts.append)
    service.run_for(4)
    operator.pause_importers()
    assert (client._owners[1], verdicts) == (client._shards[1], [])
    service.run_for(3)
    assert verdicts == [Verdict.UNAVAILABLE]


def test_importing_shard_that_is_restored_to_a_removed_log_does_not_take_ids_from_its_parent():
    with simulate_operator(shard_count=2) as operator:
        run_steps(operator, "back_up, change_count 1, list_shards 2, recover 1, restore 1")
        operator.client.forget_ids = lambda _: None
        operator.run_step("recover 1")
        assert get_ownerships(operator) == [(0, 1), None]


def test_one_of_several_shards_resumes_after_its_store_was_full_for_long():
    with simulate_operator(shard_count=2) as operator:
        operator.service.stores[1].is_full = True
        operator.wait(30)
        operator.service.stores[1].is_full = False
        operator.run_step("wait 2")
        assert is_serving(operator)
