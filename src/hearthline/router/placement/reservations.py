"""The reservations of one placement, and the pulls that answer them."""

import asyncio
import functools
import math
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.messages import Decline, Pull, Release, Reserve
from hearthline.router.fleet.node_link import Gpu, NodeReply
from hearthline.router.placement.demand import Demand
from hearthline.runtime import Runtime

_HOLD_S = 1.0
"""Beyond two round trips: covers a whole search on a lagging router, or a commit before the grant.

A grant that outlasts its hold may lose the slot, and its acknowledged request must then queue.
"""
_DEADLINE_MARGIN_S = 0.03


class Reservation:
    """One reservation. Once it is pulled, it is an offer that can be granted or released."""

    __slots__ = (
        "_owner",
        "cost",
        "due_at",
        "first_token_s",
        "gpu",
        "handle",
        "needed_at",
        "prefill_s",
    )

    def __init__(self, owner: "ReservationSet", gpu: Gpu, cost: float) -> None:
        self.gpu = gpu
        self.handle = gpu.node.allocate_handle()
        self.cost = cost
        """Estimated until the pull arrives."""
        self.due_at = 0.0
        """The time of the first token that the node was asked for."""
        self.needed_at = 0.0
        """Until then a grant would only wait behind the GPU's backlog and its other holds."""
        self.first_token_s = 0.0
        """Predicted time from `needed_at` to the first token, without the link's delay."""
        self.prefill_s = 0.0
        self._owner = owner

    def predict_first_token(self, granted_at: float) -> float:
        """Return when the first token would reach the router."""
        return max(granted_at, self.needed_at) + self.gpu.node.health.rtt_s + self.first_token_s

    def release(self) -> None:
        node = self.gpu.node
        if node.receivers.pop(self.handle, None):
            node.link.send(Release(self.handle))

    def handle_reply(self, reply: NodeReply) -> None:
        if isinstance(reply, Pull):
            self._owner.record_pull(self, reply)
        elif isinstance(reply, Decline):
            if not reply.is_queued:
                del self.gpu.node.receivers[self.handle]
            self._owner.record_refusal(self, is_queued=reply.is_queued)
        else:
            raise ProtocolError(f"{type(reply).__name__} for a reservation that was not granted")

    def handle_link_close(self, reason: str) -> None:
        self._owner.record_refusal(self, is_queued=False)


