"""The script that an instance runs at its first boot. Anyone who may describe the instance can read it."""

from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.ec2.options import Ec2Options

RUNTIME_DIRECTORY_NAME = "spotmesh"
UNIT_NAME = "spotmesh-agent.service"


def create_user_data(region: str, options: Ec2Options, slot_credential: str = "") -> str:
    """Return a script that installs the agent's unit, which powers off when the agent exits or fails.

    The unit is enabled, so an instance that reboots or is recovered on another host has an agent again.
    The script depends on no other part of the configuration, so every controller replays a launch with the
    same parameters. Its only secret is slot_credential, which is valid for this slot alone.
    """
    command = [options.python_executable, "-m", "spotmesh.providers.ec2.bootstrap"]
    command += [f"--region={region}", f"--aws-region={options.aws_region}"]
    command += [f"--parameter-path={options.parameter_path}", f"--directory=/run/{RUNTIME_DIRECTORY_NAME}"]
    if options.ssm_endpoint_url:
        command.append(f"--endpoint-url={options.ssm_endpoint_url}")
    return f"""#!/bin/sh
install -m 0600 /dev/stdin /etc/systemd/system/{UNIT_NAME} <<'END' || poweroff
[Unit]
Wants=network-online.target
After=network-online.target
SuccessAction=poweroff
FailureAction=poweroff

[Service]
ExecStart={" ".join(command)}
Environment={f"{SLOT_CREDENTIAL_VARIABLE}={slot_credential}" if slot_credential else ""}
User={options.user}
RuntimeDirectory={RUNTIME_DIRECTORY_NAME}
RuntimeDirectoryMode=0700
LimitNOFILE=65536
# Only the agent gets SIGTERM, so its model server runs while it drains.
KillMode=mixed
# The agent restarts a model server that the kernel killed.
OOMPolicy=continue

[Install]
WantedBy=multi-user.target
END
systemctl enable --now {UNIT_NAME} || poweroff
"""
