"""Commands that run with their own mounts, which no other process sees."""

import subprocess

import pytest


def build_mount_prefix(script, directory):
    """Return a prefix that first runs the shell script, with directory as $0. Skips without namespaces."""
    command = ["unshare", "--mount", "--map-root-user"]
    if subprocess.run([*command, "true"], check=False).returncode:
        pytest.skip("this machine allows no mount namespace")
    return [*command, "sh", "-c", f'{script} && exec "$@"', str(directory)]
