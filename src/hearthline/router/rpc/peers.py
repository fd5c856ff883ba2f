"""Links between routers, and the calls on them. `methods.py` has the types of a call."""

import asyncio
import bisect
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

import msgspec

from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import RequestError
from hearthline.protocol.link import Link, Network
from hearthline.protocol.messages import Counters
from hearthline.router.admission.counters import MAX_RECIPIENT_COUNT, MetroCounters
from hearthline.router.rpc.links import (
    CalleeLink,
    CallerLink,
    CallHandler,
    CountsHandler,
    WriteBatcher,
    encode_payload,
)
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
from hearthline.runtime import Runtime

_DIAL_TIMEOUT_S = 1.0
_FAILURE_MEMORY_S = 5.0
_TIMEOUT_MEMORY_S = 2 * _DIAL_TIMEOUT_S
"""Long enough for the next dial to end."""

_T = TypeVar("_T")

_logger = logging.getLogger(__name__)


class Peers:
    """Links to other routers, opened on demand and closed when idle."""

    def __init__(self, metro: str, network: Network, runtime: Runtime) -> None:
        self._batcher = WriteBatcher()
        self._handlers: dict[str, CallHandler] = {}
        """The handlers by `Method.name`."""
        self._fleet_wide_handlers: dict[str, CallHandler] = {}
        self._metro = metro
        self._network = network
        self._runtime = runtime
        self._callers: dict[str, CallerLink] = {}
        self._dials: dict[str, asyncio.Task[None]] = {}
        self._failed_at: dict[str, float] = {}
        self._timed_out_at: dict[str, float] = {}
        self._refused_at: dict[str, float] = {}
        self._waiting_counters: dict[str, Counters] = {}
        """The counters for each address whose dial has not ended."""
        self._links: list[CallerLink | CalleeLink] = []
        self._bulk_peers: Peers | None = None
        """The links that this router has dialled for bulk calls."""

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

    def accept_link(self, link: Link, record_counts: CountsHandler) -> CalleeLink:
        if link.peer.metro == self._metro:
            callee = CalleeLink(link, self._runtime, self._batcher, record_counts, self._handlers)
        else:
            callee = CalleeLink(link, self._runtime, self._batcher, None, self._fleet_wide_handlers)
        self._links.append(callee)
        return callee

    def call(
        self,
        address: str,
        method: Method[Request, Response],
        request: Request,
        *,
        metro: str | None = None,
    ) -> Awaitable[Response]:
        """Return the handler's result, or raise its `RequestError`, or `PeerUnavailableError`.

        The callee's certificate must name `metro`, which defaults to this router's, because an
        address can move to another metro. A cancellation also cancels the handler.
        """
        return self._select_peers(method)._call_method(address, metro, method, request, None)

    def call_stream(
        self,
        address: str,
        method: StreamMethod[Request, Item, Response],
        request: Request,
        handle_item: Callable[[Item], None],
        *,
        metro: str | None = None,
    ) -> Awaitable[Response]:
        """Act as `call`. `handle_item` runs in the link's callback, so it must be quick."""
        decode_item = method.item_decoder.decode
        return self._select_peers(method)._call_method(
            address, metro, method, request, lambda payload: handle_item(decode_item(payload))
        )

    def is_other_metro(self, address: str, metro: str) -> bool:
        """Return whether the open link to `address` has reached a router outside `metro`."""
        caller = self._get_open_caller(address)
        return caller is not None and caller.link.peer.metro != metro

    def has_link(self, address: str) -> bool:
        return self._get_open_caller(address) is not None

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

    def release_link(self, address: str) -> None:
        """End the idle timeout of a link that was dialled for one call."""
        if caller := self._get_open_caller(address):
            caller.expire_idle_timeout()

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
        if self._bulk_peers:
            self._bulk_peers.handle_tick()

    def close_links(self, reason: str) -> None:
        for peer in self._links:
            peer.link.close(reason)
        if self._bulk_peers:
            self._bulk_peers.close_links(reason)

    def _select_peers(self, method: Method[Any, Any]) -> "Peers":
        if not method.is_bulk:
            return self
        self._bulk_peers = self._bulk_peers or Peers(self._metro, self._network, self._runtime)
        return self._bulk_peers

    def _add_handler(self, method: Method[Any, Any], handler: CallHandler) -> None:
        self._handlers[method.name] = handler
        if method.is_fleet_wide:
            self._fleet_wide_handlers[method.name] = handler

    async def _call_method(
        self,
        address: str,
        metro: str | None,
        method: Method[Request, Response],
        request: Request,
        handle_item: Callable[[bytes], None] | None,
    ) -> Response:
        if not self._get_open_caller(address):
            # Unlike a shield, this does not pass on the cancellation of the dial by a stop.
            await asyncio.wait([self._start_dial(address)])
        caller = self._get_open_caller(address)
        if not caller or caller.link.peer.metro != (metro or self._metro):
            raise PeerUnavailableError
        caller.awaited_since = caller.awaited_since or self._runtime.get_time()
        reply = await caller.call(method, encode_payload(request), handle_item)
        if reply.failure:
            raise RequestError(reply.failure)
        if reply.payload is None:
            raise PeerReplyLostError
        return _decode_payload(method.response_decoder, reply.payload)

    def _get_open_caller(self, address: str) -> CallerLink | None:
        caller = self._callers.get(address)
        return caller if caller and caller.is_open else None

    def _start_dial(self, address: str) -> asyncio.Task[None]:
        if address not in self._dials:
            self._dials[address] = self._runtime.spawn_task(self._dial(address))
        return self._dials[address]

    async def _dial(self, address: str) -> None:
        def record_failure() -> None:
            self._failed_at[address] = self._runtime.get_time()

        def create_caller(link: Link) -> CallerLink:
            self._failed_at.pop(address, None)
            self._timed_out_at.pop(address, None)
            caller = self._callers[address] = CallerLink(link, record_failure)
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


def send_counters_to_successors(
    metro_counters: MetroCounters, membership: Membership, peers: Peers, now: float
) -> None:
    """Send to this router's successors in the ring of sessions.

    Crashes go to all, since no sample can stand for them.
    """
    members, own_id = membership.members, membership.session_id or ""
    if not (counters := metro_counters.take_local_counters(len(members), now)):
        return
    other_ids = [session_id for session_id in members if session_id != own_id]
    index = bisect.bisect(other_ids, own_id)
    successor_ids = other_ids[index:] + other_ids[:index]
    own_member = members.get(own_id)
    is_broadcast = counters.crash_counts
    for session_id in successor_ids[: None if is_broadcast else MAX_RECIPIENT_COUNT]:
        # An earlier session of this router may still be listed.
        if own_member and (address := members[session_id].link_address) != own_member.link_address:
            peers.send_counters(address, counters)
