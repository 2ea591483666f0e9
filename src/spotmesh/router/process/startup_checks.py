"""Fails a router's start in the supervisor, with the cause, instead of in every worker."""

import contextlib
import hmac
import os

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.router.process.siblings import claim_address
from spotmesh.runtime.sockets import explain_listen_error


def claim_addresses(
    config: ServiceConfig, name: str, cluster_token: bytes, stack: contextlib.ExitStack
) -> None:
    router = config.routers[name]
    service_id = hmac.digest(cluster_token, config.name.encode(), "sha256")[:4].hex()
    addresses = [router.address, router.admin_address]
    if router.weight_port is not None:
        addresses.append(f"{router.address.rpartition(':')[0]}:{router.weight_port}")
    for address in addresses:
        with explain_listen_error(address):
            stack.enter_context(claim_address(address, service_id))


def check_worker_cpus(config: ServiceConfig, name: str) -> None:
    """Try each CPU, because a worker may use one outside this process's own affinity."""
    for cpu in config.routers[name].worker_cpus:
        own_cpus = os.sched_getaffinity(0)
        try:
            os.sched_setaffinity(0, {cpu})
        except OSError:
            raise ConfigError(f"routers.{name}.worker_cpus: CPU {cpu} is not available") from None
        os.sched_setaffinity(0, own_cpus)
