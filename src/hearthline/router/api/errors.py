"""Failures in OpenAI's error format, with the headers that control the SDKs' retries."""

from typing import Any

import msgspec
from aiohttp import web

from hearthline.protocol.errors import Failure, RequestError

INTERNAL_FAILURE = Failure(500, "internal_error", "The router failed to handle the request.")

_ERROR_TYPES = {401: "authentication_error", 429: "rate_limit_error"}


def create_invalid_request_error(
    message: str, param: str | None = None, code: str = "invalid_request"
) -> RequestError:
    return RequestError(Failure(400, code, message, param))


def attribute_failure(failure: Failure, request_id: str, attempt: int | None) -> Failure:
    """Return `failure` with the request's ID, and with `attempt` unless it already names one."""
    return msgspec.structs.replace(
        failure, request_id=request_id, attempt=failure.attempt or attempt
    )


def render_error(failure: Failure) -> dict[str, Any]:
    """Return the value of the `error` key. Only an accepted request's has a `request_id`."""
    default_type = "server_error" if failure.status >= 500 else "invalid_request_error"
    error: dict[str, Any] = {
        "code": failure.code,
        "message": failure.message,
        "type": _ERROR_TYPES.get(failure.status, default_type),
        "param": failure.param,
    }
    if failure.request_id:
        error["request_id"] = failure.request_id
        error["attempt"] = failure.attempt
        error["next_attempt"] = failure.next_attempt
    return error


def create_error_response(failure: Failure, *, may_retry: bool = True) -> web.Response:
    """Return the HTTP response for `failure`.

    With `may_retry` false the SDKs are told not to repeat the call even if the cause is transient.
    """
    is_transient = failure.status in (408, 429, 503) or failure.code == "request_pending"
    should_retry = may_retry and is_transient
    headers = {"x-should-retry": "true" if should_retry else "false"}
    if should_retry and failure.retry_after_ms is not None:
        headers["retry-after-ms"] = str(failure.retry_after_ms)
        headers["Retry-After"] = str(failure.retry_after_ms // 1000 + 1)
    if failure.request_id:
        headers["x-request-id"] = failure.request_id
    if failure.status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    return web.Response(
        status=failure.status,
        body=msgspec.json.encode({"error": render_error(failure)}),
        headers=headers,
        content_type="application/json",
    )
