"""The links on which routers exchange the usage of rate-limited keys."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from aiohttp import ClientConnectionResetError
from aiohttp.test_utils import make_mocked_request

from spotmesh.router.process.limit_exchange import LimitExchange

HANDSHAKE_HEADERS = {
    "Upgrade": "websocket",
    "Connection": "upgrade",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
}


async def test_peer_that_disconnects_during_the_handshake_is_no_error():
    config = SimpleNamespace(security=None, routers={"own": SimpleNamespace(admin_address="127.0.0.1:1")})
    send_to_workers = Mock()
    writer = Mock(write_headers=AsyncMock(side_effect=ClientConnectionResetError))
    request = make_mocked_request("GET", "/", HANDSHAKE_HEADERS, writer=writer)
    await LimitExchange(config, "own", send_to_workers).serve_peer(request)
    send_to_workers.assert_not_called()
