"""Accepted requests that wait for a GPU, in an order that is fair among tenants."""

import bisect
import heapq
import itertools
import operator
from collections.abc import Callable, Hashable

from hearthline.router.placement.demand import Demand
from hearthline.router.placement.search import Cancellable, ResultHandler

_get_rank = operator.attrgetter("rank")


class Waiter:
    """A request that is in a `FairQueue`, or whose turn has started `search`."""

    __slots__ = ("demand", "group", "handle_result", "queue", "rank", "search", "search_count")

    def __init__(self, queue: "FairQueue", demand: Demand, handle_result: ResultHandler) -> None:
        self.queue = queue
        self.demand = demand
        self.handle_result = handle_result
        self.search: Cancellable | None = None
        self.search_count = 0
        self.group: Hashable = None
        self.rank: tuple[bool, float, int] | None = None
        """The request's order among its tenant's, or None while it is not in `queue`."""

    def cancel(self) -> None:
        self.queue.remove_waiter(self)
        if search := self.search:
            self.search = None
            search.cancel()


class FairQueue:
    """Start-time fair queueing: the tenant that has had the least service per weight is next.

    Admission bounds the requests that a router holds, and so this queue.
    """

    def __init__(
        self,
        compute_service: Callable[[Demand], float],
        get_group: Callable[[Demand], Hashable] = lambda demand: None,
    ) -> None:
        """`compute_service` returns what a turn adds to its tenant's virtual time.

        The requests of one tenant and group must be all suitable or all unsuitable for `take_next`.
        """
        self._compute_service = compute_service
        self._get_group = get_group
        self._waiters: dict[str, dict[Hashable, list[Waiter]]] = {}
        """The waiters by tenant and group, sorted by rank. No list is empty."""
        self._turns: list[tuple[float, int, str]] = []
        """A heap with the virtual time of each tenant in `_waiters`."""
        self._corrections: dict[str, float] = {}
        """What each tenant in `_waiters` has been charged too little, for its next turns."""
        self._sequence = itertools.count()
        self._virtual_time = 0.0
        self._length = 0

    def __len__(self) -> int:
        return self._length

    def add_waiter(
        self, waiter: Waiter, *, is_urgent: bool = False, queued_at: float | None = None
    ) -> None:
        """Queue `waiter`.

        A tenant's urgent requests are first. Then `queued_at` or `started_at` decides.
        """
        tenant = waiter.demand.tenant
        if tenant not in self._waiters:
            self._waiters[tenant] = {}
            heapq.heappush(self._turns, (self._virtual_time, next(self._sequence), tenant))
        queued_at = waiter.demand.started_at if queued_at is None else queued_at
        waiter.rank = not is_urgent, queued_at, next(self._sequence)
        self._insert_waiter(waiter)
        self._length += 1

    def remove_waiter(self, waiter: Waiter) -> None:
        if waiter.rank is None:
            return
        groups = self._waiters[waiter.demand.tenant]
        waiters = groups[waiter.group]
        del waiters[bisect.bisect_left(waiters, waiter.rank, key=_get_rank)]
        if not waiters:
            del groups[waiter.group]
        waiter.rank = None
        self._length -= 1
        if not self._length:
            self._waiters, self._turns, self._corrections = {}, [], {}

    def correct_service(self, tenant: str, change: float) -> None:
        """Add the difference between a turn's real service and that of `compute_service`."""
        if tenant in self._waiters:
            self._corrections[tenant] = self._corrections.get(tenant, 0.0) + change

    def regroup_waiters(self) -> None:
        """Call this when the results of `get_group` have changed."""
        for groups in self._waiters.values():
            waiters = sorted(itertools.chain.from_iterable(groups.values()), key=_get_rank)
            groups.clear()
            for waiter in waiters:
                self._insert_waiter(waiter)

    def take_next(self, is_suitable: Callable[[Demand], bool] = bool) -> Waiter | None:
        """Remove and return the first suitable request."""
        skipped_turns: list[tuple[float, int, str]] = []
        waiter = None
        while self._turns and not waiter:
            virtual_time, _, tenant = turn = heapq.heappop(self._turns)
            heads = (waiters[0] for waiters in self._waiters[tenant].values())
            candidates = (each for each in heads if is_suitable(each.demand))
            if waiter := min(candidates, key=_get_rank, default=None):
                self._virtual_time = max(self._virtual_time, virtual_time)
                service = self._compute_service(waiter.demand) + self._corrections.pop(tenant, 0.0)
                if service < 0:
                    self._corrections[tenant] = service
                next_time = self._virtual_time + max(0.0, service)
                skipped_turns.append((next_time, next(self._sequence), tenant))
            elif self._waiters[tenant]:
                skipped_turns.append(turn)
            else:
                del self._waiters[tenant]
                self._corrections.pop(tenant, None)
        for turn in skipped_turns:
            heapq.heappush(self._turns, turn)
        if waiter:
            self.remove_waiter(waiter)
        return waiter

    def _insert_waiter(self, waiter: Waiter) -> None:
        waiter.group = self._get_group(waiter.demand)
        waiters = self._waiters[waiter.demand.tenant].setdefault(waiter.group, [])
        bisect.insort(waiters, waiter, key=_get_rank)
