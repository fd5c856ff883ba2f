"""What a client's calls mean. The client, the checker and the report share these definitions."""

from http import HTTPStatus
from typing import Literal, TypeAlias

from hearthline.testbed.history import Call, RequestRecord

RequestStatus: TypeAlias = Literal["completed", "failed", "busy"]

TTFT_TARGET_MS = 800
FLEX_DEADLINE_MS = 600_000
ABANDONED_CODE = "attempt_abandoned"
PENDING_CODE = "request_pending"

_FAILURE_CODES = frozenset(
    {"attempts_exhausted", "no_capacity", "request_cancelled", "request_timeout"}
)
"""Codes that only a stored outcome has, wherever they appear."""
_CALL_ERROR_CODES = frozenset(
    {ABANDONED_CODE, PENDING_CODE, "internal_error", "invalid_api_key", "unknown_attempt"}
)
"""Codes that say nothing of the outcome, even with `x-should-retry: false`."""


def compute_deadline_ms(prompt_tokens: int) -> float:
    """Return the first-token deadline by which the report judges a request."""
    return max(TTFT_TARGET_MS, 200 + prompt_tokens / 3.5)


def get_deadline_ms(record: RequestRecord) -> float:
    """Return the deadline that the client asked for, or else the router announced."""
    default_ms = FLEX_DEADLINE_MS if record.is_flex else compute_deadline_ms(record.prompt_tokens)
    return record.requested_deadline_ms or record.deadline_ms or default_ms


def reports_loss(call: Call) -> bool:
    """Return whether a router said that it does not have the request."""
    return call.kind != "submit" and call.http_status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE)


def reports_failure(call: Call) -> bool:
    """Return whether a router said that the request's final outcome is a failure."""
    if call.result != "error" or reports_loss(call):
        return False
    if call.error_code in _FAILURE_CODES:
        return True
    is_stored_error = call.kind != "submit" and call.is_retry_forbidden
    return is_stored_error and call.error_code not in _CALL_ERROR_CODES


def reports_outcome(call: Call) -> bool:
    return call.result == "completed" or reports_failure(call)


def get_last_call(record: RequestRecord) -> Call:
    """Return the call with which the client finished or gave up."""
    return next(call for call in reversed(record.calls) if call.kind != "check")


def get_status(record: RequestRecord) -> RequestStatus:
    call = get_last_call(record)
    if call.result == "completed":
        return "completed"
    is_busy = call.kind == "submit" and call.http_status == HTTPStatus.TOO_MANY_REQUESTS
    return "busy" if is_busy else "failed"


def find_first_response(record: RequestRecord) -> Call | None:
    """Return the first submission that got a 200. A stock SDK reads only that response."""
    submits = (call for call in record.calls if call.kind == "submit")
    return next((call for call in submits if call.http_status == HTTPStatus.OK), None)


def is_clean_800(record: RequestRecord) -> bool:
    """Return whether one response gave a first token within the target and then completed."""
    response, ttft_ms = find_first_response(record), get_ttft_ms(record)
    if response is None or ttft_ms is None:
        return False
    return response.result == "completed" and ttft_ms <= TTFT_TARGET_MS


def get_ttft_ms(record: RequestRecord) -> float | None:
    """Return the time from the scheduled arrival to a stream's first token, of any attempt."""
    if record.is_streaming:
        for call in record.calls:
            if call.first_token_at is not None and call.kind != "check":
                return (call.first_token_at - record.scheduled_at) * 1000
    return None
