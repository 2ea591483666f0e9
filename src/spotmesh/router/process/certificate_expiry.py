"""Tracks when the certificates of a router's client port expire."""

import math
import time

from spotmesh.config.security import CertificateConfig
from spotmesh.runtime.certificate_checks import get_chain_expiry_time, list_expiry_times
from spotmesh.runtime.loaded_certificate import load_certificate

EXPIRED_REASON = "a certificate of the client port has expired; replace it and send the router SIGHUP"
EXPIRED_ANCESTOR_WARNING = "the client port's chain has an expired certificate, which some clients may need"


class CertificateExpiry:
    def __init__(self, tls: CertificateConfig | None) -> None:
        self._chain_expires_at = self._first_expiry_at = math.inf
        """When verifying clients fail, and when any certificate in the file expires."""
        if tls:
            loaded = load_certificate(tls)
            self._set_chain(loaded.files.chain)
            loaded.register_reloader(self, lambda owner: owner._set_chain(loaded.files.chain))

    def _set_chain(self, chain: bytes) -> None:
        self._chain_expires_at = get_chain_expiry_time(chain)
        self._first_expiry_at = min(list_expiry_times(chain))

    def get_error(self) -> str | None:
        """This does not fail /readyz: a balancer that verifies no certificate would drop every router."""
        return EXPIRED_REASON if time.time() > self._chain_expires_at else None

    def get_warning(self) -> str | None:
        has_expired_ancestor = self._first_expiry_at < time.time() <= self._chain_expires_at
        return EXPIRED_ANCESTOR_WARNING if has_expired_ancestor else None
