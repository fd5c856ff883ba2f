"""`hearthline usage`."""

from pathlib import Path

import click

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.cli._usage_file import UsageFile, open_usage_file
from hearthline.router.admin.schema import Acknowledgement, UsagePage


@click.group()
def command() -> None:
    """Export billing records."""


@command.command("export")
@click.argument("output_path", metavar="FILE", type=Path)
@click.option("--keep", is_flag=True, help="Do not acknowledge, so the journal keeps the records.")
@_admin.metro_options
def export_usage(metros: list[MetroClient], output_path: Path, keep: bool) -> None:
    """Append each new usage record to FILE exactly once, then delete it from the journal.

    After an interruption or a failure, run it again with the same FILE.
    """
    causes = []
    with open_usage_file(output_path) as usage_file:
        for metro in metros:
            try:
                record_count = _export_metro(metro, usage_file, should_acknowledge=not keep)
                click.echo(f"{metro.name}: appended {record_count} records")
            except AdminError as error:
                causes.append(f"{metro.name}: {error.message}")
    if causes:
        raise AdminError("\n".join(causes))


def _export_metro(metro: MetroClient, usage_file: UsageFile, *, should_acknowledge: bool) -> int:
    record_count = 0
    while True:
        cursor = usage_file.get_cursor(metro.name)
        path = "/usage" if cursor is None else f"/usage?cursor={cursor}"
        page = metro.call_any_router(path, UsagePage)
        usage_file.append_page(page)
        record_count += len(page.records)
        if should_acknowledge:
            acknowledgement = Acknowledgement(page.next_cursor)
            metro.call_any_router("/usage/acknowledge", type(None), acknowledgement)
        if not page.has_more:
            return record_count
