"""Regions in two geographies, and API keys that are limited to them."""

from spotmesh.router.auth.api_keys import read_keys_file
from spotmesh.router.telemetry.messages import ApiKeys
from tests.support.data_plane import API_KEY

_REGION = {
    "cloud": "c",
    "zones": ["a"],
    "spot_price": 1,
    "on_demand_price": 3,
    "notice_s": 30,
    "provider": "market",
}
REGIONS = {"r": _REGION | {"geography": "europe"}, "far": _REGION | {"geography": "america"}}
"""Routers of the test data planes are in `r`."""


def set_key_options(worker, directory, options):
    """Give API_KEY these options of the keys file, at once."""
    (directory / "changed-keys").write_text(f"{API_KEY} {options}")
    keys = read_keys_file(str(directory / "changed-keys")).keys
    worker._api.set_keys(ApiKeys(frozenset(keys), keys_with_options=keys))
