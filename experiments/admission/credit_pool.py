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
        self._accounts: set[CreditAccount] = set()
        self._reserved = 0
        """The sum over the open accounts. Every load report needs it, so it is kept up to date."""

    @property
    def account_count(self) -> int:
        return len(self._accounts)

    def open_account(self) -> CreditAccount:
        self._accounts.add(account := CreditAccount())
        return account

    def close_account(self, account: CreditAccount) -> None:
        self._accounts.remove(account)
        self._reserved -= account.get_reserved()
        account.current_peak = account.previous_peak = 0

    def charge_account(self, account: CreditAccount, amount: int) -> None:
        self._reserved -= min(amount, account.get_reserved())
        account.used += amount

    def get_reserved_by_others(self, account: CreditAccount) -> int:
        return self._reserved - account.get_reserved()

    def grant_credit(self, account: CreditAccount, free: int) -> int:
        """Return the account's new limit."""
        # About half of the pool stays unreserved. A busy worker refills from it at once, instead of waiting
        # for the grants of idle workers to expire.
        share = -(-free // (2 * len(self._accounts) - 1))
        reserved = account.get_reserved()
        credit = max(0, min(share, free - self._reserved + reserved))
        self._reserved += max(0, credit - reserved)
        account.current_peak = max(account.current_peak, limit := account.used + credit)
        return limit

    def expire_grants(self) -> None:
        """Release the grants made before the previous call. Calls are CREDIT_LIFETIME_S or more apart."""
        for account in self._accounts:
            account.previous_peak, account.current_peak = account.current_peak, 0
        self._reserved = sum([account.get_reserved() for account in self._accounts])
