"""P2: two attempts of a request compute at once only on an engine that ignores a cancel."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from http import HTTPStatus

from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.checker.tolerances import Tolerances
from hearthline.testbed.checker.violation import Violation, create_violation
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import EngineRun, RequestRecord
from hearthline.testbed.plan import Plan


@dataclass(frozen=True, slots=True)
class Duplicate:
    request_label: str
    overlap_s: float
    was_reachable: bool
    """The earlier run's home had a healthy link and agent, so it could have been stopped."""


def check_duplicates(
    record: RequestRecord,
    runs: Sequence[EngineRun],
    plan: Plan,
    outages: Outages,
    tolerances: Tolerances,
) -> Iterator[Violation]:
    stoppable_runs = (
        run
        for run in _list_attempt_runs(record, runs, tolerances)
        if not (run.was_cancel_ignored or plan.homes[run.node_id].ignores_cancels)
    )
    for duplicate in find_duplicates(plan, stoppable_runs, outages) if len(runs) > 1 else ():
        if duplicate.overlap_s > tolerances.overlap_s:
            finding = f"started two generations that overlapped for {duplicate.overlap_s:.3f} s"
            yield create_violation("P2", "duplicate_generation", record, record.calls[0], finding)


def _list_attempt_runs(
    record: RequestRecord, runs: Sequence[EngineRun], tolerances: Tolerances
) -> Sequence[EngineRun]:
    """Return `runs` without the short, unseen run that each call may start if it loses its key."""
    if len(runs) < 2 or not record.has_idempotency_key:
        return runs
    submissions = [
        call
        for call in record.calls
        if call.kind == "submit"
        and call.result != "unreachable"
        and call.http_status != HTTPStatus.TOO_MANY_REQUESTS
    ]
    seen_tags = {span.run for call in record.calls for span in call.text}
    attempt_runs = sorted(runs, key=lambda run: run.started_at)
    min_count = len(runs) - len(submissions) + 1  # One of the calls has won.
    for call in submissions:
        for run in attempt_runs if len(attempt_runs) > min_count else ():
            stopped_at = max((end for _, end in run.intervals), default=run.started_at)
            due_at = call.started_at + tolerances.discarded_run_s
            if (
                run.run not in seen_tags
                and call.started_at <= run.started_at <= stopped_at < due_at
            ):
                attempt_runs.remove(run)
                break
    return attempt_runs


def find_duplicates(plan: Plan, runs: Iterable[EngineRun], outages: Outages) -> Iterator[Duplicate]:
    """Yield one `Duplicate` for each run that overlaps an earlier run of its submission."""
    runs_by_label = group_by(runs, lambda run: run.label)
    for label, same_runs in runs_by_label.items():
        if len(same_runs) == 1 or not label:
            continue
        same_runs.sort(key=lambda run: run.started_at)
        for index, run in enumerate(same_runs[1:], start=1):
            earlier = max(same_runs[:index], key=lambda other: _compute_overlap_s(run, other))
            if overlap_s := _compute_overlap_s(run, earlier):
                is_impaired = plan.homes[earlier.node_id].is_gray or outages.is_disturbed(
                    earlier.node_id, earlier.started_at, run.started_at + overlap_s
                )
                yield Duplicate(run.request_label, overlap_s, not is_impaired)


def _compute_overlap_s(first: EngineRun, second: EngineRun) -> float:
    return sum(
        max(0.0, min(first_end, second_end) - max(first_start, second_start))
        for first_start, first_end in first.intervals
        for second_start, second_end in second.intervals
    )
