"""The lookup of an idempotency key in this metro's claims, which precedes a refusal."""

import asyncio
import contextlib
import math
from http import HTTPStatus

from hearthline.claims.records import Claim
from hearthline.claims.table import ClaimTable
from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import TARGET_BUSY_REPLY_S
from hearthline.router import failures
from hearthline.router.admission.rate_limits import TokenBucket
from hearthline.router.decay import DecayingSum, DecayingSums
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.runtime import Runtime
from hearthline.store.interface import StoreUnavailableError

MAX_LOOKUPS_PER_S = 50
"""The limit on lookups for requests that admission refuses.

Without it, a flood of refusals would load the journal.
"""

_LOOKUP_BURST = 200
_FLOOD_RATE_PER_S = 5 * MAX_LOOKUPS_PER_S
"""A tenant with more keyed refusals would find few of its repeats, and leave others no lookup."""
_FLOOD_COST_FACTOR = 5
"""If all tenants together send that many, the full budget would find few repeats at a high cost."""
_MAX_READ_BYTES_PER_S = 1 << 20
"""The limit on reading the bodies of keyed requests that their headers alone would have refused."""
_LEAD_S = 0.3
"""A lookup starts this long before a busy reply is due, even if the search is still running."""
_MIN_TIMEOUT_S = 0.1
"""The least time that a lookup normally has. Only a stall of the router leaves less."""
_OVERLOAD_RATE_PER_S = 5
"""The rate of refused keyed requests above which few unmarked ones can be repeats."""
_OVERLOAD_TIMEOUT_S = TARGET_BUSY_REPLY_S - 0.02
"""The lookup's timeout in an overload, from the arrival. The remainder is for the reply."""
_ROUTER_FAILURES = (
    failures.NOT_READY,
    failures.DRAINING,
    failures.JOURNAL_SLOW,
    failures.CREATION_UNCONFIRMED,
)
"""Refusals that send the client to another router, and so are due as soon as a busy reply."""


class LookupBudget:
    def __init__(self, runtime: Runtime) -> None:
        self._get_time = runtime.get_time
        self._budget = TokenBucket()
        self._reading_budget = TokenBucket()
        self._refusal_rates = DecayingSums(1.0)
        self._reading_demand = DecayingSum(1.0)
        self._lookup_rate = DecayingSum(1.0)

    @property
    def is_overloaded(self) -> bool:
        return self._lookup_rate.get_value(self._get_time()) > _OVERLOAD_RATE_PER_S

    def take_reading_budget(self, tenant: str, byte_count: int, *, is_retry: bool) -> bool:
        now = self._get_time()
        if not is_retry and self._refusal_rates.add_amount(tenant, 1, now) > _FLOOD_RATE_PER_S:
            return False
        cost_s = max(byte_count / _MAX_READ_BYTES_PER_S, 1 / MAX_LOOKUPS_PER_S)
        if self._reading_demand.add_amount(1, now) > _FLOOD_RATE_PER_S:
            cost_s = max(cost_s, _FLOOD_COST_FACTOR / MAX_LOOKUPS_PER_S)
        return self._reading_budget.take_token(1, 5, now, cost_s)

    def take_budget(self) -> bool:
        self._lookup_rate.add_amount(1, self._get_time())
        return self._budget.take_token(MAX_LOOKUPS_PER_S, _LOOKUP_BURST, self._get_time())


class KeyLookup:
    """Most requests are accepted before its read starts. The caller must call `cancel`."""

    def __init__(
        self, runtime: Runtime, table: ClaimTable, key_hash: bytes, received_at: float
    ) -> None:
        self._get_time = runtime.get_time
        self._table = table
        self._key_hash = key_hash
        self._refuse_at = received_at + MAX_SEARCH_S
        self._received_at = received_at
        self._started_at = math.inf
        self._task: asyncio.Task[Claim | Failure | None] | None = None
        delay_s = self._refuse_at - _LEAD_S - runtime.get_time()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self._start_read)

    def cancel(self) -> None:
        self._timer.cancel()
        if self._task:
            self._task.cancel()
            self._task = None

    async def resolve_refusal(self, failure: Failure, refused_id: str | None) -> Claim | Failure:
        """Return another request's claim of the key, or the failure to report."""
        if failure in (
            failures.JOURNAL_UNAVAILABLE,
            failures.KEY_RELEASED,
            failures.ROUTER_STALLED,
        ):
            return failure  # Another router finds the claim sooner.
        if failure is failures.KEY_EXPIRED:
            self.cancel()  # The creation has found a claim that an earlier read may have missed.
        task, is_busy = self._start_read(), failure.status == HTTPStatus.TOO_MANY_REQUESTS
        is_urgent = is_busy or failure in _ROUTER_FAILURES
        timeout_s = self._refuse_at - self._get_time()
        # Even a wait that ends at once takes several iterations of a lagging loop.
        if not task.done() and (timeout_s > 0 or not is_urgent):
            await asyncio.wait([task], timeout=timeout_s if is_urgent else None)
        if task.done():
            found = task.result()
            is_own = isinstance(found, Claim) and found.request_id == refused_id
            return found if found and not is_own else failure
        if not is_busy:
            return failure
        had_time = self._refuse_at - self._started_at >= _MIN_TIMEOUT_S
        return failures.JOURNAL_UNAVAILABLE if had_time else failures.ROUTER_STALLED

    async def resolve_overload(self, failure: Failure) -> Claim | Failure:
        """Return `failure` unless one replica shows a possible claim before a busy reply is due.

        A confirmed read would wait for the router's commits, which an overload delays.
        """
        timeout_s, may_be_claimed = (
            self._received_at + _OVERLOAD_TIMEOUT_S - self._get_time(),
            False,
        )
        if timeout_s > 0:
            with contextlib.suppress(StoreUnavailableError, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    may_be_claimed = not await self._table.select_probably_free([self._key_hash])
        return await self.resolve_refusal(failure, None) if may_be_claimed else failure

    def _start_read(self) -> asyncio.Task[Claim | Failure | None]:
        if not self._task:
            self._started_at, self._task = self._get_time(), asyncio.create_task(self._read_claim())
        return self._task

    async def _read_claim(self) -> Claim | Failure | None:
        try:
            slot = await self._table.read_slot(self._key_hash)
        except StoreUnavailableError:
            return failures.JOURNAL_UNAVAILABLE
        return slot.claim
