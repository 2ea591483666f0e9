import base64
import uuid

import pytest
from aiohttp import web
from msgspec.structs import asdict, replace

from spotmesh.config.base import ConfigError
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    IncompleteListingError,
    InsufficientCapacityError,
    LaunchRefusedError,
    LaunchRequest,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)
from spotmesh.providers.ec2 import create_cloud_provider
from spotmesh.providers.ec2.client import CONSISTENCY_TIMEOUT_S
from tests.support.documents import CLUSTER_TOKEN, create_config_document
from tests.support.ec2 import ZONE, load_ec2_config, serve_on_loopback

SPOT = Offering("east", ZONE, "spot")
RESERVATION_KEY = "CapacityReservationSpecification.CapacityReservationTarget.CapacityReservationId"


async def launch_instance(provider, offering=SPOT):
    return await provider.launch_machine(LaunchRequest(uuid.uuid4().hex, offering, "1"))


async def test_launch_request_has_token_tags_and_safe_shutdown_and_metadata_settings(ec2):
    await ec2.create_provider().launch_machine(LaunchRequest("slot-1", SPOT, "r2"))
    [request] = ec2.requests
    expected = {
        "ClientToken": "slot-1",
        "MaxCount": "1",
        "Placement.AvailabilityZone": ZONE,
        "InstanceMarketOptions.SpotOptions.SpotInstanceType": "one-time",
        "InstanceInitiatedShutdownBehavior": "terminate",
        "MetadataOptions.HttpTokens": "required",
        "MetadataOptions.InstanceMetadataTags": "enabled",
        "TagSpecification.1.ResourceType": "instance",
        "TagSpecification.4.ResourceType": "spot-instances-request",
        "TagSpecification.1.Tag.2.Value": "slot-1",
        "TagSpecification.1.Tag.3.Value": "r2",
    }
    assert {key: request.get(key) for key in expected} == expected
    user_data = base64.b64decode(request["UserData"]).decode()
    assert "spotmesh.providers.ec2.bootstrap" in user_data
    assert CLUSTER_TOKEN not in user_data


@pytest.mark.parametrize(
    ("status", "code", "error_type"),
    [
        (500, "InsufficientInstanceCapacity", InsufficientCapacityError),
        (500, "InsufficientVolumeCapacity", InsufficientCapacityError),
        (400, "UnfulfillableCapacity", InsufficientCapacityError),
        (400, "ReservationCapacityExceeded", InsufficientCapacityError),
        (400, "InvalidCapacityReservationState.Unavailable", InsufficientCapacityError),
        (400, "MaxSpotInstanceCountExceeded", QuotaExceededError),
        (400, "VcpuLimitExceeded", QuotaExceededError),
        (503, "RequestLimitExceeded", ThrottledError),
        (400, "InvalidAMIID.NotFound", LaunchRefusedError),
        (500, "InternalError", UnknownOutcomeError),
        (403, "UnauthorizedOperation", RequestDeniedError),
        (400, "AuthFailure.ServiceLinkedRoleCreationNotPermitted", RequestDeniedError),
        (400, "PendingVerification", RequestDeniedError),
        (502, "<not XML", UnknownOutcomeError),
    ],
)
async def test_error_is_typed_and_the_sdk_sends_exactly_one_request(ec2, status, code, error_type):
    ec2.errors["RunInstances"] = status, code
    with pytest.raises(error_type) as caught:
        await ec2.create_provider().launch_machine(LaunchRequest("slot-1", SPOT, "1"))
    assert caught.type is error_type
    assert len(ec2.requests) == 1


async def test_regions_that_share_an_aws_region_list_only_their_own_instances(ec2, tmp_path):
    (tmp_path / "shared").mkdir()
    config = load_ec2_config(
        tmp_path / "shared", {"name": f"chat-{ec2.service_suffix}"}, **asdict(ec2.options)
    )
    shared_config = replace(config, regions=dict.fromkeys(("east", "other"), config.regions["east"]))
    ec2.providers += [create_cloud_provider(shared_config, region) for region in ("east", "other")]
    ec2.providers.append(create_cloud_provider(config, "east"))
    east, other, east_without_sibling = ec2.providers
    await other.launch_machine(LaunchRequest(uuid.uuid4().hex, replace(SPOT, region="other"), "1"))
    assert [len(await item.list_machines()) for item in (east, other, east_without_sibling)] == [0, 1, 1]


async def test_replay_for_a_terminated_instance_returns_that_instance(ec2):
    provider, slot_id = ec2.create_provider(), uuid.uuid4().hex
    identity = (await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))).identity
    await provider.terminate_machine(identity.machine_id)
    ec2.errors["RunInstances"] = 400, "IdempotentInstanceTerminated"
    machine = await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    assert (machine.identity, machine.is_terminated) == (identity, True)


async def test_bound_token_without_an_instance_is_refused_only_after_the_consistency_timeout(ec2):
    provider, slot_id = ec2.create_provider(), uuid.uuid4().hex
    ec2.errors["RunInstances"] = 400, "IdempotentParameterMismatch"
    with pytest.raises(UnknownOutcomeError):
        await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))
    ec2.now += CONSISTENCY_TIMEOUT_S
    with pytest.raises(LaunchRefusedError):
        await provider.launch_machine(LaunchRequest(slot_id, SPOT, "1"))


