"""HTTP/1 requests as bytes, before they are worth a task."""

import contextlib
import re
from types import SimpleNamespace
from urllib.parse import unquote

import httptools

_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
_MAX_HEADER_COUNT = 100
_find_used_headers = re.compile(
    rb"\r\n(?i:(authorization|content-length|content-encoding|transfer-encoding|expect|origin"
    rb"|content-type"
    rb"|connection|idempotency-key|hearthline-deadline-ms|x-stainless-retry-count"
    rb"|x-stainless-helper-method|access-control-request-headers|traceparent|tracestate|via"
    rb"|x-client-request-id|x-hearthline-standby)):[ \t]*+([^\r]*+)"
).findall
"""Finds the headers in a head that httptools has accepted.

Its callback for every header costs twice as much.
"""


def validate_head(data: bytes) -> httptools.HttpRequestParser:
    """Parse a head or its beginning. Invalid HTTP raises `httptools.HttpParserError`."""
    parser = httptools.HttpRequestParser(None)
    try:  # noqa: SIM105 - `suppress` would add three calls to each refusal.
        parser.feed_data(data)
    except httptools.HttpParserUpgrade:
        pass  # An offer of HTTP/2, which the client must be prepared to see ignored.
    if data.count(b"\n") > _MAX_HEADER_COUNT + 2:
        raise httptools.HttpParserError(f"more than {_MAX_HEADER_COUNT} headers")
    return parser


def parse_target(target: bytes) -> tuple[str, bytes]:
    """Return the decoded path and the query. The path is empty if `target` is not a valid URL."""
    target, _, query = target.partition(b"#")[0].partition(b"?")  # The parser is slow for a query.
    try:
        url = httptools.parse_url(target)
    except httptools.HttpParserInvalidURLError:
        return "", b""
    return unquote((url.path or b"/").decode("latin-1")), query


class RequestHead:
    """The request line and the headers that the API uses. Raises as `validate_head` does."""

    __slots__ = (
        "body_bytes",
        "headers",
        "is_keep_alive",
        "is_retry",
        "method",
        "target",
        "version",
    )

    def __init__(self, data: bytes) -> None:
        parser = validate_head(data)
        self.method, self.target, _ = data.split(None, 2)
        self.version = parser.get_http_version()
        headers: dict[bytes, bytes] = {}
        for name, value in _find_used_headers(data):
            headers[name.lower()] = value
        self.headers = headers
        """The headers by lower-case name."""
        # The parser has forgotten the `Connection` header of a request without a body.
        should_close = b"close" in headers.get(b"connection", b"").lower()
        self.is_keep_alive = parser.should_keep_alive() and not should_close
        is_chunked = b"transfer-encoding" in headers
        self.body_bytes = None if is_chunked else int(headers.get(b"content-length", 0))
        """None for a chunked body."""
        self.is_retry = headers.get(b"x-stainless-retry-count", b"0") != b"0"


class ChunkedDecoder:
    """Appends a chunked body to `body`. Invalid framing raises `httptools.HttpParserError`."""

    def __init__(self, body: bytearray) -> None:
        self._body = body
        boundaries: list[int] = []
        self._boundaries = boundaries
        """The size of `body` at each start and end of a message."""

        def record_boundary() -> None:
            boundaries.append(len(body))

        self._parser = httptools.HttpRequestParser(
            SimpleNamespace(
                on_body=body.extend,
                on_message_begin=record_boundary,
                on_message_complete=record_boundary,
            )
        )
        self._parser.feed_data(_CHUNKED_HEAD)

    @property
    def has_consumed_next_request(self) -> bool:
        return len(self._boundaries) > 2

    def feed_data(self, data: bytes) -> bool:
        """Return whether the body is complete."""
        with contextlib.suppress(httptools.HttpParserUpgrade):
            self._parser.feed_data(data)
        if len(self._boundaries) < 2:
            return False
        del self._body[self._boundaries[1] :]
        return True
