import asyncio
import secrets

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.protocol.slots import Offering
from spotmesh.providers.azure import create_cloud_provider
from spotmesh.providers.azure.client import CONSISTENCY_TIMEOUT_S, ORPHAN_SCAN_INTERVAL_S
from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    LaunchRequest,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)
from tests.support.azure import account
from tests.support.azure.fake import create_provider_options, load_azure_config, patch_environment
from tests.support.azure.model import DISKS_PATH, INTERFACE_RESERVATION_S, VMS_PATH
from tests.support.azure.schema import validate_operation, validate_value
from tests.support.documents import create_config_document

SPOT = Offering("east", "1", "spot")
QUOTA_MESSAGE = "Operation could not be completed as it results in exceeding approved LowPriorityCores quota."


async def launch_vm(azure, provider, offering=SPOT):
    """Return the identity and the fake's machine, whose creation has ended."""
    request = LaunchRequest(secrets.token_hex(26), offering, "1", slot_credential="c0ffee")
    identity = (await provider.launch_machine(request)).identity
    vm = azure.vms[azure.created_names[-1]]
    azure.complete_operations()
    return identity, vm


async def test_request_names_the_market_the_size_and_the_reservation(azure):
    azure.config = load_azure_config(azure.directory / "other", azure.address, os_disk_size_gb=256)
    provider = azure.create_provider()
    _, spot_vm = await launch_vm(azure, provider, replace(SPOT, machine_type="large"))
    _, regional_vm = await launch_vm(azure, provider, Offering("east", "regional", "on-demand"))
    _, reserved_vm = await launch_vm(
        azure, provider, Offering("east", "2", "on-demand", "", account.RESERVATION_ID)
    )
    spot, regional, reserved = (vm.body["properties"] for vm in (spot_vm, regional_vm, reserved_vm))
    assert (spot["evictionPolicy"], spot["hardwareProfile"]["vmSize"]) == ("Delete", account.LARGE_SIZE)
    assert spot["storageProfile"]["osDisk"]["diskSizeGB"] == 256
    assert "zones" not in regional_vm.body and "priority" not in regional
    assert regional["capacityReservation"] == {"disableCapacityReservationAssignment": True}
    assert reserved["capacityReservation"] == {"capacityReservationGroup": {"id": account.RESERVATION_ID}}
    assert "c0ffee" in spot_vm.custom_data and "c0ffee" not in str(spot_vm.build_resource())
    assert len(spot_vm.name) <= 64 and len(spot["osProfile"]["computerName"]) <= 63
    assert spot["securityProfile"]["uefiSettings"]["secureBootEnabled"] is False


async def test_host_names_in_the_networks_dns_reveal_no_part_of_a_slot_id(azure):
    provider, host_names = azure.create_provider(), set()
    for _ in range(2):
        identity, vm = await launch_vm(azure, provider)
        host_names.add(host_name := vm.body["properties"]["osProfile"]["computerName"])
        assert not any(identity.slot_id[index : index + 12] in host_name for index in range(40))
    assert len(host_names) == 2


@pytest.mark.parametrize("fault", ["lost_reply", 429, 500, 503])
async def test_create_is_sent_once(azure, fault):
    provider = azure.create_provider()
    await provider.list_machines()
    azure.is_dropping_replies = fault == "lost_reply"
    azure.errors = {} if fault == "lost_reply" else {"PUT": (fault, "Injected")}
    with pytest.raises(ThrottledError if fault == 429 else UnknownOutcomeError):
        await launch_vm(azure, provider)
    assert sum(call.startswith("PUT") for call in azure.requests) == 1


@pytest.mark.parametrize(
    ("error", "error_type"),
    [
        (("OverconstrainedZonalAllocationRequest", "none"), InsufficientCapacityError),
        (("OperationNotAllowed", QUOTA_MESSAGE), QuotaExceededError),
        (("RequestDisallowedByPolicy", "denied"), RequestDeniedError),
    ],
)
async def test_refusal_has_one_type_in_a_reply_a_listing_and_a_lookup(azure, error, error_type):
    azure.create_error, provider = error, azure.create_provider()
    identity, vm = await launch_vm(azure, provider)
    azure.boot_vm(vm)
    for machine in [*await azure.create_provider().list_machines(), await provider.get_machine(identity)]:
        assert machine.is_stopped and not machine.is_terminated and type(machine.refusal) is error_type
    azure.behavior.refuses_in_reply = True
    with pytest.raises(error_type, match=error[0]):
        await launch_vm(azure, provider)


@pytest.mark.parametrize("is_running", [False, True])
async def test_other_failure_ends_only_a_machine_that_does_not_run(azure, is_running):
    azure.create_error, provider = ("VMExtensionProvisioningError", "failed"), azure.create_provider()
    _, vm = await launch_vm(azure, provider)
    vm.power_state = "running" if is_running else None
    [machine] = await provider.list_machines()
    assert (machine.is_stopped, machine.failure is None) == (not is_running, is_running)
    assert machine.refusal is None and not machine.is_provisioning


