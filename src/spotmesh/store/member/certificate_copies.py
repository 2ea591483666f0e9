"""etcd's copies of the supervisor's certificate. etcd reads its files again for every handshake."""

import logging

from spotmesh.runtime.loaded_certificate import LoadedCertificate
from spotmesh.runtime.memory_file import MemoryFile

logger = logging.getLogger(__name__)


class CertificateCopies:
    """One file holds the chain and the key, so that a reload replaces both in one write."""

    def __init__(self, certificate: LoadedCertificate) -> None:
        self._certificate = certificate
        self.key_pair, self.authorities = MemoryFile(b""), MemoryFile(b"")
        self._write_files()
        certificate.register_reloader(self, CertificateCopies._write_files)

    def list_descriptors(self) -> list[int]:
        return [self.key_pair.descriptor, self.authorities.descriptor]

    def _write_files(self) -> None:
        files = self._certificate.files
        self.key_pair.replace_content(files.chain + b"\n" + files.key)
        if self.authorities.read_content() not in (b"", files.authorities):
            logger.warning("the change of %s reaches etcd only when this member restarts", files.paths[2])
        self.authorities.replace_content(files.authorities or b"")
