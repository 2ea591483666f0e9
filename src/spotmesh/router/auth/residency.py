"""The geographies to which API keys are limited, and the links that may carry their text. No I/O.

ReplicaLink.send() enforces the limits with permits_message(). Choices use select_links() only to avoid that
check. Every lookup uses the current keys and regions, so a change applies to open streams too.
journal/decisions/data-residency.md has the alternatives.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Set
from typing import Protocol, TypeVar

from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.frames import Abandon, Cancel, Detach, SetFlushInterval
from spotmesh.protocol.ledger import CheckpointBackup
from spotmesh.protocol.openai import ApiError, ApiKey
from spotmesh.protocol.replicas import ReplicaEntry

_KEYLESS_MESSAGES = (Cancel, Detach, Abandon, SetFlushInterval, CheckpointBackup)
"""They neither contain nor request a client's text. Every other message must have an api_key_id."""


class LocatedLink(Protocol):
    entry: ReplicaEntry
    is_overflow: bool


LinkT = TypeVar("LinkT", bound=LocatedLink)


class Residency:
    def __init__(self, config: ServiceConfig) -> None:
        self.geographies_by_key_id: dict[int, tuple[str, ...]] = {}
        """Only limited keys. A removed key stays, because its streams finish and its prompts are retained."""
        self.named_geographies: set[str] = set()
        """Those to which any key has been limited since this worker started."""
        self.router_region = ""
        self._key_counts: Counter[tuple[str, ...]] = Counter()
        """By the values of geographies_by_key_id."""
        self._key_ids: dict[bytes, int] = {}
        self._selections: dict[tuple[int, tuple[str, ...]], tuple[object, list[LocatedLink]]] = {}
        """By the id() of a list, which the value keeps alive."""
        self.set_config(config)

    def set_config(self, config: ServiceConfig) -> None:
        self._geography_by_region = {name: region.geography for name, region in config.regions.items()}
        self._overflow_geography = config.overflow.geography if config.overflow else None
        self.clear_selections()

    def set_keys(self, granted_secrets: Set[bytes], keys_with_options: Mapping[bytes, ApiKey]) -> bool:
        """Apply the granted keys' limits, and return whether any of them has one."""
        for secret in self._key_ids.keys() & granted_secrets:
            self._key_counts[self.geographies_by_key_id.pop(self._key_ids.pop(secret))] -= 1
        previous_count = len(self._key_ids)
        for secret, key in keys_with_options.items():
            if key.geographies is not None:
                self._key_ids[secret], self.geographies_by_key_id[key.id] = key.id, key.geographies
                self.named_geographies.update(key.geographies)
                self._key_counts[key.geographies] += 1
        return len(self._key_ids) > previous_count

    def get_geography(self, region: str) -> str | None:
        return self._geography_by_region.get(region)

    def is_local_region(self, region: str) -> bool:
        """Return whether region is in this router's geography, which every key that it serves permits."""
        return self._geography_by_region.get(region) == self._geography_by_region.get(self.router_region)

    def find_router_error(self, api_key_id: int) -> ApiError | None:
        """Return the refusal for a key whose geographies exclude this router."""
        geographies = self.geographies_by_key_id.get(api_key_id)
        own_geography = self._geography_by_region.get(self.router_region)
        if geographies is None or own_geography in geographies:
            return None
        message = (
            f"This API key is limited to the geographies {list(geographies)}, and this router is in "
            f"{own_geography!r}. Send the request to a router in one of them."
        )
        return ApiError(421, "outside_geography", message)

    def has_unserved_keys(self, links: Iterable[LocatedLink]) -> bool:
        """Return whether any key that may use this router is limited to geographies without a link."""
        own_geography = self._geography_by_region.get(self.router_region)
        if not (limits := [limit for limit in +self._key_counts if own_geography in limit]):
            return False
        geographies = {self._geography_by_region.get(link.entry.region) for link in links}
        return any(geographies.isdisjoint(limit) for limit in limits)

    def permits_region(self, api_key_id: int, region: str) -> bool:
        geographies = self.geographies_by_key_id.get(api_key_id)
        return geographies is None or self._geography_by_region.get(region) in geographies

    def permits_link(self, api_key_id: int, link: LocatedLink) -> bool:
        """An unknown region, or an overflow endpoint without a geography, is outside every limit."""
        if (geographies := self.geographies_by_key_id.get(api_key_id)) is None:
            return True
        return self._geography_by_region.get(link.entry.region) in geographies and (
            not link.is_overflow or self._overflow_geography in geographies
        )

    def permits_message(self, message: object, link: LocatedLink) -> bool:
        """A message that names no key may be a limited key's."""
        if isinstance(message, _KEYLESS_MESSAGES):
            return True
        api_key_id = getattr(message, "api_key_id", 0)
        return bool(api_key_id) and self.permits_link(api_key_id, link)

    def select_links(self, api_key_id: int, links: list[LinkT]) -> list[LinkT]:
        """Return those that the key permits. links must not change until clear_selections()."""
        if (geographies := self.geographies_by_key_id.get(api_key_id)) is None:
            return links
        if (selection := self._selections.get((id(links), geographies))) is None:
            selection = links, [link for link in links if self.permits_link(api_key_id, link)]
            self._selections[id(links), geographies] = selection
        return selection[1]  # type: ignore[return-value]

    def clear_selections(self) -> None:
        """Call on every tick."""
        self._selections.clear()