async def test_instance_that_is_not_found_counts_as_gone_only_after_the_consistency_timeout(ec2):
    provider = ec2.create_provider()
    assert not await provider.terminate_machine("i-0123456789abcdef0")
    ec2.now += CONSISTENCY_TIMEOUT_S
    assert await provider.terminate_machine("i-0123456789abcdef0")


async def test_denied_termination_counts_as_gone_only_if_the_instance_is(ec2):
    provider = ec2.create_provider()
    machine_id = (
        await provider.launch_machine(LaunchRequest(uuid.uuid4().hex, SPOT, "1"))
    ).identity.machine_id
    ec2.errors["TerminateInstances"] = 403, "UnauthorizedOperation"
    with pytest.raises(RequestDeniedError):
        await provider.terminate_machine(machine_id)
    assert not await provider.terminate_machine("i-0123456789abcdef0")
    ec2.now += CONSISTENCY_TIMEOUT_S
    assert await provider.terminate_machine("i-0123456789abcdef0")


@pytest.mark.parametrize("code", ["Client.InvalidKMSKey.InvalidState", "Server.SpotInstanceTermination"])
async def test_instance_that_is_shutting_down_is_gone_with_ec2s_reason(ec2, code):
    provider = ec2.create_provider()
    machine_id = (
        await provider.launch_machine(LaunchRequest(uuid.uuid4().hex, SPOT, "1"))
    ).identity.machine_id
    assert await provider.terminate_machine(machine_id)
    ec2.body_replacements = {
        b">terminated<": b">shutting-down<",
        b"Client.UserInitiatedShutdown": code.encode(),
    }
    [machine] = await provider.list_machines()
    assert machine.is_terminated
    assert code in machine.failure if "KMS" in code else machine.failure is None


@pytest.mark.parametrize(
    ("code", "error_type"),
    [
        (b"Server.InsufficientInstanceCapacity", InsufficientCapacityError),
        (b"Server.InternalError", LaunchRefusedError),
    ],
)
async def test_ec2s_own_failure_after_pending_is_a_refusal_and_no_boot_failure(ec2, code, error_type):
    provider = ec2.create_provider()
    await provider.terminate_machine((await launch_instance(provider)).identity.machine_id)
    ec2.body_replacements = {b"Client.UserInitiatedShutdown": code}
    [machine] = await provider.list_machines()
    assert machine.is_terminated and machine.failure is None
    assert type(machine.refusal) is error_type


async def test_stopped_instance_is_not_gone(ec2):
    provider = ec2.create_provider()
    await launch_instance(provider)
    ec2.body_replacements = {b">running<": b">stopped<"}
    [machine] = await provider.list_machines()
    assert machine.is_stopped and not machine.is_terminated


async def test_client_recovers_from_a_failed_credential_lookup(ec2):
    provider = ec2.create_provider()
    with pytest.MonkeyPatch.context() as patch, pytest.raises(UnknownOutcomeError, match="credentials"):
        patch.setattr("botocore.credentials.CredentialResolver.load_credentials", lambda _: None)
        await provider.list_machines()
    assert await provider.list_machines() == []


@pytest.mark.parametrize("cause", ["removed zone", "deregistered image"])
async def test_replay_with_parameters_that_became_invalid_is_not_a_refusal(ec2, cause):
    request = LaunchRequest(uuid.uuid4().hex, SPOT, "1")
    await ec2.create_provider().launch_machine(request)
    if cause == "removed zone":
        ec2.options = replace(ec2.options, subnet_ids={"us-east-1b": "subnet-2"})
    else:
        ec2.errors["RunInstances"] = 400, "InvalidAMIID.NotFound"
    with pytest.raises(RequestDeniedError):
        await ec2.create_provider().launch_machine(replace(request, is_replay=True))


@pytest.mark.parametrize(
    ("reservation_id", "expected"),
    [
        ("", {"CapacityReservationSpecification.CapacityReservationPreference": "none"}),
        ("cr-1", {RESERVATION_KEY: "cr-1"}),
        ("cr-block", {RESERVATION_KEY: "cr-block", "InstanceMarketOptions.MarketType": "capacity-block"}),
    ],
)
async def test_on_demand_launch_takes_only_the_reservation_of_its_offering(ec2, reservation_id, expected):
    ec2.options = replace(ec2.options, capacity_block_ids=("cr-block",))
    ec2.errors["RunInstances"] = 400, "ReservationCapacityExceeded"
    with pytest.raises(InsufficientCapacityError):
        await launch_instance(
            ec2.create_provider(), Offering("east", ZONE, "on-demand", "large", reservation_id)
        )
    [request] = ec2.requests
    assert request["InstanceType"] == "p4d.24xlarge"
    assert {
        key: request[key] for key in request if key.startswith(("Capacity", "InstanceMarket"))
    } == expected


