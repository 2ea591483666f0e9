"""A rolling restart stops the next server as soon as the last one is ready."""

import pytest

from spotmesh.protocol.ledger import Verdict
from tests.ledger.operator_model import simulate_operator
from tests.support.ledger_model import format_uuid7, make_key

POLL_INTERVAL_S = 0.01


def restart_until_ready(service, name):
    service.stop_servers([name])
    service.start_server(name)
    for _ in range(2000):
        service.run_for(POLL_INTERVAL_S)
        if service.get_status(name)["reason"] is None:
            return
    raise AssertionError(f"{name} is not ready: {service.get_status(name)}")


def test_standby_is_ready_only_once_it_would_take_over_without_a_fence():
    with simulate_operator(store_kind="sqlite", server_count=2) as operator:
        service = operator.service
        service.worker_count = 2  # One worker is down, so the workers are no evidence.
        for name in ("0-1", "0-0"):
            service.erase_shared_memory()  # Servers of 0.3.0 write none.
            restart_until_ready(service, name)
        service.run_for(15)
        verdicts = []
        service.router.client.commit(make_key(format_uuid7(service.loop.time())), 1, verdicts.append)
        service.run_for(1)
        assert verdicts == [Verdict.GRANTED]


def test_standby_is_ready_only_once_the_workers_have_linked():
    with simulate_operator(server_count=2) as operator:
        for name in ("0-1", "0-0") * 3:
            restart_until_ready(operator.service, name)
            assert operator.service.get_status(name)["worker_count"] == 1


@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("is_new", [False, True])
def test_servers_become_ready_without_any_router(shard_count, is_new):
    with simulate_operator(shard_count) as operator:
        service = operator.service
        service.router.kill()
        service.stop_servers(list(service.servers))
        for store in (*service.stores, service.control_store):
            store.replace_values({} if is_new else store.values)
        for index in range(shard_count):
            restart_until_ready(service, f"{index}-0")
