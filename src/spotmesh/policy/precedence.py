"""The order in which a fleet's goals give way to each other. The policy and the retirement gate share it.

1. max_replicas.
2. The floor: first its regions, then its count.
3. One replica for each residency limit, if max_hourly_cost allows it.
4. A slot for the successor of an outdated replica.
5. The floor's reserve for the loss of a cloud.
6. max_hourly_cost.
7. Each residency limit's share of the slots.
8. The demand and its headroom, in the reservations first.
9. A canary.

Launches take the free slots in this order. A retirement for one goal may harm only later ones, and is not
made if the next pass would launch the same replica again. See journal/decisions/order-of-precedence.md.
"""

import enum


class Guarantee(enum.IntEnum):
    """What the verified replicas must still provide after a retirement. Each includes the earlier ones."""

    NONE = enum.auto()
    """The policy does not count the replica."""
    REGIONS = enum.auto()
    """The regions that have a replica. The slot goes to one that the floor lacks."""
    FLOOR = enum.auto()
    REMAINDER = enum.auto()
    """As much of the reserve and the demand as the other ready replicas do. The slot goes to a successor."""
    TARGET = enum.auto()
    """The demand, as far as max_replicas and max_hourly_cost allow."""
