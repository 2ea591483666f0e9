import contextlib

from spotmesh.runtime.token_bucket import TokenBucket
from spotmesh.sim.market.model import RegionMarket
from tests.support.market import run_market


class MarketCloud:
    zone = "a"
    extended_offerings = ()

    def __init__(self, market, lists_terminated_machines):
        self.lists_terminated_machines = lists_terminated_machines
        self.create_provider = market.create_provider

    def inject_fault(self, patch, fault):
        if fault == "stockout":
            patch.setattr(RegionMarket, "count_available", lambda *_: 0)
        elif fault == "throttling":
            patch.setattr(TokenBucket, "take_token", lambda *_: False)
        else:
            patch.setattr(RegionMarket, "get_outage_mode", lambda *_: fault)
            patch.setattr("spotmesh.sim.market.handlers.LOST_REPLY_TIMEOUT_S", 0)

    async def list_resources(self):
        return [item for item in await self.create_provider().list_machines() if not item.is_terminated]


@contextlib.asynccontextmanager
async def run_cloud(request, directory, monkeypatch, page_size, cloud_options=None):
    monkeypatch.setattr("spotmesh.sim.market.handlers.PAGE_SIZE", page_size)
    options = {"lists_terminated_machines": True} | (cloud_options or {})
    changes = {f"clouds.aws.{name}": value for name, value in options.items()}
    async with run_market(
        directory, changes | {"regions.east.zones": {"a": {"spot_capacity": 100}}}
    ) as market:
        yield MarketCloud(market, options["lists_terminated_machines"])
