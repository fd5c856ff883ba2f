"""One HTTP request, and what it holds of its tenant's account: memory, slots and CPU time."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from hearthline.protocol.errors import Failure, RequestError
from hearthline.router.api.accounts import Accounts, CpuBudget
from hearthline.router.api.messages import RequestHead

MAX_READER_COUNT = 32
"""The limit on one request's readers, on one router."""
MAX_EXTRA_READER_COUNT = 512
"""The limit on one tenant's readers beyond the first of each request, on one router."""
SMALL_BYTES = 64 << 10
"""An outcome up to this size costs no more than its call."""

# CPU time, as measured by scripts/isolation-benchmark.
CALL_COST_S = 200e-6
BYTE_COST_S = 15e-9

_COPY_COUNT = 3
"""How often a body or an outcome is in memory while its call lasts."""
_QUERY_SLOT_TIMEOUT_S = 1.0
"""A query that runs longer is waiting for a failed router, not reading an outcome."""
_MAX_READ_WAIT_S = 0.5
"""Leaves the reads that have begun 300 ms to end before the refusal is due."""
_MAX_FLEX_READ_WAIT_S = 10.0
"""Replaces it for a flex request, whose reads therefore yield to the others."""
_UNTIMED_BODY_BYTES = 16 << 10
_FREE_BODY_COST_S = 0.002
"""Admission accounts for this much of each request's CPU time."""
BODIES_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant sends large or refused bodies faster than a router reads them."
)
_MEMORY_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant's open calls hold all of its share of the router's memory."
)
_READS_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant's requests refer to responses faster than a router reads them."
)
_TOO_MANY_READERS = Failure(
    429, "rate_limit_exceeded", "Too many other calls are waiting for this request."
)
_T = TypeVar("_T")


