"""The time in a reply of a cloud's API."""

from email.utils import parsedate_to_datetime

from spotmesh.providers.base import UnknownOutcomeError


def parse_date_header(value: str | None) -> float:
    """Return the Unix time in an HTTP Date header."""
    try:
        return parsedate_to_datetime(value or "").timestamp()
    except ValueError:
        raise UnknownOutcomeError(f"the API's reply has the Date header {value!r}") from None
