"""A market service in the test's own event loop, whose machines are entries in a dictionary."""

import asyncio
import contextlib
import json
import time

from spotmesh.providers.market.client import MarketProvider
from spotmesh.runtime.credentials import load_credentials
from spotmesh.sim.market.service import serve_market
from tests.support.documents import load_test_config, load_test_scenario
from tests.support.etcd import reserve_address


async def wait_until(predicate, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not predicate():
            await asyncio.sleep(0.01)


class MarketFixture:
    def __init__(self, directory, has_tls):
        self.directory = directory
        self.address = reserve_address()
        changes = {"regions.east.provider_options.address": self.address}
        self.config = load_test_config(directory, changes, has_tls=has_tls)
        self.credentials = load_credentials(self.config.security)
        self.load_times_s = {}
        self.slot_credentials = {}
        """By the machine ID of each running process."""
        self.start_error = None
        self.providers = []
        self.time_zero = None

    def create_provider(self, service_name="chat", timeout_s=20):
        self.providers.append(MarketProvider(self.address, service_name, self.credentials, timeout_s))
        return self.providers[-1]

    def start_events(self):
        self.time_zero.set_result(time.time() - 0.01)

    def start_machine(self, identity, load_time_s, slot_credential):
        if self.start_error:
            raise self.start_error
        self.load_times_s[identity.machine_id] = load_time_s
        self.slot_credentials[identity.machine_id] = slot_credential
        return 1000 + len(self.load_times_s)

    def read_audit_events(self, event):
        lines = (self.directory / "markets" / "east.jsonl").read_text().splitlines()
        return [record for record in map(json.loads, lines) if record["event"] == event]


@contextlib.asynccontextmanager
async def run_market(directory, scenario_changes=None, *, has_tls=False):
    market = MarketFixture(directory, has_tls)

    async def wait_for_time_zero():
        market.time_zero = asyncio.get_running_loop().create_future()
        return await market.time_zero

    task = asyncio.create_task(
        serve_market(
            load_test_scenario(directory, scenario_changes),
            "east",
            market.address,
            directory,
            market.config.security,
            wait_for_time_zero=wait_for_time_zero,
            start_machine=market.start_machine,
            stop_machine=lambda machine_id: market.load_times_s.pop(machine_id, None),
            has_machine_exited=lambda machine_id: machine_id not in market.load_times_s,
        )
    )
    try:
        await wait_until(lambda: market.time_zero is not None or task.done())
        yield market
    finally:
        for provider in market.providers:
            await provider.close()
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
