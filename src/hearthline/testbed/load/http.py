"""The retrying client's transport over HTTP/1.1.

Responses are parsed in the socket's callback, with no task switch for each chunk.
"""

import asyncio
import functools
import ssl
from collections import defaultdict
from http import HTTPStatus
from typing import cast
from urllib.parse import quote, urlsplit

import httptools
import msgspec

from hearthline.protocol.pki.credentials import ROUTER_HOSTNAME
from hearthline.testbed.load.transport import CallRecorder, UnreachableError
from hearthline.testbed.workload.bodies import Request, build_background_body, build_body

_PATH = "/v1/chat/completions"
_CONNECT_TIMEOUT_S = 1.5
_MAX_IDLE_S = 10.0
_MAX_BUFFER_BYTES = 16 << 20
_KEY_EXCHANGE_GROUP = "prime256v1"
"""The clients' key exchange.

It costs about as much as X25519, which stock clients offer. A host that prefers P-384 would make
each handshake five times as expensive, for the balancer too. See journal/peak-faults.md.
"""


class Target(msgspec.Struct, frozen=True):
    """The cluster under load."""

    model: str
    api_keys: dict[str, str]
    """The API keys by the trace's tenant name."""
    routers: dict[str, dict[str, str]]
    """The URL of each router or load balancer, by metro and ID."""
    has_request_ids: bool = True
    authority_pem: str = ""
    """Signs the certificate of each `https` URL, which is issued to `ROUTER_HOSTNAME`."""


class _Content(msgspec.Struct, gc=False):
    content: str | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Content | None = None
    message: _Content | None = None
    finish_reason: str | None = None


class _Position(msgspec.Struct, gc=False):
    attempt: int
    sequence: int | None = None


class _Error(msgspec.Struct, gc=False):
    code: str | int | None = None
    next_attempt: int | None = None


class _Payload(msgspec.Struct, gc=False):
    """A chunk, a completion or an error."""

    id: str | None = None
    choices: tuple[_Choice, ...] = ()
    hearthline: _Position | None = None
    error: _Error | None = None


_decode_payload = msgspec.json.Decoder(_Payload).decode


class _Response:
    """The callbacks of `httptools` for one response."""

    def __init__(self, recorder: CallRecorder, has_request_ids: bool) -> None:
        self.parser = httptools.HttpResponseParser(self)
        self.is_complete = False
        self.is_keep_alive = False
        self._recorder = recorder
        self._has_request_ids = has_request_ids
        self._headers: dict[bytes, bytes] = {}
        self._status = 0
        self._is_stream = False
        self._is_finished = False
        self._has_error = False
        self._buffer = b""

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        self._status = self.parser.get_status_code()
        content_type = self._headers.get(b"content-type", b"")
        self._is_stream = self._status == HTTPStatus.OK and b"event-stream" in content_type
        request_id = self._headers.get(b"x-request-id") if self._has_request_ids else None
        deadline_ms = self._headers.get(b"hearthline-deadline-ms")
        self._recorder.record_headers(
            self._status,
            request_id.decode() if request_id else None,
            int(deadline_ms) if deadline_ms else None,
        )

    def on_body(self, data: bytes) -> None:
        self._buffer += data
        if self._is_stream:
            *lines, self._buffer = self._buffer.split(b"\n")
            self._record_payloads([line[5:] for line in lines if line.startswith(b"data:")])
        if len(self._buffer) > _MAX_BUFFER_BYTES:
            raise ValueError(f"a body or an SSE line has more than {_MAX_BUFFER_BYTES} bytes")

    def on_message_complete(self) -> None:
        self.is_complete = True
        self.is_keep_alive = self.parser.should_keep_alive()
        if self._status != HTTPStatus.OK:
            if retry_after_ms := self._headers.get(b"retry-after-ms"):
                self._recorder.record_retry_after(int(retry_after_ms))
            try:
                error = _decode_payload(self._buffer).error
            except msgspec.DecodeError:
                error = None  # A proxy's own error page.
            self._record_error(error or _Error())
            return
        if not self._is_stream:
            self._record_payloads([self._buffer])
        if self._is_finished and not self._has_error:
            self._recorder.record_completion()

    def _record_payloads(self, documents: list[bytes]) -> None:
        recorder = self._recorder
        text = ""
        for document in documents:
            try:
                payload = _decode_payload(document)
            except msgspec.DecodeError:
                # A stream that is resumed after its last event has only the terminator.
                if document.strip() == b"[DONE]":
                    self._is_finished = True
                else:
                    text += "<invalid-json> "
                continue
            if payload.error:
                self._record_error(payload.error)
            if payload.id and self._has_request_ids:
                recorder.record_id(payload.id)
            if (position := payload.hearthline) and position.sequence is not None:
                recorder.record_events(position.attempt, position.sequence, 1)
            for choice in payload.choices:
                if (part := choice.delta or choice.message) and part.content:
                    text += part.content
                if choice.finish_reason:
                    self._is_finished = True
        recorder.record_text(text)

    def _record_error(self, error: _Error) -> None:
        self._has_error = True
        self._recorder.record_error(
            error.code if isinstance(error.code, str) else f"http_{self._status}",
            error.next_attempt,
            is_retry_forbidden=not self._is_stream
            and self._headers.get(b"x-should-retry") == b"false",
        )


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self.idle_since = 0.0
        self._exchange: tuple[_Response, asyncio.Future[None]] | None = None

    async def send_request(self, message: bytes, response: _Response) -> None:
        if self.transport.is_closing():
            raise UnreachableError("the router closed the connection")
        finished = asyncio.get_running_loop().create_future()
        self._exchange = response, finished
        self.transport.write(message)
        await finished
        if not response.is_complete:
            raise ConnectionError("the response was cut or is not HTTP")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self._exchange is None:
            self.transport.abort()
            return
        response, _ = self._exchange
        try:
            response.parser.feed_data(data)
        except httptools.HttpParserError:
            self.transport.abort()
        if response.is_complete:
            self._finish_exchange()

    def connection_lost(self, exc: Exception | None) -> None:
        self._finish_exchange()

    def _finish_exchange(self) -> None:
        if self._exchange and not self._exchange[1].done():
            self._exchange[1].set_result(None)
        self._exchange = None


