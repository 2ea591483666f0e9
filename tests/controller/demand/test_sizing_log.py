import logging

from msgspec.structs import replace

from spotmesh.controller.demand.sizing_log import SizingLog
from spotmesh.policy.base import Demand, Launch, Plan
from spotmesh.protocol.slots import Offering


def test_demand_is_logged_once_with_the_launches_that_follow_from_it(caplog):
    caplog.set_level(logging.INFO)
    sizing_log, demand = SizingLog(), Demand(4000.0, 9e5, {"east": 1.0}, cached_token_share=0.86)
    plan = Plan([Launch(Offering("east", "a", "spot"), 1, "forecast demand")], [], 11.5, 14)
    sizing_log.record_plan(None, plan)
    sizing_log.record_plan(replace(demand, stream_count=1.0), replace(plan, launches=[]))
    sizing_log.record_plan(demand, plan)
    sizing_log.record_plan(demand, plan)
    (record,) = caplog.records
    assert (record.stream_count, record.prompt_tokens_per_s, record.cached_token_share) == (4000, 9e5, 0.86)
    assert (record.needed_replicas, record.target_replicas) == (11.5, 14)
