"""The two ends of a link between routers, with their timeouts, batching and backpressure."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from typing import Any, TypeAlias

import msgspec

from hearthline.protocol.errors import ProtocolError, RequestError
from hearthline.protocol.grants import compress_payload, decompress_payload
from hearthline.protocol.link import Link, Message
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
from hearthline.router.rpc.methods import (
    IncomingCall,
    Method,
    PeerUnavailableError,
)
from hearthline.runtime import Runtime

_CALLER_TIMEOUT_TICK_COUNT = round(1.4 / TICK_INTERVAL_S)
"""Shorter than a session, so that a reader has found another router before the session ends."""
_PING_TICK_COUNT = 2
"""A caller pings once a whole tick has passed without a message."""
_SUSPECT_TICK_COUNT = _PING_TICK_COUNT + 2
"""An urgent call then fails, because a new request cannot wait for the link's timeout."""
_KEEP_ALIVE_TICK_COUNT = round(2.0 / TICK_INTERVAL_S)
_CALLEE_TIMEOUT_TICK_COUNT = round(5.0 / TICK_INTERVAL_S)
_IDLE_TICK_COUNT = round(10.0 / TICK_INTERVAL_S)

CountsHandler: TypeAlias = Callable[[str, Counters, float], None]
"""Takes a router's ID, its counters and the time."""
CallHandler: TypeAlias = Callable[[bytes, IncomingCall[Any]], Awaitable[object]]

encode_payload = msgspec.msgpack.Encoder().encode
_SMALL_PAYLOAD_BYTES = 16 << 10
_MAX_UNSENT_BYTES = 1 << 20
"""The unsent bytes above which large payloads wait.

With one more frame, this is far below the size at which a link is closed.
"""
_POLL_INTERVAL_S = 0.005


class WriteBatcher:
    """Sends the relayed chunks of many streams in one write, in order. See journal/forwarding.md.

    A batch ends with the event loop's iteration, because one poll reads the chunks of many homes.
    """

    def __init__(self) -> None:
        self._last_messages: dict[Link, Message] = {}
        """Each link has deferred the earlier ones, and sends them with this one."""
        self._is_flush_scheduled = False

    def send_message(self, link: Link, message: Message) -> None:
        if link in self._last_messages:
            link.defer(self._last_messages.pop(link))
        link.send(message)

    def batch_message(self, link: Link, message: Message) -> None:
        if link in self._last_messages:
            link.defer(self._last_messages[link])
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush_links)
        self._last_messages[link] = message

    def _flush_links(self) -> None:
        messages, self._last_messages, self._is_flush_scheduled = self._last_messages, {}, False
        for link, message in messages.items():
            link.send(message)


class Pacer:
    """Applies backpressure to the large messages of a link that all tenants share."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._queue_lock = asyncio.Lock()

    async def wait_for_buffer(self, byte_count: int) -> None:
        """Return when a payload of `byte_count` may be sent, which the caller must do at once.

        A small payload never waits, and large ones keep their order.
        """
        if byte_count > _SMALL_PAYLOAD_BYTES:
            async with self._queue_lock:
                while self._link.unsent_byte_count > _MAX_UNSENT_BYTES:
                    await asyncio.sleep(_POLL_INTERVAL_S)


@dataclass(slots=True)
class _PendingCall:
    handle_item: Callable[[bytes], None] | None
    reply: asyncio.Future[Reply]
    is_urgent: bool


class _PartialInput:
    """Detects the bytes of a large message, which can take longer than a link's timeout."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self._byte_count = link.received_byte_count

    def has_grown(self) -> bool:
        """Return whether bytes have arrived since the previous call."""
        earlier_count, self._byte_count = self._byte_count, self._link.received_byte_count
        return self._byte_count != earlier_count


class CallerLink:
    """The dialling end of a link: it matches replies to calls, and detects a silent callee."""

    def __init__(self, link: Link, record_failure: Callable[[], None]) -> None:
        self.link = link
        self.is_open = True
        self.pacer = Pacer(link)
        self.unsent_counters: Counters | None = None
        self._calls: dict[int, _PendingCall] = {}
        self._record_failure = record_failure
        self._input = _PartialInput(link)
        self._last_handle = 0
        self._silent_tick_count = 0
        self.idle_tick_count = 0
        self._unsent_tick_count = 0
        """The ticks since the last call or ping."""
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

    def expire_idle_timeout(self) -> None:
        """Close the link at the next tick, unless it is in use by then."""
        self.idle_tick_count = _IDLE_TICK_COUNT

    def handle_tick(self) -> None:
        self._unsent_tick_count += 1
        if self._input.has_grown():
            self._silent_tick_count = 0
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


class CalleeLink:
    """The accepting end of a link: it runs one task for each call."""

    def __init__(
        self,
        link: Link,
        runtime: Runtime,
        batcher: WriteBatcher,
        record_counts: CountsHandler | None,
        handlers: Mapping[str, CallHandler],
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
        self._input = _PartialInput(link)
        self._silent_tick_count = 0

    def handle_tick(self) -> None:
        if self._input.has_grown() and self._silent_tick_count:
            self._silent_tick_count = 0
            self.link.send(PeerPong())  # The caller's pings wait behind its message.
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
        """Cancel the link's calls.

        The caller's clients stop counting as readers, and have the usual time to resume.
        """
        self.is_open = False
        while self._tasks:
            self._tasks.popitem()[1].cancel()

    async def _serve_call(self, call: Call) -> None:
        batcher, link, handle = self._batcher, self.link, call.handle
        reply = Reply(handle)

        def send_item(item: object) -> None:
            batcher.send_message(link, StreamItem(handle, encode_payload(item)))

        def batch_item(item: object) -> None:
            batcher.batch_message(link, StreamItem(handle, encode_payload(item)))

        async def deliver_item(item: object) -> None:
            self._receipts[handle] = receipt = asyncio.get_running_loop().create_future()
            batcher.send_message(link, StreamItem(handle, encode_payload(item), needs_receipt=True))
            try:
                await receipt
            finally:
                del self._receipts[handle]

        try:
            if handler := self._handlers.get(call.method):
                request = decompress_payload(call.payload) if call.is_compressed else call.payload
                incoming = IncomingCall(self.link.peer.metro, send_item, batch_item, deliver_item)
                payload = encode_payload(await handler(request, incoming))
                await self._pacer.wait_for_buffer(len(payload))
                reply = Reply(handle, payload)
        except RequestError as error:
            reply = Reply(handle, failure=error.failure)
        except PeerUnavailableError:
            pass
        finally:
            if self._tasks.pop(handle, None):
                batcher.send_message(link, reply)
