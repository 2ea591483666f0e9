"""Random samples of a worker's links. No I/O."""

import random
from operator import attrgetter

from spotmesh.router.replicas.link import ReplicaLink

SAMPLE_SIZE = 8
"""The best of a random sample, not of all links: every worker would pick that same one."""

get_cost = attrgetter("load.cost")


def get_deferred_cost(link: ReplicaLink) -> float:
    """Return the cost for a resume or for warming."""
    return link.load.cost + link.load.deferred_prefill_s


def sample_links(links: list[ReplicaLink], size: int = SAMPLE_SIZE) -> list[ReplicaLink]:
    return links if len(links) <= size else random.choices(links, k=size)


def sample_distinct_links(links: list[ReplicaLink]) -> list[ReplicaLink]:
    """Return twice the sample, for a resume or before a refusal."""
    return links if len(links) <= 2 * SAMPLE_SIZE else random.sample(links, 2 * SAMPLE_SIZE)
