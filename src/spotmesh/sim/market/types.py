"""Machines, their transitions and the errors of a market."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple

from spotmesh.protocol.slots import Offering

TerminationCause = Literal["api", "reclaim", "shutdown", "exit", "market_stop"]
"""`shutdown` is the machine's own request; `exit` is the end of its process."""


class MarketError(Exception):
    """The call had no effect on any machine. `code` is its name in the API and in the audit log."""

    code: str
    http_status: int


class StockoutError(MarketError):
    code = "stockout"
    http_status = 409


class RateLimitError(MarketError):
    code = "throttled"
    http_status = 429


class OutageError(MarketError):
    code = "unavailable"
    http_status = 503


class TokenMismatchError(MarketError):
    code = "token_mismatch"
    http_status = 409


class InvalidParameterError(MarketError):
    code = "invalid_parameter"
    http_status = 400


@dataclass(slots=True, eq=False)
class MarketMachine:
    machine_id: str
    token: str
    offering: Offering
    tags: Mapping[str, str]
    launched_at: float
    load_time_s: float
    """0 for a launch before time 0, and infinite for a machine that never becomes ready."""
    reclaim_at: float = math.inf
    """Finite once the market has selected the machine, which may be before it sends the notice."""
    noticed_at: float | None = None
    terminated_at: float | None = None
    termination_cause: TerminationCause | None = None
    slot_credential: str = ""

    @property
    def ready_at(self) -> float:
        return self.launched_at + self.load_time_s


class Transition(NamedTuple):
    time: float
    kind: Literal["launch", "ready", "notice", "terminate"]
    machine: MarketMachine
