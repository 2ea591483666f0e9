"""What runs on a Compute Engine instance: its startup script's command, and its agent's metadata calls."""

import asyncio
import shlex
import sys

import pytest
from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import LaunchRequest, ReclaimForecast
from spotmesh.providers.gce import bootstrap, discover_local_machine
from spotmesh.runtime.credentials import load_credentials
from tests.support.documents import CLUSTER_TOKEN
from tests.support.ec2 import serve_on_loopback
from tests.support.gce.project import ZONE
from tests.support.gce.server import answer_metadata_request, run_gce_server
from tests.support.market import wait_until
from tests.support.replica_secrets import read_replica_secrets


@pytest.fixture
async def gce(tmp_path, monkeypatch):
    """Has one instance, which was launched with a notice of 120 s."""
    monkeypatch.setattr("spotmesh.providers.gce.machine.POLL_INTERVAL_S", 0.005)
    monkeypatch.setattr("spotmesh.providers.gce.machine.CALL_TIMEOUT_S", 60)

    async def handle_request(request):
        server.request_count += 1
        if server.failure_count:
            server.failure_count -= 1
            return web.Response(status=503)
        return answer_metadata_request(server.instance, request, "127.0.0.5", server.token)

    async with run_gce_server(tmp_path) as server, serve_on_loopback(handle_request) as address:
        server.request_count = server.failure_count = 0
        provider = server.create_provider(changes={"regions.east.notice_s": 120}, metadata_address=address)
        request = LaunchRequest(
            "1a", Offering("east", ZONE, "spot", "large"), "Release_7.", 0, False, "c0ffee"
        )
        server.identity = (await provider.launch_machine(request)).identity
        server.config = server.load_config(metadata_address=address)
        [server.instance] = server.compute.inserted_instances
        yield server


async def test_agent_discovers_the_identity_of_the_launch_despite_errors(gce):
    gce.failure_count = 2
    machine = await discover_local_machine(gce.config, "east")
    assert (machine.identity, machine.address) == (gce.identity, "127.0.0.5:7100")


async def test_instance_that_no_controller_created_is_rejected(gce):
    gce.instance.body["metadata"]["items"] = []
    with pytest.raises(ConfigError, match="no attribute spotmesh-slot"):
        await discover_local_machine(gce.config, "east")


async def test_maintenance_is_a_forecast_and_a_preemption_has_the_notice_of_the_launch(gce):
    machine = await discover_local_machine(gce.config, "east")
    assert isinstance(machine, ReclaimForecast) and not machine.is_reclaim_likely
    notice = asyncio.create_task(machine.wait_for_notice())
    gce.failure_count = 3
    gce.instance.metadata_items["maintenance-event"] = "TERMINATE_ON_HOST_MAINTENANCE"
    await wait_until(lambda: machine.is_reclaim_likely)
    assert not notice.done()
    gce.instance.metadata_items["preempted"] = "TRUE"
    assert gce.config.regions["east"].notice_s < await notice < 120


def read_bootstrap_command(gce, directory):
    [line] = [x for x in gce.instance.attributes["startup-script"].splitlines() if x.startswith("ExecStart=")]
    return [*shlex.split(line)[2:], f"--directory={directory}"]


async def test_startup_script_starts_an_agent_with_secrets_from_secret_manager(gce, tmp_path, monkeypatch):
    gce.store_secrets(read_replica_secrets(gce.config))
    assert "\nEnvironment=SPOTMESH_SLOT_CREDENTIAL=c0ffee\n" in gce.instance.attributes["startup-script"]
    commands = []
    monkeypatch.setattr(sys, "argv", read_bootstrap_command(gce, tmp_path / "run"))
    monkeypatch.setattr("os.execv", lambda _, command: commands.append(command))
    assert sys.argv[0] == bootstrap.__name__
    await asyncio.to_thread(bootstrap.main)
    assert commands[0][3:] == ["agent", "--config", str(tmp_path / "run/agent.json"), "--region", "east"]
    security = load_config(tmp_path / "run/agent.json").security
    assert load_credentials(security).cluster_token.decode() == CLUSTER_TOKEN


async def test_boot_names_a_missing_secret_and_imports_no_sdk(gce, tmp_path):
    gce.store_secrets(read_replica_secrets(gce.config))
    del gce.project.secrets["chat-replica-key"]
    arguments = ["-X", "importtime", "-m", *read_bootstrap_command(gce, tmp_path / "run")]
    process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stderr=asyncio.subprocess.PIPE)
    output = (await process.communicate())[1].decode()
    assert process.returncode == 1 and "chat-replica-key/versions/latest does not exist" in output
    assert "gce.machine" in output and "google.auth" not in output and "aiohttp" not in output