async def test_failure_before_the_image_ran_is_a_refusal(azure):
    azure.create_error, provider = ("InternalExecutionError", "failed"), azure.create_provider()
    await launch_vm(azure, provider)
    [machine] = await provider.list_machines()
    assert machine.is_stopped and machine.failure is None and type(machine.refusal) is LaunchRefusedError


async def test_frequent_listings_prompt_lookups_within_the_rate_limit(azure):
    provider, prompts, start_time = azure.create_provider(), [], azure.get_time()
    await launch_vm(azure, provider)
    for elapsed_s in range(0, 60, 2):
        provider._get_time = lambda elapsed_s=elapsed_s: start_time + elapsed_s
        prompts += [machine.may_be_stopped for machine in await provider.list_machines()]
    assert 6 <= sum(prompts) < 12


async def test_failed_machine_is_undecided_until_its_cause_is_read_and_is_then_read_once(azure):
    azure.create_error, provider = ("AllocationFailed", "none"), azure.create_provider()
    _, vm = await launch_vm(azure, provider)
    azure.errors = {vm.id: (429, "OperationNotAllowed")}
    assert [(x.is_provisioning, x.is_stopped) for x in await provider.list_machines()] == [(True, False)]
    azure.errors = {}
    for _ in range(3):
        assert [(x.is_provisioning, x.is_stopped) for x in await provider.list_machines()] == [(False, True)]
    assert azure.requests.count(f"GET {vm.id}") == 2


@pytest.mark.parametrize("power_state", ["stopped", "deallocated"])
async def test_lookup_shows_a_stopped_machine(azure, power_state):
    identity, vm = await launch_vm(azure, azure.create_provider())
    vm.power_state = power_state
    machine = await azure.create_provider().get_machine(identity)
    assert machine.is_stopped and machine.failure is None and not machine.is_terminated


async def test_stale_absence_is_no_termination_for_any_controller(azure):
    azure.behavior.has_stale_reads = True
    provider = azure.create_provider()
    identity, _ = await launch_vm(azure, provider)
    for item in (provider, azure.create_provider()):
        with pytest.raises(UnknownOutcomeError):
            await item.get_machine(identity)
        assert not await item.terminate_machine(identity.machine_id)


async def test_eviction_of_an_old_machine_is_confirmed_at_once(azure):
    identity, vm = await launch_vm(azure, azure.create_provider())
    azure.clock_offset_s += CONSISTENCY_TIMEOUT_S + 1
    standby = azure.create_provider()
    await standby.list_machines()
    azure.remove_vm(vm)
    assert (await standby.get_machine(identity)).is_terminated


async def test_404_of_another_cause_is_no_termination(azure):
    provider = azure.create_provider()
    identity, _ = await launch_vm(azure, provider)
    azure.clock_offset_s, azure.errors = 1000, {"": (404, "SubscriptionNotFound")}
    with pytest.raises(RequestDeniedError):
        await provider.terminate_machine(identity.machine_id)


async def test_termination_waits_for_a_reserved_interface(azure):
    azure.behavior.leaves_resources, azure.create_error = True, ("AllocationFailed", "none")
    provider = azure.create_provider()
    identity, vm = await launch_vm(azure, provider)
    azure.remove_vm(vm)
    azure.clock_offset_s += CONSISTENCY_TIMEOUT_S + 1
    assert (await provider.get_machine(identity)).is_stopped
    assert [await provider.terminate_machine(identity.machine_id) for _ in range(2)] == [False, False]
    azure.clock_offset_s += INTERFACE_RESERVATION_S
    assert [await provider.terminate_machine(identity.machine_id) for _ in range(2)] == [False, True]
    assert azure.list_resources() == []


async def test_orphans_of_this_service_alone_are_listed_and_deleted(azure):
    azure.behavior.leaves_resources = True
    provider = azure.create_provider()
    identity, vm = await launch_vm(azure, provider)
    _, other_vm = await launch_vm(azure, azure.create_provider("other"))
    azure.resources[f"{DISKS_PATH}/{vm.name}_disk2_1f"] = vm
    azure.resources[f"{DISKS_PATH}/database"] = other_vm
    await provider.list_machines()
    azure.remove_vm(vm)
    azure.remove_vm(other_vm)
    azure.clock_offset_s += ORPHAN_SCAN_INTERVAL_S
    [orphan] = await provider.list_machines()
    assert orphan.is_stopped and orphan.identity.slot_id == identity.slot_id
    while not await provider.terminate_machine(orphan.identity.machine_id):
        azure.clock_offset_s += 10
    assert list(azure.resources.values()) == [other_vm] * 3
    assert await provider.list_machines() == []


