import contextlib
import os
import re
import socket
import ssl
import stat
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import yaml
from cryptography import x509
from typer.testing import CliRunner

from spotmesh.cli.keys import add_key
from spotmesh.cli.main import create_app
from spotmesh.cli.roles import select_name
from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config
from spotmesh.config.security import MutualTlsConfig
from spotmesh.runtime.certificates import STORE_ACCESS_NAME, create_authority
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME, create_tls_context, read_secrets


def run_command(*arguments):
    result = CliRunner().invoke(create_app(), [str(item) for item in arguments], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


@pytest.fixture
def config_file(tmp_path):
    run_command("init", tmp_path / "service", "--model", "org/coder")
    return tmp_path / "service" / "spotmesh.yaml"


def edit_file(path, old_text, new_text):
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def test_init_writes_distinct_secrets_that_only_the_owner_can_read(config_file):
    paths = [path for path in (config_file.parent / "secrets").rglob("*") if path.is_file()]
    assert config_file.parent / "secrets/store-tls/ca.key" in paths
    assert len({path.read_text() for path in paths}) == len(paths) >= 7
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def test_init_overwrites_nothing(config_file):
    config_file.unlink()
    token_file = config_file.parent / "secrets" / "cluster-token"
    token = token_file.read_text()
    with pytest.raises(ConfigError, match="cluster-token exists"):
        run_command("init", config_file.parent, "--model", "other")
    assert token_file.read_text() == token and not config_file.exists()


def test_init_keeps_a_model_name_as_text(tmp_path):
    model = 'a: "b" # $name 世界 🙂 \\'
    run_command("init", tmp_path, "--model", model)
    assert load_config(tmp_path / "spotmesh.yaml").model == model


@pytest.mark.parametrize("option", [("--name", "two words"), ("--engine-url", "8000"), ("--name", "a\nb")])
def test_init_rejects_an_invalid_option_before_writing(tmp_path, option):
    with pytest.raises(ConfigError):
        run_command("init", tmp_path, "--model", "coder", *option)
    assert list(tmp_path.iterdir()) == []


def test_validate_prices_the_policys_plan(config_file):
    config_file.write_text(config_file.read_text() + "policy: {name: on-demand, extra_replicas: 1}\n")
    output = run_command("validate", "--config", config_file, "--streams", 20)
    assert "Plan: 6 replicas, 18.00 per hour." in output
    assert "On-demand without spares: 5.0 replicas, 15.00 per hour." in output


@pytest.mark.parametrize(("stream_count", "needed_count"), [(1600, 1), (3201, 3)])
def test_validate_sizes_the_routers(config_file, stream_count, needed_count):
    output = run_command("validate", "--config", config_file, "--streams", stream_count)
    assert f"Router workers: 1, and {needed_count} needed at 1,600 streams each." in output
    assert (f"warning: raise routers.*.worker_count to {needed_count} " in output) == (needed_count > 1)


def test_validate_shows_types_reservations_schedules_and_what_the_budget_refuses(config_file):
    document = yaml.safe_load(config_file.read_text())
    replica, region = document["replica"], next(iter(document["regions"].values()))
    doubled = {key: 2 * replica[key] for key in ("rated_streams", "prefill_tokens_per_s")}
    document["regions"]["west"]["machine_types"] = {"large": {"spot_price": 1, "on_demand_price": 4}}
    region["reservations"] = [
        {"reservation_id": "cr-1", "zone": region["zones"][0], "replica_count": 2, "price": 2}
    ]
    document |= {
        "machine_types": {"large": {"replica": replica | doubled}},
        "schedules": {"launch": {"start_time": "2999-01-01T09:00:00+00:00", "duration_s": 60, "replicas": 9}},
        "policy": {"name": "on-demand"},
        "max_hourly_cost": 8,
    }
    config_file.write_text(yaml.safe_dump(document))
    output = " ".join(run_command("validate", "--config", config_file, "--streams", 20).split())
    assert "on-demand large 1 2.0 4.00 reserved (default) 2 2.0 4.00" in output
    assert "Schedule launch: 9 replicas, next start 2999-01-01T09:00:00+00:00." in output
    assert "would refuse 20% of the demand" in output
    assert "max_hourly_cost withholds" in output


@pytest.mark.parametrize(
    ("old_text", "new_text", "message"),
    [
        ("secrets/admin-token", "absent", "absent: No such file"),
        ("provider: market", "provider: nimbus", "'nimbus' is not installed"),
        ("provider_options: {address", "provider_options: {adress", "unknown field `adress`"),
    ],
)
def test_validate_names_the_cause(config_file, old_text, new_text, message):
    edit_file(config_file, old_text, new_text)
    with pytest.raises(ConfigError, match=message):
        run_command("validate", "--config", config_file)


@pytest.mark.parametrize(
    ("lifetime_s", "authority", "message"),
    [(3600, "own", None), (-5, "own", "has expired"), (3600, "other", "verify failed")],
)
def test_validate_accepts_only_a_certificate_that_peers_accept(
    config_file, monkeypatch, lifetime_s, authority, message
):
    monkeypatch.setattr("spotmesh.runtime.certificates.CERTIFICATE_LIFETIME", timedelta(seconds=lifetime_s))
    for name in ("own", "other"):
        directories = (
            "--ca-directory",
            config_file.with_name(f"{name}-ca"),
            "--output-directory",
            config_file.with_name(name),
        )
        run_command("certificate", "node", "--host", "127.0.0.1", *directories)
    tls = f"  tls: {{certificate_file: own/node.crt, key_file: own/node.key, ca_file: {authority}/ca.crt}}\n"
    edit_file(config_file, "security:\n", f"security:\n{tls}")
    with pytest.raises(ConfigError, match=message) if message else contextlib.nullcontext():
        run_command("validate", "--config", config_file)


def test_configuration_error_is_one_line_and_exit_code_2(tmp_path):
    command = [sys.executable, "-m", "spotmesh", "router", "--config", "absent.yaml"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (2, "error: absent.yaml: No such file or directory\n")


def test_building_the_command_line_imports_no_heavy_library():
    code = "import sys, spotmesh.cli.main; spotmesh.cli.main.create_app(); print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"aiohttp", "numpy", "grpc", "matplotlib", "boto3", "cryptography"} & set(modules)


def test_name_defaults_to_the_only_entry_or_the_host_name(monkeypatch):
    monkeypatch.setattr(socket, "gethostname", lambda: "b.example.test")
    assert select_name(None, ["a"], "router") == "a"
    assert select_name(None, ["a", "b"], "router") == "b"
    with pytest.raises(ConfigError, match="--name is required; choose from a, c"):
        select_name(None, ["a", "c"], "router")
    with pytest.raises(ConfigError, match="there is no router 'b'"):
        select_name("b", ["a"], "router")


def test_key_rotation_keeps_comments_and_permissions(config_file):
    keys_file = config_file.parent / "secrets" / "api-keys"
    keys_file.write_text("# team A\n" + keys_file.read_text().strip())
    keys_file.chmod(0o640)
    old_suffix = run_command("keys", "list", "--config", config_file).strip()
    with pytest.raises(ConfigError, match="last key"):
        run_command("keys", "remove", old_suffix, "--config", config_file)
    new_key = run_command("keys", "add", "--config", config_file)
    run_command("keys", "remove", old_suffix, "--config", config_file)
    with pytest.raises(ConfigError, match="0 keys"):
        run_command("keys", "remove", old_suffix, "--config", config_file)
    assert keys_file.read_text() == f"# team A\n{new_key}"
    assert stat.S_IMODE(keys_file.stat().st_mode) == 0o640


def test_key_is_added_to_a_valid_group_only(config_file):
    with pytest.raises(ConfigError, match="--group"):
        run_command("keys", "add", "--group", "a\nb", "--config", config_file)
    key = run_command("keys", "add", "--flex", "--group", "editors", "--config", config_file).strip()
    lines = (config_file.parent / "secrets" / "api-keys").read_text().splitlines()
    assert lines[-1] == f"{key} flex group=editors" and len(lines) == 2


def test_key_addition_does_not_grant_the_key_of_a_cut_last_line(config_file):
    keys_file = config_file.parent / "secrets" / "api-keys"
    keys_file.write_text(content := f"sk-{'a' * 48} geography=europe\nsk-{'b' * 48}")
    with pytest.raises(ConfigError, match="may lack `geography=`"):
        run_command("keys", "add", "--config", config_file)
    assert keys_file.read_text() == content


def test_key_addition_keeps_the_access_control_list(config_file):
    keys_file, attribute = config_file.parent / "secrets" / "api-keys", "system.posix_acl_access"
    # The result of `setfacl -m u:UID:r` on mode 0600.
    entries = [(1, 6, -1), (2, 4, os.getuid()), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(keys_file, attribute, acl)
    except OSError as error:
        pytest.skip(f"the file system has no ACLs: {error}")
    os.utime(keys_file, (0, 0))
    run_command("keys", "add", "--config", config_file)
    assert os.getxattr(keys_file, attribute) == acl
    assert keys_file.stat().st_mtime > 0


def test_concurrent_key_additions_lose_no_key(config_file):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_key, [config_file] * 16))
    assert len(set(read_secrets(load_config(config_file).security.api_keys_file))) == 17


def issue_certificate(directory, kind, *options, authority="ca"):
    output_directory = directory / authority / kind
    paths = ("--ca-directory", directory / authority, "--output-directory", output_directory)
    run_command("certificate", kind, *paths, *options)
    name = "server" if kind == "server" else "node"
    files = (f"{name}.crt", f"{name}.key", "ca.crt")
    return MutualTlsConfig(*(str(output_directory / file) for file in files))


@pytest.mark.parametrize("host", ["name:443", "https://name", "two names", "[::1]"])
def test_certificate_host_must_be_a_bare_name_or_address(tmp_path, host):
    with pytest.raises(ConfigError, match="neither an IP address nor"):
        issue_certificate(tmp_path, "server", "--host", host)


def perform_handshake(client_config, server_config, server_name=INTERNAL_SERVER_NAME):
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client_context = create_tls_context(client_config, is_server=False)
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    client = client_context.wrap_bio(to_client, to_server, server_hostname=server_name)
    server = create_tls_context(server_config, is_server=True).wrap_bio(
        to_server, to_client, server_side=True
    )
    for peer in (client, server, client):
        with contextlib.suppress(ssl.SSLWantReadError):
            peer.do_handshake()
    server.do_handshake()


@pytest.mark.parametrize(
    ("lifetime_s", "key_file", "message"),
    [
        (3600, "server/server.key", None),
        (-5, "on-another-host.key", None),
        (-5, "server/server.key", "routers.router-1.tls.certificate_file has expired"),
        (3600, "ca.key", "cannot load"),
    ],
)
def test_validate_checks_the_client_ports_certificate(
    config_file, monkeypatch, lifetime_s, key_file, message
):
    monkeypatch.setattr("spotmesh.runtime.certificates.CERTIFICATE_LIFETIME", timedelta(seconds=lifetime_s))
    issue_certificate(config_file.parent, "server", "--host", "api.example.test")
    tls = f"tls: {{certificate_file: ca/server/server.crt, key_file: ca/{key_file}}}"
    edit_file(config_file, "router-1: {", f"router-1: {{{tls}, ")
    with pytest.raises(ConfigError, match=message) if message else contextlib.nullcontext():
        run_command("validate", "--config", config_file)


def test_certificate_needs_an_unexpired_authority_with_its_own_key(tmp_path, monkeypatch):
    create_authority(tmp_path / "mixed")
    monkeypatch.setattr("spotmesh.runtime.certificates.AUTHORITY_LIFETIME", timedelta(seconds=-5))
    create_authority(tmp_path / "old")
    (tmp_path / "mixed" / "ca.key").write_bytes((tmp_path / "old" / "ca.key").read_bytes())
    for authority, message in (("old", "has expired"), ("mixed", "is not the key of")):
        with pytest.raises(ConfigError, match=message):
            issue_certificate(tmp_path, "replica", authority=authority)
        assert not (tmp_path / authority / "replica").exists()


def test_only_node_and_replica_certificates_of_one_authority_open_links(tmp_path):
    node = issue_certificate(tmp_path, "node", "--host", "127.0.0.1", "--host", "node.example.test")
    replica = issue_certificate(tmp_path, "replica")
    server = issue_certificate(tmp_path, "server", "--host", "api.example.test")
    stranger = issue_certificate(tmp_path, "replica", authority="other")
    perform_handshake(node, replica)
    perform_handshake(replica, node, "127.0.0.1")
    perform_handshake(node, server, "api.example.test")
    for client_config, server_config in ((server, node), (node, server), (node, stranger)):
        with pytest.raises(ssl.SSLCertVerificationError):
            perform_handshake(client_config, server_config)


def test_replica_certificate_lacks_the_name_that_etcd_requires(tmp_path):
    def get_names(config):
        with open(config.certificate_file, "rb") as file:
            extensions = x509.load_pem_x509_certificate(file.read()).extensions
        return extensions.get_extension_for_class(x509.SubjectAlternativeName).value

    assert x509.DNSName(STORE_ACCESS_NAME) in get_names(issue_certificate(tmp_path, "node", "--host", "::1"))
    assert x509.DNSName(STORE_ACCESS_NAME) not in get_names(issue_certificate(tmp_path, "replica"))
    with pytest.raises(ConfigError, match="exists"):
        issue_certificate(tmp_path, "replica")


def test_version_names_the_release_and_the_link_protocol():
    assert re.fullmatch(r"spotmesh \d\S+ \(link protocol \d+\)\n", run_command("--version"))
