"""A rejected design: feedback from the demand that went unserved to the risk that the policy takes.

It cost 0.003 to 0.004 more, and as many weeks missed the target (journal/decisions/risk-policy.md).
"""

import math

from spotmesh.policy import sizing
from spotmesh.policy.hazard import Ratio
from spotmesh.policy.risk import RiskPolicy
from spotmesh.sim.offline.fleet import NOTICE_CUTOFF_S

SETPOINT_SHARE = 0.7
MEMORY_S = 7 * 86400.0
RESPONSE_S = 2.5 * 86400.0
"""A surplus or deficit of this much time's budget changes the risk taken by a factor of e."""


class ErrorBudgetPolicy(RiskPolicy):
    """Sets a constant of the sizing module, so a process can run only one."""

    def __init__(self, config):
        super().__init__(config)
        self._unserved, self._observed_s, self._observed_at = Ratio(), 0.0, None

    def plan(self, snapshot):
        if snapshot.demand is not None:
            self._observe_supply(snapshot)
        return super().plan(snapshot)

    def _observe_supply(self, snapshot):
        now = snapshot.now
        elapsed_s, self._observed_at = now - (self._observed_at or now - 1), now
        needed = snapshot.demand.stream_count / self._config.replica.rated_streams
        serving_count = sum(
            replica.state == "ready" and (replica.notice_deadline or math.inf) > now + NOTICE_CUTOFF_S
            for replica in snapshot.replicas
        )
        decay = 1 - elapsed_s / MEMORY_S
        self._observed_s = self._observed_s * decay + elapsed_s
        self._unserved.add_observation(max(needed - serving_count, 0) * elapsed_s, needed * elapsed_s, decay)
        setpoint = SETPOINT_SHARE * (1 - self._config.policy.availability_target)
        balance_s = (1 - self._unserved.estimate_ratio(0, 0) / setpoint) * self._observed_s
        sizing.MODEL_PESSIMISM = min(max(math.exp(balance_s / RESPONSE_S), 0.3), 1.8)
