"""Failures in OpenAI's error format, with the headers that control the SDKs' retries."""

from collections.abc import Mapping
from http import HTTPStatus
from typing import Any

import msgspec

from hearthline.protocol.errors import Failure
from hearthline.router import failures

INTERNAL_ERROR = Failure(500, "internal_error", "The router failed to handle the request.")
BODY_TIMED_OUT = Failure(408, "request_body_timeout", "The request body did not arrive in time.")
INVALID_FRAMING = Failure(400, "invalid_request", "The request body has invalid HTTP framing.")
TOKENIZER_UNAVAILABLE = Failure(
    503, "tokenizer_unavailable", "The router's tokenizer is too busy or has failed."
)

# The status does not decide this: a stored outcome can be a 503, and never changes.
_TRANSIENT_CODES = frozenset(
    failure.code
    for failure in (
        BODY_TIMED_OUT,
        INTERNAL_ERROR,
        TOKENIZER_UNAVAILABLE,
        failures.ARCHIVE_UNAVAILABLE,
        failures.CRASH_LIMIT_EXCEEDED,
        failures.DRAINING,
        failures.FLEET_BUSY,
        failures.JOURNAL_UNAVAILABLE,
        failures.METRO_UNAVAILABLE,
        failures.NOT_READY,
        failures.OWNER_UNREACHABLE,
        failures.PENDING,
        failures.RATE_LIMITED,
        failures.REGISTRY_STALE,
        failures.ROUTER_STALLED,
    )
)
_ERROR_TYPES = {401: "authentication_error", 429: "rate_limit_error"}
_REPEAT_NOTICE = (
    "If an earlier call had this Idempotency-Key, its request may be running. "
    "Retry with the same key."
)


def is_transient(failure: Failure) -> bool:
    return failure.code in _TRANSIENT_CODES


def attribute_failure(failure: Failure, request_id: str, attempt: int | None) -> Failure:
    """Return `failure` with the request's ID, and with `attempt` unless it already names one."""
    return msgspec.structs.replace(
        failure, request_id=request_id, attempt=failure.attempt or attempt
    )


def qualify_busy_reply(failure: Failure, headers: Mapping[bytes, bytes]) -> Failure:
    """Add to a keyed call's 429 that an earlier call may be running.

    A 429 may be due before the key's lookup ends, so it cannot deny an earlier call.
    """
    if failure.status != HTTPStatus.TOO_MANY_REQUESTS or b"idempotency-key" not in headers:
        return failure
    return msgspec.structs.replace(failure, message=f"{failure.message} {_REPEAT_NOTICE}")


def render_error(failure: Failure) -> dict[str, Any]:
    """Return the value of the `error` key. Only an accepted request's has a `request_id`."""
    default_type = "server_error" if failure.status >= 500 else "invalid_request_error"
    error: dict[str, Any] = {
        "code": failure.code,
        "message": failure.message,
        "type": _ERROR_TYPES.get(failure.status, default_type),
        "param": failure.param,
        "is_transient": failure.code in _TRANSIENT_CODES,
    }
    if failure.request_id:
        error["request_id"] = failure.request_id
        error["attempt"] = failure.attempt
        error["next_attempt"] = failure.next_attempt
    return error


def build_error_headers(failure: Failure, *, may_retry: bool = True) -> dict[str, str]:
    """Return the retry headers. Without `may_retry`, the SDKs repeat not even a transient error."""
    should_retry = may_retry and failure.code in _TRANSIENT_CODES
    headers = {"x-should-retry": "true" if should_retry else "false"}
    if should_retry and failure.retry_after_ms is not None:
        headers["retry-after-ms"] = str(failure.retry_after_ms)
        headers["Retry-After"] = str(failure.retry_after_ms // 1000 + 1)
    if failure.request_id:
        headers["x-request-id"] = failure.request_id
    if failure.status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    return headers
