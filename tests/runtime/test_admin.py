import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

from spotmesh.config.security import SecurityConfig
from spotmesh.runtime.admin import call_admin, serve_admin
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
