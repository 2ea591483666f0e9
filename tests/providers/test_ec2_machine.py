import asyncio
import base64
import gzip
import json
import stat
import subprocess
import sys
import uuid
from datetime import UTC, datetime, timedelta

import boto3
import msgspec
import pytest
from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config
from spotmesh.protocol.control import MachineIdentity
from spotmesh.protocol.slots import Offering
from spotmesh.providers.agent_files import REQUIRED_SECRETS, write_agent_files
from spotmesh.providers.base import ReclaimForecast
from spotmesh.providers.ec2 import bootstrap, discover_local_machine
from spotmesh.providers.ec2.options import read_options
from spotmesh.providers.ec2.user_data import create_user_data
from spotmesh.runtime.credentials import load_credentials
from tests.support.documents import CLUSTER_TOKEN
from tests.support.ec2 import ZONE, load_ec2_config, serve_on_loopback
from tests.support.market import wait_until


class MetadataStub:
    def __init__(self):
        self.token = "first"
        self.request_count = 0
        self.failure_status = None
        self.items = {
            "instance-id": "i-1",
            "instance-life-cycle": "spot",
            "local-ipv4": "127.0.0.5",
            "placement/availability-zone": ZONE,
            "tags/instance/spotmesh-slot": "slot-1",
            "tags/instance/spotmesh-revision": "r2",
        }

    async def handle_request(self, request):
        self.request_count += 1
        if self.failure_status:
            return web.Response(status=self.failure_status)
        if request.method == "PUT" and "X-aws-ec2-metadata-token-ttl-seconds" in request.headers:
            return web.Response(text=self.token)
        if request.headers.get("X-aws-ec2-metadata-token") != self.token:
            return web.Response(status=401)
        tag_names = [key.removeprefix("tags/instance/") for key in self.items if key.startswith("tags/")]
        items = self.items | {"tags/instance": "\n".join(tag_names)}
        value = items.get(request.path.removeprefix("/latest/meta-data/"))
        return web.Response(status=200 if value else 404, text=value)

    async def wait_for_requests(self):
        expected_count = self.request_count + 3
        await wait_until(lambda: self.request_count >= expected_count)


