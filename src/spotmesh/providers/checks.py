"""What `spotmesh validate --cloud` asks a provider."""

from collections.abc import Awaitable, Sequence
from typing import Literal, NamedTuple, Protocol, runtime_checkable

from spotmesh.protocol.slots import Offering
from spotmesh.providers.base import ProviderError, RequestDeniedError


class CheckResult(NamedTuple):
    outcome: Literal["ok", "failed", "skipped"]
    subject: str
    detail: str = ""
    remedy: str = ""
    """What the operator does about an outcome other than `ok`."""


def create_result(is_ok: bool, detail: str, remedy: str) -> CheckResult:
    """Return a result whose subject run_check() sets."""
    return CheckResult("ok", "", detail) if is_ok else CheckResult("failed", "", detail, remedy)


async def run_check(subject: str, permission: str, check: Awaitable[CheckResult]) -> CheckResult:
    """Only the check needs `permission` and controllers do not, so its denial is no failure."""
    try:
        return (await check)._replace(subject=subject)
    except RequestDeniedError as error:
        return CheckResult("skipped", subject, str(error), f"Allow {permission} to check this.")
    except ProviderError as error:
        return CheckResult("failed", subject, str(error), "Correct the cause, or try again.")


@runtime_checkable
class CloudChecks(Protocol):
    """What a CloudProvider also offers if its cloud can tell in advance whether launches would succeed."""

    async def check_cloud(self, offerings: Sequence[Offering]) -> list[CheckResult]:
        """Check credentials, permissions, images, zones and quota for these offerings. Creates nothing."""
