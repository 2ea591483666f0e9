"""The script with which a virtual machine installs its agent's systemd unit."""

from collections.abc import Mapping

from spotmesh.providers.base import SLOT_CREDENTIAL_VARIABLE
from spotmesh.providers.vm_options import VmOptions

RUNTIME_DIRECTORY_NAME = "spotmesh"
UNIT_NAME = "spotmesh-agent.service"


def format_command(options: VmOptions, module: str, arguments: Mapping[str, str | None]) -> str:
    """Omit the arguments without a value. No value may need quoting."""
    flags = (f"--{name}={value}" for name, value in arguments.items() if value)
    return " ".join([options.python_executable, "-m", module, *flags])


def create_install_script(
    options: VmOptions,
    module: str,
    arguments: Mapping[str, str | None],
    slot_credential: str,
    *,
    stop_command: str = "",
) -> str:
    """Return a script that installs the agent's unit, which powers off when the agent exits or fails.

    The unit runs `module` with `arguments` and --directory. It is enabled, so a machine that crashes or is
    recovered on another host has an agent again. The script may run again at a later boot. Its only secret
    is slot_credential, which is valid for this slot alone. stop_command runs without a timeout between the
    agent's exit and the power-off.
    """
    command = format_command(options, module, {**arguments, "directory": f"/run/{RUNTIME_DIRECTORY_NAME}"})
    stop_lines = f"ExecStopPost={stop_command}\nTimeoutStopSec=infinity\n" if stop_command else ""
    return f"""#!/bin/sh
install -m 0600 /dev/stdin /etc/systemd/system/{UNIT_NAME} <<'END' || poweroff
[Unit]
Wants=network-online.target
After=network-online.target
SuccessAction=poweroff
FailureAction=poweroff
# A restart, as by needrestart after an automatic update, would end the machine.
RefuseManualStop=yes

[Service]
ExecStart={command}
Environment={f"{SLOT_CREDENTIAL_VARIABLE}={slot_credential}" if slot_credential else ""}
{stop_lines}User={options.user}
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
