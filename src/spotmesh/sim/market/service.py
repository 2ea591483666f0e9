"""The entry point of one region's market."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path

from aiohttp import web

from spotmesh.config.base import split_address
from spotmesh.config.security import SecurityConfig
from spotmesh.protocol.control import MachineIdentity
from spotmesh.runtime.credentials import load_credentials
from spotmesh.runtime.link import require_tls_outside_loopback
from spotmesh.runtime.sockets import explain_listen_error
from spotmesh.sim.market.handlers import MarketApi
from spotmesh.sim.market.live import LiveMarket, ProcessControl
from spotmesh.sim.records import JsonLinesWriter, RunDirectory
from spotmesh.sim.scenario import Scenario


async def serve_market(
    scenario: Scenario,
    region: str,
    address: str,
    run_directory: Path,
    security: SecurityConfig,
    *,
    wait_for_time_zero: Callable[[], Awaitable[float]],
    start_machine: Callable[[MachineIdentity, float, str], int | None],
    stop_machine: Callable[[str], None],
    has_machine_exited: Callable[[str], bool],
) -> None:
    """Serve until cancelled, then terminate every machine.

    The API is served at once. wait_for_time_zero returns a Unix time, which may be in the future.
    ProcessControl describes the other callables.
    """
    credentials = load_credentials(security)
    require_tls_outside_loopback(address, credentials)
    async with contextlib.AsyncExitStack() as stack:
        audit_log = JsonLinesWriter(RunDirectory(run_directory).get_audit_file(region))
        stack.callback(audit_log.close)
        processes = ProcessControl(start_machine, stop_machine, has_machine_exited)
        market = LiveMarket(scenario, region, processes, audit_log)
        stack.callback(market.terminate_all_machines)
        application = MarketApi(market, credentials.cluster_token).create_application()
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.05, handler_cancellation=True)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        site = web.TCPSite(
            runner, *split_address(address), ssl_context=credentials.server_context, backlog=4096
        )
        with explain_listen_error(address):
            await site.start()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(market.run())
            market.model.start(await wait_for_time_zero())
