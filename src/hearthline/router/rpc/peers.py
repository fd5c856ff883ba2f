"""Links between routers, and the calls on them. `methods.py` has the types of a call."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeVar

import msgspec

from hearthline.protocol.errors import ProtocolError, RequestError
from hearthline.protocol.grants import compress_payload, decompress_payload
from hearthline.protocol.link import Link, Message, Network
from hearthline.protocol.messages import Counters
from hearthline.protocol.peer_messages import (
    Abort,
    Call,
    ItemReceipt,
    PeerPing,
    PeerPong,
    Reply,
    StreamItem,
)
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.rpc.batching import WriteBatcher
from hearthline.router.rpc.methods import (
    IncomingCall,
    Item,
    Method,
    PeerReplyLostError,
    PeerUnavailableError,
    Request,
    Response,
    StreamMethod,
)
from hearthline.router.rpc.pacing import Pacer
from hearthline.runtime import Runtime

_DIAL_TIMEOUT_S = 1.0
_CALLER_TIMEOUT_TICK_COUNT = round(1.4 / TICK_INTERVAL_S)
"""Shorter than a session, so that a reader has found another router before the session ends."""
_PING_TICK_COUNT = 2
"""A caller pings once a whole tick has passed without a message."""
_SUSPECT_TICK_COUNT = _PING_TICK_COUNT + 2
"""An urgent call then fails, because a new request cannot wait for the link's timeout."""
_KEEP_ALIVE_TICK_COUNT = round(2.0 / TICK_INTERVAL_S)
_CALLEE_TIMEOUT_TICK_COUNT = round(5.0 / TICK_INTERVAL_S)
_IDLE_TICK_COUNT = round(10.0 / TICK_INTERVAL_S)
_FAILURE_MEMORY_S = 5.0
_TIMEOUT_MEMORY_S = 2 * _DIAL_TIMEOUT_S
"""Long enough for the next dial to end."""

CountsHandler: TypeAlias = Callable[[str, Counters, float], None]
"""Takes a router's ID, its counters and the time."""
_Handler: TypeAlias = Callable[[bytes, IncomingCall[Any]], Awaitable[object]]
_T = TypeVar("_T")

_logger = logging.getLogger(__name__)
_encode_payload = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _PendingCall:
    handle_item: Callable[[bytes], None] | None
    reply: asyncio.Future[Reply]
    is_urgent: bool


