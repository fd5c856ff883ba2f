"""The retries of a call that generates nothing: conversations, files, batches and accounts."""

import math
import random
import re
import time

import httpx2
import openai

from hearthline.client.calls import (
    CONNECT_TIMEOUT_S,
    FIRST_RETRY_DELAY_S,
    MAX_RETRY_DELAY_S,
    Routers,
    select_idempotency_key,
)

_PATH = re.compile(r"/(conversations|files|batches|organization|responses/input_tokens)(/.*)?")
_KEYED_PATH = re.compile(r"/batches|/conversations/[^/]+/items")
_IDEMPOTENT_PATH = re.compile(r"/responses/input_tokens|/conversations/[^/]+|/batches/.+/cancel")
_SILENCE_TIMEOUT_S = 45.0
"""It exceeds the time for which a router retries its object store."""


class ResourceCall:
    """Sends one call to the current router, and after a failure to the next.

    A creation gets an idempotency key if the API has one for it. Any other creation is sent again
    only if it has reached no router. Bodies are passed on unread, because a file may be large.
    """

    def __init__(self, routers: Routers, request: httpx2.Request, base_url: str, path: str) -> None:
        self._routers = routers
        self._original = request
        self._base_url, self._path = base_url, path
        self._headers = request.headers.copy()
        is_post = request.method == "POST"
        if is_keyed := is_post and bool(_KEYED_PATH.fullmatch(path)):
            self._headers.setdefault("Idempotency-Key", select_idempotency_key(request))
        self._is_repeatable = not is_post or is_keyed or bool(_IDEMPOTENT_PATH.fullmatch(path))
        self._timeouts = dict(request.extensions.get("timeout", {}))
        self._has_own_timeout = (self._timeouts.get("read") or math.inf) <= _SILENCE_TIMEOUT_S
        self._timeouts["connect"] = min(
            self._timeouts.get("connect") or math.inf, CONNECT_TIMEOUT_S
        )
        if self._is_repeatable and not self._has_own_timeout:
            self._timeouts["read"] = _SILENCE_TIMEOUT_S
        self._timeout_at, self._delay_s = math.inf, FIRST_RETRY_DELAY_S

    def build_request(self) -> httpx2.Request:
        """Return the next try. Only a base URL from the client's list is replaced by another."""
        original, routers = self._original, self._routers
        if self._base_url in routers.base_urls:
            self._base_url = routers.base_urls[routers.current_index]
            self._headers["Host"] = httpx2.URL(self._base_url).netloc.decode()
        url = httpx2.URL(self._base_url + self._path).copy_with(query=original.url.query or None)
        extensions = {**original.extensions, "timeout": self._timeouts}
        return httpx2.Request(
            original.method,
            url,
            headers=self._headers,
            stream=original.stream,
            extensions=extensions,
        )

    def check_response(self, response: httpx2.Response) -> float:
        """Return the seconds until the next try, or 0 if `response` is final."""
        if not response.is_server_error or response.headers.get("x-should-retry") == "false":
            return 0.0
        delay_s = self._record_failure()
        if not self._is_repeatable:
            return 0.0  # The SDK's `max_retries` applies.
        if delay_s is None:
            response.headers["x-should-retry"] = "false"
            return 0.0
        return max(delay_s, float(response.headers.get("retry-after-ms", 0)) / 1000)

    def check_exception(self, error: Exception) -> float:
        """Return the seconds until the next try, or raise."""
        delay_s = self._record_failure()
        is_unsent = isinstance(error, httpx2.ConnectError | httpx2.ConnectTimeout)
        is_own_timeout = isinstance(error, httpx2.ReadTimeout) and self._has_own_timeout
        if is_own_timeout or not (self._is_repeatable or is_unsent):
            raise error  # The SDK's `max_retries` applies.
        if delay_s is not None:
            return delay_s
        if isinstance(error, httpx2.TimeoutException):
            raise openai.APITimeoutError(self._original) from error
        raise openai.APIConnectionError(request=self._original) from error

    def _record_failure(self) -> float | None:
        """Select the next router. Return the backoff, or None after the recovery timeout."""
        now = time.monotonic()
        self._routers.select_successor(self._base_url)
        self._timeout_at = min(self._timeout_at, now + self._routers.recovery_timeout_s)
        self._delay_s = min(2 * self._delay_s, MAX_RETRY_DELAY_S)
        return random.uniform(0.1, 1) * self._delay_s if now < self._timeout_at else None


def create_resource_call(routers: Routers, request: httpx2.Request) -> ResourceCall | None:
    """Return None for a URL that is no such route."""
    url = str(request.url.copy_with(query=None))
    base_url, separator, path = url.partition("/v1/")
    if not (separator and _PATH.fullmatch(f"/{path}")):
        return None
    return ResourceCall(routers, request, f"{base_url}/v1", f"/{path}")
