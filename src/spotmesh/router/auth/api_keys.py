"""The API keys file.

Each line is `KEY [flex] [OPTION=VALUE]...`. `#` at the start of a word begins a comment. An error grants less
rather than more: a mistyped line may have been meant to limit a key, so it revokes that key.
"""

import codecs
import errno
import hashlib
import itertools
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from spotmesh.config.base import ConfigError
from spotmesh.config.service import ServiceConfig
from spotmesh.protocol.openai import ApiKey
from spotmesh.runtime.credentials import MIN_SECRET_LENGTH, is_heading

FLEX_OPTION = "flex"
RATE_OPTIONS = ("requests_per_minute", "tokens_per_minute")
MAX_RATE = 10**15 - 1
OPTION_VALUE_RULE = "ASCII letters, digits, `.`, `_` and `-`"
is_option_value = re.compile(r"[\w.-]+", re.ASCII).fullmatch
_VALUE_MATCHERS = {
    "group": is_option_value,
    "name": is_option_value,
    "geography": re.compile(r"[\w.-]+(,[\w.-]+)*", re.ASCII).fullmatch,
    **dict.fromkeys(RATE_OPTIONS, re.compile(r"[1-9][0-9]{0,14}").fullmatch),
}
_OPTIONS_RULE = (
    f"{FLEX_OPTION!r}, 'group=NAME', 'name=NAME', 'geography=NAME[,NAME...]', 'requests_per_minute=N' and "
    f"'tokens_per_minute=N', where N has only digits and is positive, "
    f"and NAME consists of {OPTION_VALUE_RULE}"
)
_LIMIT_NAME = r"(geograph(y|ies)|(request|token)s?[_-]?per[_-]?min(ute)?)"
_match_option_like = re.compile(
    rf"\W*{_LIMIT_NAME}(\W*$|:) | .*{_LIMIT_NAME}= | -*flex$ | [a-z_-]+=[\w.,-]+$ | (name|group)=",
    re.IGNORECASE | re.VERBOSE,
).match
"""A limit in any spelling or without the space before it, or any NAME=VALUE."""
_CUT_LINE_MESSAGE = "the last line is ignored until it ends with a newline; it may lack `geography=`"
_COMPARED_BLOCK_BYTES = 16 << 10
_ABSENCE_ERRORS = (errno.ENOENT, errno.ENOTDIR)
_LASTING_ERRORS = (errno.EACCES, errno.EPERM, errno.EISDIR, errno.ELOOP)
"""They last until an operator acts, and the file may revoke any key meanwhile. All others are transient."""


def split_line(line: str) -> list[str]:
    """Return the words before the comment."""
    return list(itertools.takewhile(lambda word: not word.startswith("#"), line.split()))


def _compute_id(text: bytes, namespace: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(text, digest_size=8, person=namespace).digest()) >> 1


def describe_key(secret: bytes, *, is_flex: bool = False) -> ApiKey:
    return ApiKey(_compute_id(secret, b"spotmesh-key-id"), is_flex)


def _create_key(secret: bytes, options: dict[str, str]) -> ApiKey:
    key = describe_key(secret, is_flex=FLEX_OPTION in options)
    if not options:
        return key
    return replace(
        key,
        group_id=_compute_id(options["group"].encode(), b"spotmesh-group") if "group" in options else 0,
        name=options.get("name", ""),
        geographies=tuple(sorted(set(options["geography"].split(",")))) if "geography" in options else None,
        requests_per_minute=int(options.get("requests_per_minute", 0)),
        tokens_per_minute=int(options.get("tokens_per_minute", 0)),
    )


def _merge_keys(earlier: ApiKey, later: ApiKey) -> ApiKey:
    """Two lines of one key: every restriction applies, and the last name and group."""
    limits = [set(key.geographies) for key in (earlier, later) if key.geographies is not None]
    rates = {
        option: min(filter(None, (getattr(earlier, option), getattr(later, option))), default=0)
        for option in RATE_OPTIONS
    }
    return replace(
        later,
        is_flex=earlier.is_flex or later.is_flex,
        group_id=later.group_id or earlier.group_id,
        name=later.name or earlier.name,
        geographies=tuple(sorted(set.intersection(*limits))) if limits else None,
        **rates,
    )


