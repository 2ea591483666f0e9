"""Changes the configuration of a running controller.

A term of leadership never sees two configurations: the controller resigns, changes what it observes, and
campaigns again. So a change is like a failover, but keeps the agents' links and the demand estimate.
"""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.controller.observation.observer import Observer
from spotmesh.providers.base import CloudProvider, load_provider_module

Providers = dict[str, CloudProvider]


async def close_providers(providers: Providers) -> None:
    await asyncio.gather(*(provider.close() for provider in providers.values()))


async def create_providers(config: ServiceConfig) -> Providers:
    """Raise ConfigError if a region's provider is not installed, or rejects its options."""
    providers: Providers = {}
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(close_providers, providers)
        for name, region in config.regions.items():
            providers[name] = load_provider_module(region.provider).create_cloud_provider(config, name)
        stack.pop_all()
    return providers


class Reconfigurer:
    def __init__(
        self,
        observer: Observer,
        providers: Providers,
        run_candidate: Callable[[], Coroutine[Any, Any, None]],
    ) -> None:
        """providers is kept up to date. The caller closes its last entries."""
        self._observer = observer
        self._providers = providers
        self._run_candidate = run_candidate
        self._changes: asyncio.Queue[tuple[ServiceConfig, Providers | None]] = asyncio.Queue()

    async def check_config(self, config: ServiceConfig) -> None:
        """Raise ConfigError unless config is safe for the machines that exist."""
        current, mirror = self._observer.config, self._observer.mirror
        cordoned_regions = set(mirror.settings.cordoned_regions)
        used_regions = {record.offering.region for record in mirror.records.values()}
        for name, region in current.regions.items():
            is_kept = name in config.regions and config.regions[name].provider == region.provider
            if not is_kept and (name in used_regions or name not in cordoned_regions):
                raise ConfigError(
                    f"region {name} may have machines; run `spotmesh cordon {name} --wait` "
                    "before you remove it or change its provider"
                )
        if (open_count := len(config.regions.keys() - cordoned_regions)) < config.min_regions:
            raise ConfigError(f"min_regions is {config.min_regions}, but only {open_count} are not cordoned")
        await close_providers(await create_providers(config))

    async def adopt_config(self, config: ServiceConfig) -> None:
        current = self._observer.config
        has_same_markets = (config.regions, config.machine_types) == (current.regions, current.machine_types)
        self._changes.put_nowait((config, None if has_same_markets else await create_providers(config)))
        await self._changes.join()

    async def run_candidate(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                candidate_task = tasks.create_task(self._run_candidate())
                config, providers = await self._changes.get()
                candidate_task.cancel()
                await asyncio.wait([candidate_task])
                await self._observer.replace_config(config, providers)
                if providers is not None:
                    tasks.create_task(close_providers(dict(self._providers)))
                    self._providers.clear()
                    self._providers.update(providers)
                self._changes.task_done()
