"""`hearthline status`."""

import contextlib
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import click

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.router.admin.schema import (
    CleanHistory,
    CleanShare,
    FleetView,
    MetroView,
    Overview,
    RouterRemoval,
    RouterView,
    Traffic,
)
from hearthline.router.admin.summaries import sum_homes, summarize_fleet

_COLUMNS = (
    *("ROUTER", "STATE", "REQUESTS", "STREAMS", "ACCEPTED", "ERRORS", "MOVES"),
    *("ADMIN URL", "RELEASE"),
)


@dataclass(slots=True)
class _MetroStatus:
    view: MetroView
    overviews: dict[str, Overview | None]
    """Each router's overview, by admin URL."""
    history: CleanHistory | None


@click.command()
@click.option(
    "--forget",
    "router_id",
    metavar="ROUTER",
    help="Stop expecting a router that crashed and will not return.",
)
@_admin.json_option
@_admin.metro_options
def command(metros: list[MetroClient], router_id: str | None, as_json: bool) -> None:
    """Show the fleet, and each metro's traffic, homes, journal and routers.

    Exits 1 if a router is not ready, a journal replica does not vote, or a metro has no capacity.
    """
    if router_id:
        _forget_router(metros, router_id)
    statuses: list[_MetroStatus] = []
    for _, status in _admin.call_concurrently(_fetch_status, metros):
        assert isinstance(status, _MetroStatus)
        statuses.append(status)
    views = [status.view for status in statuses]
    if as_json:
        _admin.print_json({status.view.name: status.overviews for status in statuses})
    else:
        for status in statuses:
            _print_metro(status)
        if len(views) > 1:
            _print_fleet(views, [status.history for status in statuses])
    if problems := [f"{view.name}: {problem}" for view in views for problem in view.problems]:
        raise AdminError("\n".join(problems))


def _forget_router(metros: list[MetroClient], router_id: str) -> None:
    results = _admin.call_concurrently(
        lambda metro: metro.call_any_router("/routers/forget", bool, RouterRemoval(router_id)),
        metros,
    )
    if not any(result is True for _, result in results):
        causes = [f"{m.name}: {e.message}" for m, e in results if isinstance(e, AdminError)]
        raise AdminError("\n".join(causes) or f"no metro is missing a router {router_id!r}")


def _fetch_status(metro: MetroClient) -> _MetroStatus:
    """Fetch a metro's status from its routers. A failed call becomes one of the view's problems."""
    results = _admin.call_concurrently(
        lambda url: metro.call_router(url, "/overview", Overview), metro.admin_urls
    )
    overviews = {url: result for url, result in results if isinstance(result, Overview)}
    problems = [result.message for _, result in results if isinstance(result, AdminError)]
    problems += [
        f"router {overview.readiness.router_id}: {_get_state(overview)}"
        for overview in overviews.values()
        if not overview.readiness.is_ready
    ]
    view, history = MetroView(metro.name, []), None
    if overviews:
        url, best = max(overviews.items(), key=lambda item: _rank_overview(item[1]))
        view.homes, view.journal = sum_homes(best.local_homes), best.journal
        try:
            if best.release:
                view = metro.call_router(url, "/metro", MetroView)
        except AdminError as error:
            problems.append(error.message)
        else:
            with contextlib.suppress(AdminError):  # The object store is not the metro's problem.
                path = f"/clean-history?metro={metro.name}"
                history = metro.call_router(url, path, CleanHistory)
    view.problems = list(dict.fromkeys(view.problems + problems))
    return _MetroStatus(view, {url: overviews.get(url) for url in metro.admin_urls}, history)


def _rank_overview(overview: Overview) -> tuple[bool, bool, int]:
    has_metro_view = bool(overview.release)
    return has_metro_view, overview.is_journal_available, overview.readiness.node_count


def _print_fleet(views: list[MetroView], histories: list[CleanHistory | None]) -> None:
    fleet, healthy_count = summarize_fleet(views), sum(not view.problems for view in views)
    title = f"Fleet: {healthy_count} of {len(views)} metros are healthy"
    click.secho(title, fg="green" if healthy_count == len(views) else "red", bold=True)
    _print_figures(fleet, histories)
    if names := [view.name for view in views if not view.routers]:
        click.echo(f"These totals lack {', '.join(names)}.")


