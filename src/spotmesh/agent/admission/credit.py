"""Divides the free part of one resource (streams or prompt tokens) among router workers."""

CREDIT_LIFETIME_S = 1.0
"""A worker stops using a grant before this time passes without a newer one, round trip included."""


class CreditAccount:
    """Grants are limits on a running total, as in QUIC flow control, so Starts in flight need no ack."""

    __slots__ = ("current_peak", "previous_peak", "used")

    def __init__(self) -> None:
        self.used = 0
        self.current_peak = 0
        self.previous_peak = 0

    def get_reserved(self) -> int:
        """Return how much the worker may still use: a grant stays reserved until it has surely expired."""
        return max(self.current_peak, self.previous_peak, self.used) - self.used


class CreditPool:
    """A grant never makes the reservations exceed what is free."""

    def __init__(self) -> None:
        self._accounts: list[CreditAccount] = []

    @property
    def account_count(self) -> int:
        return len(self._accounts)

    def open_account(self) -> CreditAccount:
        self._accounts.append(CreditAccount())
        return self._accounts[-1]

    def close_account(self, account: CreditAccount) -> None:
        self._accounts.remove(account)

    def get_reserved_by_others(self, account: CreditAccount) -> int:
        return sum([other.get_reserved() for other in self._accounts if other is not account])

    def grant_credit(self, account: CreditAccount, free: int) -> int:
        """Return the account's new limit."""
        # About half of the pool stays unreserved. A busy worker refills from it at once, instead of waiting
        # for the grants of idle workers to expire.
        share = -(-free // (2 * len(self._accounts) - 1))
        limit = account.used + max(0, min(share, free - self.get_reserved_by_others(account)))
        account.current_peak = max(account.current_peak, limit)
        return limit

    def expire_grants(self) -> None:
        """Release the grants made before the previous call. Calls are CREDIT_LIFETIME_S or more apart."""
        for account in self._accounts:
            account.previous_peak, account.current_peak = account.current_peak, 0
