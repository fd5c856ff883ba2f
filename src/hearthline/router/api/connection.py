"""A client's connection. It passes a call to a handler once that is admitted and has its body.

Until then a connection has no task, and holds at most `MAX_HEAD_BYTES` besides a body that its
tenant's account pays for. Calls on one connection run one at a time.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import TypeVar, cast

import httptools
import msgspec

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router.api.errors import BODY_TIMED_OUT
from hearthline.router.api.gate import (
    ANONYMOUS,
    BODIES_OVER_BUDGET,
    BUSY_REPLY_COST_S,
    BYTE_COST_S,
    CALL_COST_S,
    QUERY_TIMED_OUT,
    READS_OVER_BUDGET,
    REFUSAL_COST_S,
    SMALL_BYTES,
    Call,
    Gate,
)
from hearthline.router.api.inputs import BODY_TOO_LARGE, MAX_BODY_BYTES
from hearthline.router.api.messages import ChunkedDecoder, RequestHead, validate_head
from hearthline.router.api.response import ResponseWriter
from hearthline.router.api.socket_wait import has_queued_output
from hearthline.router.failures import FLEET_BUSY

MAX_HEAD_BYTES = 16 << 10
"""Also the limit on pipelined input. Beyond it, the connection closes after the current call."""
INPUT_TIMEOUT_S = 30.0
"""For a new connection's first headers, for a body, and for a query's wait in its queue."""
KEEP_ALIVE_TIMEOUT_S = 650.0
"""Above the 600 s for which cloud load balancers reuse an idle connection."""

_DRAIN_IDLE_S = 6.0
"""Above the 4 to 5 s for which the official SDKs reuse an idle connection."""
_MAX_REFUSAL_DELAY_S = 0.75
"""Below the 800 ms within which a refusal is due."""
_QUERY_SLOT_TIMEOUT_S = 1.0
"""A query that runs longer is waiting for a failed router, not reading an outcome."""
_MAX_READ_WAIT_S = 0.5
"""Leaves the reads that have begun 300 ms to end before the refusal is due."""
_MAX_FLEX_READ_WAIT_S = 10.0
"""Replaces it for a flex request, whose reads therefore yield to the others."""
_MAX_DISCARDED_BYTES = 64 << 20
"""Most clients read a refusal only after they have sent the whole body."""
_UNTIMED_BODY_BYTES = 16 << 10
_FREE_BODY_COST_S = 0.002
"""Admission accounts for this much of each request's CPU time."""
_MAX_TLS_READ_BYTES = 256 << 10
_KEEP_ALIVE_TLS_BUFFER_FRACTION = 0.5
"""Above it, a connection with enlarged TLS buffers closes after its call."""
_T = TypeVar("_T")
_MAX_CHUNKED_BYTES = 2 * MAX_BODY_BYTES
_INVALID_FRAMING = Failure(400, "invalid_request", "The request body has invalid HTTP framing.")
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