class ReservationSet:
    """A context manager. On exit it releases every reservation that was not taken.

    Only the cheapest pull is kept. The others are released at once, because each holds a slot.
    """

    def __init__(
        self, demand: Demand, runtime: Runtime, price_pull: Callable[[Reservation], float]
    ) -> None:
        """A pull with an infinite price is never kept."""
        self.by_gpu: dict[Gpu, Reservation] = {}
        self.unanswered: dict[Reservation, None] = {}
        self.queued: dict[Reservation, None] = {}
        self.offer: Reservation | None = None
        self._demand = demand
        self._created_at = runtime.get_time()
        self._answered_at = math.inf
        self._get_time = runtime.get_time
        self._call_after_input = runtime.call_after_input
        self._price_pull = price_pull
        self._is_done: Callable[[], object] = bool
        self._waiter: asyncio.Future[None] | None = None

    def __enter__(self) -> "ReservationSet":
        return self

    def __exit__(self, *exception_info: object) -> None:
        for reservation in self.by_gpu.values():
            reservation.release()
        # Break the reference cycles, which would otherwise wait for the garbage collector.
        self.by_gpu, self.unanswered, self.queued, self.offer = {}, {}, {}, None
        self._is_done, self._price_pull = bool, lambda pull: math.inf

    def reserve(
        self, gpu: Gpu, estimated_cost: float, queue_s: float, due_at: float = math.inf
    ) -> None:
        """Ask for a first token by `due_at`, or by the deadline if that is earlier."""
        node, demand, now = gpu.node, self._demand, self._get_time()
        reservation = Reservation(self, gpu, estimated_cost)
        self.by_gpu[gpu] = node.receivers[reservation.handle] = reservation
        self.unanswered[reservation] = None
        node.health.start_probe(reservation.handle, now)
        link_delay_s = 2 * node.health.rtt_s
        reservation.due_at = min(due_at, demand.deadline_at)
        time_left_s = reservation.due_at - now - link_delay_s - _DEADLINE_MARGIN_S
        node.link.send(
            Reserve(
                reservation.handle,
                gpu.index,
                demand.prompt.token_count,
                demand.prompt.prefixes,
                int(1000 * time_left_s),
                int(1000 * (_HOLD_S + link_delay_s)),
                int(1000 * queue_s),
                demand.priority,
            )
        )

    def list_excluded_gpus(self) -> list[Gpu]:
        """Return the asked GPUs that are full, or whose reservation is still in force.

        The others may be asked again, because the holds that spoiled their answers soon end.
        """
        return [
            gpu
            for gpu, reservation in self.by_gpu.items()
            if reservation.handle in gpu.node.receivers or gpu.is_full
        ]

    def get_first_reply_s(self) -> float:
        """Return how long the first reply took, or has taken so far."""
        return min(self._answered_at, self._get_time()) - self._created_at

    def is_settled(self) -> bool:
        """Return whether a pull has arrived, or none can arrive any more."""
        return bool(self.offer) or not (self.unanswered or self.queued)

    def take_offer(self) -> Reservation | None:
        """Make the caller responsible for granting or releasing the cheapest pull."""
        if offer := self.offer:
            gpu = offer.gpu
            del self.by_gpu[gpu]
            gpu.node.reputation.needs_trial = gpu.node.health.is_gray
            # The next request must not take the GPU to be as idle as its pull reported.
            backlog_ms = int(1000 * (offer.predict_first_token(self._get_time()) - gpu.state_at))
            used_slots = gpu.state.used_slots + 1
            gpu.state = replace(gpu.state, used_slots=used_slots, backlog_ms=backlog_ms)
        return offer

    async def wait_until(self, is_done: Callable[[], object], timeout_at: float) -> None:
        """Wait until a reply makes `is_done` true, or until the monotonic time `timeout_at`."""
        if is_done():
            return
        loop = asyncio.get_running_loop()
        self._is_done, self._waiter = is_done, loop.create_future()
        # The deferred call can outlive this wait, and must not end the next one.
        wake_waiter = functools.partial(_resolve_future, self._waiter)
        timer = loop.call_later(timeout_at - self._get_time(), self._call_after_input, wake_waiter)
        try:
            await self._waiter
        finally:
            timer.cancel()

    def record_pull(self, reservation: Reservation, pull: Pull) -> None:
        if reservation is self.offer:
            raise ProtocolError("a reservation was pulled twice")
        self._record_answer(reservation)
        gpu = reservation.gpu
        prefill_tokens = max(0, self._demand.prompt.token_count - pull.cached_tokens)
        reservation.prefill_s = prefill_tokens / gpu.state.prefill_tokens_per_s
        own_s = reservation.prefill_s + 1 / gpu.state.decode_tokens_per_s
        slack_s = max(0.0, pull.first_token_ms / 1000 - own_s - gpu.node.health.rtt_s)
        reservation.needed_at = self._get_time() + slack_s
        reservation.first_token_s = pull.first_token_ms / 1000 - slack_s
        reservation.cost = self._price_pull(reservation)
        loser: Reservation | None = reservation
        if reservation.cost < (self._price_pull(self.offer) if self.offer else math.inf):
            loser, self.offer = self.offer, reservation
        if loser:
            loser.release()
        if self._is_done():
            self._wake_waiter()

    def record_refusal(self, reservation: Reservation, *, is_queued: bool) -> None:
        self._record_answer(reservation)
        if reservation is self.offer:
            self.offer = None
        if is_queued:
            self.queued[reservation] = None
        if self._is_done():
            self._wake_waiter()

    def _record_answer(self, reservation: Reservation) -> None:
        self._answered_at = min(self._answered_at, self._get_time())
        self.unanswered.pop(reservation, None)
        self.queued.pop(reservation, None)

    def _wake_waiter(self) -> None:
        if self._waiter:
            _resolve_future(self._waiter)


def _resolve_future(future: asyncio.Future[None]) -> None:
    if not future.done():
        future.set_result(None)
