"""The first error that a new operator meets names the setting, the file and the command that creates it."""

import pytest

from spotmesh.config.base import ConfigError
from spotmesh.config.security import MutualTlsConfig
from spotmesh.runtime.credentials import create_tls_context


def test_error_names_the_missing_file(tmp_path):
    (tmp_path / "node.crt").touch()
    config = MutualTlsConfig(*(str(tmp_path / name) for name in ("node.crt", "node.key", "ca.crt")))
    with pytest.raises(
        ConfigError, match=r"tls\.key_file: .*node\.key does not exist; `spotmesh certificate`"
    ):
        create_tls_context(config, is_server=True)
