"""A hosted endpoint of the same model, which takes the requests that routers would refuse."""

from typing import Annotated

import msgspec

from spotmesh.config.base import Address, Name, PositiveFloat, PositiveInt, Section
from spotmesh.config.engine import EngineConfig


class OverflowAgentConfig(Section, frozen=True):
    region: Name
    address: Address
    admin_address: Address


class OverflowConfig(Section, frozen=True, kw_only=True):
    url: str
    """The endpoint's root, without /v1."""
    api_key_file: str | None = None
    model: str | None = None
    """The endpoint's name for the model. None: the service's."""
    geography: Name | None = None
    """Where the endpoint processes prompts. None: unknown, so no key with a residency limit overflows."""
    allow_shared_cache: bool = False
    """Use the endpoint even if it does not keep a prompt cache for each API key."""
    max_streams: PositiveInt
    price_ratio: PositiveFloat
    """A stream's price over its share of an on-demand replica."""
    agents: Annotated[dict[Name, OverflowAgentConfig], msgspec.Meta(min_length=1)]

    def __post_init__(self) -> None:
        EngineConfig(url=self.url)
        if self.max_streams < len(self.agents):
            raise ValueError(f"max_streams ({self.max_streams}) is below the number of agents")

    def get_agent_streams(self, name: str) -> int:
        """Return the agent's part of max_streams. The parts add up to it."""
        return (self.max_streams + sorted(self.agents).index(name)) // len(self.agents)
