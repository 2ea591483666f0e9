"""However frames, sends and a cut interleave, a transcript describes exactly what its client got."""

import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.frames import AgentFrame, Cut, encode_entries
from spotmesh.protocol.openai import parse_request
from spotmesh.router.directory import ReplicaEntry
from spotmesh.router.replicas.link import ReplicaLink
from spotmesh.router.streams.stream import Stream
from spotmesh.router.telemetry.counters import Counters
from tests.support.data_plane import create_config

BODY = b'{"model":"m","prompt":"p","stream":true}'


class CongestedConnection:
    """Takes a random part of each send."""

    def __init__(self, rng):
        self.received = bytearray()
        self.unsent = bytearray()
        self._rng = rng

    def announce_last_stream(self):
        return b""

    def send(self, data):
        assert not self.unsent
        size = self._rng.choice([len(data)] * 4 + [0, len(data) // 2])
        if not size:
            raise BlockingIOError
        self.received += data[:size]
        return size

    def write(self, data):
        self.buffer_unsent(data)
        if self._rng.random() < 0.7:
            self.drain()

    def buffer_unsent(self, data):
        self.unsent += data

    def drain(self):
        self.received += self.unsent
        self.unsent.clear()


@pytest.mark.parametrize("seed", range(30))
async def test_transcript_matches_the_client_output_after_a_cut(tmp_path, seed):
    rng, owner = random.Random(seed), Mock(bounds=derive_replica_bounds(create_config(tmp_path)))
    link = ReplicaLink(owner, ReplicaEntry("slot", "r", "127.0.0.1:1"), 0.0)
    link.is_open, link.send = True, Mock()
    connections = {stream_id: CongestedConnection(rng) for stream_id in range(1, 6)}
    stream_owner = SimpleNamespace(counters=Counters())
    for connection in connections.values():
        request = parse_request("completions", BODY, "m", 100)
        link.start_stream(Stream(stream_owner, connection, request, b"id", None, "cmpl"))
    streams, expected = dict(link.streams), dict.fromkeys(connections, b"")
    for frame_index in range(rng.randrange(20, 150)):
        stream_ids = rng.sample(list(link.streams), rng.randint(1, len(link.streams)))
        outputs = [b"<%d:%d>" % (stream_id, frame_index) for stream_id in stream_ids]
        for stream_id, data in zip(stream_ids, outputs, strict=True):
            expected[stream_id] += data
        cuts = [Cut(stream_ids[0], "handover")] if len(link.streams) > 1 and rng.random() < 0.03 else []
        link.handle_message(
            AgentFrame(stream_ids, outputs, encode_entries(outputs), cuts, None, rng.random() < 0.2)
        )
        if rng.random() < 0.5:
            link.send_chunks()
    for stream in list(link.streams.values()):
        link.cancel_stream(stream)
    link.send_chunks()
    for stream_id, connection in connections.items():
        connection.drain()
        assert (
            connection.received.partition(b"\r\n\r\n")[2]
            == streams[stream_id].transcript
            == expected[stream_id]
        )
