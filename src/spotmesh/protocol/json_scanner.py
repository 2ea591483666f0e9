"""Bounds the work of decoding a client's JSON, in routers and agents, before any of that work is done.

A body is scanned in parts as it arrives, so that a large one does not block the event loop.
"""

import codecs
import itertools
import re

MAX_DEPTH = 128
"""Far below the recursion limit of any decoder that reads the body later."""
MAX_COMMAS = 500_000
MAX_CONTAINERS = 200_000
MAX_DIGITS = 400
"""The largest double has 309. The time to convert an integer is quadratic in its digits."""
MAX_LONE_SURROGATES = 20_000
"""Further ones are not replaced, so the decoder refuses them."""

_ESCAPE_SIZE = len(rb"\ufffd")
_LONE_SURROGATE = re.compile(
    rb"\\u[dD](?:[89abAB][0-9a-fA-F]{2}(?!\\u[dD][c-fC-F])|(?<!\\u[dD][89abAB]..\\u[dD])[c-fC-F][0-9a-fA-F]{2})"
)
_OPEN, _CLOSE = b"\x01", b"\xff"
"""As signed bytes, these are the changes of depth."""
_TOKEN_CLASSES = bytes.maketrans(b"[{]}123456789\x01\xff", 2 * _OPEN + 2 * _CLOSE + b"000000000  ")
_NOT_BRACKETS = bytes(range(256)).translate(None, _OPEN + _CLOSE)


class JsonLimitError(ValueError):
    """The body exceeds a limit, which the message names."""


class JsonSizeError(JsonLimitError):
    """The body has too many values."""


class JsonScanner:
    """Does not validate: a decoder stops at the first invalid byte, and up to there the counts are exact."""

    def __init__(self) -> None:
        self._scanned_size = 0
        self._tail = b""
        """The last scanned bytes, with escaped backslashes and quotes masked."""
        self._surrogate_offsets: list[int] = []
        self._is_in_string = False
        self._trailing_digits = b""
        self._depth = self._comma_count = self._container_count = 0
        self._is_too_deep = self._has_long_number = False

    def scan_part(self, part: bytes, *, is_last: bool = False) -> None:
        if self._get_error() is not None:
            return
        window = self._tail + part
        # A search for one byte is many times faster than each of these three passes.
        if b"\\" in window:
            window = window.replace(b"\\\\", b"__").replace(b'\\"', b"__")
            self._find_lone_surrogates(window, is_last)
        pieces = window[len(self._tail) :].split(b'"')
        self._count_tokens(b"".join(pieces[self._is_in_string :: 2]))
        self._is_in_string ^= len(pieces) % 2 == 0
        self._scanned_size += len(part)
        self._tail = window[-3 * _ESCAPE_SIZE :]

    def finish_body(self, body: bytes) -> bytes:
        """Scan the rest of body, which starts with the scanned parts, and raise JsonLimitError past a limit.

        Return it without a byte order mark, and without the lone surrogates that JavaScript's slice() leaves.
        """
        self.scan_part(body[self._scanned_size :], is_last=True)
        if error := self._get_error():
            raise error[0](f"The request body has {error[1]}.")
        if self._surrogate_offsets:
            repaired = bytearray(body)
            for offset in self._surrogate_offsets:
                repaired[offset : offset + _ESCAPE_SIZE] = rb"\ufffd"
            body = bytes(repaired)
        return body.removeprefix(codecs.BOM_UTF8)

    def _get_error(self) -> tuple[type[JsonLimitError], str] | None:
        if self._is_too_deep:
            return JsonLimitError, f"arrays and objects that are nested over {MAX_DEPTH} deep"
        if self._has_long_number:
            return JsonLimitError, f"a number of over {MAX_DIGITS} digits"
        if self._comma_count > MAX_COMMAS:
            return JsonSizeError, f"over {MAX_COMMAS} commas outside strings"
        if self._container_count > MAX_CONTAINERS:
            return JsonSizeError, f"over {MAX_CONTAINERS} arrays and objects"
        return None

    def _find_lone_surrogates(self, window: bytes, is_last: bool) -> None:
        """An escape is judged once the one after it has arrived."""
        start = max(0, len(self._tail) - 2 * _ESCAPE_SIZE)
        end = len(window) if is_last else len(window) - 2 * _ESCAPE_SIZE
        for match in _LONE_SURROGATE.finditer(window, start):
            if match.start() >= end or len(self._surrogate_offsets) == MAX_LONE_SURROGATES:
                break
            self._surrogate_offsets.append(self._scanned_size - len(self._tail) + match.start())

    def _count_tokens(self, outside_strings: bytes) -> None:
        tokens = self._trailing_digits + outside_strings.translate(_TOKEN_CLASSES)
        self._has_long_number = b"0" * (MAX_DIGITS + 1) in tokens
        self._trailing_digits = tokens[len(tokens.rstrip(b"0")) :]
        self._comma_count += tokens.count(b",")
        brackets = tokens.translate(None, _NOT_BRACKETS)
        open_count = brackets.count(_OPEN)
        self._container_count += open_count
        if self._depth + open_count > MAX_DEPTH:
            depths = itertools.accumulate(memoryview(brackets).cast("b"), initial=self._depth)
            self._is_too_deep = max(depths) > MAX_DEPTH
        self._depth += 2 * open_count - len(brackets)
