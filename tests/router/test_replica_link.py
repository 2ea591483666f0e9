from types import SimpleNamespace

from spotmesh.protocol.bounds import derive_replica_bounds
from spotmesh.protocol.frames import AgentFrame
from spotmesh.router.replica_link import ReplicaLink
from tests.support.data_plane import create_config


class RecordingStream:
    def __init__(self):
        self.has_begun = False
        self.unqueued_chunks = []

    def add_chunks(self, chunks):
        self.has_begun = True
        self.unqueued_chunks.append(chunks)


def test_second_token_skips_the_send_queue_only_in_a_frame_of_its_own(tmp_path):
    queued_links = []
    owner = SimpleNamespace(
        bounds=derive_replica_bounds(create_config(tmp_path)),
        send_queue=SimpleNamespace(add_sender=queued_links.append),
        check_pause=lambda: None,
    )
    link = ReplicaLink(owner, entry=None, round_trip_s=0.0)
    link.streams = {1: RecordingStream(), 2: RecordingStream()}
    link._unqueued_ids = {1, 2}
    link.is_open = True

    link.handle_message(AgentFrame([1, 2], [b"first", b"first"], [], None))
    link.handle_message(AgentFrame([1], [b"second"], [], None))
    assert not queued_links

    link.handle_message(AgentFrame([1, 2], [b"third", b"second"], [], None))
    assert queued_links == [link]
    assert link.streams[1].unqueued_chunks == [b"first", b"second"]
    assert link.streams[2].unqueued_chunks == [b"first"]
