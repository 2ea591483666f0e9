"""Runs on an instance at boot: reads its secrets from Secret Manager, then becomes the agent."""

import argparse
from collections.abc import Iterable
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.providers.agent_files import exec_agent
from spotmesh.providers.boot_http import fetch_resource
from spotmesh.providers.gce.machine import INSTANCE_PATH, METADATA_HEADERS
from spotmesh.providers.gce.secrets import get_version_path


class _Token(msgspec.Struct):
    access_token: str


class _Payload(msgspec.Struct):
    data: bytes = b""


class _SecretVersion(msgspec.Struct):
    payload: _Payload


def fetch_secrets(metadata_address: str, secret_url_prefix: str, names: Iterable[str]) -> dict[str, str]:
    token_url = f"http://{metadata_address}{INSTANCE_PATH}/service-accounts/default/token"
    document = fetch_resource(token_url, METADATA_HEADERS)
    if document is None:
        raise ConfigError("this instance has no service account")
    headers = {"Authorization": f"Bearer {msgspec.json.decode(document, type=_Token).access_token}"}
    secrets = {}
    for name in names:
        url = get_version_path(secret_url_prefix, name)
        document = fetch_resource(f"{url}:access", headers)
        if document is None:
            raise ConfigError(f"{url} does not exist")
        secrets[name] = msgspec.json.decode(document, type=_SecretVersion).payload.data.decode()
    return secrets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--region", "--metadata-address", "--secret-url-prefix", "--secrets", "--directory"):
        parser.add_argument(option, required=True)
    arguments = parser.parse_args()
    names = arguments.secrets.split(",")
    exec_agent(
        lambda: fetch_secrets(arguments.metadata_address, arguments.secret_url_prefix, names),
        arguments.region,
        Path(arguments.directory),
    )


if __name__ == "__main__":
    main()
