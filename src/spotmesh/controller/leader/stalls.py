"""Says what blocks a rollout, a cordon or another replacement that makes no progress. No I/O."""

import math
from collections import Counter
from collections.abc import Iterable

from spotmesh.config.service import FleetConfig
from spotmesh.policy.base import Plan, Snapshot
from spotmesh.policy.topology import can_buy_machines
from spotmesh.protocol.slots import SlotRecord

STALL_TIMEOUT_S = 30.0
"""Longer than a ready successor takes to be verified."""


class StallDetector:
    def __init__(self, config: FleetConfig) -> None:
        self.warnings: list[str] = []
        self._config = config
        self._stalled_since = math.inf

    def update_warnings(self, snapshot: Snapshot, plan: Plan, records: Iterable[SlotRecord]) -> None:
        counts = Counter(item.offering.region for item in snapshot.replicas if item.needs_replacement)
        # A launch that is still unanswered may be one of many that are refused.
        if not counts or snapshot.is_paused or any(item.state in ("loading", "draining") for item in records):
            self._stalled_since = math.inf
        else:
            self._stalled_since = min(self._stalled_since, snapshot.now)
        self.warnings = []
        if snapshot.now - self._stalled_since >= STALL_TIMEOUT_S:
            cause = self._describe_cause(snapshot, plan)
            self.warnings.append(f"replicas in {', '.join(sorted(counts))} cannot be replaced: {cause}")

    def _describe_cause(self, snapshot: Snapshot, plan: Plan) -> str:
        config = self._config
        if plan.retirements:
            return "too few of the others are verified to serve, or the demand is not measured yet"
        if len(snapshot.replicas) >= config.max_replicas:
            return f"the floor needs them, and max_replicas ({config.max_replicas}) leaves no free slot"
        if not can_buy_machines(config, snapshot.cordoned_regions):
            return "they are needed, and no reservation has a free machine for a successor"
        return "they are needed, and no successor is on sale where it would take their place"
