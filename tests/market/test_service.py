import asyncio
import json
import os
import signal
import subprocess
import sys

import aiohttp
import psutil
import pytest

from spotmesh.config.base import ConfigError
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import LaunchRequest, UnknownOutcomeError
from spotmesh.providers.market import MarketMachine, create_cloud_provider, discover_local_machine
from spotmesh.providers.market.client import MarketProvider
from spotmesh.runtime.credentials import Credentials
from tests.support.documents import CLUSTER_TOKEN, load_test_config
from tests.support.etcd import reserve_address
from tests.support.market import run_market, wait_until

SPOT = Offering("east", "a", "spot")
RECLAIM = {"at_s": 0, "type": "reclaim", "targets": ["all"], "fraction": 1, "over_s": 0, "for_s": 100}


async def launch_local_machine(market, power_off=lambda: None):
    identity = (await market.create_provider().launch_machine(LaunchRequest("slot-1", SPOT, "1"))).identity
    return MarketMachine(market.address, identity, "127.0.0.1:0", market.credentials, power_off)


async def call_market(market, method, path, **options):
    headers = {"Authorization": f"Bearer {CLUSTER_TOKEN}"}
    async with aiohttp.request(method, f"http://{market.address}{path}", headers=headers, **options) as reply:
        return reply.status, await reply.json()


@pytest.mark.parametrize("has_tls", [False, True])
async def test_machine_reads_its_notice_during_an_api_outage(tmp_path, monkeypatch, has_tls):
    monkeypatch.setattr("spotmesh.sim.market.handlers.NOTICE_POLL_S", 0.02)
    outage = {"at_s": 0, "type": "api_outage", "targets": ["all"], "for_s": 100, "mode": "error"}
    async with run_market(tmp_path, {"events": [outage, RECLAIM]}, has_tls=has_tls) as market:
        notice = asyncio.create_task((await launch_local_machine(market)).wait_for_notice())
        await asyncio.sleep(0.1)
        assert not notice.done()
        market.start_events()
        assert 0 < await notice <= 30
        assert [event["sellable_count"] for event in market.read_audit_events("supply")] == [205, 204, 0]


async def test_audit_log_records_launch_notice_and_kill_of_a_reclaimed_machine(tmp_path):
    async with run_market(tmp_path, {"events": [RECLAIM | {"notice_s": 0.1}]}) as market:
        machine_id = (await launch_local_machine(market)).identity.machine_id
        market.start_events()
        await wait_until(lambda: not market.load_times_s)
    expected = {
        "machine_id": machine_id,
        "slot_id": "slot-1",
        "zone": "a",
        "capacity_type": "spot",
        "pid": 1001,
    }
    for name in ("launch", "notice", "terminate"):
        [event] = market.read_audit_events(name)
        assert expected.items() <= event.items()
    assert event["cause"] == "reclaim"


async def test_only_machines_launched_before_time_zero_skip_the_load(tmp_path):
    async with run_market(tmp_path) as market:
        provider = market.create_provider()
        await provider.launch_machine(LaunchRequest("early", SPOT, "1"))
        market.start_events()
        await provider.launch_machine(LaunchRequest("late", SPOT, "1"))
        assert list(market.load_times_s.values()) == [0, 100]


async def test_machine_terminates_itself(tmp_path):
    async with run_market(tmp_path) as market:
        await (await launch_local_machine(market)).terminate()
        assert not market.load_times_s
        assert market.read_audit_events("terminate")[0]["cause"] == "shutdown"


async def test_machine_powers_off_when_the_market_is_unreachable():
    powered_off = asyncio.Event()
    identity = MachineIdentity("slot-1", "machine-1", SPOT, "1")
    await MarketMachine(reserve_address(), identity, "", Credentials(b"token"), powered_off.set).terminate()
    assert powered_off.is_set()


