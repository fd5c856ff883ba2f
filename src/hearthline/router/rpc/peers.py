"""Calls between routers, which let any router answer for any request."""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeAlias

import msgspec

from hearthline.journal.requests import OwnershipLostError
from hearthline.protocol.errors import Failure, ProtocolError, RequestError
from hearthline.protocol.events import Event
from hearthline.protocol.grants import compress_payload, decompress_payload
from hearthline.protocol.link import Link, Message, Network
from hearthline.protocol.messages import PROTOCOL_VERSION, Counters, Ping, Report, Welcome
from hearthline.protocol.peer_messages import Abort, Call, Invoke, Method, Relay, Reply
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.requests.interfaces import Cursor, Sink
from hearthline.router.rpc.pacing import Pacer
from hearthline.router.rpc.queries import Answer, Query
from hearthline.runtime import Runtime

_DIAL_TIMEOUT_S = 1.0
_CALLER_TIMEOUT_TICK_COUNT = round(1.4 / TICK_INTERVAL_S)
"""Shorter than a session, so that a reader has found another router before the session ends."""
_PING_TICK_COUNT = 2
"""A caller pings once a whole tick has passed without a message."""
_SUSPECT_TICK_COUNT = _PING_TICK_COUNT + 2
"""A forwarding call then fails, because a new request cannot wait for the link's timeout."""
_KEEP_ALIVE_TICK_COUNT = round(2.0 / TICK_INTERVAL_S)
_CALLEE_TIMEOUT_TICK_COUNT = round(5.0 / TICK_INTERVAL_S)
_IDLE_TICK_COUNT = round(10.0 / TICK_INTERVAL_S)
_FAILURE_MEMORY_S = 5.0
_TIMEOUT_MEMORY_S = 2 * _DIAL_TIMEOUT_S
"""Long enough for the next dial to end."""

QueryHandler: TypeAlias = Callable[[Query, Sink, str], Awaitable[Answer]]
"""Answers a query from a router of the given metro."""
InvokeHandler: TypeAlias = Callable[[bytes], Awaitable[bytes]]
"""An empty result raises `PeerUnavailableError` at the caller."""
CountsHandler: TypeAlias = Callable[[str, Counters, float], None]
"""Takes a router's ID, its counters and the time."""


class PeerUnavailableError(Exception):
    """The peer did not answer, or does not own the request. The query may be asked again."""


class PeerReplyLostError(PeerUnavailableError):
    """An invocation was sent, so the peer may have executed it."""


class PeerVersionError(PeerUnavailableError):
    """The peer runs release 0.6.0, whose protocol has no `Invoke`."""


class _ReceivedQuery(Query):
    is_delivery: bool = True
    """Release 0.6.0 omits it."""


@dataclass(frozen=True, slots=True)
class _PendingCall:
    cursor: Cursor | None
    sink: Sink | None
    reply: asyncio.Future[Reply]
    is_urgent: bool


