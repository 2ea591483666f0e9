"""Turns the secrets that a virtual machine fetches at boot into files, and starts its agent on them."""

import base64
import gzip
import json
import os
import sys
import zlib
from collections.abc import Callable, Mapping
from pathlib import Path

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config, write_config
from spotmesh.config.security import MutualTlsConfig
from spotmesh.runtime.certificates import create_file

REQUIRED_SECRETS = ("config", "cluster-token", "ca.crt", "replica.crt", "replica.key")
OPTIONAL_SECRETS = ("engine-api-key", "agent-admin-token")
"""Agents have an admin token of their own, so that no replica can send operator commands."""


def _choose_suffix(config_text: bytes) -> str:
    """The suffix selects the parser, and a secret does not keep the file's name."""
    try:
        json.loads(config_text)
    except (ValueError, RecursionError):
        return ".yaml"
    return ".json"


def write_agent_files(secrets: Mapping[str, str], directory: Path) -> Path:
    """Write the secrets with mode 0600, and return a configuration file that names them."""
    try:
        config_text = gzip.decompress(base64.b64decode(secrets["config"]))
    except (ValueError, OSError, EOFError, zlib.error) as error:
        raise ConfigError(f"the secret `config` is not gzip data in base64: {error}") from None
    config_file = directory / f"service{_choose_suffix(config_text)}"
    create_file(config_file, config_text, is_secret=True)
    paths = {}
    for name in secrets.keys() - {"config"}:
        paths[name] = str(directory / name)
        create_file(directory / name, secrets[name].encode(), is_secret=True)
    config = load_config(config_file)
    for key, value, name in (
        ("engine.api_key_file", config.engine.api_key_file, "engine-api-key"),
        ("agent_admin_port", config.agent_admin_port, "agent-admin-token"),
    ):
        if value and name not in paths:
            raise ConfigError(f"the configuration sets {key}, which requires the secret {name}")
    security = replace(
        config.security,
        cluster_token_file=paths["cluster-token"],
        admin_token_file=str(directory / "agent-admin-token"),
        tls=MutualTlsConfig(paths["replica.crt"], paths["replica.key"], paths["ca.crt"]),
    )
    engine = replace(config.engine, api_key_file=paths.get("engine-api-key"))
    agent_config = replace(config, security=security, engine=engine, usage_records=None)
    write_config(agent_config, directory / "agent.json")
    return directory / "agent.json"


def exec_agent(fetch_secrets: Callable[[], Mapping[str, str]], region: str, directory: Path) -> None:
    """Replace this process with the agent, or exit with the message of a ConfigError."""
    try:
        config_file = write_agent_files(fetch_secrets(), directory)
    except ConfigError as error:
        sys.exit(f"error: {error}")
    agent_arguments = ["agent", "--config", str(config_file), "--region", region]
    os.execv(sys.executable, [sys.executable, "-m", "spotmesh", *agent_arguments])
