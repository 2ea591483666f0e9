"""What `spotmesh validate` and a reload require of a certificate, and when it expires."""

import contextlib
import functools
import ssl
import time
from collections.abc import Iterable
from typing import TYPE_CHECKING

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.runtime.credentials import INTERNAL_SERVER_NAME, STORE_ACCESS_NAME
from spotmesh.runtime.loaded_certificate import CertificateFiles, LoadedCertificate

if TYPE_CHECKING:
    from cryptography import x509


def _parse_certificates(content: bytes) -> "list[x509.Certificate]":
    # cryptography adds about 10 MB, which a process without TLS does not need.
    from cryptography import x509

    return x509.load_pem_x509_certificates(content)


def list_expiry_times(content: bytes) -> list[float]:
    """Return a timestamp for each certificate in a PEM file's content."""
    return [item.not_valid_after_utc.timestamp() for item in _parse_certificates(content)]


def get_chain_expiry_time(chain: bytes) -> float:
    """Return when the leaf expires, or the last intermediate certificate of its issuer if that is earlier.

    A client may not need those above the issuer, such as a cross-certificate of a root that it trusts.
    """
    leaf, *others = _parse_certificates(chain)
    issuers = []
    for item in others:
        # cryptography cannot parse some names that OpenSSL accepts, such as a TeletexString in Latin-1.
        with contextlib.suppress(ValueError):
            issuers += [item] * (item.subject == leaf.issuer != item.issuer)
    issuer_expiry = max(item.not_valid_after_utc for item in issuers or [leaf])
    return min(leaf.not_valid_after_utc, issuer_expiry).timestamp()


@functools.lru_cache(maxsize=4)
def get_first_expiry_times(files: CertificateFiles) -> dict[str, float]:
    """Return, by path, when the first certificate in certificate_file and in ca_file expires."""
    contents = {files.paths[0]: files.chain}
    if files.authorities is not None:
        contents[files.paths[2]] = files.authorities
    return {path: min(list_expiry_times(content)) for path, content in contents.items()}


def _check_handshake(files: CertificateFiles, server_name: str) -> None:
    """Connect two contexts in memory, which verifies the certificate as its peers will."""
    client_input, server_input = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = files.create_context(is_server=False).wrap_bio(
        client_input, server_input, server_hostname=server_name
    )
    server = files.create_context(is_server=True).wrap_bio(server_input, client_input, server_side=True)
    try:
        # A HelloRetryRequest adds a third round trip.
        for endpoint in [client, server] * 3:
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
    except ssl.SSLError as error:
        raise ConfigError(f"peers would refuse security.tls.certificate_file: {error}") from None


def check_certificate(files: CertificateFiles, setting: str, hosts: Iterable[str] = ()) -> None:
    """Raise ConfigError if peers would refuse the certificate. setting names its certificate_file."""
    if files.authorities is not None:
        for server_name in (INTERNAL_SERVER_NAME, *hosts):
            _check_handshake(files, server_name)
    elif get_chain_expiry_time(files.chain) < time.time():
        raise ConfigError(f"{setting} has expired")
    elif time.time() < _parse_certificates(files.chain)[0].not_valid_before_utc.timestamp():
        raise ConfigError(f"{setting} is not valid yet")


def _check_authorities(old: CertificateFiles, new: CertificateFiles) -> None:
    """Peers trust the earlier authorities. A certificate of another one needs a ca_file that has both."""
    assert old.authorities is not None and new.authorities is not None
    if set(_parse_certificates(old.authorities)).isdisjoint(_parse_certificates(new.authorities)):
        try:
            _check_handshake(msgspec.structs.replace(new, authorities=old.authorities), INTERNAL_SERVER_NAME)
        except ConfigError:
            raise ConfigError(f"{new.paths[2]} has another authority, which requires a restart") from None


def check_replacement(loaded: LoadedCertificate, files: CertificateFiles) -> None:
    """Raise ConfigError unless files can take the place of loaded.files in the running process."""
    from cryptography import x509

    if files.authorities is None:
        check_certificate(files, files.paths[0])
        return
    old_leaf, new_leaf = (_parse_certificates(each.chain)[0] for each in (loaded.files, files))
    old_names = [
        name
        for extension in old_leaf.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value.get_values_for_type(x509.DNSName)
    ]
    check_certificate(files, files.paths[0], loaded.required_hosts | ({STORE_ACCESS_NAME} & set(old_names)))
    _check_authorities(loaded.files, files)
    # Links reload their contexts in place, and OpenSSL keeps one certificate for each type of key.
    if type(new_leaf.public_key()) is not type(old_leaf.public_key()):
        raise ConfigError(f"{files.paths[1]} has another type of key, which requires a restart")
