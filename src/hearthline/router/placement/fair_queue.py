"""Accepted requests that wait for a GPU, in an order that is fair among tenants."""

import heapq
import itertools
from collections import OrderedDict
from collections.abc import Callable

from hearthline.router.placement.demand import Demand
from hearthline.router.placement.search import Cancellable, ResultHandler

_MAX_SKIPPED_COUNT = 16
"""Limit on the tenants, and on the requests of each, that `take_next` tests."""


class Waiter:
    """A request that is in a `FairQueue`, or whose turn has started `search`."""

    __slots__ = ("demand", "handle_result", "queue", "search", "search_count")

    def __init__(self, queue: "FairQueue", demand: Demand, handle_result: ResultHandler) -> None:
        self.queue = queue
        self.demand = demand
        self.handle_result = handle_result
        self.search: Cancellable | None = None
        self.search_count = 0

    def cancel(self) -> None:
        self.queue.remove_waiter(self)
        if search := self.search:
            self.search = None
            search.cancel()


class FairQueue:
    """Start-time fair queueing: the tenant that has had the least service per weight is next.

    Admission bounds the requests that a router holds, and so this queue.
    """

    def __init__(self, compute_service: Callable[[Demand], float]) -> None:
        """`compute_service` returns what a turn adds to its tenant's virtual time."""
        self._compute_service = compute_service
        self._waiters: dict[str, OrderedDict[Waiter, None]] = {}
        self._turns: list[tuple[float, int, str]] = []
        """A heap with the virtual time of each tenant in `_waiters`."""
        self._sequence = itertools.count()
        self._virtual_time = 0.0
        self._length = 0

    def __len__(self) -> int:
        return self._length

    def add_waiter(self, waiter: Waiter, *, is_urgent: bool = False) -> None:
        """A request that is urgent, or older than its tenant's first one, goes before that."""
        tenant = waiter.demand.tenant
        if (waiters := self._waiters.get(tenant)) is None:
            waiters = self._waiters[tenant] = OrderedDict()
            heapq.heappush(self._turns, (self._virtual_time, next(self._sequence), tenant))
        waiters[waiter] = None
        self._length += 1
        if is_urgent or waiter.demand.started_at < next(iter(waiters)).demand.started_at:
            waiters.move_to_end(waiter, last=False)

    def remove_waiter(self, waiter: Waiter) -> None:
        waiters = self._waiters.get(waiter.demand.tenant)
        if waiters and waiter in waiters:
            del waiters[waiter]
            self._length -= 1
            if not self._length:
                self._waiters, self._turns = {}, []

    def take_next(self, is_suitable: Callable[[Demand], bool] = bool) -> Waiter | None:
        """Remove and return the first suitable request."""
        skipped_turns: list[tuple[float, int, str]] = []
        waiter = None
        while self._turns and not waiter and len(skipped_turns) < _MAX_SKIPPED_COUNT:
            virtual_time, _, tenant = turn = heapq.heappop(self._turns)
            candidates = itertools.islice(self._waiters[tenant], _MAX_SKIPPED_COUNT)
            if waiter := next((each for each in candidates if is_suitable(each.demand)), None):
                self._virtual_time = max(self._virtual_time, virtual_time)
                next_time = self._virtual_time + self._compute_service(waiter.demand)
                skipped_turns.append((next_time, next(self._sequence), tenant))
            elif self._waiters[tenant]:
                skipped_turns.append(turn)
            else:
                del self._waiters[tenant]
        for turn in skipped_turns:
            heapq.heappush(self._turns, turn)
        if waiter:
            self.remove_waiter(waiter)
        return waiter
