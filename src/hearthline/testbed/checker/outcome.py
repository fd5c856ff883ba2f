"""P1: an acknowledged request reaches exactly one final outcome."""

from collections.abc import Iterator
from http import HTTPStatus

from hearthline.protocol.request_ids import parse_metro
from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.checker.violation import Violation, create_violation
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.outcomes import PENDING_CODE, get_last_call, reports_loss, reports_outcome

_REQUIRED_UPTIME_S = 65.0
"""A missing outcome counts after this long with the journal up, since a move may take 60 s."""
_MIN_FAILED_CHECKS = 3


def check_outcome(
    record: RequestRecord, outages: Outages, retention_s: float
) -> Iterator[Violation]:
    if record.acknowledged_at is None:
        return
    first_outcome: Call | None = None
    for call in record.calls:
        if outages.has_lost_disks(_get_owning_metro(record), call.ended_at):
            return
        if reports_loss(call):
            is_old = call.ended_at - record.acknowledged_at > retention_s
            if not (call.http_status == HTTPStatus.GONE and is_old):
                finding = f"got HTTP {call.http_status} for an acknowledged request"
                yield create_violation("P1", "lost_request", record, call, finding)
            return
        if first_outcome is None:
            first_outcome = call if reports_outcome(call) else None
        elif call.error_code == PENDING_CODE:
            finding = f"got {PENDING_CODE} after {_describe_outcome(first_outcome)}"
            yield create_violation("P1", "uncommitted_outcome", record, call, finding)
        elif reports_outcome(call) and call.error_code != first_outcome.error_code:
            finding = f"got {_describe_outcome(call)} after {_describe_outcome(first_outcome)}"
            yield create_violation("P1", "conflicting_outcomes", record, call, finding)

    if first_outcome is None:
        call = get_last_call(record)
        if _was_available(record, call, outages):
            finding = (
                f"was the last of {len(record.calls)}: no outcome "
                f"{call.ended_at - record.acknowledged_at:.0f} s after the acknowledgement"
            )
            yield create_violation("P1", "no_outcome", record, call, finding)
    elif len(record.calls) > _MIN_FAILED_CHECKS:
        checks = record.calls[-_MIN_FAILED_CHECKS:]
        have_failed = all(call.kind == "check" and not reports_outcome(call) for call in checks)
        if have_failed and _was_available(record, checks[-1], outages):
            finding = f"and those before it got no outcome ({checks[-1].error_code or 'no reply'})"
            yield create_violation("P1", "unreadable_outcome", record, checks[-1], finding)


def _was_available(record: RequestRecord, call: Call, outages: Outages) -> bool:
    start = call.ended_at - _REQUIRED_UPTIME_S
    metros = (record.metro, _get_owning_metro(record))
    return not any(outages.is_unavailable(metro, start, call.ended_at) for metro in metros)


def _get_owning_metro(record: RequestRecord) -> str:
    """Return the metro in the request's ID, which differs from its entry after forwarding."""
    return parse_metro(record.request_id or "") or record.metro


def _describe_outcome(call: Call) -> str:
    return f"the failure {call.error_code}" if call.error_code else "a completion"