async def test_spot_prices_are_the_latest_of_every_page(tmp_path):
    async def handle_request(request):
        is_first = "NextToken" not in await request.post()
        item = (
            f"<instanceType>g5.xlarge</instanceType><availabilityZone>{ZONE}</availabilityZone>"
            f"<spotPrice>{0.5 if is_first else 0.7}</spotPrice>"
            f"<timestamp>2026-01-0{1 if is_first else 2}T00:00:00Z</timestamp>"
        )
        history = f"<spotPriceHistorySet><item>{item}</item></spotPriceHistorySet>"
        return web.Response(text=f"<Response>{history}<nextToken>{'2' * is_first}</nextToken></Response>")

    async with serve_on_loopback(handle_request) as address:
        provider = create_cloud_provider(load_ec2_config(tmp_path, endpoint_url=f"http://{address}"), "east")
        offerings = [SPOT, replace(SPOT, zone="us-east-1b"), replace(SPOT, capacity_type="on-demand")]
        assert await provider.fetch_prices(offerings) == {SPOT: 0.7}
        await provider.close()


def test_regions_that_share_an_aws_region_do_not_satisfy_min_regions(tmp_path):
    config = load_ec2_config(tmp_path)
    regions = dict.fromkeys(("east", "other"), config.regions["east"])
    with pytest.raises(ConfigError, match="east and other are both in us-east-1"):
        create_cloud_provider(replace(config, regions=regions, min_regions=2), "east")


async def test_region_may_have_only_a_reservation(tmp_path):
    changes = {f"regions.east.{key}": None for key in ("spot_price", "on_demand_price")}
    changes["regions.east.reservations"] = [
        {"reservation_id": "cr-1", "zone": ZONE, "replica_count": 1, "price": 1}
    ]
    provider = create_cloud_provider(load_ec2_config(tmp_path, changes), "east")
    with pytest.raises(UnknownOutcomeError, match=r"127\.0\.0\.1:1"):
        await launch_instance(provider, Offering("east", ZONE, "on-demand", "", "cr-1"))
    await provider.close()


def test_machine_type_may_not_move_to_another_aws_region(tmp_path):
    regional_type = {"spot_price": 1, "on_demand_price": 2, "provider_options": {"aws_region": "us-west-2"}}
    changes = {
        "machine_types": {"large": {"replica": create_config_document()["replica"]}},
        "regions.east.machine_types": {"large": regional_type},
    }
    with pytest.raises(ConfigError, match=r"machine_types\.large\.provider_options sets aws_region"):
        create_cloud_provider(load_ec2_config(tmp_path, changes), "east")


@pytest.mark.parametrize("can_filter_zones", [True, False])
async def test_outage_of_one_zone_leaves_the_others_listed(ec2, can_filter_zones):
    ec2.options = replace(ec2.options, subnet_ids=ec2.options.subnet_ids | {"us-east-1b": "subnet-2"})
    provider = ec2.create_provider()
    identity = (await provider.launch_machine(LaunchRequest(uuid.uuid4().hex, SPOT, "1"))).identity
    await provider.list_machines()
    ec2.failing_zone, ec2.can_filter_zones = "us-east-1b", can_filter_zones
    with pytest.raises(IncompleteListingError, match="cannot list us-east-1b") as caught:
        await provider.list_machines()
    assert [machine.identity for machine in caught.value.machines] == [identity]


async def test_unreachable_endpoint_is_an_unknown_outcome(tmp_path):
    provider = create_cloud_provider(load_ec2_config(tmp_path), "east")
    with pytest.raises(UnknownOutcomeError, match=r"127\.0\.0\.1:1"):
        await provider.launch_machine(LaunchRequest("slot-1", SPOT, "1"))
    await provider.close()


@pytest.mark.parametrize(
    ("changes", "options", "message"),
    [
        ({}, {"subnet_ids": {}}, f"no subnet for zone {ZONE}"),
        ({}, {"parameter_path": "/with space"}, "parameter_path"),
        ({"security.tls": None}, {}, "requires security.tls"),
    ],
)
def test_invalid_options_are_named(tmp_path, changes, options, message):
    with pytest.raises(ConfigError, match=message):
        create_cloud_provider(load_ec2_config(tmp_path, changes, **options), "east")


async def test_instance_without_visible_tags_keeps_its_slot(ec2):
    provider = ec2.create_provider()
    identity = (await launch_instance(provider)).identity
    ec2.body_replacements = {b"spotmesh-": b"hidden-"}
    assert (await provider.get_machine(identity)).identity == identity


async def test_rejected_key_is_read_again(ec2, monkeypatch):
    async def record_key(request):
        keys.append(request.headers["Authorization"].split("=")[1].partition("/")[0])
        return ec2._create_error(401, "AuthFailure")

    keys = []
    async with serve_on_loopback(record_key) as address:
        ec2.options = replace(ec2.options, endpoint_url=f"http://{address}")
        provider = ec2.create_provider()
        for key in "old", "new":
            monkeypatch.setenv("AWS_ACCESS_KEY_ID", key)
            with pytest.raises(RequestDeniedError):
                await provider.list_machines()
    assert keys == ["old", "new"]