class HttpTransport:
    """Makes the client's calls over HTTP/1.1, and reuses idle connections, as the SDKs do."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._urls = {
            router_id: urlsplit(url)
            for routers in target.routers.values()
            for router_id, url in routers.items()
        }
        self._idle: defaultdict[str, list[_Connection]] = defaultdict(list)

    async def submit(
        self, router_id: str, request: Request, label: str, recorder: CallRecorder
    ) -> None:
        if request.is_background and self._target.has_request_ids:
            path, body = "/v1/responses", build_background_body(request, self._target.model, label)
        else:
            path, body = _PATH, build_body(request, self._target.model, label)
        options = {
            "Idempotency-Key": request.idempotency_key,
            "Hearthline-Deadline-Ms": request.deadline_ms,
            "X-Stainless-Retry-Count": request.retry_count,
        }
        headers = "".join(f"{name}: {value}\r\n" for name, value in options.items() if value)
        await self._send(router_id, request.row.tenant, f"POST {path}", body, recorder, headers)

    async def resume(
        self,
        router_id: str,
        tenant: str,
        request_id: str,
        attempt: int | None,
        next_sequence: int,
        recorder: CallRecorder,
    ) -> None:
        line = f"GET {_PATH}/{quote(request_id)}?stream=true"
        if attempt is not None:
            line += f"&attempt={attempt}"
        if next_sequence:
            line += f"&starting_after={next_sequence - 1}"
        await self._send(router_id, tenant, line, b"", recorder)

    async def fetch(
        self, router_id: str, tenant: str, request_id: str, wait_s: float, recorder: CallRecorder
    ) -> None:
        line = f"GET {_PATH}/{quote(request_id)}?wait={wait_s:g}"
        await self._send(router_id, tenant, line, b"", recorder)

    def close(self) -> None:
        for connections in self._idle.values():
            for connection in connections:
                connection.transport.close()
        self._idle.clear()

    async def _send(
        self,
        router_id: str,
        tenant: str,
        request_line: str,
        body: bytes,
        recorder: CallRecorder,
        headers: str = "",
    ) -> None:
        head = (
            f"{request_line} HTTP/1.1\r\n"
            f"Host: {self._urls[router_id].netloc}\r\n"
            f"Authorization: Bearer {self._target.api_keys[tenant]}\r\n"
            f"{headers}Content-Type: application/json\r\n"
            f"Content-Length: {len(body)}\r\n\r\n"
        )
        connection = await self._acquire_connection(router_id)
        response = _Response(recorder, self._target.has_request_ids)
        try:
            await connection.send_request(head.encode() + body, response)
        finally:
            del response.parser  # Breaks a reference cycle.
            if response.is_keep_alive:
                connection.idle_since = asyncio.get_running_loop().time()
                self._idle[router_id].append(connection)
            else:
                connection.transport.abort()

    @functools.cached_property
    def _ssl_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cadata=self._target.authority_pem)
        context.set_ecdh_curve(_KEY_EXCHANGE_GROUP)
        return context

    async def _acquire_connection(self, router_id: str) -> _Connection:
        loop = asyncio.get_running_loop()
        idle = self._idle[router_id]
        while idle:
            connection = idle.pop()
            is_stale = loop.time() - connection.idle_since > _MAX_IDLE_S
            if not (is_stale or connection.transport.is_closing()):
                return connection
            connection.transport.close()
        url = self._urls[router_id]
        context = self._ssl_context if url.scheme == "https" else None
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                _, connection = await loop.create_connection(
                    _Connection,
                    url.hostname or "",
                    url.port or 80,
                    ssl=context,
                    server_hostname=ROUTER_HOSTNAME if context else None,
                )
        except OSError as error:
            raise UnreachableError(str(error)) from error
        return connection
