"""What a client is told while the ledger does not know whether its ID has completed."""

import asyncio

from spotmesh.ledger import shard_client as shard_client_module
from spotmesh.ledger import verdicts as verdicts_module
from spotmesh.router.http.connection import HttpConnection
from spotmesh.router.streams import stream as stream_module
from tests.support.data_plane import format_request, start_data_plane, wait_until

REQUEST = format_request({"prompt": "a", "max_tokens": 3}, headers="Idempotency-Key: id\r\n")


async def test_retry_is_retryable_until_the_first_marker_leaves_its_router(tmp_path, monkeypatch):
    monkeypatch.setattr(verdicts_module, "CONFIRMATION_TIMEOUT_MS", 0)
    end_response, sends = HttpConnection.end_response, {}

    def end_on_a_full_socket(connection, data):
        sends[connection], connection.send = connection.send, lambda _: 0
        end_response(connection, data)

    async with start_data_plane(tmp_path) as plane:
        with monkeypatch.context() as patch:
            patch.setattr(HttpConnection, "end_response", end_on_a_full_socket)
            first_reply = asyncio.create_task(plane.exchange(REQUEST))
            await wait_until(lambda: sends)
        reply = await plane.exchange(REQUEST)
        for expected in (b" 409 ", b"request_unconfirmed", b"Retry-After: ", b"x-should-retry: true"):
            assert expected in reply
        for connection, send in sends.items():
            connection.send = send
        assert b'"finish_reason":"length"' in await first_reply
        assert b"request_completed" in await plane.exchange(REQUEST)


async def test_request_admitted_just_before_all_ledgers_are_lost_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(stream_module, "REFUSAL_TIMEOUT_S", 10**6)
    monkeypatch.setattr(shard_client_module, "COMMIT_TIMEOUT_TICKS", 10**6)
    async with start_data_plane(tmp_path) as plane:
        dispatcher = plane.worker.dispatcher
        await wait_until(lambda: dispatcher.ledger.is_available)
        shard = dispatcher.ledger._shards[0]
        monkeypatch.setattr(shard, "_flush", lambda: None)
        monkeypatch.setattr(shard, "handle_verdicts", lambda *_: None)
        monkeypatch.setattr(shard, "_are_all_servers_lost", lambda: not any(shard.links.values()))
        reply = asyncio.create_task(plane.exchange(REQUEST))
        await wait_until(lambda: dispatcher.streams)
        plane.ledger_task.cancel()
        assert b"ledger_unavailable" in await reply
