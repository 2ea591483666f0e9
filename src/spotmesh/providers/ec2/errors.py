"""Maps EC2 error codes to the caller's next move."""

from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    ProviderError,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)

_CODES_BY_ERROR_TYPE: dict[type[ProviderError], set[str]] = {
    InsufficientCapacityError: {
        "InsufficientFreeAddressesInSubnet",
        "InvalidCapacityReservationState.Unavailable",
        "ReservationCapacityExceeded",
        "SpotMaxPriceTooLow",
        "UnfulfillableCapacity",
        "Unsupported",
    },
    QuotaExceededError: {
        "InstanceLimitExceeded",
        "MaxSpotInstanceCountExceeded",
        "VcpuLimitExceeded",
        "VolumeLimitExceeded",
    },
    ThrottledError: {
        "RequestLimitExceeded",
        "RequestResourceCountExceeded",
        "Throttling",
        "ThrottlingException",
        "TooManyRequestsException",
    },
    UnknownOutcomeError: {"IdempotentInstanceTerminated", "IdempotentParameterMismatch", "RequestTimeout"},
}
_INVALID_REQUEST_PREFIXES = (
    "InvalidAMIID",
    "InvalidGroup",
    "InvalidParameter",
    "InvalidSecurityGroupID",
    "InvalidSubnetID",
    "MissingParameter",
)


def get_error_type(code: str, http_status: int) -> type[ProviderError]:
    """The code comes first, because a stockout has status 500.

    Any other status from 400 to 499, such as a missing permission or an unverified account, shows that this
    call was not executed. An earlier call with the same token may have been.
    """
    for error_type, codes in _CODES_BY_ERROR_TYPE.items():
        if code in codes:
            return error_type
    if code.startswith("Insufficient") and "Capacity" in code:
        return InsufficientCapacityError
    if code.startswith(_INVALID_REQUEST_PREFIXES):
        return LaunchRefusedError
    if http_status == 429:
        return ThrottledError
    return RequestDeniedError if 400 <= http_status < 500 else UnknownOutcomeError
