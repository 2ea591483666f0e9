"""Checks promise 4, and the rules that it rests on, from the store's writes and the markets' machines."""

from collections import Counter

from spotmesh.protocol.slots import decode_slot

MAX_UNTRACKED_S = 60.0


class InvariantError(AssertionError):
    pass


class InvariantChecker:
    def __init__(self, world):
        self.requires_record_before_launch = True
        self._world = world
        self._recorded_launches = set()
        self._recorded_terminations = set()
        self._tracked_at = {}

    def check_slot_write(self, previous_value, value):
        previous = decode_slot(previous_value) if previous_value else None
        record = decode_slot(value) if value else None
        if record is None:
            existing_ids = {machine.identity.machine_id for machine in self._world.list_existing_machines()}
            if previous is not None and previous.machine_id in existing_ids:
                raise InvariantError(f"the record of the existing machine {previous.machine_id} was closed")
        elif previous is not None and previous.state == "terminating" != record.state:
            raise InvariantError(f"slot {record.slot_id} left the state `terminating`")
        elif record.state == "terminating":
            self._recorded_terminations.add(record.machine_id)
        elif record.state == "launching":
            self._recorded_launches.add((record.slot_id, record.offering))

    def check_launch(self, slot_id, offering):
        if self.requires_record_before_launch and (slot_id, offering) not in self._recorded_launches:
            raise InvariantError(f"slot {slot_id} was launched before its record was stored")

    def check_termination(self, machine_id):
        if machine_id not in self._recorded_terminations:
            raise InvariantError(f"machine {machine_id} was terminated without a `terminating` record")

    def check_tracking(self):
        """Stricter than the promise: a `launching` record does not excuse a machine."""
        now = self._world.now
        named_ids = {record.machine_id for record in self._world.read_records()}
        for machine in self._world.list_running_machines():
            machine_id = machine.identity.machine_id
            if machine_id in named_ids:
                self._tracked_at[machine_id] = now
            elif now - self._tracked_at.get(machine_id, machine.launched_at) > MAX_UNTRACKED_S:
                raise InvariantError(f"no_untracked: machine {machine_id} has had no record for over 60 s")

    def check_no_double_launch(self):
        counts = Counter(machine.identity.slot_id for machine in self._world.list_machines())
        if repeated_ids := [slot_id for slot_id, count in counts.items() if count > 1]:
            raise InvariantError(f"no_double_launch: slots {repeated_ids} had several machines")
