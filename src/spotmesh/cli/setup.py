"""The commands that create and check a configuration."""

import dataclasses
import enum
import json
import secrets
import string
from datetime import UTC, datetime
from importlib import resources
from pathlib import Path
from typing import Annotated

import typer

from spotmesh.cli.options import ConfigOption, read_config
from spotmesh.config.base import ConfigError

CONFIG_FILE_NAME = "spotmesh.yaml"
PORT_NAMES = (
    "router_port",
    "router_admin_port",
    "controller_port",
    "controller_admin_port",
    "ledger_port",
    "ledger_admin_port",
    "market_port_1",
    "market_port_2",
)


class CertificateKind(enum.StrEnum):
    NODE = "node"
    REPLICA = "replica"
    SERVER = "server"


def _require_absent(paths: list[Path]) -> None:
    for path in paths:
        if path.exists() or path.is_symlink():
            raise ConfigError(f"{path} exists; nothing was written")


def initialize_service(
    directory: Annotated[Path, typer.Argument(help="Created if necessary. No file is overwritten.")],
    model: Annotated[str, typer.Option(help="The model name that clients send and the engine serves.")],
    name: Annotated[str, typer.Option(help="Tags every machine of this service.")] = "spotmesh",
    engine_url: Annotated[str, typer.Option(help="An OpenAI-compatible server.")] = "http://127.0.0.1:8000",
    port: Annotated[
        int,
        typer.Option(min=1, max=65536 - len(PORT_NAMES), help="The client port. The next 7 are used too."),
    ] = 8400,
) -> None:
    """Write a one-machine configuration, its tokens, a first API key and the authority for etcd stores."""
    from msgspec.structs import replace

    from spotmesh.cli.keys import generate_api_key
    from spotmesh.config.document import convert_document
    from spotmesh.config.service import ServiceConfig
    from spotmesh.config.validation import validate_service
    from spotmesh.config.yaml_parser import parse_yaml
    from spotmesh.runtime.certificates import create_file
    from spotmesh.store.tls import get_store_tls

    template = string.Template((resources.files("spotmesh.cli") / "spotmesh.yaml.template").read_text())
    texts = {"name": name, "model": model, "engine_url": engine_url}
    for field, value in texts.items():
        if not value.isprintable():
            raise ConfigError(f"--{field.replace('_', '-')} contains an unprintable character")
    text = template.substitute(
        {field: json.dumps(value, ensure_ascii=False) for field, value in texts.items()},
        **{field: port + offset for offset, field in enumerate(PORT_NAMES)},
    )
    config = convert_document(parse_yaml(text), ServiceConfig, "invalid option")
    validate_service(config)
    secret_by_path = {
        directory / config.security.cluster_token_file: secrets.token_hex(32),
        directory / config.security.admin_token_file: secrets.token_hex(32),
        directory / config.security.api_keys_file: generate_api_key(),
    }
    config_file = directory / CONFIG_FILE_NAME
    _require_absent([config_file, *secret_by_path])
    for path, secret in secret_by_path.items():
        create_file(path, f"{secret}\n".encode(), is_secret=True)
    create_file(config_file, text.encode(), is_secret=False)
    token_file = str(directory / config.security.cluster_token_file)
    store_tls = get_store_tls(replace(config.security, cluster_token_file=token_file))
    for path in (config_file, *secret_by_path, Path(store_tls.ca_file).parent):
        typer.echo(f"wrote {path}")


def issue_certificate(
    kind: Annotated[
        CertificateKind,
        typer.Argument(
            help="node: a host that runs routers, controllers, ledgers or stores. "
            "replica: agents; etcd refuses it. server: a router's client port."
        ),
    ],
    ca_directory: Annotated[Path, typer.Option(help="Holds ca.crt and ca.key. Created on first use.")],
    output_directory: Annotated[Path, typer.Option(help="Receives the certificate, its key and ca.crt.")],
    hosts: Annotated[
        list[str] | None, typer.Option("--host", help="A DNS name or IP address. May be repeated.")
    ] = None,
) -> None:
    """Issue a TLS certificate from the service's private authority."""
    from spotmesh.runtime.certificates import create_authority, create_file, load_authority

    if bool(hosts) == (kind == CertificateKind.REPLICA):
        raise ConfigError(f"a {kind} certificate {'takes no' if hosts else 'requires'} --host")
    # Every process reads one configuration, so a replica's files have the same names as a node's.
    name = "server" if kind == CertificateKind.SERVER else "node"
    _require_absent([output_directory / f"{name}.crt", output_directory / f"{name}.key"])
    has_authority = (ca_directory / "ca.crt").exists() or (ca_directory / "ca.key").exists()
    authority = load_authority(ca_directory) if has_authority else create_authority(ca_directory)
    if not has_authority:
        typer.echo(f"Created a new certificate authority in {ca_directory}", err=True)
    if authority.key.public_key() != authority.certificate.public_key():
        raise ConfigError(f"{ca_directory / 'ca.key'} is not the key of {authority.ca_file}")
    if authority.certificate.not_valid_after_utc < datetime.now(UTC):
        raise ConfigError(f"{authority.ca_file} has expired; use a new --ca-directory")
    ca_bytes, ca_copy = Path(authority.ca_file).read_bytes(), output_directory / "ca.crt"
    if not ca_copy.exists():
        create_file(ca_copy, ca_bytes, is_secret=False)
    elif ca_copy.read_bytes() != ca_bytes:
        raise ConfigError(f"{ca_copy} belongs to another authority than {authority.ca_file}")
    issuer = dataclasses.replace(authority, directory=output_directory)
    if kind == CertificateKind.NODE:
        issuer.issue_node_certificate(name, hosts or ())
    elif kind == CertificateKind.REPLICA:
        issuer.issue_replica_certificate(name)
    else:
        issuer.issue_server_certificate(name, hosts or ())
    typer.echo(f"wrote {name}.crt, {name}.key and ca.crt in {output_directory}")


def validate_config(
    config_file: ConfigOption,
    streams: Annotated[
        int | None,
        typer.Option(min=0, max=10**8, help="Concurrent streams to plan for. Default: initial_replicas."),
    ] = None,
    checks_clouds: Annotated[
        bool, typer.Option("--cloud", help="Also check each cloud's credentials, permissions and quota.")
    ] = False,
) -> None:
    """Check the configuration and its secrets, and print the policy's priced plan. Launches nothing."""
    from spotmesh.cli.preflight import check_service, print_priced_plan

    config = read_config(config_file)
    check_service(config)
    typer.echo(f"{config_file} is valid.\n")
    print_priced_plan(config, streams)
    if checks_clouds:
        from spotmesh.cli.cloud_checks import check_clouds

        check_clouds(config)


def print_metrics_token(config_file: ConfigOption) -> None:
    """Print the token with which Prometheus reads /metrics. It authorizes nothing else."""
    from spotmesh.runtime.credentials import derive_metrics_token, read_secrets

    typer.echo(derive_metrics_token(read_secrets(read_config(config_file).security.admin_token_file)[0]))


def register_commands(app: typer.Typer) -> None:
    app.command("init")(initialize_service)
    app.command("validate")(validate_config)
    app.command("certificate")(issue_certificate)
    app.command("metrics-token")(print_metrics_token)
