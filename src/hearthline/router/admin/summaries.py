"""Combines routers into a metro, and metros into the fleet. `problems` make a view red."""

import collections
import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.journal.roster import RosterEntry
from hearthline.router.admin.schema import (
    MAX_LISTED_HOMES,
    FleetView,
    Home,
    HomeOrder,
    HomeTotals,
    JournalUsage,
    MetroView,
    RankedHome,
    RouterView,
)
from hearthline.router.admin.traffic import INTERVAL_S, Counts, sum_counts, summarize_rates
from hearthline.router.core import Router
from hearthline.router.fleet.homes import HomeState
from hearthline.router.metrics import StreamResult

_MAX_RELEASES = 10
"""A home states its own release, so only the most common ones become labels."""
_STATE_RANKS = {state.value: rank for rank, state in enumerate(HomeState)}
del _STATE_RANKS[HomeState.PENDING]  # A batch of new tokens must not hide the failed homes.
_MAX_SILENCE_S = 15.0
"""The silence after which a router that accepts no connection counts as dead, with its machine."""


class RouterReport(msgspec.Struct):
    """What a router tells the others of its metro."""

    view: RouterView
    instance_id: str
    uptime_s: float
    totals: Counts
    roster: dict[str, RosterEntry]
    homes: HomeTotals
    usable_slots: int
    is_journal_available: bool
    replica_count: int
    voter_count: int
    registry_problem: str = ""
    history: list[Counts | None] = []
    """The recent traffic, sent only to a router that has just started."""
    flex_request_count: int = 0
    batch_line_count: int = 0
    client_stream_count: int = 0
    has_standby: bool = False
    uncounted_models: list[str] = []
    """The models with a price whose tokenizer the router cannot read."""


def sum_homes(homes: Sequence[Home]) -> HomeTotals:
    counts = collections.Counter(home.state for home in homes)
    return HomeTotals(
        {state.value: counts[state] for state in reversed(HomeState)},
        dict(collections.Counter(h.release for h in homes if h.release).most_common(_MAX_RELEASES)),
        {
            "installed": sum(home.slots for home in homes),
            "allowed": sum(home.allowed_slots for home in homes),
            "used": sum(home.used_slots for home in homes),
            "flex": sum(home.flex_slots for home in homes),
        },
    )


def select_home_reporter(reports: Iterable[RouterReport]) -> RouterReport:
    """Return the report with the most installed slots.

    A router that is cut off, or has just started, sees fewer homes than there are.
    """
    return max(reports, key=lambda r: (r.homes.slots["installed"], r.is_journal_available))


def select_listed_homes(homes: Iterable[Home]) -> list[Home]:
    def rank_home(home: Home) -> tuple[int, str]:
        # Busy and idle alternate too quickly to order a list.
        state = HomeState.IDLE if home.state == HomeState.BUSY else home.state
        return _STATE_RANKS.get(state, len(HomeState)), home.node_id

    return sorted(homes, key=rank_home)[:MAX_LISTED_HOMES]


def rank_homes(homes: Iterable[RankedHome], order: HomeOrder) -> list[RankedHome]:
    """Return the worst first. Of two with equal values, that with fewer attempts is worse."""

    def get_rank(each: RankedHome) -> tuple[float, int, str]:
        value = each.figures.missed if order == "missed" else each.figures.mean_first_token_ms
        rank = each.home.rtt_ms if order == "rtt" else value
        return -(rank or 0), each.figures.attempts if rank else 0, each.home.node_id

    return sorted(homes, key=get_rank)


def summarize_metro(
    name: str,
    reports: Sequence[RouterReport],
    silent_routers: Sequence[RouterView],
    journal: JournalUsage | None,
    rates: Counts,
    *,
    is_entry: bool,
) -> MetroView:
    view = MetroView(
        name,
        [],
        sorted((*(r.view for r in reports), *silent_routers), key=lambda each: each.router_id),
        is_entry,
        select_home_reporter(reports).homes,
        journal,
        max(report.replica_count for report in reports),
        max(report.voter_count for report in reports),
        summarize_rates(rates, is_fleet=False),
        rates,
        flex_request_count=sum(report.flex_request_count for report in reports),
        batch_line_count=sum(report.batch_line_count for report in reports),
    )
    return replace(view, problems=list(_list_problems(view, reports)))


