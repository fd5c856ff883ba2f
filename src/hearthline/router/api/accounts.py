"""What each tenant uses of this router's memory and CPU time."""

import asyncio
import bisect
import math
from collections import OrderedDict
from collections.abc import Callable

from hearthline.budget import SharedBudget
from hearthline.runtime import Runtime

CPU_FRACTION = 0.25
"""The fraction of one core for each of: refusals, queries, and large or refused bodies."""
MAX_CONCURRENT_QUERIES = 16
"""The limit on one tenant's queries, while the size of their outcomes is unknown."""
MAX_CONCURRENT_READS = 32
"""The same for the responses to which one tenant's new requests refer."""

MAX_STARTING_CREATIONS = 64
"""The limit on one tenant's creations between the header check and the parsing of the body."""
MAX_ACCOUNT_COUNT = 20_000
"""The number of accounts beyond which unused ones are removed."""

MAX_DEBT_S = 3.0
"""The longest that a tenant waits or is refused for the CPU time that it has used."""

_TIMER_INTERVAL_S = 0.004
_MIN_LONG_STEP_S = 0.02


class ReadSlots:
    """A semaphore that serves the earliest timeout first.

    In order of arrival, each request's first read would precede every request's further reads, and
    a burst would time out with few requests complete.
    """

    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._waiters: list[tuple[float, asyncio.Event]] = []

    async def acquire_slot(self, timeout_at: float, now: float) -> None:
        """Take a slot, or raise `TimeoutError` if none is free by `timeout_at`."""
        if self._free_count:
            self._free_count -= 1
            return
        waiter = timeout_at, (is_granted := asyncio.Event())
        bisect.insort(self._waiters, waiter, key=lambda each: each[0])
        try:
            async with asyncio.timeout(timeout_at - now):
                await is_granted.wait()
        except BaseException:
            if is_granted.is_set():
                self.release_slot()
            else:
                start = bisect.bisect_left(self._waiters, timeout_at, key=lambda each: each[0])
                del self._waiters[self._waiters.index(waiter, start)]
            raise

    def release_slot(self) -> None:
        if self._waiters:
            self._waiters.pop(0)[1].set()
        else:
            self._free_count += 1


class CpuBudget:
    """One tenant's token bucket of CPU seconds, with a FIFO queue of the actions that wait for it.

    The budgets in `backlogged`, which have waiting actions, divide `CPU_FRACTION` equally.
    """

    __slots__ = (
        "_backlogged",
        "_burst_s",
        "_get_time",
        "_timer",
        "_waiting",
        "available_at",
        "free_slots",
    )

    def __init__(
        self, get_time: Callable[[], float], backlogged: set["CpuBudget"], burst_s: float
    ) -> None:
        """An unused budget accumulates for at most `burst_s`."""
        self.available_at = -math.inf
        self.free_slots = math.inf
        """Actions also wait while this is below 1. The owner changes it."""
        self._get_time = get_time
        self._backlogged = backlogged
        self._burst_s = burst_s
        self._waiting = OrderedDict[Callable[[], None], float]()
        """The time at which each action runs even without budget."""
        self._timer: asyncio.TimerHandle | None = None

    @property
    def has_waiting_actions(self) -> bool:
        return bool(self._waiting)

    def charge_time(self, cost_s: float, now: float) -> None:
        delay_s = cost_s * (len(self._backlogged) or 1) / CPU_FRACTION
        start_at = max(self.available_at, now - self._burst_s)
        self.available_at = min(start_at + delay_s, now + MAX_DEBT_S)

    def is_available(self, now: float) -> bool:
        return self.available_at <= now and self.free_slots > 0 and not self._waiting

    def enqueue_action(self, action: Callable[[], None], overdue_at: float = math.inf) -> None:
        self._waiting[action] = overdue_at
        self._backlogged.add(self)
        self.schedule_actions()

    def remove_action(self, action: Callable[[], None]) -> None:
        self._waiting.pop(action, None)
        if not self._waiting:
            self._backlogged.discard(self)

    def schedule_actions(self) -> None:
        """Call this after raising `free_slots`."""
        if self._waiting and self.free_slots > 0 and not self._timer:
            delay_s = _TIMER_INTERVAL_S if self.available_at > self._get_time() else 0
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._run_actions)

    def _run_actions(self) -> None:
        now, self._timer = self._get_time(), None
        while self._waiting and self.free_slots > 0:
            action, overdue_at = next(iter(self._waiting.items()))
            if now < min(self.available_at, overdue_at):
                break
            # Overdue actions leave no debt, so the delays end when a flood ends.
            self.available_at = min(self.available_at, now)
            self.remove_action(action)
            action()
        self.schedule_actions()


