"""Soft claims, which deter duplicates. Only the log decides which attempt completes an ID."""

from collections.abc import Iterable


class ClaimTable:
    """A server's claims. Two links may hold the same attempt, while its worker moves between them."""

    def __init__(self) -> None:
        self.tokens: dict[bytes, int] = {}
        """By encoded key."""
        self.holders: dict[bytes, ClaimHolder] = {}
        """The last that has acquired each key. Only its release ends the claim."""


class ClaimHolder:
    """The claims of one worker's link, or of one forwarding standby."""

    def __init__(self, table: ClaimTable) -> None:
        self._table = table
        self._keys: dict[int, bytes] = {}

    def acquire_claim(self, token: int, key: bytes) -> bool:
        if self._table.tokens.setdefault(key, token) != token:
            return False
        self._keys[token], self._table.holders[key] = key, self
        return True

    def release_claims(self, tokens: Iterable[int]) -> None:
        table = self._table
        for token in tokens:
            key = self._keys.pop(token, None)
            if key and table.holders.get(key) is self and table.tokens[key] == token:
                del table.tokens[key], table.holders[key]

    def release_all_claims(self) -> None:
        self.release_claims(list(self._keys))
