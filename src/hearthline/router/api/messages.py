"""HTTP/1 requests as bytes, before they are worth a task and aiohttp's objects."""

import contextlib
from types import SimpleNamespace

import httptools

_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
_FRAMING_HEADERS = frozenset({b"content-length", b"transfer-encoding", b"expect", b"upgrade"})
_MAX_HEADER_COUNT = 100


class RequestHead:
    """The request line and the headers. Invalid HTTP raises `httptools.HttpParserError`."""

    __slots__ = ("body_bytes", "headers", "is_keep_alive", "method", "target", "version")

    def __init__(self, data: bytes) -> None:
        headers: dict[bytes, bytes] = {}
        target = bytearray()
        callbacks = SimpleNamespace(on_url=target.extend, on_header=headers.__setitem__)
        parser = httptools.HttpRequestParser(callbacks)
        try:  # noqa: SIM105 - `suppress` would add three calls to each refusal.
            parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            pass  # An offer of HTTP/2, which the client must be prepared to see ignored.
        if len(headers) > _MAX_HEADER_COUNT:
            raise httptools.HttpParserError(f"more than {_MAX_HEADER_COUNT} headers")
        self.method = parser.get_method()
        self.target = bytes(target)
        self.version = parser.get_http_version()
        self.is_keep_alive = parser.should_keep_alive()
        self.headers = dict(zip(map(bytes.lower, headers), headers.values(), strict=True))
        """By lower-case name."""
        is_chunked = b"transfer-encoding" in self.headers
        self.body_bytes = None if is_chunked else int(self.headers.get(b"content-length", 0))
        """None for a chunked body."""

    def encode_without_body(self) -> bytes:
        lines = [
            b"%b: %b\r\n" % item for item in self.headers.items() if item[0] not in _FRAMING_HEADERS
        ]
        version = self.version.encode()
        return b"%b %b HTTP/%b\r\n%b\r\n" % (self.method, self.target, version, b"".join(lines))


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