@pytest.mark.parametrize("start_error", [None, BlockingIOError()], ids=["exited", "never started"])
async def test_machine_without_a_process_is_terminated(tmp_path, start_error):
    async with run_market(tmp_path) as market:
        market.start_error = start_error
        await launch_local_machine(market)
        market.load_times_s.clear()
        await wait_until(lambda: market.read_audit_events("terminate"))
        assert market.read_audit_events("terminate")[0]["cause"] == "exit"


async def test_stopping_the_market_stops_its_machines(tmp_path):
    async with run_market(tmp_path) as market:
        await launch_local_machine(market)
        assert market.load_times_s
    assert not market.load_times_s


async def test_lost_reply_keeps_the_caller_waiting_while_the_machine_runs(tmp_path):
    async with run_market(tmp_path, {"clouds.aws.lost_reply_rate": 1}) as market:
        with pytest.raises(UnknownOutcomeError, match="timeout"):
            await market.create_provider(timeout_s=1).launch_machine(LaunchRequest("slot-1", SPOT, "1"))
        await wait_until(lambda: market.load_times_s)
        assert market.read_audit_events("call")[0]["is_reply_lost"]


async def test_unfiltered_listing_is_paged_and_shows_machines_that_the_caller_cannot_terminate(tmp_path):
    async with run_market(tmp_path) as market:
        _, page = await call_market(market, "GET", "/v1/machines")
        assert len(page["machines"]) == 50
        assert page["next_page_token"]
        status, reply = await call_market(market, "POST", f"/v1/machines/{page['next_page_token']}/terminate")
        assert (status, reply["code"]) == (400, "invalid_parameter")


@pytest.mark.parametrize("body", [b"", b"[]", b'{"token": "\xff"}', json.dumps({"token": "x" * 65}).encode()])
async def test_malformed_launch_is_rejected(tmp_path, body):
    async with run_market(tmp_path) as market:
        status, reply = await call_market(market, "POST", "/v1/machines", data=body)
        assert (status, reply["code"], market.load_times_s) == (400, "invalid_parameter", {})


async def test_wrong_cluster_token_launches_nothing(tmp_path):
    async with run_market(tmp_path) as market:
        market.providers.append(MarketProvider(market.address, "chat", Credentials(b"wrong")))
        with pytest.raises(UnknownOutcomeError, match="unauthorized"):
            await market.providers[0].launch_machine(LaunchRequest("slot-1", SPOT, "1"))
        assert not market.load_times_s


async def test_agent_started_by_hand_gets_an_explanation(tmp_path):
    with pytest.raises(ConfigError, match="the market starts the agents"):
        await discover_local_machine(load_test_config(tmp_path), "east")


def test_replica_imports_no_heavy_module():
    code = "import sys, spotmesh.providers.market, spotmesh.sim.scenario; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"aiohttp", "numpy", "yaml", "boto3"} & set(modules)


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
async def test_market_command_runs_real_replicas_that_end_with_it(tmp_path, signal_number):
    config = load_test_config(tmp_path, {"regions.east.provider_options.address": reserve_address()})
    provider, audit_file = create_cloud_provider(config, "east"), tmp_path / "markets" / "east.jsonl"
    command = [sys.executable, "-m", "spotmesh", "market", "--config", "service.json", "--run-dir", "."]
    with subprocess.Popen(command, cwd=tmp_path) as market:
        try:
            await wait_until(lambda: audit_file.exists() and audit_file.read_text())
            for slot_id in ("kept", "terminated"):
                machine = await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
            events = map(json.loads, audit_file.read_text().splitlines())
            kept, terminated = (psutil.Process(item["pid"]) for item in events if item["event"] == "launch")
            await wait_until(lambda: len(list(tmp_path.glob("engines/*"))) == 2)
            await provider.terminate_machine(machine.identity.machine_id)
            await wait_until(lambda: not is_alive(terminated))
            assert is_alive(kept)
        finally:
            os.kill(market.pid, signal_number)
            await provider.close()
    await wait_until(lambda: not is_alive(kept))
