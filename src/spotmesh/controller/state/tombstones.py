"""Machines that are known to be gone, although stale listings and late reports may still show them."""

from collections import OrderedDict
from collections.abc import Callable

from spotmesh.protocol.slots import SlotRecord


class Tombstones:
    def __init__(self, get_time: Callable[[], float], retention_s: float) -> None:
        self._get_time = get_time
        self._retention_s = retention_s
        self._expiry_times: OrderedDict[tuple[str, str | None], float] = OrderedDict()

    def add_record(self, record: SlotRecord) -> None:
        now, key = self._get_time(), (record.slot_id, record.machine_id)
        self._expiry_times[key] = now + self._retention_s
        self._expiry_times.move_to_end(key)
        while next(iter(self._expiry_times.values())) < now:
            self._expiry_times.popitem(last=False)

    def has_machine(self, slot_id: str, machine_id: str) -> bool:
        return self._expiry_times.get((slot_id, machine_id), 0.0) > self._get_time()
