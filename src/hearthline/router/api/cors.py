"""The headers with which pages of the operator's listed origins may call the API."""

import re
from collections.abc import Collection

from aiohttp import web

from hearthline.protocol.errors import Failure, RequestError

_EXPOSED_HEADERS = (
    "x-request-id, hearthline-deadline-ms, x-should-retry, retry-after, retry-after-ms, "
    "x-ratelimit-limit-requests, x-ratelimit-remaining-requests, x-ratelimit-reset-requests"
)
_HEADER_NAME = re.compile(r"[\w.-]+", re.ASCII)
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


def answer_preflight(request: web.Request, allowed_origins: Collection[str]) -> web.Response:
    """Allow every header that the browser names, since each SDK version adds its own."""
    if "*" not in allowed_origins and request.headers.get("Origin") not in allowed_origins:
        raise RequestError(_ORIGIN_NOT_ALLOWED)
    names = _HEADER_NAME.findall(request.headers.get("Access-Control-Request-Headers", ""))
    headers = {
        "Access-Control-Allow-Methods": "GET, POST, DELETE",
        "Access-Control-Allow-Headers": ", ".join(names),
        "Access-Control-Max-Age": "7200",
    }
    return web.Response(status=204, headers=headers)
