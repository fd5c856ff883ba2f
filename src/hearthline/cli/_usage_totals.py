"""Totals of the usage records in exported files, and their grouping for a report."""

import codecs
import operator
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from hearthline.billing.totals import COUNT_NAMES, UsageTotals
from hearthline.billing.usage import UsageRecord
from hearthline.config import ConfigError
from hearthline.registry.account_changes import format_project_id

GROUP_FIELDS = {
    "tenant": "tenant",
    "home": "node_id",
    "model": "model",
    "key": "key_id",
    "project": "project_id",
    "metro": "metro",
}

_NUMBER_PATTERN = re.compile(r"\d[\d.:/-]*(e[+-]?\d+)?", re.IGNORECASE)
"""A number, a date or a time."""
_get_counts = operator.attrgetter(*COUNT_NAMES)


class UsageRow(UsageRecord, frozen=True):
    """One line of an exported file."""

    metro: str = ""


def read_rows(path: Path) -> Iterator[UsageRow]:
    """Yield the rows of an exported file, or raise `ConfigError`."""
    decode_row, line_number = msgspec.json.Decoder(UsageRow).decode, 0
    try:
        with path.open("rb") as file:
            for line in file:
                line_number += 1
                if not line.isspace():
                    yield decode_row(line.removeprefix(codecs.BOM_UTF8))
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error}") from error
    except ValueError as error:
        raise ConfigError(f"{path}, line {line_number}: not a usage record: {error}") from error


def sum_files(paths: Sequence[Path], start_at: float, end_at: float) -> dict[str, UsageTotals]:
    """Return the totals of a period by metro."""
    totals = defaultdict[str, UsageTotals](UsageTotals)
    for path in dict.fromkeys(path.resolve() for path in paths):
        for row in read_rows(path):
            if start_at <= row.finished_at < end_at:
                totals[row.metro].add_record(row)
    return totals


def group_totals(
    totals_by_metro: Mapping[str, UsageTotals], groups: Sequence[str]
) -> dict[tuple[str, str], list[int]]:
    """Return the sums of `COUNT_NAMES` by group and name."""
    totals: dict[tuple[str, str], list[int]] = {}
    for group in dict.fromkeys(groups):
        sums = defaultdict[str, list[int]](lambda: [0] * len(COUNT_NAMES))
        for metro, metro_totals in totals_by_metro.items():
            for row in metro_totals.list_rows():
                if (row.node_id is not None) == (group == "home"):
                    name = metro if group == "metro" else getattr(row, GROUP_FIELDS[group])
                    name = format_project_id(row.tenant, name) if group == "project" else name
                    sums[name] = list(map(operator.add, sums[name], _get_counts(row)))
        totals |= {(group, name): sums[name] for name in sorted(sums)}
    return totals


def escape_cell(name: str) -> str:
    """Prefix an apostrophe if a spreadsheet could read `name` as a formula or a number."""
    is_text = not name or (name[0].isalnum() and not _NUMBER_PATTERN.fullmatch(name))
    return name if is_text else f"'{name}"
