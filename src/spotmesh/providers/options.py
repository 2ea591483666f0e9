"""A region's provider_options, for each machine type that it sells or has reserved."""

from collections.abc import Callable, Set

from spotmesh.config.base import ConfigError
from spotmesh.config.document import Structure, convert_document
from spotmesh.config.machines import RegionConfig
from spotmesh.config.service import ServiceConfig


def read_options_by_type(
    config: ServiceConfig, region: str, options_type: type[Structure], type_keys: Set[str]
) -> dict[str, Structure]:
    """A machine type may replace only type_keys, so any value of the result has the region's other keys."""
    region_config, options = config.regions[region], {}
    reserved_types = (reservation.machine_type for reservation in region_config.reservations)
    for name in dict.fromkeys([*region_config.get_machine_types(), *reserved_types]):
        source = f"regions.{region}{f'.machine_types.{name}' if name else ''}.provider_options"
        regional_type = region_config.machine_types.get(name)
        if regional_type and (keys := regional_type.provider_options.keys() - type_keys):
            raise ConfigError(f"{source} sets {min(keys)}; a machine type may set only {sorted(type_keys)}")
        options[name] = convert_document(region_config.get_provider_options(name), options_type, source)
    return options


def find_sibling_regions(
    config: ServiceConfig, region: str, get_location: Callable[[RegionConfig], object]
) -> set[str]:
    """Return the provider's other regions in the same region of the cloud, which get_location returns."""
    provider, location = config.regions[region].provider, get_location(config.regions[region])
    sibling_regions = {
        name
        for name, item in config.regions.items()
        if name != region and item.provider == provider and get_location(item) == location
    }
    if sibling_regions and config.min_regions > 1:
        raise ConfigError(
            f"regions {region} and {min(sibling_regions)} are both in {location}, which alone could "
            f"satisfy min_regions ({config.min_regions}); merge them into one region with machine_types"
        )
    return sibling_regions
