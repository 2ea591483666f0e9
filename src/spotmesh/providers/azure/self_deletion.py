"""Runs on a machine after its agent has exited, and deletes it. Azure bills a machine that is powered off."""

import argparse
import logging
import random
import time
from collections.abc import Callable

from spotmesh.config.base import ConfigError
from spotmesh.providers.azure.imds import Compute, fetch_authorization, fetch_instance_item
from spotmesh.providers.azure.options import DEFAULT_ENDPOINT_URL
from spotmesh.providers.azure.versions import get_api_version
from spotmesh.providers.boot_http import send_request

MEAN_RETRY_INTERVAL_S = 15.0
"""Azure allows one machine 4 deletions per minute."""

logger = logging.getLogger(__name__)


def delete_local_machine(
    metadata_address: str, identity_id: str, endpoint_url: str, sleep: Callable[[float], object] = time.sleep
) -> None:
    """Repeat until Azure accepts. Status 204 means that it knows no such machine, which may be stale."""
    while True:
        try:
            resource_id = fetch_instance_item(metadata_address, "compute", Compute).resource_id
            headers = fetch_authorization(metadata_address, identity_id, f"{DEFAULT_ENDPOINT_URL}/")
            query = f"api-version={get_api_version(resource_id)}&forceDeletion=true"
            status, body = send_request("DELETE", f"{endpoint_url.rstrip('/')}{resource_id}?{query}", headers)
            if status in (200, 202):
                return
            logger.error("cannot delete this machine: status %d: %r", status, body[:500])
        except (ConfigError, OSError) as error:
            logger.error("cannot delete this machine: %s", error)
        sleep(MEAN_RETRY_INTERVAL_S * random.uniform(0.5, 1.5))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option in ("--metadata-address", "--identity-id", "--endpoint-url"):
        parser.add_argument(option, required=True)
    arguments = parser.parse_args()
    delete_local_machine(arguments.metadata_address, arguments.identity_id, arguments.endpoint_url)


if __name__ == "__main__":
    main()
