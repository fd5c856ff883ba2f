"""`hearthline registry`."""

import contextlib

import click
import msgspec

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.registry.entries import Position
from hearthline.router.admin.schema import LogHead, LostChanges, MirrorRange


@click.group()
def command() -> None:
    """Repair the registry's log in the object store."""


@command.command("restore")
@_admin.metro_options
def restore_entries(metros: list[MetroClient]) -> None:
    """Put the log's lost entries back, from the router that has the most. It replaces none.

    Routers that have applied other entries then follow that log, and add their revocations to it.
    """
    routers = [(metro, url) for metro in metros for url in metro.admin_urls]
    # The log is the whole fleet's, and a new entry after a shorter mirror's would fork it.
    sources = [(metro, url) for metro in _admin.list_all_metros() for url in metro.admin_urls]
    errors: dict[str, None] = {}
    try:
        entry_count, metro, url = _find_longest_mirror(sources)
    except AdminError:  # Every mirror may be of an earlier log than the one that routers follow.
        metro, url = routers[0]
        with contextlib.suppress(AdminError):
            errors = _leave_forks(
                routers, metro.call_router(url, "/registry/head", LogHead).position
            )
        entry_count, metro, url = _find_longest_mirror(sources)
    remaining, restored_count = MirrorRange(entry_count), 0
    while remaining.end_number:
        remaining = metro.call_router(url, "/log-mirror", MirrorRange, remaining)
        restored_count += remaining.restored_count
    click.echo(f"Restored {restored_count:,} of {entry_count:,} entries from {url}")
    position = metro.call_router(url, "/registry/head", LogHead).position
    if errors := errors | _leave_forks(routers, position):
        raise AdminError("\n".join(errors))


def _find_longest_mirror(routers: list[tuple[MetroClient, str]]) -> tuple[int, MetroClient, str]:
    """Return the entry count, the metro and the URL of the router with the most entries."""
    results = _admin.call_concurrently(
        lambda router: router[0].call_router(router[1], "/log-mirror", MirrorRange), routers
    )
    candidates, errors = [], dict[str, None]()
    for (metro, url), result in results:
        if isinstance(result, MirrorRange):
            candidates.append((result.end_number, metro, url))
        else:
            errors[f"{metro.name}: {result.message}"] = None
    if not candidates:
        raise AdminError(
            "\n".join([*errors, "no router has a complete mirror of the registry log"])
        )
    return max(candidates, key=lambda each: each[0])


def _leave_forks(routers: list[tuple[MetroClient, str]], position: Position) -> dict[str, None]:
    """Make each router follow the log with `position`, and return what the operator must repeat."""
    errors: dict[str, None] = {}
    for metro, url in routers:  # In turn, because a metro's routers share one cache.
        try:
            lost = metro.call_router(url, "/log-mirror/position", LostChanges, position)
        except AdminError as error:
            errors[f"{metro.name}: not confirmed; repeat the command: {error.message}"] = None
        else:
            changes = (msgspec.json.encode(each).decode() for each in lost.changes)
            errors |= {f"the log lacks this change; repeat it: {each}": None for each in changes}
    return errors
