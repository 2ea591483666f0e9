"""The connection to a healthy router breaks, and the next router cannot reach the answer's replica."""

import asyncio
from unittest.mock import Mock

import pytest

from spotmesh.config.base import split_address
from tests.client.test_fetch import join_text, run_in_node
from tests.client.test_transport import EXPECTED_TEXT, LONG_TIMEOUTS, REQUEST
from tests.support.data_plane import wait_until
from tests.support.router_pair import start_router_pair


async def run_in_python(pair, body, headers=None):
    async with pair.create_client(**LONG_TIMEOUTS) as client:
        reply = await client.post("/v1/chat/completions", json=body, headers=headers)
        return {"status": reply.status_code, "text": reply.text}


def cut_streams(router):
    for stream in list(router.dispatcher.streams):
        stream.cut_exchange()


def cut_after_first_grant(router):
    ledger, commit = router.dispatcher.ledger, router.dispatcher.ledger.commit

    def commit_and_cut(key, token, *_):
        ledger.commit = commit
        commit(key, token, lambda _: cut_streams(router))

    ledger.commit = commit_and_cut


def make_replica_unreachable(router, slot_id):
    router.worker._subset._dial_candidate = lambda candidate: None
    link = next(link for link in router.dispatcher.links if link.entry.slot_id == slot_id)
    link.close()


@pytest.mark.parametrize("is_streaming", [True, False])
@pytest.mark.parametrize("is_at_marker", [True, False])
@pytest.mark.parametrize("run_client", [run_in_python, pytest.param(run_in_node, marks=pytest.mark.external)])
async def test_answer_is_completed_by_its_first_router(tmp_path, run_client, is_at_marker, is_streaming):
    async with start_router_pair(tmp_path, 2) as pair:
        if is_at_marker:
            cut_after_first_grant(pair.first)
        fetching = asyncio.create_task(run_client(pair, REQUEST | {"stream": is_streaming}))
        (stream,) = await wait_until(lambda: list(pair.first.dispatcher.streams))
        make_replica_unreachable(pair.second, stream.link.entry.slot_id)
        reconnector = pair.second.dispatcher.reconnector
        reconnector.attach_stream = Mock(wraps=reconnector.attach_stream)
        if not is_at_marker:
            await wait_until(lambda: stream.token_count)
            cut_streams(pair.first)
        assert (join_text(await fetching, is_streaming), pair.count_starts()) == (EXPECTED_TEXT, 1)
        assert reconnector.attach_stream.call_count == 1


@pytest.mark.parametrize("run_client", [run_in_python, pytest.param(run_in_node, marks=pytest.mark.external)])
async def test_transport_replaces_its_own_id_if_an_exchange_without_any_byte_took_it(tmp_path, run_client):
    async with start_router_pair(tmp_path) as pair:

        async def discard_response(reader, writer):
            while data := await reader.read(1 << 16):
                if not is_response(writer):
                    writer.write(data)
                elif b"spotmesh-end" in data:
                    writer.close()

        def is_response(writer):
            return writer.get_extra_info("sockname")[1] == split_address(pair.first.proxy.address)[1]

        pair.first.proxy._copy = discard_response
        result = await run_client(pair, REQUEST | {"stream": True})
        assert join_text(result) == EXPECTED_TEXT
