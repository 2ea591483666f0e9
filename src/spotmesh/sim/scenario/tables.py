"""CSV files of requests, as people save them."""

import csv
import io
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

from spotmesh.config.base import ConfigError

MAX_TOKEN_COUNT = 10_000_000
# Data frames write 374 as 374.0. Three zeros are rejected, because 1.000 may mean one thousand.
_TOKEN_COUNT = re.compile(r"([0-9]{1,8})(\.00?)?")

Row = TypeVar("Row")


def parse_table(
    path: Path, text: str, column_names: Sequence[str], parse_row: Callable[[dict[str, str]], Row]
) -> list[Row]:
    """parse_row gets a row's fields by their lower-case column names, and raises ValueError."""
    delimiter = max(",;\t", key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, strict=True)
    parsed_rows = []
    try:
        rows = (row for row in reader if any(field.strip() for field in row))
        header = [name.strip().lower() for name in next(rows, [])]
        for name in column_names:
            if header.count(name.lower()) != 1:
                raise ValueError(f"expected a header with exactly one column named {name}")
        for row in rows:
            if len(row) != len(header):
                raise ValueError(f"the row has {len(row)} fields and the header has {len(header)}")
            parsed_rows.append(parse_row(dict(zip(header, map(str.strip, row), strict=True))))
    except (ValueError, csv.Error) as error:
        raise ConfigError(f"{path}, line {max(1, reader.line_num)}: {error}") from None
    if not parsed_rows:
        raise ConfigError(f"{path}: the file has no data rows")
    return parsed_rows


def parse_token_count(name: str, text: str) -> int:
    match = _TOKEN_COUNT.fullmatch(text)
    if match is None or int(match[1]) > MAX_TOKEN_COUNT:
        raise ValueError(f"{name} is {text[:40]!r}; expected an integer from 0 to {MAX_TOKEN_COUNT}")
    return int(match[1])
