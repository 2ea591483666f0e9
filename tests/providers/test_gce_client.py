"""The Compute Engine provider against the fake, on a clock that only the test advances."""

import contextlib
import heapq
import itertools
import secrets

import pytest
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import (
    IncompleteListingError,
    InsufficientCapacityError,
    LaunchNotFoundError,
    LaunchRefusedError,
    LaunchRequest,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)
from spotmesh.providers.gce import create_cloud_provider
from spotmesh.providers.gce.errors import convert_reply_error
from spotmesh.providers.gce.instances import CONSISTENCY_TIMEOUT_S
from tests.support.gce.compute import ASSUMPTIONS, STOCKOUT, Assumptions
from tests.support.gce.project import OTHER_ZONE, ZONE, ProjectFake
from tests.support.gce.schema import SchemaError, validate_call
from tests.support.gce.server import load_gce_config, run_gce_server

SPOT = Offering("east", ZONE, "spot")
with_each_assumption = pytest.mark.parametrize("assumptions", ASSUMPTIONS.values(), ids=ASSUMPTIONS)


class ManualClock:
    def __init__(self):
        self.now = 1_000_000.0
        self._events, self._sequence = [], itertools.count()

    def get_time(self):
        return self.now

    def schedule(self, delay_s, callback, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._sequence), callback, arguments))

    def advance(self, duration_s):
        end_time = self.now + duration_s
        while self._events and self._events[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(self._events)
            callback(*arguments)
        self.now = end_time


@pytest.fixture
def assumptions():
    return Assumptions()


@pytest.fixture
async def gce(tmp_path, assumptions):
    clock = ManualClock()
    async with run_gce_server(tmp_path, ProjectFake(clock.get_time, clock.schedule, assumptions)) as server:
        server.clock, server.provider = clock, server.create_provider(get_time=clock.get_time)
        server.compute.provisioning_s = server.compute.refusal_delay_s = 100
        server.compute.deletion_s = 5
        yield server


def create_request(offering=SPOT):
    return LaunchRequest(secrets.token_hex(26), offering, "1", slot_credential="c0ffee")


async def launch_machine(gce, request):
    """Replay an unknown outcome, as the leader does."""
    for attempt_index in range(200):
        try:
            return await gce.provider.launch_machine(replace(request, is_replay=attempt_index > 0))
        except UnknownOutcomeError:
            gce.clock.advance(10)
    raise AssertionError("the launch was never resolved")


async def observe_end(gce, identity):
    """Return the first state that ends the slot, from a listing or else a look-up, as the leader does."""
    for _ in range(100):
        machines = [item for item in await gce.provider.list_machines() if item.identity == identity]
        try:
            machine = machines[0] if machines else await gce.provider.get_machine(identity)
            if machine.is_stopped or machine.is_terminated:
                return machine
        except UnknownOutcomeError:
            pass
        gce.clock.advance(7)
    raise AssertionError("the machine never ended")


async def terminate_machine(gce, identity):
    for _ in range(100):
        if await gce.provider.terminate_machine(identity.machine_id):
            assert not gce.compute.list_resources()
            return
        gce.clock.advance(7)
    raise AssertionError("the termination was never confirmed")


@with_each_assumption
async def test_new_leader_learns_of_a_late_stockout_and_leaves_nothing(gce):
    gce.compute.get_insert_error = lambda _: STOCKOUT
    identity = (await launch_machine(gce, create_request())).identity
    gce.provider = gce.create_provider(get_time=gce.clock.get_time)
    machine = await observe_end(gce, identity)
    assert isinstance(machine.refusal, InsufficientCapacityError)
    assert machine.is_terminated == (not gce.compute.list_resources())
    await terminate_machine(gce, identity)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clouds-10: the boot disk may be pd-standard")
async def test_older_series_gets_no_standard_disk_by_default(gce):
    await gce.create_provider(machine_type="n1-standard-8").launch_machine(create_request())
    [disk] = gce.compute.inserted_instances[0].body["disks"]
    assert not disk["initializeParams"].get("diskType", "pd-standard").endswith("pd-standard")


def throttle_operation_listings(gce):
    """As when a zone has so many operations that the quota for filtered lists is used up."""
    gce.project.get_error = lambda method_id, _: (
        (403, "rateLimitExceeded") if method_id == "compute.zoneOperations.list" else None
    )


@pytest.mark.parametrize("keeps_instance", [False, True])
async def test_stockout_of_an_own_launch_needs_no_listing_of_operations(gce, keeps_instance):
    throttle_operation_listings(gce)
    gce.compute.assumptions = Assumptions(keeps_failed_instances=keeps_instance)
    gce.compute.get_insert_error = lambda _: STOCKOUT
    identity = (await launch_machine(gce, create_request())).identity
    machine = await observe_end(gce, identity)
    assert isinstance(machine.refusal, InsufficientCapacityError)
    if not machine.is_terminated:
        await terminate_machine(gce, identity)
    assert not gce.compute.list_resources()


async def test_deletion_needs_no_listing_of_operations(gce):
    throttle_operation_listings(gce)
    identity = (await launch_machine(gce, create_request())).identity
    gce.clock.advance(200)
    await terminate_machine(gce, identity)
    assert gce.project.method_ids.count("compute.instances.delete") == 1


async def test_new_leader_lists_operations_only_after_its_deletion_has_finished(gce):
    identity = (await launch_machine(gce, create_request())).identity
    gce.clock.advance(200)
    gce.provider = gce.create_provider(get_time=gce.clock.get_time)
    await terminate_machine(gce, identity)
    assert gce.project.method_ids.count("compute.zoneOperations.list") == 1


@with_each_assumption
async def test_role_without_the_permission_to_get_operations_still_works(gce):
    gce.project.is_allowed = lambda permission: permission != "compute.zoneOperations.get"
    gce.compute.get_insert_error = lambda _: STOCKOUT
    identity = (await launch_machine(gce, create_request())).identity
    assert isinstance((await observe_end(gce, identity)).refusal, InsufficientCapacityError)
    await terminate_machine(gce, identity)
    assert gce.project.method_ids.count("compute.instances.delete") <= 1


@with_each_assumption
async def test_failed_insert_that_boots_later_is_never_reported_as_terminated(gce):
    gce.compute.get_insert_error, gce.compute.late_boot_s = lambda _: (503, "INTERNAL_ERROR"), 15
    identity = (await launch_machine(gce, create_request())).identity
    while gce.compute.inserted_instances[0].status != "RUNNING":
        with contextlib.suppress(UnknownOutcomeError):
            assert not (await gce.provider.get_machine(identity)).is_terminated
        gce.clock.advance(5)
    await terminate_machine(gce, identity)


@with_each_assumption
@pytest.mark.parametrize("end", ["preemption", "power_off"])
async def test_machine_that_ends_by_itself_is_no_refusal_and_leaves_nothing(gce, end):
    identity = (await launch_machine(gce, create_request())).identity
    gce.clock.advance(200)
    [instance] = gce.compute.instances.values()
    if end == "preemption":
        gce.compute.preempt_instance(instance, 30)
        assert not (await gce.provider.list_machines())[0].is_stopped, "it is still draining"
    else:
        gce.compute.power_off(instance)
    machine = await observe_end(gce, identity)
    assert machine.refusal is None and machine.is_terminated == (not gce.compute.list_resources())
    await terminate_machine(gce, identity)


@with_each_assumption
async def test_paused_leaders_replay_after_an_early_termination_creates_nothing(gce):
    request = create_request()
    await terminate_machine(gce, (await launch_machine(gce, request)).identity)
    gce.compute.operations.clear()
    with pytest.raises(LaunchNotFoundError):
        await gce.provider.launch_machine(replace(request, is_replay=True))
    gce.clock.advance(200)
    assert len(gce.compute.inserted_instances) == 1 and not gce.compute.list_resources()


@pytest.mark.parametrize("assumptions", [Assumptions(keeps_disks=True)])
@pytest.mark.parametrize("has_operations", [True, False])
async def test_disk_of_a_launch_without_a_record_is_listed_as_a_stopped_machine(gce, has_operations):
    gce.compute.get_insert_error, request = lambda _: STOCKOUT, create_request()
    await gce.provider.launch_machine(request)
    gce.clock.advance(200)
    if not has_operations:
        gce.compute.operations.clear()
        assert not await gce.provider.list_machines()
        gce.clock.advance(CONSISTENCY_TIMEOUT_S)
    assert not await gce.create_provider("Chat").list_machines()
    [machine] = await gce.provider.list_machines()
    assert (machine.identity.slot_id, machine.is_stopped) == (request.slot_id, True)
    await terminate_machine(gce, machine.identity)


@pytest.mark.parametrize("assumptions", [Assumptions(keeps_disks=True, omits_preemption_operations=True)])
async def test_unexplained_absence_is_awaited_once_although_a_disk_remains(gce):
    identity = (await launch_machine(gce, create_request())).identity
    gce.clock.advance(200)
    gce.compute.preempt_instance(gce.compute.inserted_instances[0], 0)
    assert (await observe_end(gce, identity)).is_stopped
    assert (await gce.provider.get_machine(identity)).is_stopped
    assert not await gce.provider.terminate_machine(identity.machine_id)
    gce.clock.advance(gce.compute.deletion_s)
    assert await gce.provider.terminate_machine(identity.machine_id)


async def test_instance_that_reuses_a_name_is_another_machine(gce):
    request = create_request()
    identity = (await launch_machine(gce, request)).identity
    await terminate_machine(gce, identity)
    gce.compute.operations.clear()
    await gce.provider.launch_machine(request)
    assert (await gce.provider.get_machine(identity)).is_terminated
    assert await gce.provider.terminate_machine(identity.machine_id)
    gce.clock.advance(200)
    assert [item.status for item in gce.compute.instances.values()] == ["RUNNING"]


async def test_mass_reclaim_adds_no_calls_to_a_listing(gce):
    for _ in range(5):
        await gce.provider.launch_machine(create_request())
    gce.clock.advance(200)
    await gce.provider.list_machines()
    for instance in gce.compute.instances.values():
        gce.compute.preempt_instance(instance, 30)
    gce.project.method_ids.clear()
    assert len(await gce.provider.list_machines()) == 5
    assert sorted(gce.project.method_ids) == 2 * ["compute.instances.list"]


@pytest.mark.parametrize(
    ("method_id", "listed_count"), [("compute.disks.list", 2), ("compute.zoneOperations.list", 1)]
)
async def test_failed_secondary_call_hides_no_running_instance(gce, method_id, listed_count):
    for _ in range(2):
        await gce.provider.launch_machine(create_request())
    gce.clock.advance(200)
    gce.compute.power_off(gce.compute.inserted_instances[0])
    gce.provider = gce.create_provider(get_time=gce.clock.get_time)  # It must list the operations.
    gce.project.get_error = lambda name, _: name == method_id and (403, "rateLimitExceeded")
    with pytest.raises(IncompleteListingError) as caught:
        await gce.provider.list_machines()
    assert len(caught.value.machines) == listed_count


async def test_outage_of_one_zone_makes_the_listing_incomplete(gce):
    identity = (await launch_machine(gce, create_request())).identity
    gce.project.get_error = lambda _, parameters: parameters["zone"] == OTHER_ZONE and (503, "backendError")
    with pytest.raises(IncompleteListingError, match=OTHER_ZONE) as caught:
        await gce.provider.list_machines()
    assert [machine.identity for machine in caught.value.machines] == [identity]


@pytest.mark.parametrize(
    ("error", "error_type"),
    [
        ((403, "QUOTA_EXCEEDED"), QuotaExceededError),
        ((400, "IP_SPACE_EXHAUSTED_WITH_DETAILS"), InsufficientCapacityError),
        ((412, "CONDITION_NOT_MET"), RequestDeniedError),
        ((403, "RESOURCE_OPERATION_RATE_EXCEEDED"), LaunchRefusedError),
        ((503, "INTERNAL_ERROR"), LaunchRefusedError),
    ],
)
async def test_late_error_is_a_typed_refusal(gce, error, error_type):
    gce.compute.get_insert_error = lambda _: error
    machine = await observe_end(gce, (await launch_machine(gce, create_request())).identity)
    assert type(machine.refusal) is error_type and machine.failure is None


@pytest.mark.parametrize(
    ("error", "error_type"),
    [
        ((403, "quotaExceeded"), QuotaExceededError),
        ((403, "rateLimitExceeded"), ThrottledError),
        ((403, "forbidden"), RequestDeniedError),
        ((400, "invalid", "Specified reservation x does not have available resources"), LaunchRefusedError),
        ((409, "alreadyExists"), UnknownOutcomeError),
        ((500, "internalError"), UnknownOutcomeError),
    ],
)
async def test_rejected_insert_is_sent_once_and_has_a_typed_error(gce, error, error_type):
    gce.project.get_error = lambda *_: error
    with pytest.raises(error_type):
        await gce.provider.launch_machine(create_request())
    assert gce.project.method_ids == ["compute.instances.insert"]


def test_proxys_error_page_does_not_confirm_an_absence():
    assert isinstance(convert_reply_error(404, b"<html>Not found</html>"), UnknownOutcomeError)


async def test_revoked_token_and_missing_credentials_do_not_disable_the_provider(gce, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(RequestDeniedError, match="missing-key"):
        patch.setenv("GOOGLE_APPLICATION_CREDENTIALS", "/missing-key.json")
        await gce.provider.launch_machine(create_request())
    await gce.provider.launch_machine(create_request())
    gce.token = "second-token"
    await gce.provider.launch_machine(create_request())
    assert len(gce.compute.inserted_instances) == 2


async def test_instance_is_launched_as_its_offering_says(gce):
    provider = gce.create_provider(
        changes={"regions.east.notice_s": 120}, bound_reservation_ids=["owned"], network_tags=["replica"]
    )
    on_demand = Offering("east", ZONE, "on-demand")
    for offering in (
        replace(SPOT, machine_type="large"),
        on_demand,
        replace(on_demand, reservation_id="owned"),
    ):
        await provider.launch_machine(create_request(offering))
    large, standard, reserved = (instance.body for instance in gce.compute.inserted_instances)
    assert large["machineType"].endswith("/n1-standard-8") and large["tags"] == {"items": ["replica"]}
    assert [item["acceleratorCount"] for item in large["guestAccelerators"]] == [2]
    assert large["disks"][0]["initializeParams"]["diskSizeGb"] == "200"
    assert large["scheduling"]["provisioningModel"] == "SPOT"
    assert large["scheduling"]["preemptionNoticeDuration"] == {"seconds": "120"}
    assert standard["scheduling"] == {"automaticRestart": False, "onHostMaintenance": "TERMINATE"}
    assert standard["reservationAffinity"] == {"consumeReservationType": "NO_RESERVATION"}
    assert reserved["reservationAffinity"]["values"] == ["owned"]
    assert reserved["scheduling"]["provisioningModel"] == "RESERVATION_BOUND"
    assert "c0ffee" not in str(large["labels"]) + str(large["disks"])


async def test_spot_price_is_the_latest_in_effect_and_a_type_without_a_history_has_none(gce):
    gce.project.price_records["g2-standard-8"] = [
        (2_000, {"units": "1", "nanos": 250_000_000}),
        (4_000_000_000, {"units": "9"}),
        (1_000, {"nanos": 500_000_000}),
    ]
    spot_offerings = [SPOT, replace(SPOT, zone=OTHER_ZONE)]
    offerings = [replace(SPOT, machine_type="large"), Offering("east", ZONE, "on-demand"), *spot_offerings]
    assert await gce.provider.fetch_prices(offerings) == dict.fromkeys(spot_offerings, 1.25)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"regions.east.zones": [ZONE, "europe-west4-a"]}, "europe-west4-a, but its subnetwork is in"),
        ({"regions.east.notice_s": 60}, "notice_s is 60"),
        ({"regions.east.reservations.0.reservation_id": "a/b"}, "expected NAME or"),
        ({"regions.east.provider_options.image": "replica"}, "image"),
        ({"regions.east.provider_options.secret_prefix": "a b"}, "secret_prefix"),
        ({"security.tls": None}, "requires security.tls"),
    ],
)
def test_invalid_configuration_is_named(tmp_path, changes, message):
    with pytest.raises(ConfigError, match=message):
        create_cloud_provider(load_gce_config(tmp_path, changes), "east")


async def test_regions_that_share_a_zone_list_only_their_own_machines_and_count_as_one(gce):
    config = gce.load_config()
    config = replace(config, regions=config.regions | {"west": config.regions["east"]})
    gce.providers += [create_cloud_provider(config, region) for region in ("east", "west")]
    await gce.providers[-2].launch_machine(create_request())
    assert [len(await provider.list_machines()) for provider in gce.providers[-2:]] == [1, 0]
    with pytest.raises(ConfigError, match="both in us-central1"):
        create_cloud_provider(replace(config, min_ready_replicas=2, min_regions=2), "east")


@pytest.mark.parametrize(
    ("query", "body", "message"),
    [
        ({}, {"name": "0a"}, r"body\.name"),
        ({}, {"scheduling": {"provisioningModel": "Spot"}}, "provisioningModel"),
        ({}, {"scheduling": {"terminationAction": "DELETE"}}, "terminationAction is not a field"),
        ({"request_id": "1"}, {}, "no parameter request_id"),
    ],
)
def test_fake_rejects_a_call_that_violates_the_schema(query, body, message):
    with pytest.raises(SchemaError, match=message):
        validate_call("compute", "POST", f"compute/v1/projects/p/zones/{ZONE}/instances", query, body)
