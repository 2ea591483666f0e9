import asyncio
import contextlib
import re
import subprocess
import sys

import pytest
from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config
from spotmesh.protocol.slots import Offering
from spotmesh.providers.azure import bootstrap, discover_local_machine
from spotmesh.providers.azure.self_deletion import delete_local_machine
from spotmesh.providers.base import LaunchRequest
from spotmesh.runtime.credentials import load_credentials
from tests.support.azure import account
from tests.support.azure.fake import load_azure_config
from tests.support.documents import CLUSTER_TOKEN
from tests.support.ec2 import serve_on_loopback
from tests.support.market import wait_until
from tests.support.replica_secrets import read_replica_secrets

OFFERING = Offering("east", "2", "spot", "large")


@contextlib.asynccontextmanager
async def run_vm(azure, offering=OFFERING):
    """Launch a machine, which is then `azure.vm`, and serve its metadata."""

    async def handle_request(request):
        azure.metadata_request_count += 1
        if azure.metadata_statuses:
            return web.Response(status=azure.metadata_statuses.pop())
        return await azure.handle_metadata_request(azure.vm, request)

    azure.metadata_request_count, azure.metadata_statuses = 0, []
    async with serve_on_loopback(handle_request) as azure.metadata_address:
        azure.directory /= "vm"
        azure.config = load_azure_config(
            azure.directory,
            azure.address,
            metadata_address=azure.metadata_address,
            python_executable=sys.executable,
        )
        azure.identity = (
            await azure.create_provider().launch_machine(LaunchRequest("5107", offering, "r2"))
        ).identity
        [azure.vm] = azure.vms.values()
        azure.complete_operations()
        yield azure


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr("spotmesh.providers.azure.machine.POLL_INTERVAL_S", 0.005)
    monkeypatch.setattr("spotmesh.providers.boot_http.RETRY_DELAYS_S", (0.0, 0.0, 0.0))


@pytest.fixture
async def guest(azure):
    async with run_vm(azure):
        yield azure


async def wait_for_polls(guest):
    expected_count = guest.metadata_request_count + len(guest.metadata_statuses) + 3
    await wait_until(lambda: guest.metadata_request_count >= expected_count)


def get_unit_command(vm, key):
    return re.search(rf"^{key}=(.*)", vm.custom_data, re.MULTILINE)[1].split()


def store_secrets(guest):
    secrets = read_replica_secrets(guest.config)
    guest.secrets = {name.replace(".", "-"): value for name, value in secrets.items()}


@pytest.mark.parametrize(
    "offering", [OFFERING, Offering("east", "regional", "on-demand", "", account.RESERVATION_ID)]
)
async def test_agent_has_the_identity_that_controllers_list(azure, offering):
    async with run_vm(azure, offering):
        azure.metadata_statuses = [404, 410]
        machine = await discover_local_machine(azure.config, "east")
    assert machine.identity == azure.identity and machine.identity.offering == offering
    assert machine.address == "127.0.0.1:7100"


@pytest.mark.parametrize("lacks_preview_events", [False, True])
async def test_notice_outlasts_errors_and_ignores_other_events(guest, lacks_preview_events):
    guest.behavior.lacks_preview_events = lacks_preview_events
    machine = await discover_local_machine(guest.config, "east")
    guest.metadata_statuses = [500, 429, 200]
    guest.vm.add_event("Preempt", 30, "neighbor")
    guest.vm.add_event("Freeze", 900)
    guest.vm.add_event("SpotRebalanceRecommendation", 0)
    notice = asyncio.create_task(machine.wait_for_notice())
    await wait_for_polls(guest)
    assert not notice.done() and machine.is_reclaim_likely != lacks_preview_events
    guest.vm.add_event("Preempt", 1000)
    assert await notice == 30


@pytest.mark.parametrize(("event_type", "notice_s"), [("Preempt", 0), ("Redeploy", 500), ("Reboot", 800)])
async def test_notice_has_the_time_until_the_event(guest, event_type, notice_s):
    guest.vm.add_event(event_type, notice_s)
    machine = await discover_local_machine(guest.config, "east")
    assert notice_s / 2 <= await machine.wait_for_notice() <= notice_s


async def test_unit_starts_an_agent_with_secrets_from_the_vault(guest, tmp_path, monkeypatch):
    store_secrets(guest)
    guest.metadata_statuses, commands = [400], []
    _, _, module, *arguments = get_unit_command(guest.vm, "ExecStart")
    assert module == bootstrap.__name__
    monkeypatch.setattr(sys, "argv", [module, *arguments, f"--directory={tmp_path / 'run'}"])
    monkeypatch.setattr("os.execv", lambda _, command: commands.append(command))
    await asyncio.to_thread(bootstrap.main)
    config_file = tmp_path / "run" / "agent.json"
    assert [command[3:] for command in commands] == [
        ["agent", "--config", str(config_file), "--region", "east"]
    ]
    assert load_credentials(load_config(config_file).security).cluster_token.decode() == CLUSTER_TOKEN


async def test_missing_secret_is_named(guest):
    store_secrets(guest)
    del guest.secrets["replica-key"]
    arguments = guest.metadata_address, account.IDENTITY_ID, f"http://{guest.address}"
    with pytest.raises(ConfigError, match="secrets/replica-key does not exist"):
        await asyncio.to_thread(bootstrap.fetch_secrets, *arguments)


async def test_unit_deletes_the_machine_after_the_agents_exit_without_an_sdk(guest):
    python, *arguments = get_unit_command(guest.vm, "ExecStopPost")
    command = [python, "-X", "importtime", *arguments]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, check=True)
    guest.complete_operations()
    assert guest.list_resources() == []
    assert "spotmesh.providers.azure.machine" in result.stderr
    assert not re.search(r"\| +(azure|aiohttp)\b", result.stderr)


async def test_deletion_is_repeated_until_azure_accepts_it(guest):
    def apply_next_fault(_):
        guest.errors, guest.behavior.has_stale_reads, guest.metadata_statuses = faults.pop()

    faults = [
        ({}, False, []),
        ({}, True, []),
        ({}, False, [500] * 4),
        ({"DELETE": (403, "Denied")}, False, []),
    ]
    apply_next_fault(0)
    guest.vm.created_at += 1000
    arguments = guest.metadata_address, account.IDENTITY_ID, f"http://{guest.address}", apply_next_fault
    await asyncio.to_thread(delete_local_machine, *arguments)
    assert faults == [] and guest.vm.state == "Deleting"


@pytest.mark.external
async def test_systemd_accepts_the_unit(guest, tmp_path):
    unit_file = tmp_path / "spotmesh-agent.service"
    unit_file.write_text(re.search(r"\[Unit\].*(?=^END)", guest.vm.custom_data, re.DOTALL | re.MULTILINE)[0])
    result = subprocess.run(["systemd-analyze", "verify", unit_file], capture_output=True, text=True)
    assert result.returncode == 0 and unit_file.name not in result.stderr
