"""Decides for each metro whether its machines measured it faithfully. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.machines import Assignment, Machine
from hearthline.testbed.fleet.records import LoadFinished, MachineRecords, MetroReady, Usage
from hearthline.testbed.history import History
from hearthline.testbed.report.figures import MAX_LAG_P99_MS, Window
from hearthline.testbed.report.samples import get_quantile
from hearthline.testbed.report.stalls import Stalls


def find_invalid_metros(
    bundle: Bundle, parts: Mapping[Machine, MachineRecords], window: Window
) -> dict[str, list[str]]:
    """Return the reasons of each metro that is invalid in `window`. Each names a machine."""
    reasons: defaultdict[str, list[str]] = defaultdict(list)
    for address, assignment in bundle.assignments.items():
        part = parts.get(assignment.machine)
        for reason in _list_reasons(assignment, part, window) if part else ["no records"]:
            reasons[assignment.machine.metro].append(f"{reason}: {address}")
    return dict(reasons)


def select_usages(part: MachineRecords, window: Window) -> list[Usage]:
    usages = (entry for entry in part.entries if isinstance(entry, Usage))
    return [u for u in usages if window.start_s <= (u.start_s + u.end_s) / 2 < window.end_s]


def _list_reasons(assignment: Assignment, part: MachineRecords, window: Window) -> Iterator[str]:
    started_at = part.launch.started_at
    for usage in select_usages(part, window):
        if usage.invalid_reason:
            yield f"from second {usage.start_s:g} to {usage.end_s:g}, {usage.invalid_reason}"
            break
    ready_times = (entry.ready_at for entry in part.entries if isinstance(entry, MetroReady))
    if assignment.has_first_replica and not any(time <= started_at for time in ready_times):
        yield "the metro was not ready at the start time"
    if part.history.requests and LoadFinished() not in part.entries:
        yield "the requests were not fetched again"
    start_at, end_at = started_at + window.start_s, started_at + window.end_s
    requests = [each for each in part.history.requests if start_at <= each.scheduled_at < end_at]
    stalls = [s for s in part.history.stalls if start_at - s.duration_s <= s.started_at < end_at]
    history = History(started_at, requests, stalls=stalls)
    yield from Stalls(history, window.end_s).list_invalid_reasons()
    lags_ms = sorted(1000 * (record.sent_at - record.scheduled_at) for record in requests)
    if (lag_ms := get_quantile(lags_ms, 0.99) or 0) > MAX_LAG_P99_MS:
        yield f"the load generator's p99 lag is {lag_ms:g} ms, the limit is {MAX_LAG_P99_MS:g} ms"
