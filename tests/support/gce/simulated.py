"""The real provider and the fake project, as a market of the control plane's tests in virtual time."""

import json
import math
import re

import msgspec

from spotmesh.providers.base import UnknownOutcomeError
from spotmesh.providers.gce.api import GoogleApi
from spotmesh.providers.gce.attributes import format_machine_id, read_identity
from spotmesh.providers.gce.client import GceProvider
from spotmesh.providers.gce.errors import convert_reply_error
from spotmesh.providers.gce.options import GceOptions
from tests.support.control_plane.market import FakeMachine, FakeMarket
from tests.support.gce.compute import STOCKOUT
from tests.support.gce.project import OPTIONS, ProjectFake

CHECKPOINT_KINDS = {"POST": "launch", "DELETE": "terminate", "GET": "list"}


class SimulatedApi(GoogleApi):
    def __init__(self, market, region, controller):
        self._market = market
        self._region = region
        self._controller = controller

    async def call(self, method, path, reply_type, *, api_name="compute", query=None, body=None):
        status, content = await self._controller.send_call(
            self._region,
            CHECKPOINT_KINDS[method] if "/instances" in path else "list",
            UnknownOutcomeError,
            self._market.project.handle_call,
            *(api_name, method, f"compute/v1/{path}", dict(query or {}), json.loads(json.dumps(body))),
        )
        if status != 200:
            raise convert_reply_error(status, content)
        return msgspec.json.decode(content, type=reply_type)

    async def close(self):
        pass


class GceMarket(FakeMarket):
    def __init__(self, world, region, assumptions, insert_error=STOCKOUT):
        """insert_error is how a launch fails that exceeds `capacity`."""
        super().__init__(world, region)
        self.project = ProjectFake(world.loop.time, world.schedule, assumptions)
        self._insert_error = insert_error
        self._instances = {}
        self._machines_by_instance = {}
        compute = self._compute = self.project.compute
        compute.provisioning_s, compute.refusal_delay_s, compute.deletion_s, compute.late_boot_s = 1, 3, 1, 15
        compute.on_insert, compute.on_boot = self._add_machine, self._boot_machine
        compute.on_power_off, compute.get_insert_error = self._end_power, self._get_insert_error

    def create_client(self, controller):
        config, options = self._world.config, msgspec.convert(OPTIONS, GceOptions)
        api = SimulatedApi(self, self._region, controller)
        return GceProvider(config, self._region, {"": options}, api, get_time=self._world.loop.time)

    def list_existing_machines(self):
        instances = {*self._compute.instances.values(), *self._compute.disks.values()}
        return [machine for machine in self.machines if self._instances[machine] in instances]

    def reclaim_machine(self, machine, notice_s):
        if notice_s:
            machine.notice_deadline = self._world.now + notice_s
            self._send_reports(machine)
        self._compute.preempt_instance(self._instances[machine], notice_s)

    def end_machine(self, machine, cause):
        """The agent powers the machine off."""
        self._compute.power_off(self._instances[machine])

    def _add_machine(self, instance):
        machine_id = format_machine_id(instance.zone, instance.body["name"], instance.id)
        identity = read_identity(self._region, machine_id, instance.attributes)
        self._world.checker.check_launch(identity.slot_id, identity.offering)
        machine = FakeMachine(identity, math.inf, math.inf, termination_cause="not booted")
        machine.slot_credential = re.search(
            "SPOTMESH_SLOT_CREDENTIAL=(.*)", instance.attributes["startup-script"]
        )[1]
        self.machines.append(machine)
        self._instances[machine], self._machines_by_instance[instance] = instance, machine

    def _get_insert_error(self, instance):
        offering = self._machines_by_instance[instance].identity.offering
        used_count = sum(item.is_running and item.identity.offering == offering for item in self.machines)
        return self._insert_error if used_count >= self.capacity[offering.capacity_type] else None

    def _boot_machine(self, instance):
        machine, world = self._machines_by_instance[instance], self._world
        machine.termination_cause, machine.launched_at = None, world.now
        machine.ready_at = world.now + world.config.replica.load_time_s
        self._run_agent(machine)

    def _end_power(self, instance):
        super().end_machine(self._machines_by_instance[instance], "powered off")
