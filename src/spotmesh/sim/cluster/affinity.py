"""Assigns this host's CPUs to its processes, for `harness.pin_cpus`.

Linux wakes a process on the CPU of its waker, so a router worker and its traffic generator tend to share one
CPU while others are idle.
"""

import os
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig


@dataclass(frozen=True)
class CpuAssignment:
    worker_cpus: dict[str, tuple[int, ...]]
    """By router name. Nothing else runs on these."""
    shared_cpus: tuple[int, ...]
    """Every other process may run on all of these, since one of them may be busy with network interrupts."""

    def pin_workers(self, config: ServiceConfig) -> ServiceConfig:
        routers = {
            name: replace(config.routers[name], worker_cpus=cpus) for name, cpus in self.worker_cpus.items()
        }
        return replace(config, routers={**config.routers, **routers})


def assign_cpus(worker_counts: Mapping[str, int]) -> CpuAssignment:
    """worker_counts has this host's routers, by name."""
    cpus = tuple(sorted(os.sched_getaffinity(0)))
    if (total_count := sum(worker_counts.values())) >= len(cpus):
        raise ConfigError(
            f"harness.pin_cpus requires more CPUs than this host's {total_count} router workers; "
            f"it has {len(cpus)}"
        )
    worker_cpus = {}
    for name, worker_count in worker_counts.items():
        worker_cpus[name], cpus = cpus[:worker_count], cpus[worker_count:]
    return CpuAssignment(worker_cpus, cpus)
