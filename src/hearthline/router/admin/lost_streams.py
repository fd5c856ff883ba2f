"""Counts the streams of a dead router's clients as misses, because that router never will."""

from typing import NamedTuple

from hearthline.router.admin.summaries import RouterReport
from hearthline.router.core import Router
from hearthline.router.metrics import StreamResult

_MAX_SILENCE_S = 15.0
"""After this, a router that still accepts no connection counts as dead, with its machine."""


class _LastReport(NamedTuple):
    report: RouterReport
    received_at: float


class LostStreams:
    """The count is that of the router's last report, so it is an estimate."""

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
