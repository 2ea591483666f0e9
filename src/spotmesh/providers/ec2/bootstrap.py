"""Runs on an instance at boot: reads the configuration and secrets from SSM, then becomes the agent."""

import argparse
from pathlib import Path

import boto3
import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from spotmesh.config.base import ConfigError
from spotmesh.providers.agent_files import OPTIONAL_SECRETS, REQUIRED_SECRETS, exec_agent


def fetch_parameters(aws_region: str, parameter_path: str, endpoint_url: str | None) -> dict[str, str]:
    """Return values by base name. Retries are on: a read is harmless, and many instances boot at once."""
    names = [f"{parameter_path}/{name}" for name in (*REQUIRED_SECRETS, *OPTIONAL_SECRETS)]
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
    for name in REQUIRED_SECRETS:
        if name not in values:
            raise ConfigError(f"the SSM parameter {parameter_path}/{name} does not exist in {aws_region}")
    return values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--region", "--aws-region", "--parameter-path", "--directory"):
        parser.add_argument(option, required=True)
    parser.add_argument("--endpoint-url")
    arguments = parser.parse_args()
    exec_agent(
        lambda: fetch_parameters(arguments.aws_region, arguments.parameter_path, arguments.endpoint_url),
        arguments.region,
        Path(arguments.directory),
    )


if __name__ == "__main__":
    main()
