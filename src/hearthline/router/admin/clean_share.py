"""The clean share of a period, from the counts of each `StreamResult`."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from hearthline.billing.totals import HOUR_S
from hearthline.ledger.records import add_counts
from hearthline.router.admin.schema import CleanHistory, CleanShare
from hearthline.router.admin.summaries import RouterReport
from hearthline.router.core import Router
from hearthline.router.metrics import StreamResult

HISTORY_HOURS = 30 * 24

StreamsByHour = dict[int, dict[str, float]]
_MAX_SILENCE_S = 15.0
"""After this, a router that still accepts no connection counts as dead, with its machine."""


def summarize_results(counts: Mapping[str, float]) -> CleanShare:
    others = StreamResult.CLEAN, StreamResult.CANCELLED
    misses = {name: count for name, count in counts.items() if count and name not in others}
    clean_count = counts.get(StreamResult.CLEAN, 0.0)
    stream_count = clean_count + sum(misses.values())
    return CleanShare(
        stream_count,
        clean_count / stream_count if stream_count else None,
        {name: misses[name] / stream_count for name in sorted(misses, key=lambda n: -misses[n])},
    )


def summarize_history(
    histories: Iterable[StreamsByHour], wall_time: float, unreachable_metros: list[str]
) -> CleanHistory:
    last_hour = int(wall_time // HOUR_S)
    counts_by_age: list[dict[str, float]] = [{} for _ in range(HISTORY_HOURS)]
    for history in histories:
        for hour, counts in history.items():
            if 0 <= last_hour - hour < HISTORY_HOURS:
                add_counts(counts_by_age[last_hour - hour], counts)

    def summarize_hours(hour_count: int) -> CleanShare:
        sums: dict[str, float] = {}
        for counts in counts_by_age[:hour_count]:
            add_counts(sums, counts)
        return summarize_results(sums)

    hours = list(map(summarize_results, counts_by_age))
    day, month = summarize_hours(24), summarize_hours(HISTORY_HOURS)
    return CleanHistory(last_hour, hours, day, month, unreachable_metros)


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
        """By router ID."""

    def record_poll(
        self, reports: list[RouterReport], silent_addresses: dict[str, str], now: float
    ) -> None:
        """A router that is in neither argument has announced its stop."""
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
        """Several routers poll, and one of them counts."""
        answering_ids = {report.view.router_id for report in reports} - {lost_id}
        router_ids = (member.router_id for member in self._router.membership.members.values())
        first_id = next((each for each in router_ids if each in answering_ids), None)
        return first_id == self._router.config.router_id