class _CallerLink:
    def __init__(self, link: Link, record_failure: Callable[[], None]) -> None:
        self.link = link
        self.is_open = True
        self.pacer = Pacer(link)
        self.unsent_counters: Counters | None = None
        self._calls: dict[int, _PendingCall] = {}
        self._record_failure = record_failure
        self._last_handle = 0
        self._silent_tick_count = 0
        self._idle_tick_count = 0
        self._unsent_tick_count = 0
        """Since the last call or ping."""
        self.has_negotiated = asyncio.Event()
        """Set once `link.version` is final, or the link is closed."""
        link.send(Ping(0, max_version=PROTOCOL_VERSION))

    async def call(
        self,
        message: Call | Invoke,
        cursor: Cursor | None = None,
        sink: Sink | None = None,
    ) -> Reply:
        self._last_handle = handle = self._last_handle + 1
        reply = asyncio.get_running_loop().create_future()
        is_urgent = type(message) is Invoke and message.method is Method.FORWARDING
        call = self._calls[handle] = _PendingCall(cursor, sink, reply, is_urgent)
        self._unsent_tick_count = self._idle_tick_count = 0
        self.link.send(msgspec.structs.replace(message, handle=handle))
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
        self._idle_tick_count = 0 if self._calls or counters else self._idle_tick_count + 1
        if not self._idle_tick_count or self._silent_tick_count >= _PING_TICK_COUNT:
            self._silent_tick_count += 1
        for call in self._calls.values() if self.is_silent else ():
            if call.is_urgent and not call.reply.done():
                call.reply.set_result(Reply(0, None, None))
        if self._silent_tick_count > _CALLER_TIMEOUT_TICK_COUNT:
            self.link.close("the peer is silent")
        elif self._idle_tick_count > _IDLE_TICK_COUNT:
            self.link.close("the link is idle")
        elif (
            counters
            or self._silent_tick_count >= _PING_TICK_COUNT
            or self._unsent_tick_count >= _KEEP_ALIVE_TICK_COUNT
        ):
            self._unsent_tick_count = 0
            self.link.send(Ping(0, counters=counters))

    def handle_message(self, message: Message) -> None:
        self._silent_tick_count = 0
        if isinstance(message, Relay):
            call = self._calls.get(message.handle)
            if call and call.sink and (cursor := call.cursor):
                cursor.attempt = message.attempt
                cursor.next_sequence = message.sequence + len(message.events)
                cursor.token_count = message.token_count
                call.sink.write_events(message.attempt, message.sequence, message.events)
        elif isinstance(message, Reply):
            call = self._calls.pop(message.handle, None)
            if call and not call.reply.done():
                call.reply.set_result(message)
        elif isinstance(message, Welcome):
            self.link.version = message.version
        elif isinstance(message, Report):
            self.has_negotiated.set()
        else:
            raise ProtocolError(f"unexpected {type(message).__name__} from a called router")

    def handle_close(self, reason: str) -> None:
        self.is_open = False
        self.has_negotiated.set()
        if self._idle_tick_count <= _IDLE_TICK_COUNT:
            self._record_failure()
        for handle in list(self._calls):
            self.handle_message(Reply(handle, None, None))


@dataclass(frozen=True, slots=True)
class _RelaySink:
    link: Link
    handle: int
    cursor: Cursor | None

    def write_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> None:
        token_count = self.cursor.token_count if self.cursor else 0
        self.link.send(Relay(self.handle, attempt, sequence, list(events), token_count))


class _CalleeLink:
    def __init__(
        self,
        link: Link,
        runtime: Runtime,
        answer_query: QueryHandler,
        record_counts: CountsHandler,
        handlers: Mapping[Method, InvokeHandler],
    ) -> None:
        self.link = link
        self.is_open = True
        self._runtime = runtime
        self._pacer = Pacer(link)
        self._answer_query = answer_query
        self._record_counts = record_counts
        self._handlers = handlers
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._silent_tick_count = 0

    def handle_tick(self) -> None:
        self._silent_tick_count += 1
        if self._silent_tick_count > _CALLEE_TIMEOUT_TICK_COUNT:
            self.link.close("the peer is silent")

    def handle_message(self, message: Message) -> None:
        self._silent_tick_count = 0
        if isinstance(message, Call):
            self._tasks[message.handle] = self._runtime.spawn_task(self._serve_call(message))
        elif isinstance(message, Invoke):
            self._tasks[message.handle] = self._runtime.spawn_task(self._serve_invoke(message))
        elif isinstance(message, Abort):
            if task := self._tasks.pop(message.handle, None):
                task.cancel()
        elif isinstance(message, Ping):
            if message.max_version > 1:
                self.link.version = min(message.max_version, PROTOCOL_VERSION)
                self.link.send(Welcome(self.link.version))
            if message.counters:
                self._record_counts(self.link.peer.name, message.counters, self._runtime.get_time())
            self.link.send(Report(message.ping_id, []))
        else:
            raise ProtocolError(f"unexpected {type(message).__name__} from a calling router")

    def handle_close(self, reason: str) -> None:
        """The caller's clients stop counting as readers, and have the usual time to resume."""
        self.is_open = False
        while self._tasks:
            self._tasks.popitem()[1].cancel()

    async def _serve_invoke(self, invoke: Invoke) -> None:
        answer: bytes | None = None
        try:
            if handler := self._handlers.get(invoke.method):
                payload = invoke.payload
                answer = await handler(
                    decompress_payload(payload) if invoke.is_compressed else payload
                )
                await self._pacer.wait_for_buffer(len(answer))
        finally:
            if self._tasks.pop(invoke.handle, None):
                self.link.send(Reply(invoke.handle, answer, None))

    async def _serve_call(self, call: Call) -> None:
        answer: bytes | None = None
        failure: Failure | None = None
        try:
            query = msgspec.msgpack.decode(call.query, type=_ReceivedQuery)
            sink = _RelaySink(self.link, call.handle, query.cursor)
            answer = msgspec.msgpack.encode(
                await self._answer_query(query, sink, self.link.peer.metro)
            )
            await self._pacer.wait_for_buffer(len(answer))
        except RequestError as error:
            failure = error.failure
        except OwnershipLostError:
            pass
        finally:
            if self._tasks.pop(call.handle, None):
                self.link.send(Reply(call.handle, answer, failure))


