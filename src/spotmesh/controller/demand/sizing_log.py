"""Logs the measured demand from which the policy derived its launches."""

import logging

import msgspec

from spotmesh.policy.base import Demand, Plan

logger = logging.getLogger(__name__)


class SizingLog:
    def __init__(self) -> None:
        self._logged_demand: Demand | None = None

    def record_plan(self, demand: Demand | None, plan: Plan) -> None:
        """Log a plan with launches, at most once for each value of `demand`."""
        if demand is None or not plan.launches or demand == self._logged_demand:
            return
        self._logged_demand = demand
        sizes = {"needed_replicas": plan.needed_replicas, "target_replicas": plan.target_replicas}
        logger.info("demand at launch", extra=sizes | msgspec.structs.asdict(demand))
