import itertools

import pytest
from aiohttp import web

from spotmesh.providers.base import IncompleteListingError
from spotmesh.providers.ec2 import create_cloud_provider
from tests.support.ec2 import ZONE, load_ec2_config, serve_on_loopback

PAGE_COUNT = 3


async def list_pages(directory, throttled_calls):
    """throttled_calls yields, for each call, whether it is throttled."""

    async def serve_page(request):
        index = int((await request.post()).get("NextToken", 0))
        if next(throttled_calls):
            error = "<Error><Code>RequestLimitExceeded</Code></Error>"
            return web.Response(status=503, text=f"<Response><Errors>{error}</Errors></Response>")
        instance = (
            f"<instanceId>i-{index}</instanceId><instanceState><name>running</name></instanceState>"
            "<launchTime>2026-01-01T00:00:00Z</launchTime>"
            f"<placement><availabilityZone>{ZONE}</availabilityZone></placement>"
        )
        reservation = f"<item><instancesSet><item>{instance}</item></instancesSet></item>"
        token = f"<nextToken>{index + 1}</nextToken>" if index + 1 < PAGE_COUNT else ""
        return web.Response(
            text=f"<Response><reservationSet>{reservation}</reservationSet>{token}</Response>"
        )

    async with serve_on_loopback(serve_page) as address:
        provider = create_cloud_provider(load_ec2_config(directory, endpoint_url=f"http://{address}"), "east")
        try:
            return await provider.list_machines()
        finally:
            await provider.close()


async def test_listing_continues_after_a_throttled_page(tmp_path):
    machines = await list_pages(tmp_path, itertools.cycle([False, True]))
    assert [machine.identity.machine_id for machine in machines] == ["i-0", "i-1", "i-2"]


async def test_lasting_throttling_keeps_the_earlier_pages(tmp_path, monkeypatch):
    monkeypatch.setattr("spotmesh.providers.paging.PAGE_RETRY_DELAYS_S", (0, 0))
    with pytest.raises(IncompleteListingError) as caught:
        await list_pages(tmp_path, itertools.chain([False], itertools.repeat(True)))
    assert len(caught.value.machines) == 1
