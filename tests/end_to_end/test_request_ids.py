"""Duplicates across the routers of a whole cluster."""

import asyncio

from tests.audit.client import send_request
from tests.audit.record import Request
from tests.support.cluster import start_cluster


async def send_to_all_routers(manifest, request):
    return await asyncio.gather(*(send_request(manifest, each, request) for each in manifest["routers"] * 2))


async def test_id_sent_to_every_router_at_once_completes_exactly_once(tmp_path):
    with start_cluster(tmp_path) as cluster:
        for index in range(16):
            # A short answer ends before its soft claim's verdict, so that the commit decides.
            request = Request(f"id-{index}", "prompt", 1 + index % 2 * 9, is_streaming=index % 4 < 2)
            attempts = await send_to_all_routers(cluster.manifest, request)
            (winner,) = [attempt for attempt in attempts if attempt.is_marked_complete]
            assert winner.texts == request.compute_expected_texts()
            error_codes = {attempt.error_code for attempt in attempts if attempt is not winner}
            assert error_codes <= {"request_in_progress", "request_completed"}

        attempts = await send_to_all_routers(cluster.manifest, request)
        assert {(attempt.status, attempt.error_code) for attempt in attempts} == {(409, "request_completed")}