def _list_problems(view: MetroView, reports: Sequence[RouterReport]) -> Iterator[str]:
    if not view.is_entry and not any(report.usable_slots for report in reports):
        yield "no capacity: no home of this metro or of a neighbour can take work"
    if not any(report.is_journal_available for report in reports):
        yield "the journal is unavailable"
    for problem in sorted({report.registry_problem for report in reports} - {""}):
        yield f"the registry: {problem}"
    for report in reports:
        for model in report.uncounted_models:
            yield f"router {report.view.router_id} cannot read the tokenizer of {model}"
    if view.voter_count < view.replica_count:
        yield f"only {view.voter_count} of {view.replica_count} journal replicas vote"
    for router in view.routers:
        if router.state != "ready":
            yield f"router {router.router_id}: {router.state}"


def summarize_fleet(metros: Sequence[MetroView], selected_name: str = "") -> FleetView:
    selected = [metro for metro in metros if metro.routers and selected_name in ("", metro.name)]
    rates, is_fleet = sum_counts(metro.rates for metro in selected), not selected_name
    history = [
        summarize_rates(sum_counts(filter(None, samples)), is_fleet=is_fleet)
        if any(sample is not None for sample in samples)
        else None
        for samples in itertools.zip_longest(*(metro.history for metro in selected))
    ]
    return FleetView(
        [replace(metro, history=[]) for metro in metros],
        HomeTotals(
            sum_counts(metro.homes.states for metro in selected),
            sum_counts(metro.homes.releases for metro in selected),
            sum_counts(metro.homes.slots for metro in selected),
        ),
        summarize_rates(rates, is_fleet=is_fleet) if selected else None,
        rates,
        history,
        INTERVAL_S,
        sum(metro.flex_request_count for metro in selected),
        sum(metro.batch_line_count for metro in selected),
    )


class _LastReport(NamedTuple):
    report: RouterReport
    received_at: float


class LostStreams:
    """Counts the open streams of a dead router as unclean, because that router never will.

    The count comes from the router's last report, so it is an estimate.
    """

    def __init__(self, router: Router) -> None:
        self._router = router
        self._last_reports: dict[str, _LastReport] = {}
        """Each router's last report, by router ID."""

    def record_poll(
        self, reports: list[RouterReport], silent_addresses: dict[str, str], now: float
    ) -> None:
        """Count the streams of routers that have died since the previous poll.

        A router that is in neither argument has announced its stop.
        """
        previous, self._last_reports = self._last_reports, {}
        for report in reports:
            self._last_reports[report.view.router_id] = _LastReport(report, now)
        for router_id, last in previous.items():
            if current := self._last_reports.get(router_id):
                has_exited = current.report.instance_id != last.report.instance_id
            elif address := silent_addresses.get(router_id):
                has_exited = self._router.peers.has_refused_since(address, last.received_at)
                if not has_exited and now - last.received_at <= _MAX_SILENCE_S:
                    self._last_reports[router_id] = last
            else:
                continue
            is_lost = (
                not last.report.has_standby if has_exited else router_id not in self._last_reports
            )
            if is_lost and self._is_first_survivor(reports, router_id):
                counts = self._router.metrics.stream_results.counts
                counts[StreamResult.ROUTER_LOST] += last.report.client_stream_count

    def _is_first_survivor(self, reports: list[RouterReport], lost_id: str) -> bool:
        """Return whether this router counts the loss. Several routers poll, and only one counts."""
        answering_ids = {report.view.router_id for report in reports} - {lost_id}
        router_ids = (member.router_id for member in self._router.membership.members.values())
        first_id = next((each for each in router_ids if each in answering_ids), None)
        return first_id == self._router.config.router_id
