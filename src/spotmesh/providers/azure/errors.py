"""Maps Azure's error codes to the caller's next move."""

from spotmesh.providers.base import (
    InsufficientCapacityError,
    ProviderError,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)

STOCKOUT_CODES = {
    "AllocationFailed",
    "OverconstrainedAllocationRequest",
    "OverconstrainedZonalAllocationRequest",
    "SkuNotAvailable",
    "SubnetIsFull",
    "ZonalAllocationFailed",
}
DENIAL_CODES = {"AuthorizationFailed", "LinkedAuthorizationFailed", "RequestDisallowedByPolicy"}


def get_error_type(code: str, message: str, http_status: int = 0) -> type[ProviderError]:
    """http_status is 0 for the error of an operation that Azure had accepted."""
    if http_status == 429:
        return ThrottledError
    if http_status >= 500 or http_status == 408:
        return UnknownOutcomeError
    if code in STOCKOUT_CODES:
        return InsufficientCapacityError
    if "Quota" in code or (code == "OperationNotAllowed" and "quota" in message.lower()):
        return QuotaExceededError
    return RequestDeniedError if code in DENIAL_CODES or http_status >= 400 else UnknownOutcomeError
