"""Secrets and TLS contexts for links between spotmesh processes."""

import contextlib
import fcntl
import hmac
import os
import re
import ssl
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.security import CertificateConfig, MutualTlsConfig, SecurityConfig
from spotmesh.runtime.reload import register_reloader

INTERNAL_SERVER_NAME = "spotmesh.internal"
"""Every internal certificate carries this name, because replicas' addresses are not known in advance."""
STORE_ACCESS_NAME = f"store-access.{INTERNAL_SERVER_NAME}"
"""Stores, ledgers and agents accept only certificates with this name. Replicas' certificates lack it."""

MIN_SECRET_LENGTH = 16
_HEADING = re.compile(
    r"""
    [\W_]+                                  # ----------------
    | [\[<({]+ [\w./:&'"-]+ [\]>)}]+ :?     # [production]
    | ([-=*_~+]) \1 [\w./:&=*~+-]* \1 \1    # ==production==
    | [\w./-]+ :                            # production:
    | (?: ; | // | -- | == ) [A-Za-z_;/=-]+ # //production
    """,
    re.VERBOSE,
)
_CLASS_CHANGE = re.compile(r"[a-z](?=[A-Z\d])|[A-Z](?=\d)|\d(?=[A-Za-z])")
_MAX_CLASS_CHANGES = 4
"""Random text changes between digits, lower case and upper case more often than a heading does."""
_F_SETPIPE_SZ = 1031
"""From linux/fcntl.h. A Python that was built against old headers lacks the name, and os.memfd_create()."""

FileContents = Mapping[str, bytes]
"""By path. A function that is given these reads nothing from the disk."""


@dataclass(frozen=True)
class Credentials:
    cluster_token: bytes = field(repr=False)
    server_context: ssl.SSLContext | None = None
    client_context: ssl.SSLContext | None = None


def is_heading(word: str) -> bool:
    """Return whether word is a separator or a heading, which anyone could guess if it were a secret."""
    return _HEADING.fullmatch(word) is not None and len(_CLASS_CHANGE.findall(word)) <= _MAX_CLASS_CHANGES


def read_secrets(path: str, files: FileContents | None = None) -> list[str]:
    """Return the file's lines, without blank lines and comments."""
    try:
        content = files[path] if files else Path(path).read_bytes()
        lines = [line.strip() for line in content.decode("utf-8-sig").splitlines()]
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{path}: the file is not UTF-8") from None
    secrets: list[str] = []
    for line_number, line in enumerate(lines, start=1):
        if not line or line.startswith("#"):
            continue
        if len(line) < MIN_SECRET_LENGTH or not line.isascii() or len(line.split()) > 1:
            raise ConfigError(
                f"{path}, line {line_number}: a secret is {MIN_SECRET_LENGTH} or more ASCII characters "
                "without spaces"
            )
        if is_heading(line) and not secrets:
            raise ConfigError(f"{path}, line {line_number}: a separator or heading must start with '#'")
        secrets.append(line)
    if not secrets:
        raise ConfigError(f"{path}: the file contains no secret")
    return secrets


def derive_metrics_token(admin_token: str) -> str:
    """Return the token that authorizes only /metrics. It reveals nothing of admin_token."""
    return hmac.digest(admin_token.encode(), b"metrics token", "sha256").hex()


@contextlib.contextmanager
def _open_path(path: str, files: FileContents | None) -> Iterator[str]:
    """Yield a path that can be read once. ssl loads keys only from paths, and a pipe keeps them off disks."""
    if not files:
        yield path
        return
    reader, writer = os.pipe()
    try:
        with open(writer, "wb") as file:
            fcntl.fcntl(writer, _F_SETPIPE_SZ, len(files[path]))
            file.write(files[path])
        yield f"/proc/self/fd/{reader}"
    finally:
        os.close(reader)


def _load_files(context: ssl.SSLContext, config: CertificateConfig, files: FileContents | None) -> None:
    try:
        with (
            _open_path(config.certificate_file, files) as chain_path,
            _open_path(config.key_file, files) as key_path,
        ):
            context.load_cert_chain(chain_path, key_path)
        if isinstance(config, MutualTlsConfig):
            with _open_path(config.ca_file, files) as ca_path:
                context.load_verify_locations(ca_path)
    except OSError as error:
        paths = msgspec.structs.asdict(config)
        if name := next((name for name, path in paths.items() if not Path(path).exists()), None):
            message = f"tls.{name}: {paths[name]} does not exist; `spotmesh certificate` creates these files"
            raise ConfigError(message) from None
        raise ConfigError(f"cannot load {', '.join(paths.values())}: {error}") from None


def _reload_files(context: ssl.SSLContext, config: CertificateConfig, files: FileContents | None) -> None:
    """A failed load leaves a context without a usable key, so another context tries the files first."""
    _load_files(ssl.SSLContext(context.protocol), config, files)
    _load_files(context, config, files)


def create_tls_context(
    config: CertificateConfig, *, is_server: bool, reloads: bool = True, files: FileContents | None = None
) -> ssl.SSLContext:
    """Return a context that verifies the peer if config is a MutualTlsConfig. SIGHUP reloads its files."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    _load_files(context, config, files)
    if isinstance(config, MutualTlsConfig):
        context.verify_mode = ssl.CERT_REQUIRED
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # Some systems prefer P-384, whose handshake takes five times as long.
        context.set_ecdh_curve("prime256v1")
    if reloads:
        register_reloader(context, partial(_reload_files, config=config, files=files))
    return context


def load_credentials(security: SecurityConfig, files: FileContents | None = None) -> Credentials:
    token = read_secrets(security.cluster_token_file, files)[0].encode()
    if security.tls is None:
        return Credentials(token)
    return Credentials(
        token,
        create_tls_context(security.tls, is_server=True, files=files),
        create_tls_context(security.tls, is_server=False, files=files),
    )
