"""Every aiohttp server of a role's process keeps the text of requests out of the log."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

import spotmesh
from spotmesh.config.base import split_address
from tests.support.etcd import reserve_address

SECRET = b"secret-api-key-for-tests"
MALFORMED_REQUESTS = [
    b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %b\r\r\n\r\n",
    b"GET / HTTP/1.1\r\nHost: a\r\nAuthorization Bearer %b\r\n\r\n",
    b"GET / HTTP/1.1\r\nHost: a\r\nx-api-key: %b" + b"a" * 9000 + b"\r\n\r\n",
    b"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n%b\r\n",
    b"%b\r\n\r\n",
]


async def test_proxy_logs_no_part_of_a_malformed_request():
    address = reserve_address()
    command = [sys.executable, "-m", "spotmesh", "proxy", f"http://{reserve_address()}", "--listen", address]
    process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        await process.stdout.readline()
        for request in MALFORMED_REQUESTS:
            reader, writer = await asyncio.open_connection(*split_address(address))
            writer.write(request % SECRET)
            assert await reader.readline()
            writer.close()
    finally:
        process.terminate()
    log = (await process.communicate())[1]
    assert b"aiohttp.server" in log and SECRET not in log


@pytest.mark.parametrize(
    "path",
    [path for path in sorted(Path(spotmesh.__file__).parent.rglob("*.py")) if "Runner(" in path.read_text()],
    ids=lambda path: path.name,
)
def test_no_server_bypasses_the_filtered_logger(path):
    for arguments in path.read_text().split("AppRunner(")[1:]:
        arguments = arguments.partition(")")[0]
        assert "access_log=None" in arguments and "logger=" not in arguments
