"""The API keys that a router's workers accept, which follow the keys file."""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.openai import ApiKey
from spotmesh.router.auth.api_keys import check_geographies, read_keys_file
from spotmesh.router.telemetry.messages import ApiKeys

RELOAD_INTERVAL_S = 0.3
MAX_KEYS_PER_MESSAGE = 2000
"""A worker applies this many in about a millisecond."""

logger = logging.getLogger(__name__)


def _split_into_batches(secrets: Iterable[bytes]) -> Iterator[list[bytes]]:
    iterator = iter(secrets)
    return iter(lambda: list(itertools.islice(iterator, MAX_KEYS_PER_MESSAGE)), [])


class KeyGrants:
    def __init__(self, path: str) -> None:
        """Raise ConfigError if the file grants no key. An invalid line is only reported, as in a reload."""
        self._file = read_keys_file(path)
        if not self._file.keys:
            raise ConfigError(self._file.errors[0])
        self._keys = dict(self._file.keys)
        self._geography_counts = Counter(key.geographies for key in self._keys.values())
        self.found_rate_limit = asyncio.Event()
        if any(key.has_rate_limit for key in self._keys.values()):
            self.found_rate_limit.set()
        self._is_file_unreadable = False
        self.errors: list[str] = []
        self._set_errors(self._file.errors)

    def build_snapshot(self) -> Iterator[ApiKeys]:
        """Return what a new worker needs."""
        return map(self._build_message, _split_into_batches(self._keys) if self._keys else [[]])

    def list_residency_limits(self) -> list[str]:
        """Return each key's comma-separated geographies, without repeats."""
        return [",".join(geographies) for geographies in +self._geography_counts if geographies]

    def find_geography_error(self, config: ServiceConfig) -> str | None:
        try:
            check_geographies([ApiKey(geographies=each) for each in +self._geography_counts], config)
        except ConfigError as error:
            return f"{config.security.api_keys_file}: {error}"
        return None

    async def follow_file(self, send: Callable[[ApiKeys], None]) -> None:
        """Send each change. A key is granted or revoked once two consecutive reads agree about that key.

        So a rewrite in place is not seen, and changes of other lines delay nothing.
        """
        changed_secrets: set[bytes] = set()
        while True:
            await asyncio.sleep(RELOAD_INTERVAL_S)
            earlier_secrets, earlier_errors = changed_secrets, self._file.errors
            was_unreadable = self._file.is_unreadable
            if (result := await asyncio.to_thread(self._file.reload)) is None:
                continue
            changed_secrets = result
            if self._file.errors == earlier_errors != self.errors:
                self._set_errors(earlier_errors)
            if self._file.is_unreadable:
                self._set_unreadable(send, is_unreadable=True)
            has_sent = False
            for batch in _split_into_batches(earlier_secrets - changed_secrets):
                if secrets := [each for each in batch if self._keys.get(each) != self._file.keys.get(each)]:
                    self._copy_keys(secrets)
                    send(self._build_message(secrets))
                    has_sent = True
                await asyncio.sleep(0)
            if has_sent:
                logger.info("loaded %d API keys", len(self._keys))
            if not (was_unreadable or self._file.is_unreadable):
                self._set_unreadable(send, is_unreadable=False)

    def _set_unreadable(self, send: Callable[[ApiKeys], None], *, is_unreadable: bool) -> None:
        """Workers learn it before they lose their keys, and keep it until they have them again."""
        if is_unreadable != self._is_file_unreadable:
            self._is_file_unreadable = is_unreadable
            send(self._build_message([]))

    def _copy_keys(self, secrets: list[bytes]) -> None:
        for secret in secrets:
            if old_key := self._keys.get(secret):
                self._geography_counts[old_key.geographies] -= 1
            if key := self._file.keys.get(secret):
                self._keys[secret] = key
                self._geography_counts[key.geographies] += 1
                if key.has_rate_limit:
                    self.found_rate_limit.set()
            else:
                del self._keys[secret]

    def _build_message(self, secrets: list[bytes]) -> ApiKeys:
        granted = frozenset(filter(self._keys.__contains__, secrets))
        flex = frozenset(secret for secret in granted if self._keys[secret].is_flex)
        with_options = {
            secret: key for secret in granted if (key := self._keys[secret]) != ApiKey(key.id, key.is_flex)
        }
        return ApiKeys(granted, flex, frozenset(secrets) - granted, with_options, self._is_file_unreadable)

    def _set_errors(self, errors: list[str]) -> None:
        self.errors = errors
        for error in errors:
            logger.error("%s", error)
