"""Runs on the stores that 0.4.0 left while a shard was being added. See create_shard_fixtures.py."""

import contextlib
import lzma

import msgspec
import pytest

from tests.ledger.operator_model import Completion, Operator
from tests.ledger.simulated_service import simulate_service
from tests.upgrade.create_shard_fixtures import Stage, get_fixture_path

STAGES = msgspec.msgpack.decode(
    lzma.decompress(get_fixture_path("0.4.0").read_bytes()), type=dict[str, Stage]
)


@contextlib.contextmanager
def open_stage(stage):
    with simulate_service() as service:
        service.run_for(stage.time_s - service.loop.time())
        service.control_store.values = dict(stage.control_values)
        for store, values in zip(service.stores, stage.shard_values, strict=False):
            store.values = dict(values)
        operator = Operator(service, shard_count=2)
        operator.client.request_ids += stage.completed_ids
        operator.client.completed_ids.update(stage.completed_ids)
        operator.client.completions |= dict.fromkeys(stage.completed_ids, Completion(0, stage.time_s))
        yield operator


@pytest.mark.parametrize("name", ["staged", "importing", "sealed", "resharded"])
def test_change_finishes_without_a_recovery_and_forgets_no_id(name):
    with open_stage(STAGES[name]) as operator:
        assert not operator.client.send_traffic(operator.service.router)
        assert operator.reshard()[0]
        operator.run_step("wait 1")
        assert not operator.client.send_traffic(operator.service.router)
        assert [operator.service.get_status(server)["shard_count"] for server in ("0-0", "1-0")] == [2, 2]


@pytest.mark.parametrize("recovered_index", [0, 1])
@pytest.mark.parametrize("name", ["restored parent", "recovered child"])
def test_two_owners_halt_and_one_recovery_repairs_both(name, recovered_index):
    with open_stage(STAGES[name]) as operator:
        service = operator.service
        assert [service.get_status(server)["state"] for server in ("0-0", "1-0")] == ["halted"] * 2
        operator.client.forget_ids(0)
        operator.run_step(f"recover {recovered_index}")
        assert not operator.client.send_traffic(service.router)
