"""Divides conversations and links between a canary and the stable revision. No I/O.

A conversation's group depends only on its request and the operator's settings, so all routers agree on it.
"""

import hashlib

from spotmesh.protocol.canary import TrafficSplit
from spotmesh.protocol.openai import CompletionRequest
from spotmesh.router.balancing.affinity import get_opening
from spotmesh.router.replicas.link import ReplicaLink


def _compute_position(request: CompletionRequest, revision: str) -> float:
    """Return a number from 0 to 1. A higher share keeps all conversations of a lower one."""
    salt = f"{revision} {request.cache_group_id} ".encode()
    return int.from_bytes(hashlib.sha256(salt + get_opening(request)).digest()[:6]) / 2**48


class RevisionGroups:
    def __init__(self) -> None:
        self.split = TrafficSplit()
        self.is_active = False
        """While it is False, the request path calls no method of this class."""
        self._selections: dict[tuple[int, bool], tuple[object, list[ReplicaLink]]] = {}
        """By the id() of a list, which the value keeps alive."""

    def set_links(self, links: list[ReplicaLink]) -> None:
        """Call on every tick, and after a change of split."""
        self._selections.clear()
        withdrawn = self.split.withdrawn_revisions
        has_withdrawn_link = bool(withdrawn) and any(link.revision in withdrawn for link in links)
        self.is_active = self.split.canary is not None or has_withdrawn_link

    def assign_group(self, request: CompletionRequest) -> None:
        """A continuation is admitted a second time, when its segments are gone."""
        if (canary := self.split.canary) and request.revision_group is None:
            is_canary = _compute_position(request, canary.revision) < canary.traffic_share
            request.revision_group = "canary" if is_canary else "stable"

    def is_in_group(self, link: ReplicaLink, is_canary: bool) -> bool:
        canary = self.split.canary
        if canary and link.revision == canary.revision:
            return is_canary
        return not is_canary and link.revision not in self.split.withdrawn_revisions

    def filter_links(self, links: list[ReplicaLink], is_canary: bool) -> list[ReplicaLink]:
        """links must not change until the next call of set_links()."""
        if (selection := self._selections.get((id(links), is_canary))) is None:
            selection = links, [link for link in links if self.is_in_group(link, is_canary)]
            self._selections[id(links), is_canary] = selection
        return selection[1]

    def select_links(self, request: CompletionRequest, links: list[ReplicaLink]) -> list[ReplicaLink]:
        """Return those of the request's group, or else the stable ones, or else all."""
        if request.is_canary:
            if selected := self.filter_links(links, True):
                return selected
            request.revision_group = "stable"
        return self.filter_links(links, False) or links
