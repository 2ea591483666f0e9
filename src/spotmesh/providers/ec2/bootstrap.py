"""Runs on an instance at boot: reads the configuration and secrets from SSM, then becomes the agent."""

import argparse
import base64
import gzip
import json
import os
import sys
import zlib
from pathlib import Path

import boto3
import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.loader import load_config, write_config
from spotmesh.config.security import MutualTlsConfig
from spotmesh.runtime.certificates import create_file

REQUIRED_PARAMETERS = ("config", "cluster-token", "ca.crt", "replica.crt", "replica.key")
OPTIONAL_PARAMETERS = ("engine-api-key", "agent-admin-token")
"""Agents have an admin token of their own, so that no replica can send operator commands."""


def fetch_parameters(aws_region: str, parameter_path: str, endpoint_url: str | None) -> dict[str, str]:
    """Return values by base name. Retries are on: a read is harmless, and many instances boot at once."""
    names = [f"{parameter_path}/{name}" for name in (*REQUIRED_PARAMETERS, *OPTIONAL_PARAMETERS)]
    config = Config(connect_timeout=3, read_timeout=5, retries={"mode": "standard", "total_max_attempts": 6})
    # By default the instance profile's credentials get one attempt of 1 s.
    session = botocore.session.get_session()
    session.set_config_variable("metadata_service_timeout", 5)
    session.set_config_variable("metadata_service_num_attempts", 10)
    try:
        client = boto3.Session(botocore_session=session).client(
            "ssm", region_name=aws_region, endpoint_url=endpoint_url, config=config
        )
        response = client.get_parameters(Names=names, WithDecryption=True)
    except (BotoCoreError, ClientError) as error:
        raise ConfigError(f"cannot read the SSM parameters under {parameter_path}: {error}") from None
    values = {item["Name"].rpartition("/")[2]: item["Value"] for item in response["Parameters"]}
    for name in REQUIRED_PARAMETERS:
        if name not in values:
            raise ConfigError(f"the SSM parameter {parameter_path}/{name} does not exist in {aws_region}")
    return values


def _choose_suffix(config_text: bytes) -> str:
    """The suffix selects the parser, and SSM does not keep the file's name."""
    try:
        json.loads(config_text)
    except (ValueError, RecursionError):
        return ".yaml"
    return ".json"


def write_agent_files(parameters: dict[str, str], directory: Path) -> Path:
    """Write the secrets with mode 0600, and return a configuration file that names them."""
    try:
        config_text = gzip.decompress(base64.b64decode(parameters["config"]))
    except (ValueError, OSError, EOFError, zlib.error) as error:
        raise ConfigError(f"the SSM parameter `config` is not gzip data in base64: {error}") from None
    config_file = directory / f"service{_choose_suffix(config_text)}"
    create_file(config_file, config_text, is_secret=True)
    paths = {}
    for name in parameters.keys() - {"config"}:
        paths[name] = str(directory / name)
        create_file(directory / name, parameters[name].encode(), is_secret=True)
    config = load_config(config_file)
    for key, value, name in (
        ("engine.api_key_file", config.engine.api_key_file, "engine-api-key"),
        ("agent_admin_port", config.agent_admin_port, "agent-admin-token"),
    ):
        if value and name not in paths:
            raise ConfigError(f"the configuration sets {key}, which requires the SSM parameter {name}")
    security = replace(
        config.security,
        cluster_token_file=paths["cluster-token"],
        admin_token_file=str(directory / "agent-admin-token"),
        tls=MutualTlsConfig(paths["replica.crt"], paths["replica.key"], paths["ca.crt"]),
    )
    engine = replace(config.engine, api_key_file=paths.get("engine-api-key"))
    agent_config = replace(config, security=security, engine=engine)
    write_config(agent_config, directory / "agent.json")
    return directory / "agent.json"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--region", "--aws-region", "--parameter-path", "--directory"):
        parser.add_argument(option, required=True)
    parser.add_argument("--endpoint-url")
    arguments = parser.parse_args()
    try:
        parameters = fetch_parameters(arguments.aws_region, arguments.parameter_path, arguments.endpoint_url)
        config_file = write_agent_files(parameters, Path(arguments.directory))
    except ConfigError as error:
        sys.exit(f"error: {error}")
    agent_arguments = ["agent", "--config", str(config_file), "--region", arguments.region]
    os.execv(sys.executable, [sys.executable, "-m", "spotmesh", *agent_arguments])


if __name__ == "__main__":
    main()
