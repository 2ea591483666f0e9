"""Where Secret Manager has a replica's secrets."""

from spotmesh.config.service import ServiceConfig
from spotmesh.providers.agent_files import REQUIRED_SECRETS
from spotmesh.providers.gce.options import GceOptions


def list_secret_names(config: ServiceConfig) -> list[str]:
    """An instance reads only these, because a secret that does not exist may look like a denial."""
    optional_secrets = {
        "engine-api-key": config.engine.api_key_file,
        "agent-admin-token": config.agent_admin_port,
    }
    return [*REQUIRED_SECRETS, *(name for name, value in optional_secrets.items() if value)]


def get_path_prefix(options: GceOptions) -> str:
    return f"projects/{options.project}/secrets/{options.secret_prefix}"


def get_version_path(path_prefix: str, name: str) -> str:
    """A secret's ID may have no dot."""
    return f"{path_prefix}-{name.replace('.', '-')}/versions/latest"
