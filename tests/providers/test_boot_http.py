import asyncio

import pytest
from aiohttp import web

from spotmesh.config.base import ConfigError
from spotmesh.providers.boot_http import RETRY_DELAYS_S, fetch_resource
from tests.support.ec2 import CLOSED_ADDRESS, serve_on_loopback


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr("spotmesh.providers.boot_http.RETRY_DELAYS_S", (0.0, 0.0))


async def fetch_with_statuses(statuses):
    async def handle_request(request):
        return web.Response(status=statuses.pop(0), text=request.headers["Metadata"])

    async with serve_on_loopback(handle_request) as address:
        return await asyncio.to_thread(fetch_resource, f"http://{address}/item", {"Metadata": "true"})


async def test_transient_errors_are_retried_without_the_http_proxy(monkeypatch):
    monkeypatch.setenv("http_proxy", f"http://{CLOSED_ADDRESS}")
    assert await fetch_with_statuses([429, 503, 200]) == b"true"


async def test_missing_resource_is_none():
    assert await fetch_with_statuses([404]) is None


@pytest.mark.parametrize("statuses", [[403], [500, 500, 500]])
async def test_denial_and_last_error_are_named(statuses):
    with pytest.raises(ConfigError, match=f"/item failed: status {statuses[-1]}: true"):
        await fetch_with_statuses(list(statuses))


def test_retries_outlast_the_70_s_in_which_azure_may_answer_410():
    assert sum(RETRY_DELAYS_S) > 70
