"""A router sends transports elsewhere only while another router has room."""

import random

import pytest

from spotmesh.router.process.peer_weights import PeerWeights, RouterLoad
from spotmesh.router.telemetry.messages import PeerRoom
from tests.support.data_plane import format_request, start_data_plane, wait_until


def create_monitor(own_weights, peer_weights, asked_addresses, messages):
    async def fetch_load(address):
        asked_addresses.append(address)
        return RouterLoad(peer_weights[address])

    return PeerWeights(
        list(peer_weights), lambda: RouterLoad(own_weights[0]), fetch_load, messages.append, random.Random(1)
    )


@pytest.mark.parametrize(
    ("own_weight", "peer_weights", "expected"),
    [(0.3, [0.3, 1.0], []), (0.02, [0.05, 0.1], [PeerRoom(False)]), (0.7, [0.8, 0.6], [PeerRoom(False)])],
)
async def test_only_a_clearly_lighter_router_has_room(own_weight, peer_weights, expected):
    monitor = create_monitor([own_weight], dict(enumerate(peer_weights)), [], messages := [])
    await monitor.compare_weights()
    await monitor.compare_weights()
    assert messages == expected


async def test_router_with_room_asks_nobody_and_ends_the_shortage():
    own_weights, asked_addresses, messages = [0.1], [], []
    monitor = create_monitor(own_weights, {"a": 0.1}, asked_addresses, messages)
    await monitor.compare_weights()
    own_weights[0] = 1.0
    await monitor.compare_weights()
    assert (asked_addresses, messages) == (["a"], [PeerRoom(False), PeerRoom(True)])


async def test_only_router_with_room_among_many_is_found_and_kept():
    monitor = create_monitor([0.1], dict.fromkeys(range(20), 0.1) | {7: 1.0}, [], messages := [])
    for _ in range(200):
        await monitor.compare_weights()
    assert messages == [PeerRoom(False), PeerRoom(True)]


@pytest.mark.parametrize(
    ("peer", "expected_share"),
    [
        pytest.param(RouterLoad(0.05, 2000, 2), 0.6, id="slow peer"),
        pytest.param(RouterLoad(0.5, 2000, 2), 0.6, id="peer that has stopped shedding"),
        pytest.param(RouterLoad(0.05, 2000, 4), 0.4, id="larger slow peer"),
        pytest.param(RouterLoad(0.3, 10_000, 2), 1.0, id="surge at both"),
        pytest.param(RouterLoad(0.1, 14_000, 2), 1.0, id="larger surge at the peer"),
        pytest.param(RouterLoad(1.0, 0, 2), 1.0, id="idle backup"),
        pytest.param(RouterLoad(0.0), 1.0, id="no reply"),
    ],
)
async def test_streams_from_a_slow_router_are_not_own_demand(peer, expected_share):
    async def fetch_load(_):
        return peer

    messages = [PeerRoom(True)]
    monitor = PeerWeights(
        ["a"], lambda: RouterLoad(0.4, 10_000, 2), fetch_load, messages.append, random.Random(1)
    )
    await monitor.compare_weights()
    assert messages[-1].demand_share == pytest.approx(expected_share)


async def test_worker_judges_a_surge_without_the_moved_streams(tmp_path, monkeypatch):
    async with start_data_plane(tmp_path) as plane:
        admission = plane.worker.dispatcher.admission
        monkeypatch.setattr(plane.worker.dispatcher, "count_generating_streams", lambda: 5000)
        monkeypatch.setattr(plane.worker._group, "exchange_stream_count", lambda *_: 5000.0)
        await wait_until(lambda: admission.mean_stream_count == 5000 and admission.capacity.is_surge)
        plane.supervisor.send(PeerRoom(False, 0.6))
        await wait_until(lambda: not admission.capacity.is_surge)


async def test_transports_are_not_sent_to_routers_without_room(tmp_path, monkeypatch):
    async with start_data_plane(tmp_path) as plane:
        admission = plane.worker.dispatcher.admission
        monkeypatch.setattr(admission.capacity, "update", lambda *_: None)
        monkeypatch.setattr("spotmesh.router.http.connection.HttpConnection.read_input_age_s", lambda _: 0.0)
        admission.capacity.is_machine_slow = True

        async def fetch_status(headers="Spotmesh-Resume: new.failover\r\n"):
            reply = await plane.exchange(format_request({"prompt": "a", "max_tokens": 1}, headers=headers))
            return int(reply.split()[1])

        assert await fetch_status() == 503
        plane.supervisor.send(PeerRoom(False))
        await wait_until(lambda: not plane.worker._api.completions.has_peer_room)
        assert await fetch_status() == 200
        monkeypatch.setattr(admission, "is_overloaded", lambda: True)
        assert (await fetch_status(), await fetch_status(headers="")) == (429, 503)
