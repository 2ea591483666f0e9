"""One controller process."""

from spotmesh.config.base import Address, Section


class ControllerConfig(Section, frozen=True):
    address: Address
    """Agents and routers report here."""
    admin_address: Address
    """Serves status, operator commands, metrics and the dashboard."""
