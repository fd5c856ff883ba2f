"""`hearthline usage`."""

import contextlib
import csv
import datetime
import itertools
import math
import sys
import urllib.parse
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import click

from hearthline.billing.totals import COUNT_NAMES, HOUR_S, TotalsPage, UsageTotals
from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, ConflictError, MetroClient
from hearthline.cli._usage_file import UsageFile, open_usage_file
from hearthline.cli._usage_totals import GROUP_FIELDS, escape_cell, group_totals, sum_files
from hearthline.router.admin.schema import MAX_USAGE_PAGE_RECORDS, Acknowledgement, UsagePage

_PAGES_PER_ACKNOWLEDGEMENT = 5
_RESET_WARNING = (
    "this file's cursor is from another usage log, as after a change of the object store. "
    "The export continues with the oldest unacknowledged record, which it may already have"
)


@click.group()
def command() -> None:
    """Export and total billing records."""


@command.command("export")
@click.argument("output_path", metavar="FILE", type=Path)
@click.option(
    "--keep", is_flag=True, help="Do not acknowledge, so another export also gets the records."
)
@_admin.metro_options
def export_usage(metros: list[MetroClient], output_path: Path, keep: bool) -> None:
    """Append each new usage record to FILE exactly once, then acknowledge it.

    After an interruption or a failure, run it again with the same FILE. FILE.checkpoint records
    the progress, and a FILE that was edited is refused. A new FILE starts after the acknowledged
    records.
    """
    with open_usage_file(output_path) as usage_file:
        results = _admin.call_concurrently(
            lambda metro: _export_metro(metro, usage_file, should_acknowledge=not keep), metros
        )
        causes = usage_file.take_warnings()
        if not (causes or any(isinstance(result, AdminError) for _, result in results)):
            usage_file.finish_export()
    for metro, result in results:
        if isinstance(result, AdminError):
            causes.append(f"{metro.name}: {result.message}")
        else:
            click.echo(f"{metro.name}: appended {result} records")
    if causes:
        raise AdminError("\n".join(causes))


def _export_metro(metro: MetroClient, usage_file: UsageFile, *, should_acknowledge: bool) -> int:
    record_count = 0
    for page_number in itertools.count(1):
        page = _fetch_page(metro, usage_file)
        if page.corrupt_batch_count:
            usage_file.add_warning(
                f"{metro.name}: skipped {page.corrupt_batch_count} corrupt batches before cursor "
                f"{page.next_cursor}; the router's log names their objects"
            )
        record_count += usage_file.append_page(page)
        is_due = not page.has_more or page_number % _PAGES_PER_ACKNOWLEDGEMENT == 0
        if should_acknowledge and is_due:
            usage_file.record_acknowledgement(metro.name, page.journal_id, page.next_cursor)
            _acknowledge_usage(metro, page.journal_id, page.next_cursor)
        if not page.has_more:
            break
    return record_count


def _acknowledge_usage(metro: MetroClient, journal_id: str, cursor: int) -> None:
    path = f"/usage/acknowledge?journal_id={journal_id}"
    metro.call_any_router(path, type(None), Acknowledgement(cursor))


def _fetch_page(metro: MetroClient, usage_file: UsageFile) -> UsagePage:
    path, cursor = f"/usage?limit={MAX_USAGE_PAGE_RECORDS}", usage_file.get_cursor(metro.name)
    if cursor is not None:
        query = f"&cursor={cursor}&journal_id={usage_file.get_journal_id(metro.name)}"
        try:
            return metro.call_any_router(path + query, UsagePage)
        except ConflictError:
            usage_file.add_warning(f"{metro.name}: {_RESET_WARNING}")
        usage_file.reset_cursor(metro.name)
    # A restored object store lacks the acknowledgements since its backup.
    for journal_id, cursor in usage_file.list_acknowledgements(metro.name).items():
        with contextlib.suppress(ConflictError):
            _acknowledge_usage(metro, journal_id, cursor)
    return metro.call_any_router(path, UsagePage)