class Peers:
    """Links to other routers, opened on demand and closed when idle."""

    def __init__(self, network: Network, runtime: Runtime) -> None:
        self.handlers: dict[Method, InvokeHandler] = {}
        self._network = network
        self._runtime = runtime
        self._callers: dict[str, _CallerLink] = {}
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._failed_at: dict[str, float] = {}
        self._timed_out_at: dict[str, float] = {}
        self._waiting_counters: dict[str, Counters] = {}
        """By address, until its dial ends."""
        self._links: list[_CallerLink | _CalleeLink] = []

    def accept_link(
        self, link: Link, answer_query: QueryHandler, record_counts: CountsHandler
    ) -> _CalleeLink:
        callee = _CalleeLink(link, self._runtime, answer_query, record_counts, self.handlers)
        self._links.append(callee)
        return callee

    async def call(self, address: str, query: Query, sink: Sink | None) -> Answer:
        """Ask the router at `address`. The query's cursor advances with each relayed event."""
        if caller := await self._open_caller(address):
            reply = await caller.call(Call(0, msgspec.msgpack.encode(query)), query.cursor, sink)
            if reply.failure:
                raise RequestError(reply.failure)
            if reply.answer:
                return msgspec.msgpack.decode(reply.answer, type=Answer)
        raise PeerUnavailableError

    async def invoke(self, address: str, method: Method, payload: bytes) -> bytes:
        """Return the result of the callee's handler, or raise `PeerUnavailableError`."""
        if caller := await self._open_caller(address):
            await caller.has_negotiated.wait()
        if not caller or not caller.is_open:
            raise PeerUnavailableError
        if caller.link.version < 2:
            raise PeerVersionError
        compressed = compress_payload(payload)
        await caller.pacer.wait_for_buffer(len(compressed or payload))
        if not caller.is_open:
            raise PeerUnavailableError
        reply = await caller.call(Invoke(0, method, compressed or payload, bool(compressed)))
        if not reply.answer:
            raise PeerReplyLostError
        return reply.answer

    def is_silent(self, address: str) -> bool:
        caller = self._callers.get(address)
        return caller is not None and caller.is_open and caller.is_silent

    def is_unreachable(self, address: str) -> bool:
        """Return whether `address` is silent, or its latest link or dial has just failed."""
        failed_at = self._failed_at.get(address, -math.inf)
        return self.is_silent(address) or self._runtime.get_time() < failed_at + _FAILURE_MEMORY_S

    def has_dial_timed_out(self, address: str) -> bool:
        """Return whether the latest dial has just timed out, so that a call would probably wait."""
        timed_out_at = self._timed_out_at.get(address, -math.inf)
        return self._runtime.get_time() < timed_out_at + _TIMEOUT_MEMORY_S

    def start_dials(self, addresses: Sequence[str]) -> None:
        for address in addresses:
            if not self._get_open_caller(address):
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

    async def _open_caller(self, address: str) -> _CallerLink | None:
        if not self._get_open_caller(address):
            await asyncio.shield(self._start_dial(address))
        return self._get_open_caller(address)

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
        except OSError:
            record_failure()
            self._timed_out_at.pop(address, None)
        finally:
            del self._dials[address]
            self._waiting_counters.pop(address, None)


def _merge_counters(earlier: Counters | None, later: Counters) -> Counters:
    if not earlier:
        return later
    request_counts = dict(Counter(earlier.request_counts) + Counter(later.request_counts))
    models = later.absent_models or earlier.absent_models
    freed_bytes = dict(Counter(earlier.freed_bytes) + Counter(later.freed_bytes))
    return msgspec.structs.replace(
        later, request_counts=request_counts, absent_models=models, freed_bytes=freed_bytes
    )
