"""A process's one copy of each certificate. Every listener, client and child uses it instead of the disk."""

import contextlib
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import msgspec

from spotmesh.config.base import ConfigError
from spotmesh.config.security import CertificateConfig, MutualTlsConfig
from spotmesh.runtime.memory_file import MemoryFile

Owner = TypeVar("Owner")


class CertificateFiles(msgspec.Struct, frozen=True):
    paths: tuple[str, ...]
    chain: bytes
    key: bytes
    authorities: bytes | None = None
    """The content of ca_file, for a MutualTlsConfig."""

    def __repr__(self) -> str:
        return f"CertificateFiles{self.paths}"

    def create_context(self, *, is_server: bool, verifies_peer: bool = True) -> ssl.SSLContext:
        """Raise ConfigError if the files are invalid. Only a context with authorities verifies its peer."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        self.load_into(context)
        if self.authorities is not None and verifies_peer:
            context.verify_mode = ssl.CERT_REQUIRED
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            # Some systems prefer P-384, whose handshake takes five times as long.
            context.set_ecdh_curve("prime256v1")
        return context

    def load_into(self, context: ssl.SSLContext) -> None:
        try:
            with contextlib.ExitStack() as stack:
                chain_path, key_path, ca_path = (
                    stack.enter_context(contextlib.closing(MemoryFile(content))).path
                    for content in (self.chain, self.key, self.authorities or b"")
                )
                # Without a password, OpenSSL would wait for one on the terminal if the key is encrypted.
                context.load_cert_chain(chain_path, key_path, password="")
                if self.authorities is not None:
                    context.load_verify_locations(ca_path)
        except OSError as error:
            raise ConfigError(f"cannot load {', '.join(self.paths)}: {error}") from None


def read_certificate_files(config: CertificateConfig) -> CertificateFiles:
    """Read the disk. Raise ConfigError unless the files are valid and the key is the certificate's."""
    paths, contents = msgspec.structs.asdict(config), []
    for name, path in paths.items():
        try:
            contents.append(Path(path).read_bytes())
        except FileNotFoundError:
            message = f"tls.{name}: {path} does not exist; `spotmesh certificate` creates these files"
            raise ConfigError(message) from None
        except OSError as error:
            raise ConfigError(f"tls.{name}: cannot read {path}: {error.strerror}") from None
    files = CertificateFiles(tuple(paths.values()), *contents)
    files.create_context(is_server=True)
    return files


class LoadedCertificate:
    def __init__(self, config: CertificateConfig, files: CertificateFiles) -> None:
        self.config = config
        self.files = files
        self.required_hosts: set[str] = set()
        """Names under which peers verify this process, beyond those that `spotmesh validate` knows."""
        self._reloaders: WeakKeyDictionary[Any, Callable[[Any], object]] = WeakKeyDictionary()

    def register_reloader(self, owner: Owner, reload: Callable[[Owner], object]) -> None:
        """Call reload(owner) after each replacement of `files`, while owner exists."""
        self._reloaders[owner] = reload

    def replace_files(self, files: CertificateFiles) -> list[str]:
        """Return an error for each owner that keeps the earlier files."""
        self.files, errors = files, []
        for owner, reload in list(self._reloaders.items()):
            try:
                reload(owner)
            except (ConfigError, OSError, ValueError) as error:
                errors.append(f"{type(owner).__name__}: {error}")
        return errors


loaded_certificates: dict[CertificateConfig, LoadedCertificate] = {}


def load_certificate(config: CertificateConfig) -> LoadedCertificate:
    """Only the process's first call reads the disk, and can raise ConfigError."""
    if config not in loaded_certificates:
        loaded_certificates[config] = LoadedCertificate(config, read_certificate_files(config))
    return loaded_certificates[config]


def adopt_certificate(files: CertificateFiles) -> list[str]:
    """Use files that the parent process has checked. Return the errors of replace_files()."""
    config = CertificateConfig(*files.paths) if files.authorities is None else MutualTlsConfig(*files.paths)
    return loaded_certificates.setdefault(config, LoadedCertificate(config, files)).replace_files(files)
