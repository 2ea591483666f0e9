"""The command that offers a machine of the user's to a region with the provider `static`."""

import sys
from functools import partial

import typer

from spotmesh.cli.options import ConfigOption, read_config
from spotmesh.cli.roles import NameOption, RegionOption, select_name
from spotmesh.runtime.signals import defer_reload_signal


@defer_reload_signal()
def run_host(config_file: ConfigOption, region: RegionOption = None, name: NameOption = None) -> None:
    """Run a static host, which starts and stops this machine's agent for the controllers."""
    from spotmesh.providers.static.host import serve_host
    from spotmesh.providers.static.options import read_hosts
    from spotmesh.runtime.credentials import load_credentials
    from spotmesh.runtime.process import run_process

    config = read_config(config_file)
    regions = [name for name, item in config.regions.items() if item.provider == "static"]
    region = select_name(region, regions, "static region", "--region")
    hosts = read_hosts(config, region)
    command = [sys.executable, "-m", "spotmesh", "agent", "--config", str(config_file), "--region", region]
    host = hosts[select_name(name, hosts, "host")]
    run_process(partial(serve_host, host, load_credentials(config.security), command, config.security.tls))


def register_commands(app: typer.Typer) -> None:
    app.command("host")(run_host)
