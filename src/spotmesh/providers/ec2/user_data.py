"""The script that an instance runs at its first boot. Anyone who may describe the instance can read it."""

from spotmesh.providers.agent_unit import create_install_script
from spotmesh.providers.ec2.options import Ec2Options


def create_user_data(region: str, options: Ec2Options, slot_credential: str = "") -> str:
    """It depends on no other part of the configuration, so every controller replays the same parameters."""
    arguments = {
        "region": region,
        "aws-region": options.aws_region,
        "parameter-path": options.parameter_path,
        "endpoint-url": options.ssm_endpoint_url,
    }
    return create_install_script(options, "spotmesh.providers.ec2.bootstrap", arguments, slot_credential)
