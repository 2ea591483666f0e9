"""The secrets that the guides have an operator store for virtual machines."""

import base64
import gzip
from pathlib import Path

import msgspec


def read_replica_secrets(config, tls=None):
    """tls is a replica's, and defaults to the configuration's."""
    tls = tls or config.security.tls
    paths = {
        "cluster-token": config.security.cluster_token_file,
        "ca.crt": tls.ca_file,
        "replica.crt": tls.certificate_file,
        "replica.key": tls.key_file,
    }
    document = base64.encodebytes(gzip.compress(msgspec.json.encode(config))).decode()
    return {"config": document} | {name: Path(path).read_text() for name, path in paths.items()}
