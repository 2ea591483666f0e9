"""Reports the time by the clouds' APIs, by which a ledger dates a recovery."""

import asyncio
import contextlib
import statistics
from collections.abc import Iterable

from aiohttp import web

from spotmesh.protocol.ledger import CLOUD_TIME_PATH, CLOUD_TIME_TIMEOUT_S
from spotmesh.providers.base import ApiClock, CloudProvider, ProviderError


def create_cloud_time_route(providers: Iterable[CloudProvider]) -> web.RouteDef:
    """providers is a view, whose entries change with the configuration."""

    async def serve_cloud_time(_: web.Request) -> web.Response:
        clocks = [provider for provider in providers if isinstance(provider, ApiClock)]
        if not clocks:
            raise web.HTTPNotFound(text="no provider reports its cloud's time\n")
        get_time, offsets_s = asyncio.get_running_loop().time, []

        async def read_offset(clock: ApiClock) -> None:
            with contextlib.suppress(ProviderError, TimeoutError):
                offsets_s.append(
                    await asyncio.wait_for(clock.read_api_time(), CLOUD_TIME_TIMEOUT_S) - get_time()
                )

        await asyncio.gather(*map(read_offset, clocks))
        if not offsets_s:
            raise web.HTTPServiceUnavailable(text="no cloud's API has answered\n")
        return web.json_response(get_time() + statistics.median_high(offsets_s))

    return web.get(CLOUD_TIME_PATH, serve_cloud_time)
