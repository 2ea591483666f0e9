"""The tokens and certificates of a run."""

import dataclasses
import secrets
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.security import CertificateConfig, SecurityConfig
from spotmesh.router.auth.api_keys import load_api_keys
from spotmesh.runtime.certificates import create_authority, create_file, load_authority
from spotmesh.runtime.credentials import read_secrets
from spotmesh.sim.records.types import derive_resident_key

TOKEN_FILE_NAMES = ("cluster-token", "admin-token", "api-keys")


@dataclasses.dataclass(frozen=True)
class RunSecrets:
    security: SecurityConfig
    replica_security: SecurityConfig
    """Its certificate gives no access to the stores."""
    client_certificate: CertificateConfig
    """What routers show to clients."""
    ca_file: str


def read_api_key(api_keys_file: str) -> str:
    """Return the key of the clients without a residency limit."""
    return next(iter(load_api_keys(api_keys_file))).decode()


def create_shared_secrets(directory: Path) -> None:
    """Write what all hosts of a run must share: the tokens and the certificate authority."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigError(f"cannot create {directory}: {error.strerror}") from None
    for name in TOKEN_FILE_NAMES:
        create_file(directory / name, f"{secrets.token_hex(24)}\n".encode(), is_secret=True)
    create_authority(directory)


def prepare_secrets(
    directory: Path,
    shared_directory: Path | None,
    addresses: Sequence[str],
    *,
    has_tls: bool,
    resident_geographies: Iterable[str] = (),
) -> RunSecrets:
    """Fill directory with this host's secrets. Without shared_directory, the secrets are new."""
    shutil.rmtree(directory, ignore_errors=True)
    if shared_directory is None:
        create_shared_secrets(directory)
        authority = load_authority(directory)
    else:
        directory.mkdir(mode=0o700)
        for name in TOKEN_FILE_NAMES:
            token = read_secrets(str(shared_directory / name))[0]
            create_file(directory / name, f"{token}\n".encode(), is_secret=True)
        authority = dataclasses.replace(load_authority(shared_directory), directory=directory)
        shutil.copy(shared_directory / "ca.crt", directory)
    cluster_token_file, admin_token_file, api_keys_file = (str(directory / name) for name in TOKEN_FILE_NAMES)
    api_key = read_api_key(api_keys_file)
    with open(api_keys_file, "a") as file:
        file.writelines(
            f"{derive_resident_key(api_key, name)} geography={name}\n" for name in resident_geographies
        )
    security = replica_security = SecurityConfig(cluster_token_file, admin_token_file, api_keys_file)
    if has_tls:
        security = msgspec.structs.replace(security, tls=authority.issue_node_certificate("node", addresses))
        replica_security = msgspec.structs.replace(
            security, tls=authority.issue_replica_certificate("replica")
        )
    client_certificate = authority.issue_server_certificate("router", addresses)
    return RunSecrets(security, replica_security, client_certificate, authority.ca_file)