def _parse_time(text: str) -> float:
    timestamp = datetime.datetime.fromisoformat(text)
    return timestamp.replace(tzinfo=timestamp.tzinfo or datetime.UTC).timestamp()


def _report_options(function: Callable[..., None]) -> Callable[..., None]:
    options = (
        click.option(
            "--by",
            "groups",
            type=click.Choice(list(GROUP_FIELDS)),
            multiple=True,
            default=("tenant", "home"),
            show_default=True,
            help="Repeatable.",
        ),
        click.option(
            "--from", "start", type=_parse_time, metavar="TIME", help="ISO 8601, by default UTC."
        ),
        click.option("--to", "end", type=_parse_time, metavar="TIME", help="Exclusive."),
        click.option("--csv", "as_csv", is_flag=True, help="Print CSV."),
    )
    for add_option in reversed(options):
        function = add_option(function)
    return function


@command.command("report")
@click.argument("paths", metavar="FILE...", nargs=-1, required=True, type=Path)
@_report_options
def report_usage(
    paths: tuple[Path, ...],
    groups: tuple[str, ...],
    start: float | None,
    end: float | None,
    as_csv: bool,
) -> None:
    """Total the records of exported files, by their `finished_at`."""
    _check_period(start, end)
    totals = sum_files(paths, start or 0.0, math.inf if end is None else end)
    _print_totals(totals, groups, as_csv=as_csv)


@command.command("totals")
@_report_options
@_admin.metro_options
def report_totals(
    metros: list[MetroClient],
    groups: tuple[str, ...],
    start: float | None,
    end: float | None,
    as_csv: bool,
) -> None:
    """Total a period of whole hours from the object store, without any exported file.

    It needs a router in each metro. If a metro does not answer, it prints nothing and exits 1. If
    a log entry is damaged, it prints the totals without that entry and exits 1.
    """
    _check_period(start, end)
    query = {}
    for name, option, timestamp in (("start_hour", "--from", start), ("end_hour", "--to", end)):
        if timestamp is not None:
            if timestamp % HOUR_S:
                raise click.UsageError(f"{option} must be a whole hour in UTC; use `usage report`.")
            query[name] = int(timestamp // HOUR_S)
    totals, causes = {}, []
    for metro, result in _admin.call_concurrently(lambda m: _fetch_totals(m, query), metros):
        if isinstance(result, AdminError):
            raise AdminError(f"{metro.name}: {result.message}")
        totals[metro.name], damaged_count = result
        if damaged_count:
            causes.append(f"{metro.name}: the totals lack {damaged_count} damaged log entries")
    _print_totals(totals, groups, as_csv=as_csv)
    if causes:
        raise AdminError("\n".join(causes))


def _check_period(start: float | None, end: float | None) -> None:
    if start is not None and end is not None and start >= end:
        raise click.UsageError("--to must be after --from.")


def _fetch_totals(metro: MetroClient, query: dict[str, int]) -> tuple[UsageTotals, int]:
    """Return the metro's totals, and the number of damaged log entries."""
    totals, damaged_count = UsageTotals(), 0
    while True:
        page = metro.call_any_router(f"/usage/totals?{urllib.parse.urlencode(query)}", TotalsPage)
        totals.add_rows(page.rows)
        damaged_count += page.damaged_entry_count
        if page.next_cursor is None:
            return totals, damaged_count
        query = query | {"cursor": page.next_cursor}


def _print_totals(
    totals_by_metro: Mapping[str, UsageTotals], groups: Sequence[str], *, as_csv: bool
) -> None:
    totals, header = group_totals(totals_by_metro, groups), ("group", "name", *COUNT_NAMES)
    if as_csv:
        rows = [(group, escape_cell(name), *sums) for (group, name), sums in totals.items()]
        csv.writer(sys.stdout, quoting=csv.QUOTE_NONNUMERIC).writerows([header, *rows])
    else:
        rows = [(g, n if n.isprintable() else repr(n), *sums) for (g, n), sums in totals.items()]
        _admin.print_table([[name.upper().replace("_", " ") for name in header], *rows])
