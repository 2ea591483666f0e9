"""A market that behaves like Kubernetes, Compute Engine and Azure.

It has no idempotency token, so a name is free again once its machine is deleted. It refuses a launch after
accepting it, and listings omit deleted machines.
"""

import math

from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.base import InsufficientCapacityError, LaunchNotFoundError, Machine
from tests.support.control_plane.market import FakeMachine, FakeMarket


class AsynchronousMarket(FakeMarket):
    def __init__(self, world, region, **options):
        super().__init__(world, region)
        self.provisioning_s = 1.0
        self.refusal_delay_s = 3.0
        self.stops_machines = False
        """A refused, reclaimed or powered-off machine exists until the API deletes it."""
        self.late_boot_s = math.inf
        """With stops_machines, a refused machine boots this long after its refusal."""
        self.creates_on_replay = False
        """A negative control: the provider ignores is_replay."""
        self.lookup_count = 0
        vars(self).update(options)
        self._provisioned_at = {}
        self._refused_machines = set()
        self._deleted_at = {}

    def list_existing_machines(self):
        return [machine for machine in self.machines if machine not in self._deleted_at]

    def launch_machine(self, request):
        world, offering = self._world, request.offering
        if self.launch_error is not None:
            raise self.launch_error
        world.checker.check_launch(request.slot_id, offering)
        for machine in self.list_existing_machines():
            if machine.identity.slot_id == request.slot_id:
                return self._describe_machine(machine, world.now)
        if request.is_replay and not self.creates_on_replay:
            raise LaunchNotFoundError(f"slot {request.slot_id} has no machine")
        used_count = sum(
            item.is_running and item.identity.offering == offering and item not in self._refused_machines
            for item in self.machines
        )
        is_refused = used_count >= self.capacity[offering.capacity_type]
        self.launch_calls.append((world.now, offering, "refused" if is_refused else "launched"))
        machine_id = f"{self._region}-{len(self.machines)}"
        machine = FakeMachine(
            MachineIdentity(request.slot_id, machine_id, offering, request.revision), world.now, math.inf
        )
        machine.slot_credential = request.slot_credential
        self.machines.append(machine)
        delay_s = self.refusal_delay_s if is_refused else self.provisioning_s
        self._provisioned_at[machine] = world.now + delay_s
        if is_refused:
            self._refused_machines.add(machine)
        world.schedule(delay_s, self._refuse_machine if is_refused else self._boot_machine, machine)
        return self._describe_machine(machine, world.now)

    def list_machines(self):
        visible_at = self._world.now - self.list_delay_s
        return [
            self._describe_machine(machine, visible_at)
            for machine in self.machines
            if machine.launched_at <= visible_at < self._deleted_at.get(machine, math.inf)
        ]

    def get_machine(self, identity):
        self.lookup_count += 1
        machine = next(item for item in self.machines if item.identity == identity)
        return self._describe_machine(machine, self._world.now)

    def terminate_machine(self, machine_id):
        machine = next(item for item in self.machines if item.identity.machine_id == machine_id)
        was_deleted = machine in self._deleted_at
        super().terminate_machine(machine_id)
        self._deleted_at.setdefault(machine, self._world.now)
        return was_deleted

    def end_machine(self, machine, cause):
        super().end_machine(machine, cause)
        if not self.stops_machines:
            self._deleted_at.setdefault(machine, self._world.now)

    def _boot_machine(self, machine):
        is_reclaimed = machine.termination_cause == "reclaimed" or machine.notice_deadline is not None
        if machine not in self._deleted_at and not is_reclaimed:
            machine.termination_cause, machine.terminated_at = None, math.inf
            machine.ready_at = self._world.now + self._world.config.replica.load_time_s
            self._run_agent(machine)

    def _refuse_machine(self, machine):
        self.end_machine(machine, "refused")
        if self.late_boot_s < math.inf:
            self._world.schedule(self.late_boot_s, self._boot_machine, machine)

    def _describe_machine(self, machine, time):
        is_deleted = self._deleted_at.get(machine, math.inf) <= time
        has_ended = machine.terminated_at <= time
        is_refused = has_ended and machine.termination_cause == "refused"
        return Machine(
            machine.identity,
            machine.launched_at,
            is_deleted,
            is_provisioning=time < self._provisioned_at[machine] and not has_ended,
            is_stopped=has_ended and not is_deleted,
            refusal=InsufficientCapacityError("no capacity") if is_refused else None,
        )
