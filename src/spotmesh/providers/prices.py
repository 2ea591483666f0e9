"""The optional part of a provider that reports current prices."""

from collections.abc import Sequence
from typing import Protocol, runtime_checkable

from spotmesh.protocol.slots import Offering


@runtime_checkable
class PriceSource(Protocol):
    async def fetch_prices(self, offerings: Sequence[Offering]) -> dict[Offering, float]:
        """Return the price per machine-hour of those `offerings` that have one. Raises ProviderError."""
