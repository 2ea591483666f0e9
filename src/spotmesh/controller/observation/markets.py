"""One region's API as this controller sees it: the latest listing, and whether the API answers."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from dataclasses import dataclass

from spotmesh.providers.base import (
    CloudProvider,
    DelayedListing,
    IncompleteListingError,
    Machine,
    ProviderError,
    ThrottledError,
)
from spotmesh.providers.guard import GuardedProvider

LISTING_INTERVAL_S = 10.0
MIN_LISTING_INTERVAL_S = 2.0
MAX_LISTING_FAILURES = 2
MAX_LISTING_AGE_S = 20.0
MAX_LISTING_DELAY_S = 20.0
"""A listing may omit a machine for this long after its launch."""

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Listing:
    requested_at: float
    received_at: float
    machines: list[Machine]
    is_complete: bool = True


class Market:
    """Standbys list machines too, so that a new leader acts at once and an isolated one can compare."""

    def __init__(
        self,
        region: str,
        provider: CloudProvider,
        get_time: Callable[[], float],
        on_change: Callable[[], None],
    ) -> None:
        self.provider: CloudProvider = GuardedProvider(provider)
        self.max_listing_delay_s = (
            provider.max_listing_delay_s if isinstance(provider, DelayedListing) else MAX_LISTING_DELAY_S
        )
        self.listing: Listing | None = None
        self.failing_since: float | None = None
        self.unanswered_since: float | None = None
        """Like failing_since, but including a listing that is still pending."""
        self.listing_error: str | None = None
        """Why the last listing failed or was incomplete."""
        self._region = region
        self._get_time = get_time
        self._on_change = on_change
        self._failure_count = 0
        self._started_at = get_time()
        self._listing_requested = asyncio.Event()

    @property
    def is_reachable(self) -> bool:
        """Judged by listings alone, because some launch replies are lost even when the API is healthy."""
        return self._failure_count < MAX_LISTING_FAILURES

    @property
    def is_listing_overdue(self) -> bool:
        listed_at = self.listing.received_at if self.listing else self._started_at
        return self.listing_error is not None and self._get_time() - listed_at > MAX_LISTING_AGE_S

    @property
    def has_complete_listing(self) -> bool:
        return self.listing is not None and self.listing.is_complete and not self.is_listing_overdue

    def mark_unreachable(self) -> None:
        """Do not wait for the listings' timeouts. The API's next answer reverts this."""
        if self.is_reachable:
            self._failure_count = MAX_LISTING_FAILURES
            self.listing_error = "it does not answer, and all agents in the region are silent"
            logger.warning("the API of %s is unreachable: %s", self._region, self.listing_error)

    def request_listing(self) -> None:
        """Start the next listing as soon as MIN_LISTING_INTERVAL_S allows."""
        self._listing_requested.set()

    async def run(self) -> None:
        while True:
            self._listing_requested.clear()
            requested_at = self._get_time()
            self.unanswered_since = self.failing_since or requested_at
            await self._update_listing(requested_at)
            self.unanswered_since = self.failing_since
            await asyncio.sleep(MIN_LISTING_INTERVAL_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(requested_at + LISTING_INTERVAL_S - self._get_time()):
                    await self._listing_requested.wait()

    async def _update_listing(self, requested_at: float) -> None:
        try:
            machines = await self.provider.list_machines()
        except IncompleteListingError as error:
            self.listing = Listing(requested_at, self._get_time(), error.machines, is_complete=False)
            self._failure_count, self.failing_since, self.listing_error = 0, None, str(error)
        except ThrottledError as error:
            self._failure_count, self.failing_since, self.listing_error = 0, None, str(error)
            self.request_listing()
        except ProviderError as error:
            self._failure_count += 1
            self.failing_since, self.listing_error = self.failing_since or requested_at, str(error)
            if self._failure_count == MAX_LISTING_FAILURES:
                logger.warning("the API of %s is unreachable: %s", self._region, error)
            self.request_listing()
        else:
            self.listing = Listing(requested_at, self._get_time(), machines)
            self._failure_count, self.failing_since, self.listing_error = 0, None, None
        self._on_change()