class _CallerLink:
    """The dialling end of a link: it matches replies to calls, and detects a silent callee."""

    def __init__(self, link: Link, record_failure: Callable[[], None]) -> None:
        self.link = link
        self.is_open = True
        self.pacer = Pacer(link)
        self.unsent_counters: Counters | None = None
        self._calls: dict[int, _PendingCall] = {}
        self._record_failure = record_failure
        self._last_handle = 0
        self._silent_tick_count = 0
        self.idle_tick_count = 0
        self._unsent_tick_count = 0
        """Since the last call or ping."""
        self.awaited_since: float | None = None
        """When the first call began that no message has followed."""
        self.has_answered = asyncio.Event()
        """Set by the first `PeerPong`, or when the link is closed."""
        link.send(PeerPing())

    async def call(
        self, method: Method[Any, Any], payload: bytes, handle_item: Callable[[bytes], None] | None
    ) -> Reply:
        await self.has_answered.wait()
        compressed = compress_payload(payload)
        await self.pacer.wait_for_buffer(len(compressed or payload))
        if not self.is_open:
            raise PeerUnavailableError
        self._last_handle = handle = self._last_handle + 1
        reply = asyncio.get_running_loop().create_future()
        call = self._calls[handle] = _PendingCall(handle_item, reply, method.is_urgent)
        self._unsent_tick_count = self.idle_tick_count = 0
        self.link.send(Call(handle, method.name, compressed or payload, bool(compressed)))
        try:
            return await call.reply
        finally:
            if self._calls.pop(handle, None):
                self.link.send(Abort(handle))

    @property
    def is_silent(self) -> bool:
        return self._silent_tick_count >= _SUSPECT_TICK_COUNT

    def handle_tick(self) -> None:
        self._unsent_tick_count += 1
        counters, self.unsent_counters = self.unsent_counters, None
        self.idle_tick_count = 0 if self._calls or counters else self.idle_tick_count + 1
        is_waiting = not (self.idle_tick_count and self.has_answered.is_set())
        if is_waiting or self._silent_tick_count >= _PING_TICK_COUNT:
            self._silent_tick_count += 1
        for call in self._calls.values() if self.is_silent else ():
            if call.is_urgent and not call.reply.done():
                call.reply.set_result(Reply(0))
        if self._silent_tick_count > _CALLER_TIMEOUT_TICK_COUNT:
            self.link.close("the peer is silent")
        elif self.idle_tick_count > _IDLE_TICK_COUNT:
            self.link.close("the link is idle")
        elif (
            counters
            or self._silent_tick_count >= _PING_TICK_COUNT
            or self._unsent_tick_count >= _KEEP_ALIVE_TICK_COUNT
        ):
            self._unsent_tick_count = 0
            self.link.send(PeerPing(counters))

    def handle_message(self, message: Message) -> None:
        self._silent_tick_count, self.awaited_since = 0, None
        if isinstance(message, StreamItem):
            call = self._calls.get(message.handle)
            if call and call.handle_item and not call.reply.done():
                call.is_urgent = False
                call.handle_item(message.payload)
                if message.needs_receipt:
                    self.link.send(ItemReceipt(message.handle))
        elif isinstance(message, Reply):
            call = self._calls.pop(message.handle, None)
            if call and not call.reply.done():
                call.reply.set_result(message)
        elif isinstance(message, PeerPong):
            self.has_answered.set()
        else:
            raise ProtocolError(f"unexpected {type(message).__name__} from a called router")

    def handle_close(self, reason: str) -> None:
        self.is_open = False
        self.has_answered.set()
        if self.idle_tick_count <= _IDLE_TICK_COUNT:
            self._record_failure()
        for handle in list(self._calls):
            self.handle_message(Reply(handle))


class _CalleeLink:
    """The accepting end of a link: it runs one task for each call."""

    def __init__(
        self,
        link: Link,
        runtime: Runtime,
        batcher: WriteBatcher,
        record_counts: CountsHandler | None,
        handlers: Mapping[str, _Handler],
    ) -> None:
        self.link = link
        self.is_open = True
        self._runtime = runtime
        self._pacer = Pacer(link)
        self._batcher = batcher
        self._record_counts = record_counts
        self._handlers = handlers
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._receipts: dict[int, asyncio.Future[None]] = {}
        self._silent_tick_count = 0

    def handle_tick(self) -> None:
        self._silent_tick_count += 1
        if self._silent_tick_count > _CALLEE_TIMEOUT_TICK_COUNT:
            self.link.close("the peer is silent")

    def handle_message(self, message: Message) -> None:
        self._silent_tick_count = 0
        if isinstance(message, Call):
            self._tasks[message.handle] = self._runtime.spawn_task(self._serve_call(message))
        elif isinstance(message, ItemReceipt):
            if (receipt := self._receipts.get(message.handle)) and not receipt.done():
                receipt.set_result(None)
        elif isinstance(message, Abort):
            if task := self._tasks.pop(message.handle, None):
                task.cancel()
        elif isinstance(message, PeerPing):
            if message.counters and self._record_counts:
                self._record_counts(self.link.peer.name, message.counters, self._runtime.get_time())
            self.link.send(PeerPong())
        else:
            name = type(message).__name__
            raise ProtocolError(f"unexpected {name} from a router, which may run another release")

    def handle_close(self, reason: str) -> None:
        """The caller's clients stop counting as readers, and have the usual time to resume."""
        self.is_open = False
        while self._tasks:
            self._tasks.popitem()[1].cancel()

    async def _serve_call(self, call: Call) -> None:
        batcher, link, handle = self._batcher, self.link, call.handle
        reply = Reply(handle)

        def send_item(item: object) -> None:
            batcher.send_message(link, StreamItem(handle, _encode_payload(item)))

        def batch_item(item: object) -> None:
            batcher.batch_message(link, StreamItem(handle, _encode_payload(item)))

        async def deliver_item(item: object) -> None:
            self._receipts[handle] = receipt = asyncio.get_running_loop().create_future()
            batcher.send_message(
                link, StreamItem(handle, _encode_payload(item), needs_receipt=True)
            )
            try:
                await receipt
            finally:
                del self._receipts[handle]

        try:
            if handler := self._handlers.get(call.method):
                request = decompress_payload(call.payload) if call.is_compressed else call.payload
                incoming = IncomingCall(self.link.peer.metro, send_item, batch_item, deliver_item)
                payload = _encode_payload(await handler(request, incoming))
                await self._pacer.wait_for_buffer(len(payload))
                reply = Reply(handle, payload)
        except RequestError as error:
            reply = Reply(handle, failure=error.failure)
        except PeerUnavailableError:
            pass
        finally:
            if self._tasks.pop(handle, None):
                batcher.send_message(link, reply)


