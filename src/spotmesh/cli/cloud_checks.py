"""`spotmesh validate --cloud`: asks each region's cloud whether launches would succeed."""

import asyncio

import typer

from spotmesh.cli.exits import exit_with_error
from spotmesh.config.service import ServiceConfig
from spotmesh.policy.topology import list_offerings
from spotmesh.providers.base import ProviderError, load_provider_module
from spotmesh.providers.checks import CheckResult, CloudChecks
from spotmesh.providers.guard import convert_errors


async def _check_region(config: ServiceConfig, region: str) -> list[CheckResult]:
    """A provider without checks of its own is asked for a listing."""
    provider = load_provider_module(config.regions[region].provider).create_cloud_provider(config, region)
    try:
        with convert_errors():
            if isinstance(provider, CloudChecks):
                return await provider.check_cloud([x for x in list_offerings(config) if x.region == region])
            return [CheckResult("ok", "listing", f"{len(await provider.list_machines())} machines")]
    except ProviderError as error:
        return [CheckResult("failed", "API", str(error), "Check provider_options and the credentials.")]
    finally:
        await provider.close()


def check_clouds(config: ServiceConfig) -> None:
    """Print every result, and exit with an error if one failed."""

    async def check_regions() -> list[list[CheckResult]]:
        return await asyncio.gather(*(_check_region(config, region) for region in config.regions))

    failure_count = 0
    for region, results in zip(config.regions, asyncio.run(check_regions()), strict=True):
        typer.echo(f"\nRegion {region} ({config.regions[region].provider}):")
        for result in results:
            typer.echo(f"  {result.outcome:8}{result.subject}{f': {result.detail}' if result.detail else ''}")
            if result.remedy:
                typer.echo(f"{'':10}{result.remedy}")
            failure_count += result.outcome == "failed"
    if failure_count:
        exit_with_error(f"{failure_count} of the clouds' checks failed")
