"""A private certificate authority with P-256 keys."""

import ipaddress
import os
import re
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from spotmesh.config.base import ConfigError
from spotmesh.config.security import CertificateConfig, MutualTlsConfig
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME
from spotmesh.runtime.credentials import STORE_ACCESS_NAME as STORE_ACCESS_NAME

AUTHORITY_LIFETIME = timedelta(days=3650)
CERTIFICATE_LIFETIME = timedelta(days=825)
MAX_CLOCK_SKEW = timedelta(hours=1)
PERMANENT_VALIDITY = (datetime(1970, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC))


def create_file(path: Path, content: bytes, *, is_secret: bool) -> None:
    """Write a new file with its final permissions. Raise ConfigError if path exists."""
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if is_secret else 0o644)
        with open(descriptor, "wb") as file:
            file.write(content)
    except OSError as error:
        raise ConfigError(f"cannot create {path}: {error.strerror}") from None


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not re.fullmatch(r"[\w.*-]+", host, re.ASCII):
            raise ConfigError(f"host {host!r} is neither an IP address nor an ASCII DNS name") from None
        return x509.DNSName(host)


def _create_builder(
    common_name: str, key: ec.EllipticCurvePrivateKey, issuer: x509.Name | None, is_permanent: bool
) -> x509.CertificateBuilder:
    """Return a builder for a leaf certificate, or for a self-signed authority if issuer is None."""
    is_authority = issuer is None
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name[:64])])
    now, lifetime = datetime.now(UTC), AUTHORITY_LIFETIME if is_authority else CERTIFICATE_LIFETIME
    start_time, end_time = PERMANENT_VALIDITY if is_permanent else (now - MAX_CLOCK_SKEW, now + lifetime)
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(subject if issuer is None else issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(start_time)
        .not_valid_after(end_time)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _write_key_pair(
    directory: Path, name: str, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey
) -> CertificateConfig:
    certificate_file, key_file = directory / f"{name}.crt", directory / f"{name}.key"
    key_bytes = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    create_file(key_file, key_bytes, is_secret=True)
    create_file(certificate_file, certificate.public_bytes(serialization.Encoding.PEM), is_secret=False)
    return CertificateConfig(str(certificate_file), str(key_file))


@dataclass(frozen=True)
class CertificateAuthority:
    """Writes NAME.crt and NAME.key into directory, beside ca.crt and ca.key. Overwrites no file."""

    directory: Path
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @property
    def ca_file(self) -> str:
        return str(self.directory / "ca.crt")

    def issue_node_certificate(
        self, name: str, hosts: Iterable[str], *, is_permanent: bool = False
    ) -> MutualTlsConfig:
        """For links, admin endpoints and etcd. hosts must include the addresses of the node's members."""
        return self._issue_internal_certificate(name, [STORE_ACCESS_NAME, *hosts], is_permanent)

    def issue_replica_certificate(self, name: str) -> MutualTlsConfig:
        """For an agent's links to routers and controllers."""
        return self._issue_internal_certificate(name, [])

    def issue_server_certificate(self, name: str, hosts: Iterable[str]) -> CertificateConfig:
        """For a router's client port. No internal listener accepts it."""
        return self._issue_certificate(name, hosts, [ExtendedKeyUsageOID.SERVER_AUTH])

    def _issue_internal_certificate(
        self, name: str, hosts: list[str], is_permanent: bool = False
    ) -> MutualTlsConfig:
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        files = self._issue_certificate(name, [INTERNAL_SERVER_NAME, *hosts], usages, is_permanent)
        return MutualTlsConfig(files.certificate_file, files.key_file, self.ca_file)

    def _issue_certificate(
        self, name: str, hosts: Iterable[str], usages: list[x509.ObjectIdentifier], is_permanent: bool = False
    ) -> CertificateConfig:
        key = ec.generate_private_key(ec.SECP256R1())
        names = x509.SubjectAlternativeName([_parse_host(host) for host in dict.fromkeys(hosts)])
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        certificate = (
            _create_builder(name, key, self.certificate.subject, is_permanent)
            .add_extension(names, critical=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(issuer_key, critical=False)
            .sign(self.key, hashes.SHA256())
        )
        return _write_key_pair(self.directory, name, certificate, key)


def create_authority(directory: Path, *, is_permanent: bool = False) -> CertificateAuthority:
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _create_builder("spotmesh certificate authority", key, None, is_permanent)
    certificate = builder.sign(key, hashes.SHA256())
    _write_key_pair(directory, "ca", certificate, key)
    return CertificateAuthority(directory, certificate, key)


def load_authority(directory: Path) -> CertificateAuthority:
    try:
        certificate = x509.load_pem_x509_certificate((directory / "ca.crt").read_bytes())
        key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise ConfigError(f"cannot load ca.crt and ca.key from {directory}: {error}") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ConfigError(f"{directory / 'ca.key'} is not an elliptic-curve key")
    return CertificateAuthority(directory, certificate, key)
