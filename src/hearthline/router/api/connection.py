"""The HTTP/1 framing of a client's connection.

A call goes to a handler once the gate has admitted it and its body has arrived. Until then the
connection has no task, and holds at most `MAX_HEAD_BYTES` besides a body that the tenant's account
pays for. Only a large upload has its handler earlier. Calls on one connection run one at a time.
"""

import asyncio
import math
import ssl
from collections.abc import Awaitable, Callable, Coroutine

import httptools
import msgspec

from hearthline.journal.records import Outcome, Prompt
from hearthline.protocol.errors import Failure
from hearthline.registry.key_proofs import KeyProof
from hearthline.router.api.calls import BODIES_OVER_BUDGET, Call
from hearthline.router.api.channel import Channel
from hearthline.router.api.connection_limit import ConnectionLimit
from hearthline.router.api.errors import BODY_TIMED_OUT, INVALID_FRAMING
from hearthline.router.api.gate import ANONYMOUS, MAX_DISCARDED_BYTES, QUERY_TIMED_OUT, Gate
from hearthline.router.api.inputs import BODY_TOO_LARGE, MAX_BODY_BYTES
from hearthline.router.api.messages import ChunkedDecoder, RequestHead, validate_head
from hearthline.router.api.metering import MeteredCoroutine
from hearthline.router.api.response import ResponseWriter
from hearthline.router.api.standby import StandbyClient
from hearthline.router.api.stream_results import StreamProgress
from hearthline.router.api.upload import MAX_READ_BYTES, Upload
from hearthline.router.requests.interfaces import RequestHandle

MAX_HEAD_BYTES = 16 << 10
"""The limit on a call's head and on pipelined input.

With more pipelined input, the connection closes after the current call.
"""
INPUT_TIMEOUT_S = 30.0
"""The timeout of a new connection's handshake and headers, of a body, and of a queued query."""
KEEP_ALIVE_TIMEOUT_S = 650.0
"""The idle timeout. It exceeds the 600 s for which cloud load balancers reuse a connection."""

_DRAIN_IDLE_S = 6.0
"""The idle timeout in a drain. It exceeds the 4 to 5 s for which the SDKs reuse a connection."""
_HAPROXY_VIA = b"1.1 hearthline-haproxy"
_MAX_CHUNKED_BYTES = 2 * MAX_BODY_BYTES
_TOO_MANY_CONNECTIONS = Failure(
    429, "fleet_busy", "This tenant's open calls hold all of its share of the router's connections."
)
_INVALID_HTTP = (
    b"HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n"
    b"The request is not valid HTTP/1, or its headers exceed %d bytes.\n" % MAX_HEAD_BYTES
)


class Request(msgspec.Struct):
    """An admitted call, as its handler sees it."""

    connection: "ClientConnection"
    call: Call
    writer: ResponseWriter
    path_parameter: str = ""
    query: bytes = b""
    handle_acceptance: Callable[[RequestHandle], Awaitable[None]] | None = None
    """A callback that the parser sets. It runs before the acknowledgement, also of a repeat."""
    handle: RequestHandle | None = None
    """The handle of the request that this call has created, once that is accepted."""
    ending: Outcome | Failure | None = None
    """The outcome that the call reports, or the error that has ended its stream."""
    key: KeyProof | None = None
    """The result of `prove_key`, once that has been called."""
    truncated_prompt: tuple[Prompt, int] | None = None
    """A truncated prompt with media, without its body, and the pixels of its smallest image."""
    progress: StreamProgress = msgspec.field(default_factory=StreamProgress)


