"""Maps EC2 error codes to the caller's next move."""

from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    ProviderError,
    QuotaExceededError,
    ThrottledError,
    UnknownOutcomeError,
)

_CODES_BY_ERROR_TYPE: dict[type[ProviderError], set[str]] = {
    InsufficientCapacityError: {
        "InsufficientCapacity",
        "InsufficientFreeAddressesInSubnet",
        "InsufficientHostCapacity",
        "InsufficientInstanceCapacity",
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
    ThrottledError: {"RequestLimitExceeded", "RequestResourceCountExceeded", "Throttling"},
}
_INVALID_REQUEST_PREFIXES = (
    "InvalidAMIID",
    "InvalidGroup",
    "InvalidParameter",
    "InvalidSecurityGroupID",
    "InvalidSubnetID",
    "MissingParameter",
)


def get_error_type(code: str) -> type[ProviderError]:
    """The HTTP status is no guide: a stockout is a 500.

    An unlisted code is an unknown outcome. That includes authentication and permission errors, because an
    earlier call with the same token may have succeeded.
    """
    for error_type, codes in _CODES_BY_ERROR_TYPE.items():
        if code in codes:
            return error_type
    return LaunchRefusedError if code.startswith(_INVALID_REQUEST_PREFIXES) else UnknownOutcomeError