def _parse_options(words: list[str]) -> dict[str, str] | None:
    """Return None unless each option is valid and occurs once."""
    options: dict[str, str] = {}
    for word in words:
        name, _, value = word.partition("=")
        is_valid = word == FLEX_OPTION or (name in _VALUE_MATCHERS and _VALUE_MATCHERS[name](value))
        if name in options or not is_valid:
            return None
        options[name] = value
    return options


@dataclass
class _Lines:
    keys: dict[bytes, ApiKey] = field(default_factory=dict, repr=False)
    repeated_secrets: set[bytes] = field(default_factory=set, repr=False)
    invalid_line_numbers: list[int] = field(default_factory=list)
    revoked_secrets: set[bytes] = field(default_factory=set, repr=False)
    """The first words of invalid lines."""
    has_stray_option: bool = False
    """A line has an option but no key, so it may be a wrapped part of the previous key's line."""


def _parse_lines(content: bytes) -> _Lines:
    result, secret = _Lines(), b""
    for line_number, line in enumerate(content.decode(errors="replace").splitlines(), start=1):
        if not (words := split_line(line)):
            continue
        word, options = words[0], _parse_options(words[1:])
        if not words[1:] and is_heading(word) and not _match_option_like(word):
            continue
        is_key = len(word) >= MIN_SECRET_LENGTH and word.isascii() and not is_heading(word)
        if any(map(_match_option_like, words[:1] if is_key else words)):
            result.has_stray_option = True
            result.revoked_secrets.add(secret)
            result.invalid_line_numbers.append(line_number)
        elif is_key and options is not None:
            key = _create_key(secret := word.encode(), options)
            if earlier_key := result.keys.get(secret):
                result.repeated_secrets.add(secret)
                key = _merge_keys(earlier_key, key)
            result.keys[secret] = key
        else:
            secret = word.encode() if is_key else secret
            if word.encode() in result.revoked_secrets:
                result.repeated_secrets.add(word.encode())
            result.revoked_secrets.add(word.encode())
            result.invalid_line_numbers.append(line_number)
    for secret in result.revoked_secrets & result.keys.keys():
        result.repeated_secrets.add(secret)
        del result.keys[secret]
    return result


def check_last_line(path: Path) -> None:
    """Raise ConfigError if routers ignore that line. An edit would end it, and so grant its key."""
    content = path.read_bytes()
    if b"geography=" in content and _lacks_geography(content.rpartition(b"\n")[2]):
        raise ConfigError(f"{path}: {_CUT_LINE_MESSAGE}")


def _lacks_geography(line: bytes) -> bool:
    words = split_line(line.decode(errors="replace"))
    return bool(words) and not any(word.startswith("geography=") for word in words)


def _count_lines(content: bytes) -> int:
    return len(content.decode(errors="replace").splitlines())


def _trim_common_lines(old: bytes, new: bytes) -> tuple[int, bytes, bytes]:
    """Remove from both the lines at their start and end that they share, except for about one block.

    Return the size of the removed start too.
    """
    size, step = min(len(old), len(new)), _COMPARED_BLOCK_BYTES
    start = end_size = 0
    while start + step <= size and old.startswith(new[start : start + step], start):
        start += step
    while start + end_size + step <= size and old.endswith(
        new[len(new) - end_size - step : len(new) - end_size], 0, len(old) - end_size
    ):
        end_size += step
    start = new.rfind(b"\n", 0, start) + 1
    newline_index = new.find(b"\n", len(new) - end_size)
    end_size = len(new) - newline_index - 1 if newline_index >= 0 else 0
    return start, old[start : len(old) - end_size], new[start : len(new) - end_size]


