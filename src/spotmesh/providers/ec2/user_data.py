"""The script that an instance runs at boot. Anyone who may describe the instance can read it."""

import shlex

from spotmesh.providers.ec2.options import Ec2Options

RUNTIME_DIRECTORY_NAME = "spotmesh"


def create_user_data(region: str, options: Ec2Options) -> str:
    """Return a script without secrets that starts the agent, and powers off when the agent exits or fails.

    The script depends on no other part of the configuration, so every controller replays a launch with the
    same parameters.
    """
    properties = {
        "User": options.user,
        "RuntimeDirectory": RUNTIME_DIRECTORY_NAME,
        "RuntimeDirectoryMode": "0700",
        "LimitNOFILE": "65536",
        "KillMode": "mixed",  # Only the agent gets SIGTERM, so its model server runs while it drains.
        "OOMPolicy": "continue",  # The agent restarts a model server that the kernel killed.
        "SuccessAction": "poweroff",
        "FailureAction": "poweroff",
    }
    command = ["systemd-run", "--unit=spotmesh-agent"]
    command += [f"--property={name}={value}" for name, value in properties.items()]
    command += [options.python_executable, "-m", "spotmesh.providers.ec2.bootstrap"]
    command += [f"--region={region}", f"--aws-region={options.aws_region}"]
    command += [f"--parameter-path={options.parameter_path}", f"--directory=/run/{RUNTIME_DIRECTORY_NAME}"]
    if options.ssm_endpoint_url:
        command.append(f"--endpoint-url={options.ssm_endpoint_url}")
    return f"#!/bin/sh\n{shlex.join(command)} || poweroff\n"
