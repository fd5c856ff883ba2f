"""The headers with which pages of the operator's listed origins may call the API."""

import re
from collections.abc import Collection, Mapping

from hearthline.protocol.errors import Failure, RequestError

_EXPOSED_HEADERS = (
    "x-request-id, hearthline-deadline-ms, x-should-retry, retry-after, retry-after-ms, "
    "x-client-request-id, server-timing, "
    "x-ratelimit-limit-requests, x-ratelimit-remaining-requests, x-ratelimit-reset-requests, "
    "x-ratelimit-limit-tokens, x-ratelimit-remaining-tokens, x-ratelimit-reset-tokens"
)
_HEADER_NAME = re.compile(rb"[\w.-]+")
_ORIGIN_NOT_ALLOWED = Failure(
    403, "origin_not_allowed", "The `Origin` of this request is not in the router's `cors_origins`."
)


def build_cors_headers(origin: str, allowed_origins: Collection[str]) -> dict[str, str]:
    """Return the headers of any reply. `origin` is empty if the request has none."""
    if "*" in allowed_origins:
        origin = "*"
    elif origin not in allowed_origins:
        return {"Vary": "Origin"}
    return {
        "Vary": "Origin",
        "Access-Control-Allow-Origin": origin,
        "Access-Control-Expose-Headers": _EXPOSED_HEADERS,
    }


def build_preflight_headers(
    headers: Mapping[bytes, bytes], allowed_origins: Collection[str]
) -> dict[str, str]:
    """Allow every header that the browser names, since each SDK version adds its own."""
    if "*" not in allowed_origins and headers[b"origin"].decode("latin-1") not in allowed_origins:
        raise RequestError(_ORIGIN_NOT_ALLOWED)
    names = _HEADER_NAME.findall(headers.get(b"access-control-request-headers", b""))
    return {
        "Access-Control-Allow-Methods": "GET, POST, DELETE",
        "Access-Control-Allow-Headers": b", ".join(names).decode(),
        "Access-Control-Max-Age": "7200",
    }
