"""Tracks when the certificates of a router's client port expire."""

import math
import time

from spotmesh.config.security import CertificateConfig
from spotmesh.runtime.admin import read_chain_expiry_time, read_expiry_times
from spotmesh.runtime.credentials import create_tls_context

EXPIRED_REASON = "a certificate of the client port has expired; replace it and send the router SIGHUP"
EXPIRED_ANCESTOR_WARNING = "the client port's chain has an expired certificate, which some clients may need"


class CertificateExpiry:
    def __init__(self, tls: CertificateConfig | None) -> None:
        self._tls = tls
        self._chain_expires_at = self._first_expiry_at = math.inf
        """When verifying clients fail, and when any certificate in the file expires."""

    def read_files(self) -> None:
        if self._tls:
            create_tls_context(self._tls, is_server=True)
            self._chain_expires_at = read_chain_expiry_time(self._tls.certificate_file)
            self._first_expiry_at = min(read_expiry_times(self._tls.certificate_file))

    def get_error(self) -> str | None:
        """This does not fail /readyz: a balancer that verifies no certificate would drop every router."""
        return EXPIRED_REASON if time.time() > self._chain_expires_at else None

    def get_warning(self) -> str | None:
        has_expired_ancestor = self._first_expiry_at < time.time() <= self._chain_expires_at
        return EXPIRED_ANCESTOR_WARNING if has_expired_ancestor else None
