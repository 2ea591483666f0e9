"""Secrets and TLS contexts for links between spotmesh processes."""

import hmac
import re
import ssl
from dataclasses import dataclass, field
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.config.security import CertificateConfig, SecurityConfig
from spotmesh.runtime.loaded_certificate import load_certificate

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

loaded_secrets: dict[str, list[str]] = {}
"""By path."""


@dataclass(frozen=True)
class Credentials:
    cluster_token: bytes = field(repr=False)
    server_context: ssl.SSLContext | None = None
    client_context: ssl.SSLContext | None = None


def is_heading(word: str) -> bool:
    """Return whether word is a separator or a heading, which anyone could guess if it were a secret."""
    return _HEADING.fullmatch(word) is not None and len(_CLASS_CHANGE.findall(word)) <= _MAX_CLASS_CHANGES


def read_secrets(path: str) -> list[str]:
    """Return the file's lines, without blank lines and comments."""
    try:
        lines = [line.strip() for line in Path(path).read_bytes().decode("utf-8-sig").splitlines()]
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


def load_secrets(path: str) -> list[str]:
    """Like read_secrets(), but only the process's first call reads the disk."""
    if path not in loaded_secrets:
        loaded_secrets[path] = read_secrets(path)
    return loaded_secrets[path]


def derive_metrics_token(admin_token: str) -> str:
    """Return the token that authorizes only /metrics. It reveals nothing of admin_token."""
    return hmac.digest(admin_token.encode(), b"metrics token", "sha256").hex()


def create_tls_context(
    config: CertificateConfig, *, is_server: bool, verifies_peer: bool = True
) -> ssl.SSLContext:
    """Return a context of the loaded certificate, which follows its reloads."""
    loaded = load_certificate(config)
    context = loaded.files.create_context(is_server=is_server, verifies_peer=verifies_peer)
    loaded.register_reloader(context, lambda owner: loaded.files.load_into(owner))
    return context


def load_credentials(security: SecurityConfig) -> Credentials:
    token = load_secrets(security.cluster_token_file)[0].encode()
    if security.tls is None:
        return Credentials(token)
    return Credentials(
        token,
        create_tls_context(security.tls, is_server=True),
        create_tls_context(security.tls, is_server=False),
    )
