"""The trace file: one CSV row for each request.

The columns are `arrival_ms`, `metro`, `tenant`, `conversation`, `prompt_tokens`, `output_tokens`
and `stream`, and optionally `prefix` and `prefix_tokens`.

- The file is UTF-8, plain or gzip, with commas, semicolons or tabs. Rows and columns may be in any
  order. Other columns, empty rows and lines above the header are ignored.
- Rows with the same non-empty `conversation` are turns of one chat, and each prompt extends the
  one before.
- A tenant's rows with the same non-empty `prefix` share their first `prefix_tokens` tokens, as a
  system message. No other prompts share a prefix.
- A prompt has exactly 4 bytes for each token. `output_tokens` is at most 16,384, the constant
  `max_tokens` of every request. A count of 0 is read as 1.
- Rows at or after the scenario's `duration_s` are not sent. A run has at most 20 million requests.
"""

import csv
import gzip
import io
import math
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TextIO, TypeVar

import msgspec

from hearthline.config import ConfigError

MAX_OUTPUT_TOKENS = 16_384
"""The constant `max_tokens` of every request."""

MAX_PROMPT_TOKENS = 1 << 20

COLUMNS = (
    "arrival_ms",
    "metro",
    "tenant",
    "conversation",
    "prompt_tokens",
    "output_tokens",
    "stream",
)
PREFIX_COLUMNS = ("prefix", "prefix_tokens")
"""Optional columns, which are written only if a row has a prefix."""

_STREAM_VALUES = {"1": True, "0": False, "1.0": True, "0.0": False, "true": True, "false": False}
_T = TypeVar("_T")


class TraceRow(msgspec.Struct, array_like=True, frozen=True, gc=False):
    arrival_ms: float
    metro: str
    tenant: str
    conversation: str
    """Empty for a request that is not one of several turns."""
    prompt_tokens: int
    output_tokens: int
    is_streaming: bool
    prefix: str = ""
    """The tenant's rows with this name begin with one system message. Empty for none."""
    prefix_tokens: int = 0
    """The part of `prompt_tokens` that is in that message."""


def read_trace(path: Path, metro_names: Sequence[str]) -> list[TraceRow]:
    """Return the rows of a plain or gzip trace, in order of arrival."""

    def parse_row(cells: Sequence[str]) -> TraceRow:
        arrival, metro, tenant, conversation, prompt, output, stream, prefix, prefix_size = cells
        if metro not in metro_names:
            raise ValueError(f"`metro` is {metro!r}, expected one of {list(metro_names)}")
        if not tenant:
            raise ValueError("`tenant` is empty")
        if stream.lower() not in _STREAM_VALUES:
            raise ValueError(f"`stream` is {stream!r}, expected 1 or 0")
        prompt_tokens = parse_token_count("prompt_tokens", prompt, MAX_PROMPT_TOKENS)
        return TraceRow(
            _parse_number("arrival_ms", arrival),
            metro,
            tenant,
            conversation,
            prompt_tokens,
            parse_token_count("output_tokens", output, MAX_OUTPUT_TOKENS),
            _STREAM_VALUES[stream.lower()],
            prefix,
            parse_token_count("prefix_tokens", prefix_size, prompt_tokens) if prefix else 0,
        )

    rows = read_table(path, COLUMNS, parse_row, PREFIX_COLUMNS)
    return sorted(rows, key=lambda row: row.arrival_ms)


def write_trace(path: Path, rows: Sequence[TraceRow]) -> None:
    """Write a trace, with gzip if `path` ends in `.gz`."""
    columns = COLUMNS + PREFIX_COLUMNS if any(row.prefix for row in rows) else COLUMNS
    try:
        with _open_text(path, "w", is_gzip=path.suffix == ".gz") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(columns)
            for row in rows:
                arrival_ms, *cells, is_streaming, prefix, tokens = msgspec.structs.astuple(row)
                cells = [f"{arrival_ms:.0f}", *cells, int(is_streaming), prefix, tokens]
                writer.writerow(cells[: len(columns)])
    except OSError as error:
        raise ConfigError(f"{path}: {error}") from error


def read_table(
    path: Path,
    columns: Sequence[str],
    parse_row: Callable[[Sequence[str]], _T],
    optional_columns: Sequence[str] = (),
) -> list[_T]:
    """Call `parse_row` with the cells of `columns` for each row of a plain or gzip CSV file.

    The cells of `optional_columns` follow, and are empty if the header or the row lacks them.
    Other columns, empty rows and lines above the header are ignored.
    """
    location = str(path)
    parsed_rows = []
    try:
        with path.open("rb") as raw_file:
            is_gzip = raw_file.read(2) == b"\x1f\x8b"
        with _open_text(path, "r", is_gzip=is_gzip) as file:
            header_number, delimiter, names = _find_header(file, columns)
            indices = [names.index(column.lower()) for column in columns]
            reader = csv.reader(file, delimiter=delimiter, skipinitialspace=True, strict=True)
            for cells in reader:
                if not "".join(cells).strip():
                    continue
                try:
                    if len(cells) <= max(indices) or "".join(cells[len(names) :]).strip():
                        raise ValueError(f"has {len(cells)} cells, the header has {len(names)}")
                    values = [cells[index] for index in indices]
                    cells_by_name = dict(zip(names, cells, strict=False))
                    values += (cells_by_name.get(column, "") for column in optional_columns)
                    parsed_rows.append(parse_row([value.strip() for value in values]))
                except ValueError:
                    location = f"{path}: row {header_number + reader.line_num}"
                    raise
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path}: is not UTF-8 text, save it as UTF-8 CSV: {error}") from error
    except (OSError, EOFError, ValueError, csv.Error, zlib.error) as error:
        raise ConfigError(f"{location}: {error}") from error
    if not parsed_rows:
        raise ConfigError(f"{path}: has no rows below the header")
    return parsed_rows


def parse_token_count(column: str, cell: str, maximum: int) -> int:
    """Parse an integer cell. Logs have requests with 0 tokens, which count as 1."""
    value = _parse_number(column, cell)
    has_thousands_separator = len(cell.partition(".")[2]) == 3
    if not value.is_integer() or value > maximum or has_thousands_separator:
        raise ValueError(f"`{column}` is {cell!r}, expected a plain integer up to {maximum}")
    return max(1, int(value))


def _parse_number(column: str, cell: str) -> float:
    try:
        value = float(cell)
    except ValueError:
        value = math.nan
    if not 0 <= value < math.inf:
        raise ValueError(
            f"`{column}` is {cell!r}, expected a non-negative number such as 1250 or 1250.5"
        )
    return value


def _open_text(path: Path, mode: str, *, is_gzip: bool) -> TextIO:
    # `mtime=0` makes equal traces equal files.
    file = gzip.GzipFile(path, mode + "b", mtime=0) if is_gzip else path.open(mode + "b")
    return io.TextIOWrapper(file, encoding="utf-8-sig" if mode == "r" else "utf-8", newline="")


def _find_header(lines: Iterator[str], columns: Sequence[str]) -> tuple[int, str, list[str]]:
    """Consume `lines` up to the header. Return its number, delimiter and lower-case names."""
    for number, line in enumerate(lines, start=1):
        for delimiter in ",;\t":
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            names = [cell.strip().lower() for cell in cells]
            missing = [column for column in columns if column.lower() not in names]
            if not missing:
                return number, delimiter, names
            if len(missing) < len(columns) - 1:
                raise ValueError(f"row {number}: the header lacks the columns {missing}")
    raise ValueError(f"has no header row with the columns {list(columns)}")
