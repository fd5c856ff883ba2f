"""`hearthline registry`."""

import click

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.router.admin.schema import MirrorRange


@click.group()
def command() -> None:
    """Repair the registry's log in the object store."""


@command.command("restore")
@_admin.metro_options
def restore_entries(metros: list[MetroClient]) -> None:
    """Put the log's lost entries back, from the router that has the most. It replaces none."""
    routers = [(metro, url) for metro in metros for url in metro.admin_urls]
    results = _admin.call_concurrently(
        lambda router: router[0].call_router(router[1], "/log-mirror", MirrorRange), routers
    )
    candidates = []
    for (metro, url), result in results:
        if isinstance(result, MirrorRange):
            candidates.append((result.end_number, metro, url))
        else:
            click.echo(f"{metro.name}: {result.message}", err=True)
    if not candidates:
        raise AdminError("no router has a complete mirror of the registry log")
    entry_count, metro, url = max(candidates, key=lambda each: each[0])
    remaining, restored_count = MirrorRange(entry_count), 0
    while remaining.end_number:
        remaining = metro.call_router(url, "/log-mirror", MirrorRange, remaining)
        restored_count += remaining.restored_count
    click.echo(f"Restored {restored_count:,} of {entry_count:,} entries from {url}")
