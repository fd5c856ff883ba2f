"""One HTTP request, and what it holds of its tenant's account: memory, slots and CPU time."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable, Sequence
from typing import TypeVar

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import Event, get_event_size
from hearthline.router.api.accounts import Accounts, CpuBudget
from hearthline.router.api.messages import RequestHead
from hearthline.router.requests.interfaces import PartialOutput

MAX_READER_COUNT = 32
"""The limit on one request's readers, on one router."""
MAX_EXTRA_READER_COUNT = 512
"""The limit on one tenant's readers beyond the first of each request, on one router."""
SMALL_BYTES = 64 << 10
"""An outcome up to this size costs no more than its call."""

# The least CPU time that a call is charged. It includes the work outside its handler, in the
# callbacks of sockets, as measured by scripts/isolation-benchmark.
CALL_COST_S = 200e-6
BYTE_COST_S = 15e-9

_EVENT_BYTES = 100
"""The memory and the rendering time of an event, as that of so many bytes of text."""
_COPY_COUNT = 3
"""How often a body or an outcome is in memory while its call lasts."""
_QUERY_SLOT_TIMEOUT_S = 1.0
"""A query that runs longer is waiting for a failed router, not reading an outcome."""
_MAX_READ_WAIT_S = 0.5
"""Leaves the reads that have begun 300 ms to end before the refusal is due."""
_MAX_FLEX_READ_WAIT_S = 10.0
"""Replaces it for a flex request, whose reads therefore yield to the others."""
_MAX_CHEAP_BODY_BYTES = 16 << 10
_FREE_CREATION_COST_S = 0.006
"""Admission accounts for this much of the CPU time of each request that reaches it."""
_SMALL_QUERY_COST_S = 500e-6
"""`CALL_COST_S` covers this much of a query's CPU time, so that small ones have a fixed rate."""
_MAX_QUERY_DEBT_S = 1.0
"""Queries wait for their budget before they start, so only a debt of this length stops one."""
BODIES_OVER_BUDGET = Failure(
    429, "fleet_busy", "This tenant sends large or refused bodies faster than a router reads them."
)
_QUERIES_OVER_BUDGET = Failure(
    429, "rate_limit_exceeded", "This tenant's queries take more than its share of the router."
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


def measure_events(events: Sequence[Event]) -> int:
    return sum(map(get_event_size, events)) + _EVENT_BYTES * len(events)


def measure_state(state: PartialOutput | Outcome) -> int:
    outputs = state.events, *(each.events for each in state.abandoned_outputs)
    conversation_bytes = len(state.conversation_state) if isinstance(state, Outcome) else 0
    return sum(map(measure_events, outputs)) + conversation_bytes


class Call:
    """The resources of one HTTP request, from its headers until `release` frees them."""

    __slots__ = (
        "_accounts",
        "_has_creation_slot",
        "_held_bytes",
        "_is_exempt",
        "_is_reader",
        "_prepaid_s",
        "_query_slot_timer",
        "_queue_entry",
        "account",
        "api_key",
        "body",
        "body_timeout_at",
        "get_cpu_time",
        "head",
        "is_admin",
        "is_counted",
        "is_query",
        "is_released",
        "is_standby_replay",
        "is_submitted",
        "is_upload",
        "outcome",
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
        self.body_timeout_at = 0.0
        """If set, the body may arrive until then, as long as it makes progress."""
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
        self.is_submitted = False
        """Whether its request has reached admission, after which no budget refuses the call."""
        self.outcome: Outcome | int | None = None
        """What the call keeps until its reply is sent. `hold_backlog` replaces it with its size."""
        self.get_cpu_time = accounts.get_cpu_time
        self._accounts = accounts
        self._prepaid_s = _FREE_CREATION_COST_S
        """The CPU time that the call can still use without a charge."""
        self._held_bytes = 0
        self._has_creation_slot = self._is_reader = self._is_exempt = self.is_released = False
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
        is_unbilled = not (self.is_query or self.is_submitted or self.is_released)
        if is_unbilled and self._prepaid_s < _FREE_CREATION_COST_S:
            self._charge_budget(_FREE_CREATION_COST_S - self._prepaid_s)
            self._prepaid_s = 0.0
        self._end_exemption()
        self.outcome, self.is_released = None, True

    def record_submission(self) -> None:
        self.is_submitted = True
        self._end_exemption()

    def charge_time(self, cost_s: float) -> None:
        """Charge CPU time that the call has used, in this process or another."""
        self._prepaid_s -= cost_s
        if self._prepaid_s < 0:
            self._charge_budget(-self._prepaid_s)
            self._prepaid_s = 0.0

    def check_budget(self) -> None:
        """Raise a 429 instead of starting an expensive step for a tenant that is in debt.

        One call is exempt, because a call's own steps can exceed the budget.
        """
        if self._is_exempt or self.is_submitted:
            return
        if self.is_query:
            if self.account.queries.available_at > self._accounts.get_time() + _MAX_QUERY_DEBT_S:
                raise RequestError(_QUERIES_OVER_BUDGET)
        elif self.is_over_body_budget:
            raise RequestError(BODIES_OVER_BUDGET)
        if not (self.account.has_exempt_call or self.is_released):
            self._is_exempt = self.account.has_exempt_call = True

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
            self._charge_budget(CALL_COST_S)
            self._prepaid_s = _SMALL_QUERY_COST_S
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
        if self.is_released or byte_count > self._accounts.memory.compute_headroom(self.tenant):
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
        if not self.is_query:
            self._charge_budget(CALL_COST_S + byte_count * BYTE_COST_S)
        if byte_count > SMALL_BYTES:
            self.check_budget()
            if self.is_query:
                self._prepay_time(byte_count * BYTE_COST_S)
            self.release_query_slot(is_large=True)
            if failure := self.hold_bytes(byte_count):
                raise RequestError(failure)

    def hold_reply(self, byte_count: int) -> None:
        """Account for a whole reply, unless its outcome covers it, or raise a 429."""
        if byte_count > SMALL_BYTES:
            self.release_query_slot(is_large=True)
            if failure := self._hold_at_least(byte_count):
                raise RequestError(failure)

    def hold_backlog(self, byte_count: int) -> bool:
        """Account for output that the client is slow to read. Return False if it does not fit."""
        if isinstance(self.outcome, Outcome):
            self.outcome = measure_state(self.outcome)
        byte_count = max(byte_count, self.outcome or 0)
        return byte_count <= SMALL_BYTES or not self._hold_at_least(byte_count)

    def replace_held_bytes(self, byte_count: int) -> None:
        """Account for a prompt in place of the outcomes that it was built from, or raise a 429."""
        self.release_bytes()
        if failure := self.hold_bytes(byte_count):
            raise RequestError(failure)

    def parse_body(self, parse: Callable[[bytes], _T]) -> _T:
        """Pass the body to `parse`, and free it."""
        self._release_creation_slot()
        body = bytes(self.body)
        self.body.clear()
        if len(body) <= _MAX_CHEAP_BODY_BYTES:
            return parse(body)
        result = self.run_parser(lambda: parse(body))
        self.charge_time(len(body) * BYTE_COST_S)
        return result

    def run_parser(self, parse: Callable[[], _T]) -> _T:
        """Call `parse`, which is an expensive step of a handler."""
        self.check_budget()
        return parse()

    def charge_status(self, status: int) -> None:
        """Charge a creation that its handler has refused, since admission has not counted it."""
        if not self.is_query and 400 <= status <= 429:
            self.account.bodies.charge_time(CALL_COST_S, self._accounts.get_time())

    def _charge_budget(self, cost_s: float) -> None:
        budget = self.account.queries if self.is_query else self.account.bodies
        budget.charge_time(cost_s, self._accounts.get_time())

    def _prepay_time(self, cost_s: float) -> None:
        self._charge_budget(cost_s)
        self._prepaid_s += cost_s

    def _hold_at_least(self, byte_count: int) -> Failure | None:
        missing_bytes = byte_count - self._held_bytes // _COPY_COUNT
        return self.hold_bytes(missing_bytes) if missing_bytes > 0 else None

    def _end_exemption(self) -> None:
        if self._is_exempt:
            self._is_exempt = self.account.has_exempt_call = False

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