class Peers:
    """Links to other routers, opened on demand and closed when idle."""

    def __init__(self, metro: str, network: Network, runtime: Runtime) -> None:
        self._batcher = WriteBatcher()
        self._handlers: dict[str, _Handler] = {}
        """By `Method.name`."""
        self._fleet_wide_handlers: dict[str, _Handler] = {}
        self._metro = metro
        self._network = network
        self._runtime = runtime
        self._callers: dict[str, _CallerLink] = {}
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._failed_at: dict[str, float] = {}
        self._timed_out_at: dict[str, float] = {}
        self._refused_at: dict[str, float] = {}
        self._waiting_counters: dict[str, Counters] = {}
        """By address, until its dial ends."""
        self._links: list[_CallerLink | _CalleeLink] = []

    def register_handler(
        self, method: Method[Request, Response], handler: Callable[[Request], Awaitable[Response]]
    ) -> None:
        self._add_handler(
            method, lambda payload, _: handler(_decode_payload(method.request_decoder, payload))
        )

    def register_stream_handler(
        self,
        method: StreamMethod[Request, Item, Response],
        handler: Callable[[Request, IncomingCall[Item]], Awaitable[Response]],
    ) -> None:
        self._add_handler(
            method,
            lambda payload, call: handler(_decode_payload(method.request_decoder, payload), call),
        )

    def accept_link(self, link: Link, record_counts: CountsHandler) -> _CalleeLink:
        if link.peer.metro == self._metro:
            callee = _CalleeLink(link, self._runtime, self._batcher, record_counts, self._handlers)
        else:
            callee = _CalleeLink(
                link, self._runtime, self._batcher, None, self._fleet_wide_handlers
            )
        self._links.append(callee)
        return callee

    def call(
        self, address: str, method: Method[Request, Response], request: Request
    ) -> Awaitable[Response]:
        """Return the handler's result, or raise its `RequestError`, or `PeerUnavailableError`.

        A cancellation also cancels the handler.
        """
        return self._call_method(address, method, request, None)

    def call_stream(
        self,
        address: str,
        method: StreamMethod[Request, Item, Response],
        request: Request,
        handle_item: Callable[[Item], None],
    ) -> Awaitable[Response]:
        """Act as `call`. `handle_item` runs in the link's callback, so it must be quick."""
        decode_item = method.item_decoder.decode
        return self._call_method(
            address, method, request, lambda payload: handle_item(decode_item(payload))
        )

    def is_silent(self, address: str) -> bool:
        caller = self._callers.get(address)
        return caller is not None and caller.is_open and caller.is_silent

    def measure_quiet_s(self, address: str) -> float:
        """Return how long `address` has sent nothing although it was called."""
        caller = self._get_open_caller(address)
        return (
            self._runtime.get_time() - caller.awaited_since
            if caller and caller.awaited_since
            else 0
        )

    def is_unreachable(self, address: str) -> bool:
        """Return whether `address` is silent, or its latest link or dial has just failed."""
        failed_at = self._failed_at.get(address, -math.inf)
        return self.is_silent(address) or self._runtime.get_time() < failed_at + _FAILURE_MEMORY_S

    def has_dial_timed_out(self, address: str) -> bool:
        """Return whether the latest dial has just timed out, so that a call would probably wait."""
        timed_out_at = self._timed_out_at.get(address, -math.inf)
        return self._runtime.get_time() < timed_out_at + _TIMEOUT_MEMORY_S

    def has_refused_since(self, address: str, time: float) -> bool:
        """Return whether a dial has found no process at `address` since `time`."""
        return self._refused_at.get(address, -math.inf) >= time

    def start_dials(self, addresses: Sequence[str]) -> None:
        for address in addresses:
            if not self._get_open_caller(address):
                self._start_dial(address)

    def keep_link_open(self, address: str) -> None:
        """Dial `address`, or restart its link's idle timeout."""
        if caller := self._get_open_caller(address):
            caller.idle_tick_count = 0
        else:
            self._start_dial(address)

    def send_counters(self, address: str, counters: Counters) -> None:
        """Add `counters` to this tick's ping, or to the first one on a new link."""
        if caller := self._get_open_caller(address):
            caller.unsent_counters = _merge_counters(caller.unsent_counters, counters)
        else:
            earlier = self._waiting_counters.get(address)
            self._waiting_counters[address] = _merge_counters(earlier, counters)
            self._start_dial(address)

    def handle_tick(self) -> None:
        self._links = [peer for peer in self._links if peer.is_open]
        for peer in self._links:
            peer.handle_tick()

    def close_links(self, reason: str) -> None:
        for peer in self._links:
            peer.link.close(reason)

    def _add_handler(self, method: Method[Any, Any], handler: _Handler) -> None:
        self._handlers[method.name] = handler
        if method.is_fleet_wide:
            self._fleet_wide_handlers[method.name] = handler

    async def _call_method(
        self,
        address: str,
        method: Method[Request, Response],
        request: Request,
        handle_item: Callable[[bytes], None] | None,
    ) -> Response:
        if not self._get_open_caller(address):
            await asyncio.shield(self._start_dial(address))
        if not (caller := self._get_open_caller(address)):
            raise PeerUnavailableError
        caller.awaited_since = caller.awaited_since or self._runtime.get_time()
        reply = await caller.call(method, _encode_payload(request), handle_item)
        if reply.failure:
            raise RequestError(reply.failure)
        if reply.payload is None:
            raise PeerReplyLostError
        return _decode_payload(method.response_decoder, reply.payload)

    def _get_open_caller(self, address: str) -> _CallerLink | None:
        caller = self._callers.get(address)
        return caller if caller and caller.is_open else None

    def _start_dial(self, address: str) -> asyncio.Task[None]:
        if address not in self._dials:
            self._dials[address] = self._runtime.spawn_task(self._dial(address))
        return self._dials[address]

    async def _dial(self, address: str) -> None:
        def record_failure() -> None:
            self._failed_at[address] = self._runtime.get_time()

        def create_caller(link: Link) -> _CallerLink:
            self._failed_at.pop(address, None)
            self._timed_out_at.pop(address, None)
            caller = self._callers[address] = _CallerLink(link, record_failure)
            caller.unsent_counters = self._waiting_counters.pop(address, None)
            self._links.append(caller)
            return caller

        try:
            async with asyncio.timeout(_DIAL_TIMEOUT_S):
                await self._network.dial(address, create_caller)
        except TimeoutError:
            record_failure()
            self._timed_out_at[address] = self._runtime.get_time()
        except OSError as error:
            record_failure()
            if isinstance(error, ConnectionRefusedError):
                self._refused_at[address] = self._runtime.get_time()
            self._timed_out_at.pop(address, None)
        finally:
            del self._dials[address]
            self._waiting_counters.pop(address, None)


def _decode_payload(decoder: msgspec.msgpack.Decoder[_T], payload: bytes) -> _T:
    try:
        return decoder.decode(payload)
    except msgspec.DecodeError as error:
        _logger.warning("invalid payload from another router", extra={"error": str(error)})
        raise PeerReplyLostError from error


def _merge_counters(earlier: Counters | None, later: Counters) -> Counters:
    if not earlier:
        return later
    models = later.absent_models or earlier.absent_models
    return msgspec.structs.replace(later, absent_models=models)
