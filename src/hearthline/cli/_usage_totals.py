"""Totals of the usage records in exported files."""

import codecs
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from hearthline.billing.usage import UsageRecord
from hearthline.config import ConfigError

GROUP_FIELDS = {
    "tenant": "tenant",
    "home": "node_id",
    "model": "model",
    "key": "key_id",
    "metro": "metro",
}
TOTAL_NAMES = ("requests", "prompt_tokens", "cached_tokens", "completion_tokens", "gpu_ms")


class UsageRow(UsageRecord, frozen=True):
    """One line of an exported file."""

    metro: str = ""


def read_rows(path: Path, end_offset: int | None = None) -> Iterator[UsageRow]:
    """Yield the rows that end at or before `end_offset`, by default all."""
    decode_row, line_number, offset = msgspec.json.Decoder(UsageRow).decode, 0, 0
    try:
        with path.open("rb") as file:
            for line in file:
                line_number += 1
                offset += len(line)
                if end_offset is not None and offset > end_offset:
                    return
                if not line.isspace():
                    yield decode_row(line.removeprefix(codecs.BOM_UTF8))
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error}") from error
    except ValueError as error:
        raise ConfigError(f"{path}, line {line_number}: not a usage record: {error}") from error


def compute_totals(
    paths: Sequence[Path], groups: Sequence[str], start_at: float, end_at: float
) -> dict[tuple[str, str], list[int]]:
    """Return the sums of `TOTAL_NAMES` by group and name. An adjustment counts as no request."""
    totals: dict[str, dict[str, list[int]]] = {
        group: defaultdict(lambda: [0] * len(TOTAL_NAMES)) for group in groups
    }
    for path in dict.fromkeys(path.resolve() for path in paths):
        for row in read_rows(path):
            if not start_at <= row.finished_at < end_at:
                continue
            for group, sums_by_name in totals.items():
                sums = sums_by_name[getattr(row, GROUP_FIELDS[group]) or ""]
                sums[0] += not row.is_adjustment
                sums[1] += row.prompt_tokens
                sums[2] += row.cached_tokens
                sums[3] += row.completion_tokens
                sums[4] += row.gpu_ms
    return {(group, name): sums[name] for group, sums in totals.items() for name in sorted(sums)}


def escape_cell(name: str) -> str:
    """Prefix an apostrophe if a spreadsheet could read `name` as a formula or a number."""
    return name if not name or name[0].isalpha() else f"'{name}"
