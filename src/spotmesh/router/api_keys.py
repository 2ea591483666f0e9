"""The API keys file. Each line is `KEY` or `KEY flex`, and `#` at the start of a word begins a comment."""

import asyncio
import hashlib
import itertools
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path

from spotmesh.config.base import ConfigError
from spotmesh.protocol.openai import ApiKey
from spotmesh.runtime.credentials import MIN_SECRET_LENGTH, is_heading

FLEX_OPTION = "flex"
RELOAD_INTERVAL_S = 0.3


@dataclass
class KeysFile:
    keys: dict[bytes, ApiKey] = field(default_factory=dict, repr=False)
    errors: list[str] = field(default_factory=list)


def split_line(line: str) -> list[str]:
    """Return the words before the comment."""
    return list(itertools.takewhile(lambda word: not word.startswith("#"), line.split()))


def describe_key(secret: bytes, *, is_flex: bool = False) -> ApiKey:
    digest = hashlib.blake2b(secret, digest_size=8, person=b"spotmesh-key-id").digest()
    return ApiKey(int.from_bytes(digest) >> 1, is_flex)


def read_keys_file(path: str) -> KeysFile:
    """Return exactly the keys that the file grants now, so that no error keeps a revoked key valid."""
    try:
        text = Path(path).read_text(encoding="utf-8-sig", errors="replace")
    except OSError as error:
        return KeysFile(errors=[f"{path}: {error.strerror}"])
    if "\0" in text:
        return KeysFile(errors=[f"{path}: the file is not UTF-8"])
    result = KeysFile()
    for line_number, line in enumerate(text.splitlines(), start=1):
        if not (words := split_line(line)):
            continue
        secret, *options = words
        if is_heading(secret) and options in ([], [FLEX_OPTION]):
            continue
        if len(secret) >= MIN_SECRET_LENGTH and secret.isascii() and options in ([], [FLEX_OPTION]):
            result.keys[secret.encode()] = describe_key(secret.encode(), is_flex=bool(options))
        else:
            result.errors.append(
                f"{path}, line {line_number}: expected a key of {MIN_SECRET_LENGTH} or more ASCII characters "
                f"without spaces, optionally followed by {FLEX_OPTION!r}"
            )
    if not result.keys and not result.errors:
        result.errors.append(f"{path}: the file contains no key")
    return result


def load_api_keys(path: str) -> dict[bytes, ApiKey]:
    """Raise ConfigError unless the file is valid and has a key."""
    keys_file = read_keys_file(path)
    if keys_file.errors:
        raise ConfigError(keys_file.errors[0])
    return keys_file.keys


async def watch_keys_file(path: str, current: KeysFile) -> AsyncIterator[KeysFile]:
    """Yield each change. A key is granted or revoked once two consecutive reads agree about that key.

    So a rewrite in place is not seen, and changes of other lines delay nothing.
    """
    latest = current
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_S)
        previous, latest = latest, read_keys_file(path)
        keys = {
            secret: key
            for secret, key in (previous.keys | latest.keys).items()
            if secret in current.keys or (secret in previous.keys and secret in latest.keys)
        }
        confirmed = KeysFile(keys, latest.errors if latest.errors == previous.errors else current.errors)
        if confirmed != current:
            yield (current := confirmed)
