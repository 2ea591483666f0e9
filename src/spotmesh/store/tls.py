"""The certificates of etcd stores, which always use mutual TLS, because nothing else guards etcd's peer port.

A service without security.tls runs on one host. Its stores use a *local authority* in a directory beside the
cluster token, which `spotmesh init` or the first process that needs it creates. It does not derive from that
token, which replicas hold. Its certificates never leave the host, and are valid at any time, so that they
need no renewal and survive a wrong clock.
"""

import contextlib
import dataclasses
import os
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.security import MutualTlsConfig, SecurityConfig

LOCAL_AUTHORITY_DIRECTORY_NAME = "store-tls"
DEFAULT_HOST = "127.0.0.1"


def get_store_tls(security: SecurityConfig, host: str = DEFAULT_HOST) -> MutualTlsConfig:
    """Return security.tls, or else the local authority's certificate for host. Creates missing files."""
    if security.tls:
        return security.tls
    token_file = Path(security.cluster_token_file)
    authority_directory = token_file.with_name(LOCAL_AUTHORITY_DIRECTORY_NAME)
    node_directory = authority_directory / host
    if not os.path.exists(node_directory):
        # cryptography adds about 10 MB, which only the first process needs.
        from spotmesh.runtime.certificates import create_authority, load_authority

        def issue_certificate(directory: Path) -> None:
            authority = dataclasses.replace(load_authority(authority_directory), directory=directory)
            authority.issue_node_certificate("node", [host], is_permanent=True)

        _create_directory(
            authority_directory, token_file, lambda path: create_authority(path, is_permanent=True)
        )
        _create_directory(node_directory, token_file, issue_certificate)
    paths = (node_directory / "node.crt", node_directory / "node.key", authority_directory / "ca.crt")
    return MutualTlsConfig(*map(str, paths))


def get_store_security(security: SecurityConfig) -> SecurityConfig:
    """Return the settings for calls between a store's supervisors."""
    return replace(security, tls=get_store_tls(security))


def _create_directory(path: Path, token_file: Path, write_files: Callable[[Path], object]) -> None:
    """Of several processes, one wins. The files get the token's owner, and at most its group's access."""
    if os.path.exists(path):
        return
    try:
        token_stat, temporary = token_file.stat(), Path(tempfile.mkdtemp(dir=path.parent))
        try:
            write_files(temporary)
            for item in [*temporary.iterdir(), temporary]:
                with contextlib.suppress(PermissionError):
                    os.chown(item, token_stat.st_uid, token_stat.st_gid)
                has_group = item.stat().st_gid == token_stat.st_gid and token_stat.st_mode & 0o040
                item.chmod((0o750 if has_group else 0o700) & (0o777 if item.is_dir() else 0o666))
                descriptor = os.open(item, os.O_RDONLY)
                os.fsync(descriptor)
                os.close(descriptor)
            temporary.rename(path)
        finally:
            shutil.rmtree(temporary, ignore_errors=True)
    except OSError as error:
        if not os.path.exists(path):
            raise ConfigError(
                f"etcd stores need TLS, and {path} cannot be created: {error.strerror}; "
                "set security.tls, or run `spotmesh store` once with write access to its parent directory"
            ) from None
