"""Paths of secrets and certificates."""

from spotmesh.config.base import Section


class CertificateConfig(Section, frozen=True):
    certificate_file: str
    key_file: str


class MutualTlsConfig(CertificateConfig, frozen=True):
    ca_file: str


class SecurityConfig(Section, frozen=True):
    cluster_token_file: str
    """Authenticates every link between spotmesh processes."""
    admin_token_file: str
    """Authenticates operators to the admin endpoints and the dashboard."""
    api_keys_file: str
    """One client API key per line. Routers reload it when it changes."""
    tls: MutualTlsConfig | None = None
    """Required as soon as any address is outside loopback."""