class ClientConnection(Channel):
    """Parses one connection's HTTP/1 calls, and starts a handler for each that the gate admits."""

    __slots__ = (
        "_buffer",
        "_chunked_decoder",
        "_gate",
        "_has_served",
        "_is_anonymous",
        "_is_keep_alive",
        "_last_call",
        "_limit",
        "_remaining_bytes",
        "_serve_request",
        "call",
        "is_reused",
        "source",
        "task",
        "timeout_at",
        "upload",
    )

    def __init__(
        self,
        gate: Gate,
        limit: ConnectionLimit,
        serve_request: Callable[[Request], Coroutine[None, None, None]],
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        super().__init__(ssl_context, gate.runtime.batcher)
        self.call: Call | None = None
        """The current call, from its headers until its reply has been written."""
        self.task: asyncio.Task[None] | None = None
        """The handler of `call`."""
        self.upload: Upload | None = None
        """The body of `call`, if that `is_upload`."""
        self.is_reused = self._has_served = False
        self.source = ""
        self.timeout_at = gate.get_time() + INPUT_TIMEOUT_S
        self._gate = gate
        self._limit = limit
        self._serve_request = serve_request
        self._last_call: tuple[str, int, bool] | None = None
        """Its tenant, its reply's offset, and whether it came through the generated HAProxy."""
        self._buffer = b""
        self._remaining_bytes = 0
        """The unread bytes of the latest body.

        They are discarded unless its call waits for them.
        """
        self._chunked_decoder: ChunkedDecoder | None = None
        self._is_keep_alive = self._is_anonymous = True

    @property
    def is_serving(self) -> bool:
        return self.task is not None

    @property
    def standby(self) -> StandbyClient | None:
        return self._gate.standby

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.source = (transport.get_extra_info("peername") or ("",))[0]
        self._limit.add_connection(self)
        super().connection_made(transport)

    def handle_input(self, data: bytes) -> None:
        is_new_input = not self._buffer
        data, self._buffer, offset = self._buffer + data, b"", 0
        while offset < len(data) and not self.is_closing:
            if self._remaining_bytes:
                offset = self._read_body(data, offset)
            elif self.call or not self._is_keep_alive:
                self._is_keep_alive &= len(data) - offset <= MAX_HEAD_BYTES
                self._buffer = data[offset:] if self._is_keep_alive else b""
                return
            elif (end := data.find(b"\r\n\r\n", offset, offset + MAX_HEAD_BYTES) + 4) >= 4:
                try:
                    head = RequestHead(data[offset:end])
                except (httptools.HttpParserError, ValueError):
                    self._reject_input()
                    return
                self._begin_call(head)
                offset = end
            else:
                self._buffer_partial_head(data[offset:], is_new=is_new_input or offset > 0)
                return

    def handle_input_end(self) -> None:
        """Cancel the call of a client that has left.

        A stream first registers what it has written.
        """
        self._is_keep_alive = False
        if self.task:
            self.task.add_done_callback(lambda _: self._close_after_replies())
            self.task.cancel()
        else:
            self._close_after_replies()

    def hold_backlog(self, byte_count: int) -> bool:
        return not self.call or self.call.hold_backlog(byte_count)

    def handle_all_acknowledged(self) -> None:
        if not self.call or self.call.reply:
            self._limit.mark_idle(self, is_anonymous=self._is_anonymous)

    def handle_end(self) -> None:
        if self.task:
            self.task.cancel()
        self._release_call()
        self._limit.remove_connection(self)
        if self._gate.standby:
            self._gate.standby.release_channel(self)

    def is_reset_by_client(self, acknowledged_bytes: int) -> bool:
        """HAProxy closes each of its connections with a reset, and has no NAT before the router."""
        if not self._last_call or self._is_anonymous:
            return False
        tenant, reply_offset, is_proxied = self._last_call
        # Users stop many streams, which leaves only a few tokens unacknowledged.
        if not is_proxied and (self.has_unacknowledged_reply or acknowledged_bytes <= reply_offset):
            self._gate.resets.record_reset(tenant, self._gate.get_time())
        return is_proxied or (self.is_path_checked and self.was_path_working)

    def handle_timeout(self) -> None:
        if not self.call or self.call.reply:
            self.abort()
        elif self._remaining_bytes:
            self._is_keep_alive, self._remaining_bytes, self._chunked_decoder = False, 0, None
            self._refuse_call(self.call, BODY_TIMED_OUT)
        else:
            self._refuse_call(self.call, QUERY_TIMED_OUT)

    def close_if_idle(self, now: float) -> bool:
        """Close an idle connection. Return whether a call is in progress, or may still follow."""
        if self.call or self.has_unacknowledged_reply:
            return True
        if not (self.is_reused and self._is_keep_alive and self._has_served):
            return False
        if self._buffer or now < self.timeout_at - KEEP_ALIVE_TIMEOUT_S + _DRAIN_IDLE_S:
            return True
        self.close()
        return False

    def finish_call(self, request: Request) -> None:
        """Release the call, and read the next. The handler calls this after its whole response."""
        if self.call is request.call:
            self._is_keep_alive &= request.writer.is_keep_alive
            self._release_call()
            self._update_idleness()
            self._await_next_call()

    def _buffer_partial_head(self, data: bytes, *, is_new: bool) -> None:
        if len(data) >= MAX_HEAD_BYTES:
            self._reject_input()
            return
        self._buffer = data
        if is_new:
            self.timeout_at = min(self.timeout_at, self._gate.get_time() + INPUT_TIMEOUT_S)
            try:
                validate_head(data)
            except httptools.HttpParserError:
                self._reject_input()

    def _reject_input(self) -> None:
        self.write(_INVALID_HTTP)
        self._close_after_replies()

    def _begin_call(self, head: RequestHead) -> None:
        """Check `head`, and refuse the call, admit it, or wait for its body."""
        call = self.call = self._gate.check_head(head)
        self._is_anonymous = call.tenant == ANONYMOUS
        self.timeout_at = (now := self._gate.get_time()) + INPUT_TIMEOUT_S
        is_proxied = head.headers.get(b"via") == _HAPROXY_VIA
        self._last_call = call.tenant, self.written_bytes, is_proxied
        self.is_path_checked = not is_proxied and self._gate.resets.has_recent_reset(
            call.tenant, now
        )
        self._is_keep_alive = head.is_keep_alive
        self._remaining_bytes = _MAX_CHUNKED_BYTES if head.body_bytes is None else head.body_bytes
        if head.body_bytes is None:
            self._chunked_decoder = ChunkedDecoder(call.body)
        if call.reply or not self._limit.mark_working(self, call.tenant):
            self._refuse_call(call, call.reply or _TOO_MANY_CONNECTIONS)
        elif not self._remaining_bytes:
            self._gate.admit_call(call, self._start_handler)
        else:
            if b"expect" in head.headers and head.version != "1.0":
                self.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            if call.is_upload:
                self.upload = Upload(self, is_chunked=head.body_bytes is None)
                self._remaining_bytes = head.body_bytes or MAX_READ_BYTES
                self._chunked_decoder = None
                self._start_handler(call, None)

    def _read_body(self, data: bytes, offset: int) -> int:
        """Consume the body's part of `data`, and return the offset that follows it."""
        end = min(len(data), offset + self._remaining_bytes)
        self._remaining_bytes -= end - offset
        call = self.call
        if not call:
            self._await_next_call()
        elif self.upload:
            self.upload.feed_data(data[offset:end], is_last=not self._remaining_bytes)
            if self.upload.is_complete:
                self._remaining_bytes = 0
        elif self._chunked_decoder:
            self._read_chunks(call, self._chunked_decoder, data[offset:end])
        elif not call.reply:
            call.body += memoryview(data)[offset:end]
            if call.body_timeout_at:
                self.timeout_at = min(call.body_timeout_at, self._gate.get_time() + INPUT_TIMEOUT_S)
            if not self._remaining_bytes:
                self._gate.admit_call(call, self._start_handler)
        return end

    def _read_chunks(self, call: Call, decoder: ChunkedDecoder, data: bytes) -> None:
        started_cpu_s = call.get_cpu_time()
        try:
            is_complete = decoder.feed_data(data)
        except httptools.HttpParserError:
            self._refuse_call(call, INVALID_FRAMING)
            return
        finally:
            call.account.bodies.charge_time(
                call.get_cpu_time() - started_cpu_s, self._gate.get_time()
            )
        if len(call.body) > MAX_BODY_BYTES or not self._remaining_bytes:
            self._refuse_call(call, BODY_TOO_LARGE)
        elif call.is_over_body_budget:
            self._refuse_call(call, BODIES_OVER_BUDGET)
        elif failure := call.hold_bytes(len(data)):
            self._refuse_call(call, failure)
        elif is_complete:
            self._is_keep_alive &= not decoder.has_consumed_next_request
            self._remaining_bytes, self._chunked_decoder = 0, None
            self._gate.admit_call(call, self._start_handler)

    def _start_handler(self, call: Call, refusal: Failure | None) -> None:
        if refusal := refusal or self._gate.check_key(call):
            self._refuse_call(call, refusal)
            return
        self._has_served, self.timeout_at = True, math.inf
        request = Request(self, call, ResponseWriter(self, self._gate, call))
        handler = MeteredCoroutine(self._serve_request(request), call)
        self.task = asyncio.get_running_loop().create_task(handler)

    def _refuse_call(self, call: Call, reply: Failure | str) -> None:
        call.reply = reply
        if self._remaining_bytes and (
            self._chunked_decoder or reply is BODY_TOO_LARGE or b"expect" in call.head.headers
        ):
            self._is_keep_alive, self._chunked_decoder = False, None
            self._remaining_bytes = min(
                call.head.body_bytes or MAX_DISCARDED_BYTES, MAX_DISCARDED_BYTES
            )
        self._update_idleness()
        self._gate.schedule_reply(call, self._send_reply)

    def _send_reply(self) -> None:
        call = self.call
        assert call
        self._release_call()
        if self.is_congested:
            self.abort()  # The client does not read its refusals.
            return
        self._is_keep_alive &= not self._gate.service.is_draining
        self.write(self._gate.render_reply(call, is_keep_alive=self._is_keep_alive))
        self._await_next_call()

    def _await_next_call(self) -> None:
        if self._remaining_bytes:
            return
        if not self._is_keep_alive:
            self._close_after_replies()
            return
        self.is_reused, self.timeout_at = True, self._gate.get_time() + KEEP_ALIVE_TIMEOUT_S
        if pipelined := self._buffer:
            self._buffer = b""
            self.handle_input(pipelined)

    def _close_after_replies(self) -> None:
        self._release_call()
        self.timeout_at = self._gate.get_time() + KEEP_ALIVE_TIMEOUT_S
        self.close()

    def _update_idleness(self) -> None:
        if not self.has_unacknowledged_reply:
            self.handle_all_acknowledged()

    def _release_call(self) -> None:
        if self.call:
            self.call.release()
        if upload := self.upload:
            self._is_keep_alive &= upload.is_complete and not upload.has_consumed_next_request
            self.upload, self._remaining_bytes = None, 0
            upload.resume_reading()
        self.call = self.task = None
