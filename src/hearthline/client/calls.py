"""The retries and the stream position of one API call. The sync and async clients do the I/O."""

import contextvars
import hashlib
import json
import math
import random
import re
import time
import uuid
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

import httpx2
import openai

RECONNECTIONS_EXTENSION = "hearthline_reconnections"
"""The key in a stream's `Response.extensions` of a list with each new connection's base URL."""

CONNECT_TIMEOUT_S = 2.0
_STREAM_TIMEOUT_S = 15.0
"""A healthy router sends a keep-alive comment after at most 10 s of silence."""
_FIRST_PROBE_TIMEOUT_S = 2.0
_MAX_PROBES_PER_ROUTER = 4
"""A path that drops large packets passes the probes, but not the call."""
_BLOCKING_TIMEOUT_S = 600.0
"""The SDK's default."""
_DEFAULT_WAIT_S = 30.0
"""How long a router may hold a fetch, a cancel or a delete that has no `wait`."""
_ESTABLISHED_S = 30.0
"""A connection that lasted this long counts as progress, even without a token."""
FIRST_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 2.0

_URL = re.compile(r"(?P<base>.+?)/(?P<api>chat/completions|responses)(?P<suffix>/req_.+)?")
_MODELS_URL = re.compile(r"(?P<base>.+?/v1)/(?P<api>models)(?P<suffix>/.+)?")
_BODY_HEADERS = ("content-length", "content-encoding", "transfer-encoding")
_LAST_EVENT_TYPES = ("response.completed", "response.incomplete")
_PROXY_STATUSES = (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
"""The transient errors of a load balancer, besides 5xx."""
_END_COMMENT = b": end"
"""The only frame of a Responses stream that is resumed after its last event."""
_RETRY_COUNT_HEADER = "x-stainless-retry-count"

_latest_creation: contextvars.ContextVar[tuple[bytes, str]] = contextvars.ContextVar("creation")
"""The digest and idempotency key of the latest creation.

The SDK retries a call in the same thread or task.
"""


class Routers:
    """The base URLs of one client, and the one that new calls use."""

    def __init__(self, base_urls: Sequence[str], recovery_timeout_s: float) -> None:
        if isinstance(base_urls, str):
            raise ValueError(f"base_urls must be a list of URLs, got {base_urls!r}")
        self.base_urls = [str(httpx2.URL(url)).rstrip("/") for url in base_urls]
        self.recovery_timeout_s = recovery_timeout_s
        self.current_index = 0

    def create_call(self, request: httpx2.Request) -> "Call | None":
        """Return None for a request that concerns neither a generation nor the models."""
        url = str(request.url.copy_with(query=None))
        match = _URL.fullmatch(url) or _MODELS_URL.fullmatch(url)
        return Call(self, request, match) if match else None

    def select_successor(self, failed_url: str) -> None:
        if failed_url in self.base_urls:
            self.current_index = (self.base_urls.index(failed_url) + 1) % len(self.base_urls)


class StreamInterruptedError(Exception):
    """The stream goes on after `delay_s`, on a new connection."""

    def __init__(self, delay_s: float) -> None:
        self.delay_s = delay_s


class Call:
    """Decides the retries of one API call, and tracks its position in the stream.

    A creation gets an idempotency key, so a retry never runs it twice.
    """

    def __init__(self, routers: Routers, request: httpx2.Request, url: re.Match[str]) -> None:
        self.is_finished = False
        """The caller has got the stream's last event."""
        self.is_closed = False
        self._routers = routers
        self._original = request
        self._base_url, self._path = url["base"], f"/{url['api']}{url['suffix'] or ''}"
        self._method, self._query = request.method, request.url.params
        self._headers = request.headers.copy()
        self._is_creation = request.method == "POST" and not url["suffix"]
        if self._is_creation:
            self._headers.setdefault("Idempotency-Key", select_idempotency_key(request))
        body = _decode_object(request.content)
        self._is_streaming = self._query.get("stream") == "true" or bool(body.get("stream"))
        options = body.get("stream_options")
        self._expects_usage = isinstance(options, dict) and bool(options.get("include_usage"))
        self._reconnections: list[str] | None = None
        """None until the stream has begun."""
        self._position: dict[str, int] = {}
        """The query parameters that resume the stream."""
        self._partial_frame = b""
        self._has_failed = False
        self._has_output = self._has_finish_reason = self._is_callers_read_timeout = False
        self._is_probing = self._has_probed = False
        """A call that does not stream gets no keep-alives, so a probe follows each silence."""
        self._is_first_probe = False
        """Whether the next try goes to the silent router, which may only be computing."""
        self._probe_count = self._router_offset = 0
        """The offset from `Routers.current_index` moves this call without the client's others."""
        self._started_at = self._sent_at = time.monotonic()
        self._reset_backoff()

    def build_request(self) -> httpx2.Request:
        """Return the next try. Only a base URL from the client's list is replaced by another."""
        if self._base_url in (base_urls := self._routers.base_urls):
            self._router_offset %= len(base_urls)
            index = self._routers.current_index + self._router_offset
            self._base_url = base_urls[index % len(base_urls)]
            self._headers.pop("Host", None)
        timeouts = dict(self._original.extensions.get("timeout", {}))
        timeouts["connect"] = min(timeouts.get("connect") or math.inf, CONNECT_TIMEOUT_S)
        self._partial_frame, self._sent_at = b"", time.monotonic()
        timeouts["read"] = min(self._get_silence_timeout_s(), self._get_callers_timeout_s())
        self._is_callers_read_timeout = timeouts["read"] < self._get_silence_timeout_s()
        extensions = {**self._original.extensions, "timeout": timeouts}
        if self._is_probing:
            headers = _remove_body_headers(self._headers)
            url = f"{self._base_url}/models"
            return httpx2.Request("GET", url, headers=headers, extensions=extensions)
        return httpx2.Request(
            self._method,
            self._base_url + self._path,
            params=self._query.merge(self._position),
            headers=self._headers,
            content=self._original.content if self._method == "POST" else None,
            extensions=extensions,
        )

    def accept_stream(self, response: httpx2.Response) -> bool:
        """Return whether `response` is an event stream. If so, later tries resume it."""
        is_stream = response.headers.get("content-type", "").startswith("text/event-stream")
        if not (is_stream and response.is_success):
            return False
        if self._reconnections is None:
            self._reconnections = []
            if self._is_creation:
                self._method, self._headers = "GET", _remove_body_headers(self._headers)
                self._query = self._query.set("stream", "true")
                self._path += f"/{response.headers.get('x-request-id')}"
        elif self._has_output:
            self._reconnections.append(self._base_url)
        return True

    def build_stream_response(self, first: httpx2.Response, stream: Any) -> httpx2.Response:
        return httpx2.Response(
            first.status_code,
            headers=_remove_body_headers(first.headers),
            stream=stream,
            request=self._original,
            extensions={**first.extensions, RECONNECTIONS_EXTENSION: self._reconnections},
        )

    def build_final_response(self, response: httpx2.Response) -> httpx2.Response:
        """Return the caller's response.

        A repeated delete succeeds if an earlier try has deleted the request.
        """
        is_repeated_delete = self._method == "DELETE" and self._has_failed
        if not is_repeated_delete or _get_error(response).get("code") != "request_deleted":
            return response
        api, _, request_id = self._path.rpartition("/")
        name = "response" if api == "/responses" else "chat.completion"
        fields = {"id": request_id, "object": f"{name}.deleted", "deleted": True}
        return httpx2.Response(HTTPStatus.OK, json=fields, request=self._original)

    def check_response(self, response: httpx2.Response) -> float | None:
        """Return the seconds until the next try, or None if the complete `response` is final."""
        if self._is_probing:
            if not response.is_server_error:
                self._reset_backoff()
                self._probe_count += 1
                self._router_offset += self._probe_count % _MAX_PROBES_PER_ROUTER == 0
            elif self._is_first_probe:
                self._select_next_router()
            self._is_probing, self._is_first_probe, self._has_probed = False, False, True
            return 0.0
        if not response.is_error:
            return None
        error, is_resuming = _get_error(response), self._reconnections is not None
        if is_resuming and self._follow_next_attempt(error):
            return 0.0
        if self._is_creation and _RETRY_COUNT_HEADER not in self._headers:
            response.headers["x-should-retry"] = "false"  # The SDK's retry would get a new key.
        # An error without `is_transient` comes from a load balancer in front of the routers.
        status = response.status_code
        if not error.get("is_transient", response.is_server_error or status in _PROXY_STATUSES):
            return None
        if status == HTTPStatus.CONFLICT:
            return None  # The caller's own `wait` has ended.
        delay_s = self._record_failure(has_timed_out=False)
        if status == HTTPStatus.TOO_MANY_REQUESTS and not (is_resuming or self._has_probed):
            return None  # The SDK's `max_retries` applies.
        if delay_s is None:
            response.headers["x-should-retry"] = "false"
            return None
        retry_after_ms = response.headers.get("retry-after-ms")
        return float(retry_after_ms) / 1000 if retry_after_ms else delay_s

    def check_exception(self, error: Exception) -> float:
        """Return the seconds until the next try, or raise an error that the SDK does not retry."""
        has_timed_out = isinstance(error, httpx2.TimeoutException)
        is_silent = isinstance(error, httpx2.ReadTimeout)
        needs_probe = is_silent and self._is_creation and not self._is_streaming
        self._is_first_probe = needs_probe and not self._is_probing
        self._is_probing |= needs_probe
        is_callers_timeout = is_silent and self._is_callers_read_timeout
        delay_s = self._record_failure(
            has_timed_out=has_timed_out,
            keeps_router=self._is_first_probe and not is_callers_timeout,
        )
        if delay_s is not None and not is_callers_timeout and not self.is_closed:
            return delay_s
        if has_timed_out:
            raise openai.APITimeoutError(self._original) from error
        raise openai.APIConnectionError(request=self._original) from error

    def split_frames(self, data: bytes) -> list[bytes]:
        """Return the frames that `data` completes. A broken connection's last one is dropped."""
        *frames, self._partial_frame = (self._partial_frame + data).split(b"\n\n")
        return frames

    def filter_frame(self, frame: bytes) -> bytes:
        """Return what the caller gets for `frame`, or raise `StreamInterruptedError`."""
        data = frame.partition(b"data: ")[2]
        fields = _decode_object(data)
        if frame.startswith(b":") and time.monotonic() - self._sent_at > _ESTABLISHED_S:
            self._reset_backoff()  # A keep-alive. The silence that may follow is no progress.
        if error := fields.get("error"):
            if self._follow_next_attempt(error):
                raise StreamInterruptedError(0.0)
            if error.get("is_transient") and (delay_s := self._record_failure(has_timed_out=False)):
                raise StreamInterruptedError(delay_s)
        elif position := fields.get("hearthline"):
            if position["sequence"] < 0 and self._has_output:
                return b""  # A resumption before chunk 0 repeats the chunk that has only the role.
            self._position.update(attempt=position["attempt"], starting_after=position["sequence"])
            self._has_output = True
            choices = fields.get("choices", ())
            self._has_finish_reason |= any(choice.get("finish_reason") for choice in choices)
            self._expects_usage &= "usage" not in fields
            self._reset_backoff()
        elif "sequence_number" in fields:
            self._position.update(starting_after=fields["sequence_number"])
        self.is_finished |= bool(error) or data == b"[DONE]" or frame == _END_COMMENT
        self.is_finished |= fields.get("type") in _LAST_EVENT_TYPES
        return frame + b"\n\n"

    def check_end(self) -> None:
        """Raise an error if the stream has ended before its last event.

        A proxy can turn a broken stream into a clean end, which the SDK accepts silently.
        """
        if not (self.is_finished or (self._has_finish_reason and not self._expects_usage)):
            raise httpx2.RemoteProtocolError("The stream ended before its last event.")

    def _follow_next_attempt(self, error: dict[str, Any]) -> bool:
        """Continue with the next attempt and return True, if the caller holds no output yet."""
        if error.get("code") != "attempt_abandoned" or self._has_output or not self._is_creation:
            return False
        self._position = {"starting_after": -1, **self._position, "attempt": error["next_attempt"]}
        return True

    def _get_silence_timeout_s(self) -> float:
        if self._is_first_probe:
            return _FIRST_PROBE_TIMEOUT_S
        if self._is_streaming or self._is_creation:
            return _STREAM_TIMEOUT_S
        try:
            return _STREAM_TIMEOUT_S + max(_DEFAULT_WAIT_S, float(self._query.get("wait", 0)))
        except ValueError:
            return _STREAM_TIMEOUT_S  # The router refuses it at once.

    def _get_callers_timeout_s(self) -> float:
        """Return the timeout that the caller has set.

        Without a stream, a timeout below the SDK's default covers all tries together.
        """
        timeout_s: float = self._original.extensions.get("timeout", {}).get("read") or math.inf
        if self._is_streaming:
            return timeout_s
        if timeout_s >= _BLOCKING_TIMEOUT_S:
            return math.inf
        return max(FIRST_RETRY_DELAY_S, self._started_at + timeout_s - self._sent_at)

    def _reset_backoff(self) -> None:
        self._timeout_at, self._delay_s = math.inf, FIRST_RETRY_DELAY_S

    def _select_next_router(self) -> None:
        if self._router_offset:
            self._router_offset += 1
        else:
            self._routers.select_successor(self._base_url)

    def _record_failure(self, *, has_timed_out: bool, keeps_router: bool = False) -> float | None:
        """Select the next router. Return the backoff, or None after the recovery timeout."""
        now, routers, self._has_failed = time.monotonic(), self._routers, True
        if now - self._sent_at > _ESTABLISHED_S and not has_timed_out:
            self._reset_backoff()
        self._timeout_at = min(self._timeout_at, now + routers.recovery_timeout_s)
        if not keeps_router or now >= self._timeout_at:
            self._select_next_router()
        self._delay_s = min(2 * self._delay_s, MAX_RETRY_DELAY_S)
        return random.uniform(0.1, 1) * self._delay_s if now < self._timeout_at else None


def render_error_frame(response: httpx2.Response) -> bytes:
    """Return the refusal of a resumption as the event on which the SDK raises."""
    message = f"The stream could not be resumed: HTTP status {response.status_code}."
    fields = {"type": "error", "error": _get_error(response) or {"message": message}}
    return b"event: error\ndata: %b\n\n" % json.dumps(fields).encode()


def select_idempotency_key(request: httpx2.Request) -> str:
    """Return a new key, or that of the call which the SDK is retrying."""
    digest = hashlib.sha256(str(request.url).encode() + request.content).digest()
    latest_digest, key = _latest_creation.get((b"", ""))
    if request.headers.get(_RETRY_COUNT_HEADER, "0") == "0" or digest != latest_digest:
        key = str(uuid.uuid4())
        _latest_creation.set((digest, key))
    return key


def _decode_object(data: bytes) -> dict[str, Any]:
    try:
        value = json.loads(data)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}


def _get_error(response: httpx2.Response) -> dict[str, Any]:
    error = _decode_object(response.content).get("error")
    return error if isinstance(error, dict) else {}


def _remove_body_headers(headers: httpx2.Headers) -> httpx2.Headers:
    return httpx2.Headers([item for item in headers.multi_items() if item[0] not in _BODY_HEADERS])
