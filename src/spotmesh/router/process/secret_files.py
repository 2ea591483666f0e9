"""The supervisor's copy of the tokens and TLS files, so that a worker starts whatever the disk holds."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from spotmesh.config.security import CertificateConfig, SecurityConfig
from spotmesh.runtime.credentials import create_tls_context, read_secrets
from spotmesh.runtime.reload import register_reloader


class SecretFiles:
    """SIGHUP replaces the files of each certificate that is valid, and then calls on_reload(contents)."""

    def __init__(
        self,
        security: SecurityConfig,
        client_port_tls: CertificateConfig | None,
        on_reload: Callable[[dict[str, bytes]], None],
    ) -> None:
        self.contents: dict[str, bytes] = {}
        """By path."""
        self._on_reload = on_reload
        for path in (security.cluster_token_file, security.admin_token_file):
            self.contents[path] = read_secrets(path)[0].encode()
        for certificate in filter(None, (security.tls, client_port_tls)):
            self._read_certificate(certificate)
            register_reloader(self, partial(SecretFiles._reload_certificate, certificate=certificate))

    def _read_certificate(self, certificate: CertificateConfig) -> None:
        """The first check explains a missing file. The second covers a write between it and the reads."""
        create_tls_context(certificate, is_server=True, reloads=False)
        contents = {path: Path(path).read_bytes() for path in msgspec.structs.astuple(certificate)}
        create_tls_context(certificate, is_server=True, reloads=False, files=contents)
        self.contents |= contents

    def _reload_certificate(self, certificate: CertificateConfig) -> None:
        self._read_certificate(certificate)
        self._on_reload(self.contents)