@pytest.fixture
async def metadata(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.providers.ec2.machine.POLL_INTERVAL_S", 0.005)
    stub = MetadataStub()
    async with serve_on_loopback(stub.handle_request) as address:
        stub.config = load_ec2_config(tmp_path, metadata_address=address)
        yield stub


async def test_identity_and_address_come_from_imdsv2(metadata):
    machine = await discover_local_machine(metadata.config, "east")
    assert machine.identity == MachineIdentity("slot-1", "i-1", Offering("east", ZONE, "spot"), "r2")
    assert machine.address == "127.0.0.5:7100"


async def test_machine_type_and_reservation_come_from_tags(metadata):
    metadata.items["instance-life-cycle"] = "capacity-block"
    metadata.items["tags/instance/spotmesh-machine-type"] = "large"
    metadata.items["tags/instance/spotmesh-reservation"] = "cr-1"
    machine = await discover_local_machine(metadata.config, "east")
    assert machine.identity.offering == Offering("east", ZONE, "on-demand", "large", "cr-1")


async def test_missing_slot_tag_is_named(metadata):
    del metadata.items["tags/instance/spotmesh-slot"]
    with pytest.raises(ConfigError, match="tags/instance/spotmesh-slot"):
        await discover_local_machine(metadata.config, "east")


async def test_notice_arrives_after_errors_a_malformed_document_and_an_expired_token(metadata):
    machine = await discover_local_machine(metadata.config, "east")
    notice = asyncio.create_task(machine.wait_for_notice())
    await metadata.wait_for_requests()
    metadata.failure_status = 500
    await metadata.wait_for_requests()
    metadata.failure_status, metadata.token, metadata.items["spot/instance-action"] = None, "second", "{"
    await metadata.wait_for_requests()
    assert not notice.done()
    deadline = (datetime.now(UTC) + timedelta(seconds=100)).strftime("%Y-%m-%dT%H:%M:%SZ")
    metadata.items["spot/instance-action"] = json.dumps({"action": "terminate", "time": deadline})
    assert 60 < await notice <= 100


async def test_rebalance_recommendation_marks_the_machine_and_is_no_notice(metadata):
    machine = await discover_local_machine(metadata.config, "east")
    notice = asyncio.create_task(machine.wait_for_notice())
    await metadata.wait_for_requests()
    assert isinstance(machine, ReclaimForecast) and not machine.is_reclaim_likely
    metadata.items["events/recommendations/rebalance"] = json.dumps({"noticeTime": "2027-01-08T08:22:00Z"})
    await wait_until(lambda: machine.is_reclaim_likely)
    assert not notice.done()
    notice.cancel()


def run_user_data(directory, options, systemd_exit_code):
    """Run the script with a PATH that has only stand-ins, and return each one's arguments and input."""
    for name, exit_code in ("install", 0), ("systemctl", systemd_exit_code), ("poweroff", 0):
        script = f'#!/bin/sh\n{{ printf "%s\\n" "$@"; /bin/cat; }} > "$0.calls"\nexit {exit_code}\n'
        (directory / name).write_text(script)
        (directory / name).chmod(0o755)
    subprocess.run(
        ["/bin/sh", "-c", create_user_data("east", options, "c0ffee")],
        env={"PATH": str(directory)},
        stdin=subprocess.DEVNULL,
        check=True,
    )
    return {path.stem: path.read_text().split() for path in directory.glob("*.calls")}


def test_user_data_powers_off_if_the_agent_cannot_be_started(tmp_path):
    assert "poweroff" in run_user_data(tmp_path, read_options(load_ec2_config(tmp_path), "east"), 1)


def test_agents_unit_refuses_a_restart_which_would_end_the_machine(tmp_path):
    calls = run_user_data(tmp_path, read_options(load_ec2_config(tmp_path), "east"), 0)
    assert "RefuseManualStop=yes" in calls["install"][: calls["install"].index("[Service]")]


@pytest.mark.external
def test_systemd_accepts_the_agents_unit(tmp_path):
    options = read_options(load_ec2_config(tmp_path, python_executable="/bin/true"), "east")
    run_user_data(tmp_path, options, 0)
    unit_file = tmp_path / "spotmesh-agent.service"
    unit_file.write_text("[Unit]" + (tmp_path / "install.calls").read_text().partition("[Unit]")[2])
    result = subprocess.run(["systemd-analyze", "verify", unit_file], capture_output=True, text=True)
    assert result.returncode == 0 and unit_file.name not in result.stderr


def store_parameters(moto_url, directory, omitted_name=None):
    parameter_path = f"/spotmesh/{uuid.uuid4().hex}"
    config = load_ec2_config(directory, ssm_endpoint_url=moto_url, parameter_path=parameter_path)
    values = {name: (directory / name).read_text() for name in ("ca.crt", "replica.crt", "replica.key")}
    values["cluster-token"] = CLUSTER_TOKEN
    values["config"] = base64.encodebytes(gzip.compress((directory / "service.json").read_bytes())).decode()
    ssm = boto3.Session().client("ssm", region_name="us-east-1", endpoint_url=moto_url)
    for name in values.keys() - {omitted_name}:
        ssm.put_parameter(Name=f"{parameter_path}/{name}", Value=values[name], Type="SecureString")
    return read_options(config, "east")


def test_user_data_bootstraps_an_agent_with_secrets_from_ssm(tmp_path, moto_url, monkeypatch):
    calls = run_user_data(tmp_path, store_parameters(moto_url, tmp_path), 0)
    assert "poweroff" not in calls
    assert calls["systemctl"] == ["enable", "--now", "spotmesh-agent.service"]
    arguments = calls["install"]
    assert {
        "0600",
        "SuccessAction=poweroff",
        "FailureAction=poweroff",
        "WantedBy=multi-user.target",
        "Environment=SPOTMESH_SLOT_CREDENTIAL=c0ffee",
    } <= set(arguments)
    runtime_directory, commands = tmp_path / "run", []
    bootstrap_arguments = [bootstrap.__name__, *(item for item in arguments if item.startswith("--"))]
    monkeypatch.setattr(sys, "argv", [*bootstrap_arguments, f"--directory={runtime_directory}"])
    monkeypatch.setattr("os.execv", lambda _, command: commands.append(command))
    bootstrap.main()
    config_file = runtime_directory / "agent.json"
    assert commands == [
        [sys.executable, "-m", "spotmesh", "agent", "--config", str(config_file), "--region", "east"]
    ]
    security = load_config(config_file).security
    assert security.tls.key_file == str(runtime_directory / "replica.key")
    assert stat.S_IMODE((runtime_directory / "replica.key").stat().st_mode) == 0o600
    assert load_credentials(security).cluster_token.decode() == CLUSTER_TOKEN


async def test_boot_retries_the_instance_profiles_credentials(tmp_path, moto_url, monkeypatch):
    options, statuses = store_parameters(moto_url, tmp_path), [500, 500]
    credentials = {
        "AccessKeyId": "a",
        "SecretAccessKey": "b",
        "Token": "c",
        "Expiration": "2100-01-01T00:00:00Z",
    }

    async def handle_request(request):
        if not request.path.endswith("/role"):
            return web.Response(text="role")
        return web.Response(status=statuses.pop()) if statuses else web.json_response(credentials)

    async with serve_on_loopback(handle_request) as address:
        monkeypatch.setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", f"http://{address}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED"):
            monkeypatch.delenv(name)
        values = await asyncio.to_thread(
            bootstrap.fetch_parameters, "us-east-1", options.parameter_path, moto_url
        )
    assert values["cluster-token"] == CLUSTER_TOKEN


def test_missing_parameter_is_named(tmp_path, moto_url):
    options = store_parameters(moto_url, tmp_path, omitted_name="replica.key")
    with pytest.raises(ConfigError, match=r"replica\.key does not exist"):
        bootstrap.fetch_parameters("us-east-1", options.parameter_path, moto_url)


def test_uncompressed_configuration_is_rejected(tmp_path):
    with pytest.raises(ConfigError, match="not gzip data in base64"):
        write_agent_files({"config": "name: chat"}, tmp_path)


def test_json_configuration_may_be_indented_with_tabs(tmp_path):
    config = load_ec2_config(tmp_path)
    text = json.dumps(msgspec.to_builtins(config), indent="\t")
    parameters = dict.fromkeys(REQUIRED_SECRETS, "")
    parameters["config"] = base64.b64encode(gzip.compress(text.encode("utf-8-sig"))).decode()
    (tmp_path / "instance").mkdir()
    assert load_config(write_agent_files(parameters, tmp_path / "instance")).regions == config.regions
