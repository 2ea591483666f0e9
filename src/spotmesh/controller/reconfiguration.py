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
from spotmesh.protocol.control import MachineIdentity
from spotmesh.providers.base import CloudProvider, IncompleteListingError, ProviderError, load_provider_module
from spotmesh.providers.guard import GuardedProvider

MACHINE_CHECK_TIMEOUT_S = 5.0
"""Half of the time for which `spotmesh apply` waits."""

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
            is_empty = name not in used_regions or (name not in config.regions and self._is_region_lost(name))
            if not is_kept and not (is_empty and name in cordoned_regions):
                raise ConfigError(
                    f"region {name} may have machines; run `spotmesh cordon {name} --wait` "
                    "before you remove it or change its provider"
                )
        if (open_count := len(config.regions.keys() - cordoned_regions)) < config.min_regions:
            raise ConfigError(f"min_regions is {config.min_regions}, but only {open_count} are not cordoned")
        providers = await create_providers(config)
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._check_providers(config, providers), MACHINE_CHECK_TIMEOUT_S)
        finally:
            await close_providers(providers)

    def _is_region_lost(self, name: str) -> bool:
        """Then no cordon can empty it, because no API confirms that its machines are gone."""
        return not self._observer.markets[name].is_reachable and not self._list_reporting_machines(name)

    def _list_reporting_machines(self, region: str) -> list[MachineIdentity]:
        observer = self._observer
        agents = map(observer.registry.get_agent, observer.mirror.records.values())
        identities = (
            item.report.identity for item in agents if item and item.is_reporting(observer.get_time())
        )
        return [item for item in identities if item.offering.region == region]

    async def _check_providers(self, config: ServiceConfig, providers: Providers) -> None:
        """An API that fails must not block a change, which may be the repair."""
        for name, region in self._observer.config.regions.items():
            if name in providers and config.regions[name].provider_options != region.provider_options:
                with contextlib.suppress(ProviderError):
                    await self._check_machines(name, GuardedProvider(providers[name]))

    async def _check_machines(self, region: str, provider: CloudProvider) -> None:
        """Raise ConfigError if provider takes a machine for gone whose agent reports."""
        try:
            machines = await provider.list_machines()
        except IncompleteListingError as error:
            machines = error.machines
        listed_ids = {machine.identity.machine_id for machine in machines}
        for identity in self._list_reporting_machines(region):
            if identity.machine_id not in listed_ids and (await provider.get_machine(identity)).is_terminated:
                raise ConfigError(
                    f"machine {identity.machine_id} runs, but the new provider_options of {region} do not "
                    f"lead to it; first stop it, or run `spotmesh cordon {region} --wait`"
                )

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
