"""Listings of several pages."""

import asyncio
from collections.abc import Awaitable, Callable

from spotmesh.providers.base import IncompleteListingError, Machine, ThrottledError

PAGE_RETRY_DELAYS_S = (0.25, 0.5, 1.0, 2.0, 4.0)

Page = tuple[list[Machine], str | None]
"""The machines, and the token of the next page if there is one."""


async def fetch_all_pages(fetch_page: Callable[[str | None], Awaitable[Page]]) -> list[Machine]:
    """Repeat a throttled later page, because a new listing would spend the rate limit on the earlier ones."""
    machines, token = await fetch_page(None)
    retry_count = 0
    while token:
        try:
            page_machines, token = await fetch_page(token)
        except ThrottledError as error:
            if retry_count == len(PAGE_RETRY_DELAYS_S):
                raise IncompleteListingError(f"cannot list every page: {error}", machines) from None
            await asyncio.sleep(PAGE_RETRY_DELAYS_S[retry_count])
            retry_count += 1
        else:
            machines += page_machines
            retry_count = 0
    return machines