class RefusingCpuBudget(CpuBudget):
    """A budget whose calls are refused instead of queued, so `backlogged` has those in debt.

    It also has those with a recent long step, or several tenants' bursts would fill the core.
    """

    __slots__ = ()

    def charge_time(self, cost_s: float, now: float) -> None:
        if backlogged := self._backlogged:
            backlogged -= {each for each in backlogged if each.available_at + each._burst_s < now}
        super().charge_time(cost_s, now)
        if self.available_at > now or cost_s > _MIN_LONG_STEP_S:
            backlogged.add(self)


class Account:
    """One tenant's use of this router. Clients without a valid key share one account."""

    __slots__ = (
        "_query_window",
        "bodies",
        "call_counts",
        "creations",
        "extra_reader_count",
        "has_exempt_call",
        "queries",
        "read_slots",
        "refusals",
        "stream_share",
    )

    def __init__(
        self, refusals: CpuBudget, queries: CpuBudget, bodies: CpuBudget, creations: CpuBudget
    ) -> None:
        self.refusals = refusals
        self.queries = queries
        self.bodies = bodies
        self.creations = creations
        """Never charged: only its slots apply."""
        creations.free_slots = MAX_STARTING_CREATIONS
        self.read_slots = ReadSlots(MAX_CONCURRENT_READS)
        self.extra_reader_count = 0
        self.has_exempt_call = False
        """Whether one call may finish its expensive steps beyond the budget."""
        self.stream_share = 1.0
        """The share of the tenant's recent requests that were interactive streams."""
        self.call_counts: dict[bytes, int] = {}
        """The running handlers, by the request ID or idempotency key that their calls name."""
        queries.free_slots = self._query_window = 1

    def is_in_use(self, now: float) -> bool:
        """Return whether a call holds a part of the account, or a budget is in debt."""
        budgets = self.refusals, self.queries, self.bodies, self.creations
        return (
            bool(self.call_counts)
            or self.queries.free_slots < self._query_window
            or any(each.has_waiting_actions or each.available_at > now for each in budgets)
        )

    def release_query_slot(self, *, is_large: bool) -> None:
        """Free a query's slot, and adjust the window.

        Slow start: queries run one at a time after an idle period and after a large outcome.
        """
        queries = self.queries
        running_count = self._query_window - queries.free_slots - 1
        is_growing = not is_large and (running_count or queries.has_waiting_actions)
        self._query_window = (
            min(self._query_window + 1, MAX_CONCURRENT_QUERIES) if is_growing else 1
        )
        queries.free_slots = self._query_window - running_count
        queries.schedule_actions()


class Accounts:
    def __init__(self, runtime: Runtime, memory: SharedBudget) -> None:
        self.memory = memory
        """The bytes of the bodies and outcomes that calls hold."""
        self.get_time = runtime.get_time
        self.get_cpu_time = runtime.get_cpu_time
        self._accounts = OrderedDict[str, Account]()
        self._backlogged_refusals: set[CpuBudget] = set()
        self._backlogged_queries: set[CpuBudget] = set()
        self._backlogged_bodies: set[CpuBudget] = set()

    def get_account(self, tenant: str) -> Account:
        account = self._accounts.get(tenant)
        if account is None:
            if len(self._accounts) >= MAX_ACCOUNT_COUNT:
                self._remove_oldest_accounts()
            account = self._accounts[tenant] = Account(
                CpuBudget(self.get_time, self._backlogged_refusals, burst_s=0.1),
                CpuBudget(self.get_time, self._backlogged_queries, burst_s=1.0),
                RefusingCpuBudget(self.get_time, self._backlogged_bodies, burst_s=1.0),
                CpuBudget(self.get_time, set(), burst_s=0.0),
            )
        return account

    def _remove_oldest_accounts(self) -> None:
        """Examine two for each new account, because a sweep of them all would stall the loop."""
        for _ in range(2):
            tenant, account = self._accounts.popitem(last=False)
            if tenant in self.memory.amounts or account.is_in_use(self.get_time()):
                self._accounts[tenant] = account
