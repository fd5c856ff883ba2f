"""P4: a request is refused at once or started in time, and is never queued past its deadline."""

import math
from collections.abc import Iterator, Sequence
from http import HTTPStatus

from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.checker.tolerances import SLACK_S, Tolerances
from hearthline.testbed.checker.violation import Violation, create_violation
from hearthline.testbed.history import Call, EngineRun, RequestRecord, format_submission_label
from hearthline.testbed.outcomes import get_deadline_ms
from hearthline.testbed.plan import Plan

_MAX_REFUSAL_S = 0.8
"""Whatever the request's deadline is."""
_MAX_UNAVAILABLE_S = _MAX_REFUSAL_S + 1.0
"""A whole search, and then the timeout of a commit."""
_RECOVERY_S = 1.0
_STALL_CODE = "router_stalled"
"""A 503 that takes the place of a busy reply, and is timed like one."""
_MIN_UNANSWERED_S = 3.0
"""The time beyond the deadline after which a call counts as unanswered.

A journal election may delay an acknowledgement, but not by this much.
"""


def check_admission(
    record: RequestRecord,
    runs: Sequence[EngineRun],
    plan: Plan,
    outages: Outages,
    tolerances: Tolerances,
) -> Iterator[Violation]:
    deadline_s = get_deadline_ms(record) / 1000
    for index, call in enumerate(record.calls):
        if call.kind != "submit":
            return
        duration_s = call.ended_at - call.started_at
        start, end = call.started_at - _RECOVERY_S, call.ended_at
        if _is_refusal(call):
            if _was_accepted(record, index, runs):
                finding = "was refused, but got an ID or reached an engine"
                yield create_violation("P4", "busy_but_accepted", record, call, finding)
            if _is_late(call, _MAX_REFUSAL_S, outages, tolerances):
                finding = f"was refused after {duration_s:.3f} s, the limit is {_MAX_REFUSAL_S:g} s"
                yield create_violation("P4", "late_busy", record, call, finding)
        elif call.error_code == "journal_unavailable" and call.http_status != HTTPStatus.OK:
            # A later call may wait for an earlier one's request, and flex work for its turn.
            is_new = index == 0 and record.is_streaming and not record.is_flex
            if is_new and _is_late(call, _MAX_UNAVAILABLE_S, outages, tolerances):
                finding = f"got 503 after {duration_s:.3f} s, the limit is {_MAX_UNAVAILABLE_S:g} s"
                yield create_violation("P4", "late_unavailable", record, call, finding)
        elif outages.is_disturbed(call.router_id, start, end):
            continue
        elif call.http_status == 0 and call.result == "broken" and record.is_streaming:
            if duration_s > deadline_s + _MIN_UNANSWERED_S - SLACK_S:
                finding = f"was neither acknowledged nor refused within {duration_s:.1f} s"
                yield create_violation("P4", "no_reply", record, call, finding)
        elif run := _find_first_attempt(record, call, runs):
            link = plan.homes[run.node_id].link
            slot_at = run.intervals[0][0] if run.intervals else run.started_at
            delay_s = slot_at - call.started_at
            transit_s = tolerances.late_start_round_trips * link.rtt_ms / 1000
            limit_s = deadline_s + tolerances.late_start_s + transit_s
            # A lossy link may delay a grant for any time, which is not queueing.
            if delay_s > limit_s and not (
                link.loss or outages.is_disturbed(run.node_id, start, slot_at)
            ):
                finding = (
                    f"got a slot of {run.node_id} after {delay_s:.3f} s, "
                    f"its deadline is {deadline_s:g} s"
                )
                yield create_violation("P4", "late_start", record, call, finding)


def _is_late(call: Call, limit_s: float, outages: Outages, tolerances: Tolerances) -> bool:
    """Return whether `call` took longer than `limit_s`.

    `limit_s` counts from the router's read, which a pause postpones to the resume. After another
    fault, such as one of the client's link, the time of that read is unknown.
    """
    read_at = call.started_at
    for outage in outages.list_overlapping(call.router_id, read_at - _RECOVERY_S, call.ended_at):
        if outage.cause.action != "pause":
            return False
        read_at = max(read_at, outage.end + tolerances.backlog_s)
    return call.ended_at - read_at > limit_s + tolerances.reply_s


def _is_refusal(call: Call) -> bool:
    return call.http_status == HTTPStatus.TOO_MANY_REQUESTS or call.error_code == _STALL_CODE


def _was_accepted(record: RequestRecord, call_index: int, runs: Sequence[EngineRun]) -> bool:
    """Judge one submission. Another submission of the same request may have been accepted."""
    later_calls = (call for call in record.calls[call_index + 1 :] if call.kind == "submit")
    next_submitted_at = next((call.started_at for call in later_calls), math.inf)
    if next_submitted_at == math.inf and record.request_id is not None:
        return True
    if not record.has_idempotency_key:
        return any(run.label == format_submission_label(record, call_index) for run in runs)
    # Submissions with one key have one label, so only the time attributes a run to one of them.
    were_all_refused = all(
        _is_refusal(call) or call.result == "unreachable" for call in record.calls[:call_index]
    )
    return were_all_refused and any(run.started_at < next_submitted_at for run in runs)


def _find_first_attempt(
    record: RequestRecord, call: Call, runs: Sequence[EngineRun]
) -> EngineRun | None:
    """Return the run that `call` shows as attempt 1. Moved work has another deadline."""
    if record.is_flex:
        # Preemption restarts flex work, so its deadline applies to its earliest run.
        is_last = call is [each for each in record.calls if each.kind == "submit"][-1]
        return min(runs, key=lambda run: run.started_at) if runs and is_last else None
    if not call.text:
        return None
    is_first = call.events[0].attempt == 1 if call.events else record.request_id is None
    return next((run for run in runs if is_first and run.run == call.text[0].run), None)
