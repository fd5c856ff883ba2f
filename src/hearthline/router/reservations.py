"""The reservations of one placement, and the pulls that answer them."""

import asyncio
from collections.abc import Callable

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.messages import Decline, Priority, Pull, Release, Reserve
from hearthline.router.node_link import Gpu, NodeReply
from hearthline.router.ranking import DEADLINE_MARGIN_S, Demand
from hearthline.runtime import Runtime

_HOLD_S = 0.3
"""Beyond two round trips: covers the wait for other pulls, and a commit before the grant."""


class Reservation:
    """One reservation. Once it is pulled, it is an offer that can be granted or released."""

    __slots__ = ("_owner", "cached_tokens", "first_token_s", "gpu", "handle")

    def __init__(self, owner: "ReservationSet", gpu: Gpu, handle: int) -> None:
        self.gpu = gpu
        self.handle = handle
        self.first_token_s = 0.0
        self.cached_tokens = 0
        self._owner = owner

    def predict_first_token(self, granted_at: float) -> float:
        """Return when the first token would reach the router."""
        return granted_at + self.gpu.node.health.rtt_s + self.first_token_s

    def release(self) -> None:
        node = self.gpu.node
        if node.receivers.pop(self.handle, None):
            node.link.send(Release(self.handle))

    def handle_reply(self, reply: NodeReply) -> None:
        if isinstance(reply, Pull):
            self.first_token_s = reply.first_token_ms / 1000
            self.cached_tokens = reply.cached_tokens
            self._owner.record_pull(self)
        elif isinstance(reply, Decline):
            if not reply.is_queued:
                del self.gpu.node.receivers[self.handle]
            self._owner.record_refusal(self, is_queued=reply.is_queued)
        else:
            raise ProtocolError(f"{type(reply).__name__} for a reservation that was not granted")

    def handle_link_close(self, reason: str) -> None:
        self._owner.record_refusal(self, is_queued=False)


class ReservationSet:
    """A context manager. On exit it releases every reservation that was not taken."""

    def __init__(self, demand: Demand, runtime: Runtime) -> None:
        self.by_gpu: dict[Gpu, Reservation] = {}
        self.unanswered: dict[Reservation, None] = {}
        self.queued: dict[Reservation, None] = {}
        self.offers: dict[Reservation, None] = {}
        self._demand = demand
        self._get_time = runtime.get_time
        self._is_done: Callable[[], object] = bool
        self._waiter: asyncio.Future[None] | None = None

    def __enter__(self) -> "ReservationSet":
        return self

    def __exit__(self, *exception_info: object) -> None:
        for reservation in self.by_gpu.values():
            reservation.release()
        # Break the reference cycles, which would otherwise wait for the garbage collector.
        self.by_gpu, self.unanswered, self.queued, self.offers = {}, {}, {}, {}
        self._is_done = bool

    def reserve(self, gpu: Gpu, priority: Priority, queue_s: float) -> None:
        node, demand, now = gpu.node, self._demand, self._get_time()
        reservation = Reservation(self, gpu, node.allocate_handle())
        self.by_gpu[gpu] = node.receivers[reservation.handle] = reservation
        self.unanswered[reservation] = None
        node.health.start_probe(reservation.handle, now)
        link_delay_s = 2 * node.health.rtt_s
        node.link.send(
            Reserve(
                reservation.handle,
                gpu.index,
                demand.prompt.token_count,
                demand.prompt.prefixes,
                int(1000 * (demand.deadline_at - now - link_delay_s - DEADLINE_MARGIN_S)),
                int(1000 * (_HOLD_S + link_delay_s)),
                int(1000 * queue_s),
                priority,
            )
        )

    def is_settled(self) -> bool:
        """Return whether a pull has arrived, or none can arrive any more."""
        return bool(self.offers) or not (self.unanswered or self.queued)

    def take_offer(self, offer: Reservation) -> Reservation:
        """Make the caller responsible for granting or releasing `offer`."""
        return self.by_gpu.pop(offer.gpu)

    async def wait_until(self, is_done: Callable[[], object], timeout_at: float) -> None:
        """Wait until a reply makes `is_done` true, or until the monotonic time `timeout_at`."""
        if is_done():
            return
        loop = asyncio.get_running_loop()
        self._is_done, self._waiter = is_done, loop.create_future()
        timer = loop.call_later(timeout_at - self._get_time(), self._wake_waiter)
        try:
            await self._waiter
        finally:
            timer.cancel()

    def record_pull(self, reservation: Reservation) -> None:
        self.unanswered.pop(reservation, None)
        self.queued.pop(reservation, None)
        self.offers[reservation] = None
        if self._is_done():
            self._wake_waiter()

    def record_refusal(self, reservation: Reservation, *, is_queued: bool) -> None:
        for group in (self.unanswered, self.queued, self.offers):
            group.pop(reservation, None)
        if is_queued:
            self.queued[reservation] = None
        if self._is_done():
            self._wake_waiter()

    def _wake_waiter(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)