class Call:
    """The resources of one HTTP request, from its headers until `release` frees them."""

    __slots__ = (
        "_accounts",
        "_has_creation_slot",
        "_held_bytes",
        "_is_reader",
        "_is_released",
        "_query_slot_timer",
        "_queue_entry",
        "account",
        "api_key",
        "body",
        "head",
        "is_admin",
        "is_counted",
        "is_query",
        "is_standby_replay",
        "is_upload",
        "reply",
        "subject",
        "tenant",
    )

    def __init__(self, head: RequestHead, tenant: str, accounts: Accounts) -> None:
        self.head = head
        self.is_admin = False
        self.is_standby_replay = False
        """Whether the standby continues a stream, whose API key may have been revoked since."""
        self.tenant = tenant
        self.api_key = ""
        self.account = accounts.get_account(tenant)
        self.body = bytearray()
        self.reply: Failure | str | None = None
        """A refusal, or the `status` of a health check. With None, the call gets a handler."""
        self.is_counted = False
        """Whether a refusal in `reply` is in the metrics already, or does not belong there."""
        self.is_query = True
        """False for the creation of a request, which never waits for CPU time."""
        self.is_upload = False
        """Whether its handler starts before the body, which may exceed `MAX_BODY_BYTES`."""
        self.subject: bytes | None = None
        """The request ID or the idempotency key whose outcome the call may wait for."""
        self._accounts = accounts
        self._held_bytes = 0
        self._has_creation_slot = self._is_reader = self._is_released = False
        self._query_slot_timer: asyncio.TimerHandle | None = None
        self._queue_entry: tuple[CpuBudget, Callable[[], None]] | None = None

    @property
    def is_over_body_budget(self) -> bool:
        return self.account.bodies.available_at > self._accounts.get_time()

    def release(self) -> None:
        self.leave_queue()
        self.release_bytes()
        self.release_query_slot()
        self._release_creation_slot()
        self._remove_reader()
        self._is_released = True

    def enqueue_action(
        self, budget: CpuBudget, action: Callable[[], None], overdue_at: float = math.inf
    ) -> None:
        """Let `budget` run `action`, unless the call leaves the queue first."""
        self._queue_entry = budget, action
        budget.enqueue_action(action, overdue_at)

    def leave_queue(self) -> None:
        if self._queue_entry:
            (budget, action), self._queue_entry = self._queue_entry, None
            budget.remove_action(action)

    def acquire_slots(self) -> Failure | None:
        """Take what a running handler needs, or return the refusal."""
        account = self.account
        if self.subject:
            count = account.call_counts.get(self.subject, 0)
            has_capacity = account.extra_reader_count < MAX_EXTRA_READER_COUNT
            if count >= (MAX_READER_COUNT if has_capacity else 1):
                return _TOO_MANY_READERS
            account.extra_reader_count += count > 0
            account.call_counts[self.subject] = count + 1
            self._is_reader = True
        if self.is_query:
            account.queries.charge_time(CALL_COST_S, self._accounts.get_time())
            account.queries.free_slots -= 1
            loop = asyncio.get_running_loop()
            self._query_slot_timer = loop.call_later(_QUERY_SLOT_TIMEOUT_S, self.release_query_slot)
        else:
            account.creations.free_slots -= 1
            self._has_creation_slot = True
        return None

    def release_query_slot(self, is_large: bool = False) -> None:
        """Let the tenant's next query start, because this one has finished its first read."""
        if self._query_slot_timer:
            self._query_slot_timer.cancel()
            self._query_slot_timer = None
            self.account.release_query_slot(is_large=is_large)

    @contextlib.asynccontextmanager
    async def hold_read_slot(self, started_at: float, *, is_flex: bool) -> AsyncIterator[None]:
        """Take one of the tenant's `MAX_CONCURRENT_READS`, for at most `_QUERY_SLOT_TIMEOUT_S`.

        Raise a 429 instead of waiting beyond `_MAX_READ_WAIT_S` after the request's `started_at`.
        """
        slots = self.account.read_slots
        timeout_at = started_at + (_MAX_FLEX_READ_WAIT_S if is_flex else _MAX_READ_WAIT_S)
        try:
            await slots.acquire_slot(timeout_at, self._accounts.get_time())
        except TimeoutError:
            raise RequestError(_READS_OVER_BUDGET) from None
        with contextlib.ExitStack() as stack:
            stack.callback(slots.release_slot)
            timer = asyncio.get_running_loop().call_later(_QUERY_SLOT_TIMEOUT_S, stack.close)
            stack.callback(timer.cancel)
            yield

    def hold_bytes(self, byte_count: int) -> Failure | None:
        """Account for a body or an outcome until `release_bytes`, or return the refusal."""
        byte_count *= _COPY_COUNT
        if self._is_released or byte_count > self._accounts.memory.compute_headroom(self.tenant):
            return _MEMORY_OVER_BUDGET
        self._held_bytes += byte_count
        self._accounts.memory.add_amount(self.tenant, byte_count)
        return None

    def release_bytes(self) -> None:
        if self._held_bytes:
            self._accounts.memory.add_amount(self.tenant, -self._held_bytes)
            self._held_bytes = 0
        self.body.clear()

    def hold_outcome(self, byte_count: int) -> None:
        """Account for the outcome that a query or a repeat has read, or raise a 429."""
        now = self._accounts.get_time()
        if not self.is_query:
            self.account.bodies.charge_time(CALL_COST_S + byte_count * BYTE_COST_S, now)
        if byte_count > SMALL_BYTES:
            self.account.queries.charge_time(byte_count * BYTE_COST_S, now)
            self.release_query_slot(is_large=True)
            if failure := self.hold_bytes(byte_count):
                raise RequestError(failure)

    def replace_held_bytes(self, byte_count: int) -> None:
        """Account for a prompt in place of the outcomes that it was built from, or raise a 429."""
        self.release_bytes()
        if failure := self.hold_bytes(byte_count):
            raise RequestError(failure)

    def parse_body(self, parse: Callable[[bytes], _T]) -> _T:
        """Pass the body to `parse`, free it, and charge the CPU time of a large one."""
        self._release_creation_slot()
        body = bytes(self.body)
        self.body.clear()
        if len(body) <= _UNTIMED_BODY_BYTES:
            return parse(body)
        if self.is_over_body_budget:
            raise RequestError(BODIES_OVER_BUDGET)
        return self.run_parser(lambda: parse(body), len(body) * BYTE_COST_S)

    def run_parser(self, parse: Callable[[], _T], cost_s: float = 0.0) -> _T:
        """Call `parse`, and charge its CPU time and `cost_s` to the budget for bodies."""
        now, started_cpu_s = self._accounts.get_time(), time.thread_time()
        try:
            return parse()
        finally:
            cost_s += time.thread_time() - started_cpu_s
            self.account.bodies.charge_time(max(0.0, cost_s - _FREE_BODY_COST_S), now)

    def charge_body_time(self, cost_s: float) -> None:
        """Charge what the body costs another process."""
        self.account.bodies.charge_time(cost_s, self._accounts.get_time())

    def charge_status(self, status: int) -> None:
        """Charge a creation that its handler has refused, since admission has not counted it."""
        if not self.is_query and 400 <= status <= 429:
            self.account.bodies.charge_time(CALL_COST_S, self._accounts.get_time())

    def _release_creation_slot(self) -> None:
        if self._has_creation_slot:
            self._has_creation_slot = False
            self.account.creations.free_slots += 1
            self.account.creations.schedule_actions()

    def _remove_reader(self) -> None:
        if self._is_reader and self.subject:
            self._is_reader = False
            if count := self.account.call_counts.pop(self.subject) - 1:
                self.account.extra_reader_count -= 1
                self.account.call_counts[self.subject] = count
