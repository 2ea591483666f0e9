"""A revision that gets only a share of the traffic. journal/decisions/canary.md has the alternatives."""

import math
from typing import Annotated

import msgspec

TrafficShare = Annotated[float, msgspec.Meta(gt=0, lt=1)]
SPARE_REPLICA_COUNT = 1
"""An answer resumes only on its own revision, so a canary's replica needs a peer."""


class Canary(msgspec.Struct, frozen=True):
    revision: str
    traffic_share: TrafficShare

    def get_replica_count(self, target_replicas: float) -> int:
        """Return the machines that it runs in addition to a fleet of target_replicas."""
        return max(1, math.ceil(self.traffic_share * target_replicas)) + SPARE_REPLICA_COUNT


class TrafficSplit(msgspec.Struct, frozen=True):
    """The fields of OperatorSettings that routers follow. Every revision that it does not name is stable."""

    canary: Canary | None = None
    withdrawn_revisions: tuple[str, ...] = ()
