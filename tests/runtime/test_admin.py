import asyncio
import ssl
import time
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from spotmesh.config.base import split_address
from spotmesh.config.security import SecurityConfig
from spotmesh.runtime.admin import call_admin, read_chain_expiry_time, read_expiry_times, serve_admin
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
    assert [read_chain_expiry_time(chain.name)] == read_expiry_times(leaf_file)
