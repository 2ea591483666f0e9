"""Runs on a machine at boot: reads the configuration and secrets from Key Vault, then becomes the agent."""

import argparse
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.providers.agent_files import OPTIONAL_SECRETS, REQUIRED_SECRETS, exec_agent
from spotmesh.providers.azure.imds import fetch_authorization
from spotmesh.providers.boot_http import fetch_resource

VAULT_AUDIENCE = "https://vault.azure.net"


class _Secret(msgspec.Struct):
    value: str


def format_secret_name(name: str) -> str:
    """Key Vault allows no dots."""
    return name.replace(".", "-")


def fetch_secrets(metadata_address: str, identity_id: str, vault_url: str) -> dict[str, str]:
    headers = fetch_authorization(metadata_address, identity_id, VAULT_AUDIENCE)
    secrets = {}
    for name in (*REQUIRED_SECRETS, *OPTIONAL_SECRETS):
        url = f"{vault_url.rstrip('/')}/secrets/{format_secret_name(name)}"
        if body := fetch_resource(f"{url}?api-version=2026-04-01", headers):
            secrets[name] = msgspec.json.decode(body, type=_Secret).value
        elif name in REQUIRED_SECRETS:
            raise ConfigError(f"the secret {url} does not exist")
    return secrets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--region", "--metadata-address", "--identity-id", "--vault-url", "--directory"):
        parser.add_argument(option, required=True)
    arguments = parser.parse_args()
    exec_agent(
        lambda: fetch_secrets(arguments.metadata_address, arguments.identity_id, arguments.vault_url),
        arguments.region,
        Path(arguments.directory),
    )


if __name__ == "__main__":
    main()
