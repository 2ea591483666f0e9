import asyncio
import socket

import pytest

from spotmesh.store.member.peer_sockets import PEER_TIMEOUT_S
from spotmesh.store.member.process import EtcdProcess


@pytest.mark.parametrize("end", ["listener", "dialer"])
@pytest.mark.parametrize("is_peer_port", [True, False])
async def test_only_the_childs_peer_sockets_get_a_timeout(caplog, monkeypatch, end, is_peer_port):
    monkeypatch.delattr("os.pidfd_open", raising=False)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as dialer,
    ):
        # The child inherits this socket in place of the lock, so its options are visible here.
        shared = listener if end == "listener" else dialer
        process = EtcdProcess(
            ["sleep", "60"], shared.fileno(), [listener.getsockname()[1]] if is_peer_port else []
        )
        await asyncio.sleep(0.01)
        await process.stop(0)
        if "recover slowly" in caplog.text:
            pytest.skip("this machine does not allow pidfd_getfd")
        timeout_ms = shared.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
        assert timeout_ms == (PEER_TIMEOUT_S * 1000 if is_peer_port else 0)
