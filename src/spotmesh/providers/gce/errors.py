"""Compute Engine's errors, in a reply or in an operation, as the errors of providers.base."""

import msgspec

from spotmesh.providers.base import (
    InsufficientCapacityError,
    LaunchRefusedError,
    ProviderError,
    QuotaExceededError,
    RequestDeniedError,
    ThrottledError,
    UnknownOutcomeError,
)

STOCKOUT_CODE_PREFIXES = (
    "INSUFFICIENT_CAPACITY",
    "IP_SPACE_EXHAUSTED",
    "RESOURCE_POOL_EXHAUSTED",
    "ZONE_RESOURCE_POOL_EXHAUSTED",
)
FULL_RESERVATION_TEXT = "does not have available resources"
QUOTA_CODES = ("QUOTA_EXCEEDED", "quotaExceeded")
THROTTLING_REASONS = ("RESOURCE_OPERATION_RATE_EXCEEDED", "rateLimitExceeded", "userRateLimitExceeded")
"""These have status 403, as a denial has."""
DENIAL_CODES = ("CONDITION_NOT_MET", "PERMISSIONS_ERROR", "SERVICE_ACCOUNT_ACCESS_DENIED")


class ApiError(RequestDeniedError):
    """The API rejected the call with a status from 400 to 499, so it had no effect."""

    def __init__(self, http_status: int, reason: str, message: str) -> None:
        super().__init__(message)
        self.http_status = http_status
        self.reason = reason


class _Cause(msgspec.Struct):
    reason: str = ""


class _Error(msgspec.Struct):
    message: str = ""
    errors: list[_Cause] = []


class _ErrorReply(msgspec.Struct):
    error: _Error


def find_capacity_error(code: str, message: str) -> LaunchRefusedError | None:
    if code.startswith(STOCKOUT_CODE_PREFIXES) or FULL_RESERVATION_TEXT in message:
        return InsufficientCapacityError(f"{code}: {message}")
    return QuotaExceededError(f"{code}: {message}") if code in QUOTA_CODES else None


def convert_reply_error(http_status: int, content: bytes) -> ProviderError:
    try:
        error = msgspec.json.decode(content, type=_ErrorReply).error
    except msgspec.DecodeError:
        # A proxy's page says nothing about the resource, even with status 404.
        return UnknownOutcomeError(f"status {http_status} without an error of the API")
    reason = error.errors[0].reason if error.errors else ""
    if http_status == 429 or reason in THROTTLING_REASONS:
        return ThrottledError(error.message)
    if capacity_error := find_capacity_error(reason, error.message):
        return capacity_error
    if 400 <= http_status < 500 and http_status not in (408, 409, 499):
        return ApiError(http_status, reason, error.message)
    return UnknownOutcomeError(f"status {http_status}: {error.message}")


def convert_operation_error(code: str, message: str) -> LaunchRefusedError | RequestDeniedError:
    """Every failed insert is a refusal. None says anything about the revision, which never ran."""
    error_type = RequestDeniedError if code in DENIAL_CODES else LaunchRefusedError
    return find_capacity_error(code, message) or error_type(f"{code}: {message}")