def _print_metro(status: _MetroStatus) -> None:
    view = status.view
    health, colour = ("UNHEALTHY", "red") if view.problems else ("healthy", "green")
    click.secho(f"Metro {view.name}{' (entry)' * view.is_entry}: {health}", fg=colour, bold=True)
    _print_figures(view, [status.history])
    listed_ids = {each.readiness.router_id for each in status.overviews.values() if each}
    if listed_ids:
        click.echo(f"Journal: {_describe_journal(view)}")
    rows = [_build_row(url, overview) for url, overview in status.overviews.items() if overview]
    silent_urls = [url for url, overview in status.overviews.items() if not overview]
    others = [(router, "?") for router in view.routers if router.router_id not in listed_ids]
    if len(others) == len(silent_urls) == 1 and others[0][0].state == "no answer":
        others = [(others[0][0], silent_urls.pop())]
    others += [(RouterView("?", "no answer"), url) for url in silent_urls]
    rows += [(each.router_id, each.state, *[""] * 5, url, each.release) for each, url in others]
    _admin.print_table([_COLUMNS, *rows])
    click.echo()


def _print_figures(view: MetroView | FleetView, histories: Sequence[CleanHistory | None]) -> None:
    homes, traffic = view.homes, view.traffic
    if traffic:
        click.echo(f"Clean:   last minute {_describe_clean_share([traffic.clean])}")
        known = [each for each in histories if each and not each.unreachable_metros]
        for label, shares in (
            ("24 hours", [each.last_day for each in known]),
            ("30 days", [each.last_30_days for each in known]),
        ):
            text = _describe_clean_share(shares) if len(known) == len(histories) else "unavailable"
            click.echo(f"{'':<9}{label:<12}{text}")
        click.echo(f"Traffic: {_describe_traffic(traffic)}")
        click.echo(
            f"Flex:    {view.flex_request_count} unfinished requests, "
            f"{homes.slots.get('flex', 0)} running, {view.batch_line_count} batch lines to answer"
        )
    if any(homes.states.values()):
        releases = {f"on {name}": count for name, count in homes.releases.items()}
        for label, counts in (
            ("Homes:", homes.states),
            ("Slots:", homes.slots),
            ("Agents:", releases),
        ):
            text = ", ".join(f"{count} {name}" for name, count in counts.items())
            click.echo(f"{label:<9}{text or 'unknown'}")


def _describe_clean_share(parts: Sequence[CleanShare]) -> str:
    if not (stream_count := sum(part.stream_count for part in parts)):
        return "no streams"
    misses = defaultdict[str, float](float)
    for part in parts:
        for cause, share in part.miss_shares.items():
            misses[cause] += share * part.stream_count / stream_count
    causes = ", ".join(
        f"{f'{share:.2%}' if share >= 0.00005 else '<0.01%'} {cause}"
        for cause, share in sorted(misses.items(), key=lambda item: -item[1])
    )
    return f"{max(0.0, 1 - sum(misses.values())):.2%}" + f"; missed: {causes}" * bool(causes)


def _describe_traffic(traffic: Traffic) -> str:
    text = f"{traffic.accepted_per_s:.1f} requests/s accepted in the last minute"
    if traffic.refused_share is not None:
        text += f", {traffic.refused_share:.1%} refused"
    if traffic.on_time_share is not None:
        text += f", {traffic.on_time_share:.1%} on time, p99 {traffic.first_token_p99_ms:.0f} ms"
    return text


def _describe_journal(view: MetroView) -> str:
    replicas = f", {view.voter_count} of {view.replica_count} replicas" * bool(view.replica_count)
    if not (journal := view.journal):
        return f"unavailable{replicas}"
    return (
        f"available, {journal.used_bytes / 2**20:.1f} of {journal.quota_bytes / 2**20:.0f} MiB, "
        f"{journal.unexported_batch_count} usage batches to export{replicas}"
    )


def _get_state(overview: Overview) -> str:
    if overview.readiness.is_ready:
        return "ready"
    return "draining" if overview.is_draining else "not ready"


def _build_row(url: str, overview: Overview) -> tuple[object, ...]:
    return (
        overview.readiness.router_id,
        _get_state(overview),
        overview.readiness.request_count,
        overview.stream_count,
        overview.accepted_count,
        sum(overview.refusals.values()),
        sum(overview.moves.values()),
        url,
        overview.release,
    )
