"""A region's provider_options, for each machine type that it sells."""

from collections.abc import Set

from spotmesh.config.base import ConfigError
from spotmesh.config.document import Structure, convert_document
from spotmesh.config.service import ServiceConfig


def read_options_by_type(
    config: ServiceConfig, region: str, options_type: type[Structure], type_keys: Set[str]
) -> dict[str, Structure]:
    """A machine type may replace only type_keys, so any value of the result has the region's other keys."""
    region_config, options = config.regions[region], {}
    for name, regional_type in region_config.get_machine_types().items():
        source = f"regions.{region}{f'.machine_types.{name}' if name else ''}.provider_options"
        if keys := regional_type.provider_options.keys() - type_keys:
            raise ConfigError(f"{source} sets {min(keys)}; a machine type may set only {sorted(type_keys)}")
        options[name] = convert_document(region_config.get_provider_options(name), options_type, source)
    return options