class ClientConnection(asyncio.Protocol):
    __slots__ = (
        "_account",
        "_buffer",
        "_chunked_decoder",
        "_gate",
        "_has_creation_slot",
        "_has_served",
        "_is_closed",
        "_is_keep_alive",
        "_queued_action",
        "_remaining_bytes",
        "_serve_request",
        "_slot_timer",
        "_tls_buffer_bytes",
        "_transport",
        "_writer",
        "call",
        "is_reused",
        "task",
        "timeout_at",
    )

    def __init__(
        self, gate: Gate, serve_request: Callable[[Request], Coroutine[None, None, None]]
    ) -> None:
        self.call: Call | None = None
        """From its headers until its reply has been written."""
        self.task: asyncio.Task[None] | None = None
        """The handler of `call`."""
        self.is_reused = self._has_served = False
        self.timeout_at = math.inf
        self._gate = gate
        self._serve_request = serve_request
        self._writer: ResponseWriter | None = None
        self._buffer = b""
        self._tls_buffer_bytes = 0
        self._remaining_bytes = 0
        """Of the latest body. They are discarded unless its call is waiting for them."""
        self._chunked_decoder: ChunkedDecoder | None = None
        self._is_keep_alive = True
        self._is_closed = self._has_creation_slot = False
        self._queued_action: Callable[[], None] | None = None
        self._slot_timer: asyncio.TimerHandle | None = None

    @property
    def is_serving(self) -> bool:
        return self.task is not None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._gate.accounts.add_connection(self)
        self._account = self._gate.accounts.get_account(ANONYMOUS)
        self._account.connections[self] = None
        self.timeout_at = self._gate.get_time() + INPUT_TIMEOUT_S

    def connection_lost(self, exc: Exception | None) -> None:
        self._release_resources()

    def pause_writing(self) -> None:
        if self._writer:
            self._writer.pause_writing()
        else:
            self.abort()  # The client does not read its refusals.

    def resume_writing(self) -> None:
        if self._writer:
            self._writer.resume_writing()

    def data_received(self, data: bytes) -> None:
        # Small reads of a large body count too: freed bodies become later connections' buffers.
        byte_count = max(len(data), min(self._remaining_bytes, _MAX_TLS_READ_BYTES))
        byte_count = len(data) if self._chunked_decoder else byte_count
        is_over_limit = byte_count > MAX_HEAD_BYTES and self._record_large_read(byte_count)
        self._parse_input(data)
        # An admitted body is within its tenant's share, so only other input loses its connection.
        if is_over_limit and byte_count > MAX_HEAD_BYTES + (
            self.call.held_bytes if self.call else 0
        ):
            self.abort()

    def _record_large_read(self, byte_count: int) -> bool:
        """Return whether the read has enlarged the TLS buffers beyond the router's limit."""
        growth_bytes, accounts = byte_count - self._tls_buffer_bytes, self._gate.accounts
        if growth_bytes <= 0 or self._is_closed or not self._transport.get_extra_info("sslcontext"):
            return False
        self._tls_buffer_bytes = byte_count
        accounts.tls_buffer_bytes += growth_bytes
        return accounts.tls_buffer_fraction > 1

    def _should_free_tls_buffers(self) -> bool:
        return bool(self._tls_buffer_bytes) and (
            self._gate.accounts.tls_buffer_fraction > _KEEP_ALIVE_TLS_BUFFER_FRACTION
        )

    def _parse_input(self, data: bytes) -> None:
        is_new_input = not self._buffer
        data, self._buffer, offset = self._buffer + data, b"", 0
        while offset < len(data) and not self._is_closed:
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

    def abort(self) -> None:
        self._release_resources()
        self._transport.abort()

    def close(self) -> None:
        self._release_resources()
        self._transport.close()

    def close_if_idle(self, now: float) -> bool:
        """Return whether a call is in progress, or may still follow the previous one."""
        if self.call or self._transport.get_write_buffer_size():
            return True
        # A TLS transport does not report the buffer below it, which refills the kernel's.
        if self._transport.get_extra_info("sslcontext") and has_queued_output(self._transport):
            return True
        if not (self.is_reused and self._is_keep_alive and self._has_served):
            return False
        if self._buffer or now < self.timeout_at - KEEP_ALIVE_TIMEOUT_S + _DRAIN_IDLE_S:
            return True
        self._is_keep_alive = False
        self._await_next_call()
        return False

    def handle_timeout(self) -> None:
        if not self.call or self.call.reply:
            self.abort()
        elif self._remaining_bytes:
            self._is_keep_alive, self._remaining_bytes, self._chunked_decoder = False, 0, None
            self._refuse_call(self.call, BODY_TIMED_OUT)
        else:
            self._refuse_call(self.call, QUERY_TIMED_OUT)

    def hold_outcome(self, byte_count: int) -> None:
        """Account for the outcome that a query or a repeat has read, or raise a 429."""
        if not (call := self.call):
            return
        now = self._gate.get_time()
        if not call.is_query:
            call.account.bodies.charge_time(CALL_COST_S + byte_count * BYTE_COST_S, now)
        if byte_count > SMALL_BYTES:
            call.account.queries.charge_time(byte_count * BYTE_COST_S, now)
            self.release_query_slot(is_large=True)
            if failure := call.hold_bytes(byte_count):
                raise RequestError(failure)

    @contextlib.asynccontextmanager
    async def hold_read_slot(self, started_at: float, *, is_flex: bool) -> AsyncIterator[None]:
        """Take one of the tenant's `MAX_CONCURRENT_READS`, for at most `_QUERY_SLOT_TIMEOUT_S`.

        Raise a 429 instead of waiting beyond `_MAX_READ_WAIT_S` after the request's `started_at`.
        """
        slots = self._account.read_slots
        timeout_at = started_at + (_MAX_FLEX_READ_WAIT_S if is_flex else _MAX_READ_WAIT_S)
        try:
            await slots.acquire_slot(timeout_at, self._gate.get_time())
        except TimeoutError:
            raise RequestError(READS_OVER_BUDGET) from None
        with contextlib.ExitStack() as stack:
            stack.callback(slots.release_slot)
            timer = asyncio.get_running_loop().call_later(_QUERY_SLOT_TIMEOUT_S, stack.close)
            stack.callback(timer.cancel)
            yield

    def parse_body(self, parse: Callable[[bytes], _T]) -> _T:
        """Pass the body to `parse`, free it, and charge the CPU time of a large one."""
        if not (call := self.call):
            raise ConnectionResetError("the client's connection was closed")
        self._release_creation_slot()
        body = bytes(call.body)
        call.body.clear()
        if len(body) <= _UNTIMED_BODY_BYTES:
            return parse(body)
        if call.account.bodies.available_at > self._gate.get_time():
            raise RequestError(BODIES_OVER_BUDGET)
        return self.run_parser(lambda: parse(body), len(body) * BYTE_COST_S)

    def run_parser(self, parse: Callable[[], _T], cost_s: float = 0.0) -> _T:
        """Call `parse`, and charge its CPU time and `cost_s` to the budget for bodies."""
        now, started_cpu_s = self._gate.get_time(), time.thread_time()
        try:
            return parse()
        finally:
            cost_s += time.thread_time() - started_cpu_s
            self._account.bodies.charge_time(max(0.0, cost_s - _FREE_BODY_COST_S), now)

    def replace_held_bytes(self, byte_count: int) -> None:
        """Account for a prompt in place of the outcomes that it was built from, or raise a 429."""
        if call := self.call:
            call.release_bytes()
            if failure := call.hold_bytes(byte_count):
                raise RequestError(failure)

    def finish_call(self, status: int) -> None:
        """The handler calls this after it has written its whole response."""
        if not (call := self.call):
            return
        if not call.is_query and 400 <= status <= 429:
            call.account.bodies.charge_time(CALL_COST_S, self._gate.get_time())
        self._is_keep_alive &= bool(self._writer and self._writer.is_keep_alive)
        self._release_call(call)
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
        self._is_keep_alive = False
        self._transport.write(_INVALID_HTTP)
        self._transport.close()

    def _begin_call(self, head: RequestHead) -> None:
        now = self._gate.get_time()
        call = self.call = self._gate.check_head(head, now)
        del self._account.connections[self]
        self._account = call.account
        self._account.connections[self] = None
        self.timeout_at = now + INPUT_TIMEOUT_S
        self._is_keep_alive = head.is_keep_alive
        self._remaining_bytes = _MAX_CHUNKED_BYTES if head.body_bytes is None else head.body_bytes
        if head.body_bytes is None:
            self._chunked_decoder = ChunkedDecoder(call.body)
        if call.reply:
            self._refuse_call(call, call.reply)
        elif not self._remaining_bytes:
            self._admit_call(call)
        elif b"expect" in head.headers and head.version != "1.0":
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def _read_body(self, data: bytes, offset: int) -> int:
        """Consume the body's part of `data`, and return the offset that follows it."""
        end = min(len(data), offset + self._remaining_bytes)
        self._remaining_bytes -= end - offset
        call = self.call
        if not call:
            self._await_next_call()
        elif self._chunked_decoder:
            self._read_chunks(call, self._chunked_decoder, data[offset:end])
        elif not call.reply:
            call.body += memoryview(data)[offset:end]
            if not self._remaining_bytes:
                self._admit_call(call)
        return end

    def _read_chunks(self, call: Call, decoder: ChunkedDecoder, data: bytes) -> None:
        try:
            is_complete = self.run_parser(lambda: decoder.feed_data(data))
        except httptools.HttpParserError:
            self._refuse_call(call, _INVALID_FRAMING)
            return
        if len(call.body) > MAX_BODY_BYTES or not self._remaining_bytes:
            self._refuse_call(call, BODY_TOO_LARGE)
        elif call.account.bodies.available_at > self._gate.get_time():
            self._refuse_call(call, BODIES_OVER_BUDGET)
        elif failure := call.hold_bytes(len(data)):
            self._refuse_call(call, failure)
        elif is_complete:
            self._is_keep_alive &= not decoder.has_consumed_next_request
            self._remaining_bytes, self._chunked_decoder = 0, None
            self._admit_call(call)

    def _admit_call(self, call: Call) -> None:
        now = self._gate.get_time()
        call.is_query |= call.subject in call.account.call_counts  # A repeat of a running call.
        if failure := self._gate.decode_body(call, now):
            self._refuse_call(call, failure)
        elif call.is_query and not call.account.queries.is_available(now):
            self._queued_action = self._start_handler
            call.account.queries.enqueue_action(self._queued_action)
        elif not call.is_query and not call.account.creations.is_available(now):
            self._queued_action = self._check_creation_again
            call.account.creations.enqueue_action(self._queued_action)
        else:
            self._start_handler()

    def _check_creation_again(self) -> None:
        """A whole burst passes the first check, because none of it has been submitted by then."""
        assert self.call
        if failure := self._gate.check_creation(self.call, self._gate.get_time()):
            self._refuse_call(self.call, failure)
        else:
            self._start_handler()

    def _start_handler(self) -> None:
        call, self._queued_action = self.call, None
        assert call
        if failure := call.add_reader():
            self._refuse_call(call, failure)
            return
        self._has_served, self.timeout_at = True, math.inf
        if call.is_query:
            call.account.queries.charge_time(CALL_COST_S, self._gate.get_time())
            call.account.queries.free_slots -= 1
            loop = asyncio.get_running_loop()
            self._slot_timer = loop.call_later(_QUERY_SLOT_TIMEOUT_S, self.release_query_slot)
        else:
            call.account.creations.free_slots -= 1
            self._has_creation_slot = True
        self._writer = ResponseWriter(self._transport, self._gate, call)
        if self._tls_buffer_bytes:
            self._writer.is_keep_alive &= not self._should_free_tls_buffers()
        handler = self._serve_request(Request(self, call, self._writer))
        self.task = asyncio.get_running_loop().create_task(handler)

    def _refuse_call(self, call: Call, reply: Failure | str) -> None:
        """A tenant's refusals beyond its budget are late, which slows a client without backoff."""
        call.reply = reply
        if call.held_bytes or call.body:
            call.release_bytes()
        if self._queued_action:
            self._remove_queued_action(self._queued_action)
        if self._remaining_bytes and (
            self._chunked_decoder or reply is BODY_TOO_LARGE or b"expect" in call.head.headers
        ):
            self._is_keep_alive, self._chunked_decoder = False, None
            self._remaining_bytes = min(
                call.head.body_bytes or _MAX_DISCARDED_BYTES, _MAX_DISCARDED_BYTES
            )
        now = self._gate.get_time()
        if call.account.refusals.is_available(now):
            self._send_reply()
        else:
            self._queued_action = self._send_reply
            call.account.refusals.enqueue_action(self._queued_action, now + _MAX_REFUSAL_DELAY_S)

    def _send_reply(self) -> None:
        call, self.call, self._queued_action = self.call, None, None
        assert call
        read_count = 1 + min(call.head.body_bytes or 0, _MAX_DISCARDED_BYTES) // SMALL_BYTES
        is_busy = isinstance(call.reply, Failure) and call.reply.code == FLEET_BUSY.code
        cost_s = BUSY_REPLY_COST_S if is_busy and read_count == 1 else read_count * REFUSAL_COST_S
        call.account.refusals.charge_time(cost_s, self._gate.get_time())
        self._is_keep_alive &= not (
            self._gate.service.is_draining or self._should_free_tls_buffers()
        )
        self._transport.write(self._gate.render_reply(call, is_keep_alive=self._is_keep_alive))
        self._await_next_call()

    def _await_next_call(self) -> None:
        if self._remaining_bytes:
            return
        if not self._is_keep_alive:
            self.timeout_at = self._gate.get_time() + INPUT_TIMEOUT_S
            self._transport.close()
            return
        self.is_reused, self.timeout_at = True, self._gate.get_time() + KEEP_ALIVE_TIMEOUT_S
        if pipelined := self._buffer:
            self._buffer = b""
            self._parse_input(pipelined)

    def release_query_slot(self, is_large: bool = False) -> None:
        """Let the tenant's next query start, because this one has finished its first read."""
        if self._slot_timer:
            self._slot_timer.cancel()
            self._slot_timer = None
            self._account.release_query_slot(is_large=is_large)

    def _release_creation_slot(self) -> None:
        if self._has_creation_slot:
            self._has_creation_slot = False
            self._account.creations.free_slots += 1
            self._account.creations.schedule_actions()

    def _remove_queued_action(self, action: Callable[[], None]) -> None:
        account, self._queued_action = self._account, None
        for budget in (account.queries, account.creations, account.refusals):
            budget.remove_action(action)

    def _release_call(self, call: Call) -> None:
        call.release_bytes()
        if self.task:
            call.remove_reader()
            self.release_query_slot()
            self._release_creation_slot()
        self.call = self.task = self._writer = None

    def _release_resources(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        if self._queued_action:
            self._remove_queued_action(self._queued_action)
        if self.task:
            self.task.cancel()
        if self.call:
            self._release_call(self.call)
        del self._account.connections[self]
        del self._gate.accounts.connections[self]
        self._gate.accounts.tls_buffer_bytes -= self._tls_buffer_bytes
