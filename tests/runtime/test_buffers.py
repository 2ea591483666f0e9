from concurrent.futures import ThreadPoolExecutor

from spotmesh.runtime.buffers import SharedBufferProtocol


class RecordingProtocol(SharedBufferProtocol):
    def data_received(self, data):
        self.data = data


def fill_buffer(protocol, data):
    protocol.get_buffer(-1)[: len(data)] = data


def test_read_in_another_thread_does_not_overwrite_received_bytes():
    protocol = RecordingProtocol()
    fill_buffer(protocol, b"first")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(fill_buffer, RecordingProtocol(), b"other").result()
    protocol.buffer_updated(5)
    assert protocol.data == b"first"
