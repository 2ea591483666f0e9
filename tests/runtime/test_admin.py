import asyncio
import contextlib
import ssl
import time
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from spotmesh.config.base import split_address
from spotmesh.config.security import SecurityConfig
from spotmesh.runtime import admin_listener
from spotmesh.runtime.admin import AdminError, call_admin, serve_admin
from spotmesh.runtime.certificate_checks import get_chain_expiry_time, list_expiry_times
from spotmesh.runtime.certificates import create_authority
from tests.support.etcd import reserve_address


async def test_metrics_give_the_expiry_of_each_loaded_certificate(tmp_path):
    (tmp_path / "token").write_text("admin-token-for-tests")
    authority = create_authority(tmp_path)
    security = SecurityConfig("", str(tmp_path / "token"), "", authority.issue_node_certificate("node", []))
    address = reserve_address()
    async with serve_admin(
        address,
        security,
        get_unready_reason=lambda: None,
        collect_metrics=list,
        client_port_tls=authority.issue_server_certificate("server", ["localhost"]),
    ):
        text = (await call_admin(address, security, "/metrics")).decode()
    (family,) = [item for item in text_string_to_metric_families(text) if "certificate" in item.name]
    days = {sample.labels["file"]: (sample.value - time.time()) / 86400 for sample in family.samples}
    expected_days = {"node.crt": 825, "server.crt": 825, "ca.crt": 3650}
    assert days == pytest.approx(
        {str(tmp_path / name): count for name, count in expected_days.items()}, abs=1
    )


@pytest.mark.parametrize("header", [b"Authorization: Bearer %b\r", b"Authorization Bearer %b"])
async def test_malformed_request_leaves_no_token_in_the_log(tmp_path, caplog, header):
    token, address = "admin-token-for-tests", reserve_address()
    (tmp_path / "token").write_text(token)
    security = SecurityConfig("", str(tmp_path / "token"), "")
    async with serve_admin(address, security, get_unready_reason=lambda: None, collect_metrics=list):
        reader, writer = await asyncio.open_connection(*split_address(address))
        writer.write(b"GET /metrics HTTP/1.1\r\nHost: a\r\n%b\r\n\r\n" % (header % token.encode()))
        assert b" 400 " in await reader.read()
        writer.close()
    assert caplog.text and token not in caplog.text


def test_chain_with_a_name_that_is_not_utf8_has_the_expiry_of_its_leaf(tmp_path):
    authority = create_authority(tmp_path)
    leaf_file = authority.issue_server_certificate("server", ["localhost"]).certificate_file
    name = b"spotmesh certificate authority"
    utf8_string, teletex_string = b"\x0c\x1e" + name, b"\x14\x1e\xfc" + name[1:]
    with open(tmp_path / "chain.crt", "w") as chain:
        for path in (leaf_file, authority.ca_file):
            certificate = ssl.PEM_cert_to_DER_cert(Path(path).read_text())
            assert utf8_string in certificate
            chain.write(ssl.DER_cert_to_PEM_cert(certificate.replace(utf8_string, teletex_string)))
    assert [get_chain_expiry_time(Path(chain.name).read_bytes())] == list_expiry_times(
        Path(leaf_file).read_bytes()
    )


def create_security(directory, *tokens):
    (directory / "token").write_text("\n".join(tokens or ["admin-token-for-tests"]))
    tls = create_authority(directory).issue_node_certificate("node", [])
    return SecurityConfig("", str(directory / "token"), "", tls)


async def test_calls_do_not_depend_on_the_files_after_the_start(tmp_path):
    security, address = create_security(tmp_path), reserve_address()
    async with serve_admin(address, security, get_unready_reason=lambda: None, collect_metrics=list):
        for path in tmp_path.iterdir():
            path.unlink()
        assert b"certificate_expiry" in await call_admin(address, security, "/metrics", timeout_s=30)


async def test_each_line_of_the_token_file_is_accepted(tmp_path):
    security = create_security(tmp_path, "first-token-for-tests", "second-token-for-tests")
    address = reserve_address()

    async def call_with_token(token):
        (tmp_path / token).write_text(token)
        caller = SecurityConfig("", str(tmp_path / token), "", security.tls)
        return await call_admin(address, caller, "/metrics", timeout_s=30)

    async with serve_admin(address, security, get_unready_reason=lambda: None, collect_metrics=list):
        assert await call_with_token("second-token-for-tests")
        with pytest.raises(AdminError, match="Send the admin token"):
            await call_with_token("third-token-for-tests")


@pytest.mark.parametrize("has_tls", [False, True])
async def test_idle_connections_without_a_token_give_way_to_new_ones(tmp_path, monkeypatch, has_tls):
    monkeypatch.setattr(admin_listener, "MAX_ANONYMOUS_CONNECTIONS", 4)
    security, address = create_security(tmp_path), reserve_address()
    security = security if has_tls else SecurityConfig("", security.admin_token_file, "")
    context = ssl._create_unverified_context() if has_tls else None
    request = b"GET /healthz HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer admin-token-for-tests\r\n\r\n"
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(30):

        async def connect(**options):
            reader, writer = await asyncio.open_connection(*split_address(address), **options)
            stack.callback(writer.close)
            return reader, writer

        await stack.enter_async_context(
            serve_admin(address, security, get_unready_reason=lambda: None, collect_metrics=list)
        )
        operator_reader, operator_writer = await connect(ssl=context)
        operator_writer.write(request)
        await operator_reader.readuntil(b"alive\n")
        idle_readers = [(await connect())[0] for _ in range(10)]
        assert [await reader.read() for reader in idle_readers[:6]] == [b""] * 6
        assert await call_admin(address, security, "/readyz", timeout_s=30) == b"ready\n"
        operator_writer.write(request)
        await operator_reader.readuntil(b"alive\n")
