"""`hearthline status`."""

import collections

import click

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.router.admin.schema import Overview
from hearthline.router.fleet.homes import HomeState

_COLUMNS = ("ROUTER", "STATE", "REQUESTS", "STREAMS", "ACCEPTED", "REFUSED", "MOVES", "ADMIN URL")


@click.command()
@_admin.json_option
@_admin.metro_options
def command(metros: list[MetroClient], as_json: bool) -> None:
    """Show each metro's homes, journal and routers. Exits 1 unless every router is ready."""
    results = _admin.call_concurrently(
        lambda target: target[0].call_router(target[1], "/overview", Overview),
        [(metro, url) for metro in metros for url in metro.admin_urls],
    )
    overviews: dict[str, dict[str, Overview | None]] = {metro.name: {} for metro in metros}
    problems = []
    for (metro, url), result in results:
        overviews[metro.name][url] = None if isinstance(result, AdminError) else result
        if isinstance(result, AdminError):
            problems.append(f"{metro.name}: {result.message}")
        elif not result.readiness.is_ready:
            problems.append(f"{metro.name}: {result.readiness.router_id} is not ready")
    if as_json:
        _admin.print_json(overviews)
    else:
        for name, overviews_by_url in overviews.items():
            _print_metro(name, overviews_by_url)
    if problems:
        raise AdminError("\n".join(problems))


def _print_metro(name: str, overviews_by_url: dict[str, Overview | None]) -> None:
    click.echo(f"Metro {name}")
    if overviews := [overview for overview in overviews_by_url.values() if overview]:
        # A router that is cut off, or has just started, sees fewer homes than there are.
        best = max(overviews, key=lambda o: (o.is_journal_available, o.readiness.node_count))
        counts = collections.Counter(home.state for home in best.local_homes)
        states = ", ".join(f"{counts[state]} {state}" for state in reversed(HomeState))
        click.echo(f"Homes:   {states}\nJournal: {_describe_journal(best)}")
    rows = [_build_row(url, overview) for url, overview in overviews_by_url.items()]
    _admin.print_table([_COLUMNS, *rows])
    click.echo()


def _describe_journal(overview: Overview) -> str:
    if not (overview.is_journal_available and (journal := overview.journal)):
        return "unavailable"
    return (
        f"available, {journal.used_bytes / 2**20:.1f} of {journal.quota_bytes / 2**20:.0f} MiB, "
        f"{journal.unexported_batch_count} usage batches to export"
    )


def _build_row(url: str, overview: Overview | None) -> tuple[object, ...]:
    if not overview:
        return ("?", "no answer", "", "", "", "", "", url)
    readiness = overview.readiness
    state = "ready" if readiness.is_ready else "draining" if overview.is_draining else "not ready"
    return (
        readiness.router_id,
        state,
        readiness.request_count,
        overview.stream_count,
        overview.accepted_count,
        sum(overview.refusals.values()),
        sum(overview.moves.values()),
        url,
    )
