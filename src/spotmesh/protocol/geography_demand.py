"""Demand by geography. The leading controller stores it, and every router derives the same cells from it."""

import msgspec

GEOGRAPHY_DEMAND_KEY = "routing/demand"

GeographyDemand = dict[str, float]
"""The replicas that each geography's requests would fill at rated load."""


def encode_geography_demand(demand: GeographyDemand) -> bytes:
    return msgspec.json.encode(demand)


def decode_geography_demand(value: bytes) -> GeographyDemand:
    return msgspec.json.decode(value, type=GeographyDemand)
