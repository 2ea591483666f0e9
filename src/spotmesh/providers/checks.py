"""What `spotmesh validate --cloud` asks a provider."""

from collections.abc import Sequence
from typing import Literal, NamedTuple, Protocol, runtime_checkable

from spotmesh.protocol.slots import Offering


class CheckResult(NamedTuple):
    outcome: Literal["ok", "failed", "skipped"]
    subject: str
    detail: str = ""
    remedy: str = ""
    """What the operator does about an outcome other than `ok`."""


@runtime_checkable
class CloudChecks(Protocol):
    """What a CloudProvider also offers if its cloud can tell in advance whether launches would succeed."""

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        """Check credentials, permissions, images, zones and quota for these offerings. Creates nothing."""
