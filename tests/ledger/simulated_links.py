"""The connections between simulated ledger servers and workers."""

import collections
from types import SimpleNamespace

CREDENTIALS = SimpleNamespace(cluster_token=b"token")
LINK_DELAY_S = 0.005


class DelayedTransport:
    def __init__(self, loop, peer, peer_context):
        self._loop, self._peer, self._peer_context = loop, peer, peer_context
        self._chunks = collections.deque()

    def write(self, data):
        self._chunks.append(bytes(data))
        self._loop.call_later(LINK_DELAY_S, self._deliver_chunk, context=self._peer_context)

    def abort(self):
        self._loop.call_later(LINK_DELAY_S, self._peer.close, context=self._peer_context)

    def get_extra_info(self, _):
        return None

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def _deliver_chunk(self):
        self._peer.data_received(self._chunks.popleft())
