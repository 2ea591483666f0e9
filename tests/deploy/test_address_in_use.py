import socket
import subprocess

import pytest

from spotmesh.config.base import split_address
from tests.support.service import Release, Service

RELEASE = Release("current")


@pytest.mark.parametrize(
    ("role", "key"),
    [
        *((role, key) for role in ("controller", "ledger", "router") for key in ("address", "admin_address")),
        *(("store", f"{kind}_address") for kind in ("client", "peer", "supervisor", "admin")),
        ("market", "address"),
    ],
)
def test_address_in_use_is_reported_in_one_line(tmp_path, role, key):
    service = Service(tmp_path, RELEASE, control_member_count=0, ledger_member_count=1)
    command = [RELEASE.python, "-m", "spotmesh", role, "--config", service.write_config(RELEASE)]
    if role == "market":
        entry = service.config["regions"]["east"]["provider_options"]
    else:
        name, entry = next(iter(service.entries[role].items()))
        command += ["--name", name]
    with socket.create_server(split_address(entry[key])):
        result = subprocess.run(
            command, cwd=tmp_path, env=RELEASE.get_environment(), capture_output=True, text=True, timeout=120
        )
    assert result.returncode == 2
    assert f"error: cannot listen on {entry[key]}: Address already in use\n" in result.stderr
    assert "Traceback" not in result.stderr
