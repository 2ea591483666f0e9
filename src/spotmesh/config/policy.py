"""What the operator asks of the placement policy."""

from typing import Annotated, Literal

import msgspec

from spotmesh.config.base import NonNegativeInt, Section

PolicyName = Literal["risk", "spothedge", "even-spread", "on-demand"]


class PolicyConfig(Section, frozen=True):
    name: PolicyName = "risk"
    availability_target: Annotated[float, msgspec.Meta(ge=0.9, lt=1)] = 0.9999
    """Share of demand that ready replicas should cover. Used by `risk`."""
    extra_replicas: NonNegativeInt | None = None
    """Fixed number of spare replicas. None: the policy's own rule, which for `risk` follows the hazards."""
    min_headroom_share: Annotated[float, msgspec.Meta(ge=0, le=10)] = 0.0
    """Spare spot replicas that `risk` keeps at least, as a share of demand. Flex requests can use them."""

    def __post_init__(self) -> None:
        if self.min_headroom_share and (self.name != "risk" or self.extra_replicas is not None):
            raise ValueError("min_headroom_share needs the `risk` policy without extra_replicas")