class KeysFile:
    """Has the keys that the file granted at the last read. Only a transient error keeps earlier ones."""

    def __init__(self, path: str) -> None:
        self.errors: list[str] = []
        self.is_unreadable = False
        """The file exists, and the keys that it grants are unknown."""
        self._path = path
        self._content = b""
        self._read_size = 0
        self._has_named_geography = False
        self._lines = _Lines()

    @property
    def keys(self) -> dict[bytes, ApiKey]:
        return self._lines.keys

    def reload(self) -> set[bytes] | None:
        """Read the file, and return the secrets that it has added, removed or given other options.

        Return None while it looks like a copy in progress, whose missing lines would be parsed twice.
        """
        path = self._path
        try:
            content = Path(path).read_bytes().removeprefix(codecs.BOM_UTF8)
            problem, self.is_unreadable = "the file contains no key", False
        except OSError as error:
            if error.errno not in (*_ABSENCE_ERRORS, *_LASTING_ERRORS):
                self.errors = [f"{path}: {error.strerror}"]
                return set()
            content, problem, self.is_unreadable = b"", str(error.strerror), error.errno in _LASTING_ERRORS
        if b"\0" in content:
            content, problem, self.is_unreadable = b"", "the file is not UTF-8", True
        size_change, self._read_size = abs(len(content) - self._read_size), len(content)
        if min(size_change, len(self._content) - len(content)) > _COMPARED_BLOCK_BYTES:
            return None
        self._has_named_geography |= b"geography=" in content
        last_line = content.rpartition(b"\n")[2]
        # A file that was cut there may have lost that key's limit.
        is_cut = self._has_named_geography and _lacks_geography(last_line)
        if is_cut:
            content = content.removesuffix(last_line)
        changed_secrets = set() if content == self._content else self._apply_content(content)
        self.errors = [
            f"{path}, line {line_number}: expected a key of {MIN_SECRET_LENGTH} or more ASCII characters "
            f"without spaces, optionally followed on the same line by {_OPTIONS_RULE}"
            for line_number in self._lines.invalid_line_numbers
        ] or ([] if self.keys else [f"{path}: {problem}"])
        if is_cut:
            self.errors.insert(0, f"{path}: {_CUT_LINE_MESSAGE}")
        return changed_secrets

    def _apply_content(self, content: bytes) -> set[bytes]:
        """Parse only the edited lines if their effect depends on no other. A million lines take seconds."""
        start, old_content, new_content = _trim_common_lines(self._content, content)
        old, new = _parse_lines(old_content), _parse_lines(new_content)
        lines, self._content = self._lines, content
        old_secrets = old.keys.keys() | old.revoked_secrets
        added_secrets = (new.keys.keys() | new.revoked_secrets) - old_secrets
        if (
            lines.has_stray_option
            or new.has_stray_option
            or not lines.repeated_secrets.isdisjoint(old_secrets)
            or any(secret in lines.keys or secret in lines.revoked_secrets for secret in added_secrets)
        ):
            old, new = lines, _parse_lines(content)
            self._lines = new
        else:
            for secret in old.keys:
                del lines.keys[secret]
            lines.keys.update(new.keys)
            lines.revoked_secrets = lines.revoked_secrets - old.revoked_secrets | new.revoked_secrets
            lines.repeated_secrets |= new.repeated_secrets
            if (numbers := lines.invalid_line_numbers) or new.invalid_line_numbers:
                offset, old_count, new_count = map(_count_lines, (content[:start], old_content, new_content))
                lines.invalid_line_numbers = [
                    *(number for number in numbers if number <= offset),
                    *(number + offset for number in new.invalid_line_numbers),
                    *(number + new_count - old_count for number in numbers if number > offset + old_count),
                ]
        secrets = itertools.chain(old.keys, new.keys)
        return {secret for secret in secrets if old.keys.get(secret) != new.keys.get(secret)}


def read_keys_file(path: str) -> KeysFile:
    keys_file = KeysFile(path)
    keys_file.reload()
    return keys_file


def check_geographies(keys: Iterable[ApiKey], config: ServiceConfig) -> None:
    """Raise ConfigError if a key names a geography that no region has, or none that has a router."""
    known = {region.geography for region in config.regions.values()}
    served = {config.regions[router.region].geography for router in config.routers.values()}
    for geographies in {key.geographies for key in keys if key.geographies is not None}:
        if not known.issuperset(geographies) or served.isdisjoint(geographies):
            raise ConfigError(
                f"a key is limited to the geographies {list(geographies)}; expected only those of regions, "
                f"{sorted(known)}, and at least one with a router, {sorted(served)}"
            )


def load_api_keys(path: str) -> dict[bytes, ApiKey]:
    """Raise ConfigError unless the file is valid and has a key."""
    keys_file = read_keys_file(path)
    if keys_file.errors:
        raise ConfigError(keys_file.errors[0])
    return keys_file.keys