async def test_another_machine_with_the_same_name_is_not_deleted(azure):
    provider = azure.create_provider()
    identity, vm = await launch_vm(azure, provider)
    vm.vm_id = "another"
    assert (await provider.get_machine(identity)).is_terminated
    assert await provider.terminate_machine(identity.machine_id) and await provider.terminate_machine(vm.name)
    assert vm.state == "Succeeded"


async def test_failed_scan_for_orphans_does_not_hide_machines(azure):
    provider = azure.create_provider()
    identity, _ = await launch_vm(azure, provider)
    azure.errors = {DISKS_PATH: (429, "OperationNotAllowed")}
    assert [machine.identity for machine in await provider.list_machines()] == [identity]


async def test_concurrent_callers_share_a_listing_of_interfaces(azure):
    provider = azure.create_provider()
    await asyncio.gather(*(provider._orphans._list_interfaces() for _ in range(4)))
    assert sum(call.endswith("/networkInterfaces") for call in azure.requests) == 1


async def test_spot_price_is_the_linux_meter_in_effect(azure):
    def create_meter(price, sku_name="NC24 Spot", product_name="Virtual Machines NC", year=2020, **fields):
        names = {"armSkuName": account.DEFAULT_SIZE, "skuName": sku_name, "productName": product_name}
        return names | {"retailPrice": price, "effectiveStartDate": f"{year}-01-01T00:00:00Z"} | fields

    azure.page_size = 2
    azure.meters = [
        create_meter(1, year=2019),
        create_meter(2, "NC24", year=2021),
        create_meter(3, "NC24 Low Priority", year=2021),
        create_meter(4, product_name="Virtual Machines NC Windows", year=2021),
        create_meter(5, product_name="NC Series Cloud Services", year=2021),
        create_meter(6, year=2021, effectiveEndDate="2021-02-01T00:00:00Z"),
        create_meter(7, year=2999),
        create_meter(0.75),
    ]
    offerings = [
        SPOT,
        replace(SPOT, zone="2"),
        replace(SPOT, machine_type="large"),
        Offering("east", "1", "on-demand"),
    ]
    assert await azure.create_provider().fetch_prices(offerings) == dict.fromkeys(offerings[:2], 0.75)
    azure.errors = {"/prices": (429, "TooManyRequests")}
    with pytest.raises(ThrottledError):
        await azure.create_provider().fetch_prices(offerings)


async def test_call_without_credentials_is_denied_and_a_later_one_succeeds(azure):
    provider = azure.create_provider()
    azure.errors = {"/token": (400, "invalid_request")}
    with pytest.raises(RequestDeniedError, match="no Azure credentials"):
        await launch_vm(azure, provider)
    azure.errors = {}
    await launch_vm(azure, provider)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"regions.east.zones": ["eastus-1"]}, "use a number such as '1'"),
        ({"regions.east.provider_options.subnet_id": "replicas"}, "subnet_id"),
        (
            {
                "regions.east.reservations": [
                    {"reservation_id": "r", "zone": "1", "replica_count": 1, "price": 1}
                ]
            },
            "resource ID of a capacity reservation group",
        ),
        (
            {
                "regions.west": create_config_document()["regions"]["east"]
                | {"provider": "azure", "provider_options": create_provider_options()}
            },
            "both in eastus",
        ),
    ],
)
def test_invalid_region_is_named(tmp_path, monkeypatch, changes, message):
    patch_environment(monkeypatch)
    with pytest.raises(ConfigError, match=message):
        create_cloud_provider(load_azure_config(tmp_path, changes=changes), "east")


def test_fake_rejects_what_the_schema_lacks():
    version = {"api-version": "2026-04-01"}
    validate_operation("GET", VMS_PATH, version)
    for method, path, query in [
        ("PUT", VMS_PATH, version),
        ("GET", f"{VMS_PATH}s", version),
        ("GET", VMS_PATH, {"api-version": "2026-04-02"}),
        ("GET", VMS_PATH, version | {"statusOnly": "true"}),
    ]:
        with pytest.raises(ValueError, match="no operation"):
            validate_operation(method, path, query)
    for properties in {"evictionPolicy": "Stop"}, {"eviction": "Delete"}, {"storageProfile": {"osDisk": {}}}:
        with pytest.raises(ValueError, match=r"body\.properties"):
            validate_value({"location": "eastus", "properties": properties})


async def test_machine_that_is_stopped_during_its_creation_is_still_provisioning(azure):
    azure.operation_duration_s, provider = 1000, azure.create_provider()
    identity = (await provider.launch_machine(LaunchRequest(secrets.token_hex(26), SPOT, "1"))).identity
    azure.vms[azure.created_names[-1]].power_state = "stopped"
    machine = await provider.get_machine(identity)
    assert (machine.is_provisioning, machine.is_stopped) == (True, False)
