"""Grants the leases of spend limits, keeps their ledgers in the journal, and polls the metros."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Annotated

import msgspec

from hearthline.archive.months import get_month
from hearthline.billing.spend import MetroCosts, get_period
from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import RequestError
from hearthline.registry.account_changes import RecordReachedLimits
from hearthline.registry.state import RegistryError
from hearthline.router.billing.metering import MAX_SCAN_AGE_S, Metering, SpendAnswer, SpendQuery
from hearthline.router.limits.leases import Lease, Report, Settlement
from hearthline.router.limits.quotas import Quota, Quotas, select_coordinator
from hearthline.router.limits.spend_ledger import SpendLedger, SpendState
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.registry.changes import ChangedNames
from hearthline.router.registry.follower import RegistryFollower
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, Entry, Store, StoreUnavailableError, Transaction
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import encode_value

SETTLEMENT_DELAY_S = MAX_SCAN_AGE_S + 15.0
"""The age of a period that is settled. It allows 15 s from a reservation to its request's commit.

A request that commits later is counted by the next settlement.
"""

_IDLE_TIMEOUT_S = 90.0
_CHECK_TIMEOUT_S = 12.0
"""For a ledger without a lease. It allows for the costs of the requests that have just ended."""
_MAX_POLLED_COUNT = 1000
_SWEEP_INTERVAL_S = 2.0
_POLL_CHECK_INTERVAL_S = 0.1
_POLL_TIMEOUT_S = 2.0
_JOURNAL_TIMEOUT_S = 0.75
NEAR_LIMIT_SHARE = 0.8
_MIN_POLL_INTERVAL_S, _MAX_POLL_INTERVAL_S = 0.5, 30.0
_MAX_UNKNOWN_S = 30.0
"""The time after which a new ledger takes the registry's cost for the metros without an answer."""
_ABSENCE_TIMEOUT_S = 120.0
"""The time after which periods are settled without a metro that no call reaches."""
_HINT_STEP = 0.75
"""The registry's cost is raised once the remainder has fallen to this share of its own."""
_HINT_INTERVAL_S = 30.0
"""The least time between two writes of costs to the registry, unless a limit needs one at once."""
_FIRST_POLL_TIMEOUT_S = 3.0
"""How long after a ledger's creation a completion waits for the month's costs."""


class UnreservedCost(msgspec.Struct, frozen=True):
    """What an outcome's commit, or a stream's start, would add to the spend limits `quotas`."""

    request_id: Annotated[str, msgspec.Meta(max_length=200)]
    quotas: Annotated[list[Quota], msgspec.Meta(max_length=3)]
    cost_nano_usd: int
    reservation_id: int
    """Its owner may have reported the request as running."""
    has_excess: bool
    """Whether its output has outgrown its reservation."""
    is_running: bool
    """Whether a stream is opening, whose further cost the owner will report."""
    is_unread: bool
    """Whether a delete can free the cost."""


ADMIT_COST = FirstRouterMethod[UnreservedCost, list[Quota]](
    "admit_cost", UnreservedCost, list[Quota]
)


class SpendCoordinator:
    """Keeps a `SpendLedger` for each spend limit that a holder has recently used."""

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        store: Store,
        registry: RegistryFollower,
        quotas: Quotas,
        first_routers: FirstRouters,
        metering: Metering,
    ) -> None:
        self._runtime = runtime
        self._membership = membership
        self._store = store
        self._registry = registry
        self._quotas = quotas
        self._first_routers = first_routers
        self._metering = metering
        self._ledgers: dict[Quota, SpendLedger] = {}
        self._unpolled_quotas: dict[Quota, None] = {}
        self._changed_quotas: dict[Quota, None] = {}
        self._unreached_since: dict[str, float] = {}
        """The time of each metro's first poll without a reply."""
        self._hinted_at = -math.inf
        self._write_lock = asyncio.Lock()
        self._task: asyncio.Task[None] | None = None
        """The background task, which runs while there is a ledger."""
        registry.add_listener(self._check_changed_limits)
        first_routers.register_handler(ADMIT_COST, self._admit_cost)

    async def renew_leases(self, name: str, reports: Sequence[Report]) -> list[Lease | None]:
        """Return a lease for each of `reports`, after the journal has the ones that have grown."""
        runtime, quotas = self._runtime, [each.quota for each in reports]
        await self._open_ledgers(quotas)
        now, wall_time = runtime.get_time(), runtime.get_wall_time()
        leases: dict[Quota, Lease | None] = {}
        for report in reports:
            quota, limit = report.quota, self._quotas.get_limit(report.quota)
            if (ledger := self._ledgers.get(quota)) and limit is not None:
                hint = self._quotas.get_reached_cost(quota, ledger.state.settlement.month)
                leases[quota] = ledger.renew_lease(name, report, limit, hint, now, wall_time)
        ledgers = {quota: self._ledgers[quota] for quota in leases}
        await self._write_ledgers(ledgers)
        return [leases.get(q) if self._ledgers.get(q) is ledgers.get(q) else None for q in quotas]

    async def _admit_cost(self, request: UnreservedCost, _: str) -> list[Quota]:
        """Return the limits that the known costs have reached. Without any, count the cost."""
        await self._open_ledgers(request.quotas)
        get_time, request_id = self._runtime.get_time, request.request_id
        ledgers = {each: self._ledgers[each] for each in request.quotas if each in self._ledgers}
        for ledger in ledgers.values():
            ledger.reported_at = get_time()
            ledger.has_excess |= request.has_excess
            while get_time() < ledger.created_at + _FIRST_POLL_TIMEOUT_S and not (
                ledger.state.is_known and ledger.polled_at > -math.inf
            ):
                await asyncio.sleep(_POLL_CHECK_INTERVAL_S)
        now = get_time()
        reached_quotas = [
            quota
            for quota, ledger in ledgers.items()
            if ledger.has_excess
            and not ledger.known_costs.has_delivery(request_id)
            and (limit := self._quotas.get_limit(quota)) is not None
            and limit
            <= max(
                ledger.known_costs.compute_total_without(request.reservation_id, now),
                ledger.state.settlement.billed,
            )
        ]
        for ledger in () if reached_quotas else ledgers.values():
            ledger.known_costs.remove_request(request.reservation_id, now)
            if request.is_running:
                ledger.known_costs.add_stream(request.reservation_id, request.cost_nano_usd, now)
            else:
                ledger.known_costs.add_delivery(
                    request_id, request.cost_nano_usd, now, is_unread=request.is_unread
                )
        return reached_quotas

    async def _open_ledgers(self, quotas: Iterable[Quota]) -> None:
        """Read the ledgers that are not in memory.

        While the journal is down, one starts from the holders' reports, as in another metro.
        """
        month = get_month(self._runtime.get_wall_time())
        missing_quotas = [
            quota
            for quota in quotas
            if not self._has_ledger(quota, month) and self._quotas.get_limit(quota) is not None
        ]
        entries: dict[bytes, Entry] = {}
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(_JOURNAL_TIMEOUT_S):
                for start in range(0, len(missing_quotas), PAGE_SIZE):
                    reads = [_get_key(each) for each in missing_quotas[start : start + PAGE_SIZE]]
                    result = await self._store.transact(Transaction(reads=reads))
                    entries |= {entry.key: entry for entry in result.entries}
        for quota in (each for each in missing_quotas if not self._has_ledger(each, month)):
            entry = entries.get(_get_key(quota))
            state = decode_entry(entry, SpendState) if entry else None
            if not state or state.settlement.month != month:
                state = SpendState(Settlement(month))
            revision = entry.revision if entry else ABSENT
            self._ledgers[quota] = SpendLedger(state, revision, self._runtime.get_time())
            self._unpolled_quotas[quota] = None
            self._task = self._task or self._runtime.spawn_task(self._maintain_ledgers())

    def _has_ledger(self, quota: Quota, month: int) -> bool:
        return quota in self._ledgers and self._ledgers[quota].state.settlement.month == month

    async def _write_ledgers(self, ledgers: dict[Quota, SpendLedger]) -> None:
        """Write those of `ledgers` that need it. Drop any that another router has written.

        While the journal is down they stay in memory, so that the other metros keep their leases.
        """
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(_JOURNAL_TIMEOUT_S), self._write_lock:
                quotas = [
                    q
                    for q, e in ledgers.items()
                    if e.needs_write and (e.revision or e.state.holders)
                ]
                for start in range(0, len(quotas), PAGE_SIZE):
                    await self._write_page(
                        {q: ledgers[q] for q in quotas[start : start + PAGE_SIZE]}
                    )

    async def _write_page(self, ledgers: dict[Quota, SpendLedger]) -> None:
        conditions = [(_get_key(quota), each.revision) for quota, each in ledgers.items()]
        puts = [(_get_key(quota), encode_value(each.state)) for quota, each in ledgers.items()]
        result = None
        try:
            for ledger in ledgers.values():
                ledger.needs_write = False
            result = await self._store.transact(Transaction(conditions, puts, is_quota_exempt=True))
        finally:
            for quota, ledger in ledgers.items():
                if not result:
                    ledger.needs_write = True
                elif result.is_applied:
                    ledger.revision = result.revision
                elif self._ledgers.get(quota) is ledger:
                    del self._ledgers[quota]

    def _check_changed_limits(self, changes: ChangedNames) -> None:
        """Start to check each changed spend limit.

        A new spend limit may be below the month's costs, which every metro must then learn.
        """
        names = [*(changes.get("own_limits") or ()), *(changes.get("tenants") or ())]
        if not (names and self._membership.is_first_member):
            return
        metros = tuple(self._first_routers.list_metros())
        quotas = [
            quota
            for name in names
            for quota in self._quotas.list_spend_quotas(name)
            if self._quotas.get_limit(quota) and select_coordinator(name, metros) == metros[0]
        ]
        if quotas:
            self._changed_quotas |= dict.fromkeys(quotas)
            self._task = self._task or self._runtime.spawn_task(self._maintain_ledgers())

    async def _maintain_ledgers(self) -> None:
        swept_at = self._runtime.get_time()
        try:
            while self._ledgers or self._changed_quotas:
                await self._open_changed_ledgers()
                if (now := self._runtime.get_time()) >= swept_at + _SWEEP_INTERVAL_S:
                    swept_at = now
                    await self._sweep_ledgers(now)
                if quotas := list(itertools.islice(self._unpolled_quotas, _MAX_POLLED_COUNT)):
                    for quota in quotas:
                        del self._unpolled_quotas[quota]
                    await self._poll_costs(quotas)
                await asyncio.sleep(_MIN_POLL_INTERVAL_S if quotas else _POLL_CHECK_INTERVAL_S)
        finally:
            self._task = None
            self._unreached_since.clear()

    async def _open_changed_ledgers(self) -> None:
        """Open as many as the next poll has room for, since one change can name every tenant."""
        free_count = max(0, _MAX_POLLED_COUNT - len(self._unpolled_quotas))
        quotas = list(itertools.islice(self._changed_quotas, free_count))
        for quota in quotas:
            del self._changed_quotas[quota]
        await self._open_ledgers(quotas)
        self._unpolled_quotas |= dict.fromkeys(quotas)
        for ledger in filter(None, map(self._ledgers.get, quotas)):
            ledger.has_changed_limit = True

    async def _sweep_ledgers(self, now: float) -> None:
        wall_time = self._runtime.get_wall_time()
        for index, quota in enumerate(list(self._ledgers), 1):
            if not index % PAGE_SIZE:
                await asyncio.sleep(0)  # Lets streams proceed.
            if not (ledger := self._ledgers.get(quota)):
                continue
            limit, settlement = self._quotas.get_limit(quota), ledger.state.settlement
            is_open = any(each.has_lease for each in ledger.state.holders.values()) or (
                ledger.state.holders and 2 * ledger.get_used() >= (limit or 0)
            )
            timeout_s = _IDLE_TIMEOUT_S if is_open else _CHECK_TIMEOUT_S
            if limit is None or now > ledger.reported_at + timeout_s:
                del self._ledgers[quota]
                continue
            ledger.merge_expired_holders(wall_time)
            is_recorded = self._quotas.get_reached_cost(quota, settlement.month) >= limit
            is_near = (
                ledger.get_used() + ledger.sum_expired_leases(wall_time) >= NEAR_LIMIT_SHARE * limit
            )
            is_urgent = settlement.billed < limit if is_recorded else is_near
            # A new meter needs a few seconds for its first complete answer, so polls back off.
            is_current = ledger.has_settled and not ledger.has_changed_limit
            age_s = math.inf if is_current else ledger.polled_at - ledger.created_at
            interval_s = min(age_s, _MAX_POLL_INTERVAL_S)
            if is_urgent or now >= ledger.polled_at + interval_s:
                self._unpolled_quotas[quota] = None

    async def _poll_costs(self, quotas: Iterable[Quota]) -> None:
        wall_time = self._runtime.get_wall_time()
        month, period = get_month(wall_time), get_period(wall_time - SETTLEMENT_DELAY_S)
        ledgers = {each: self._ledgers[each] for each in quotas if self._has_ledger(each, month)}
        query = SpendQuery(month, period, [self._quotas.list_cost_names(each) for each in ledgers])
        metros = self._first_routers.list_metros()
        replies = await asyncio.gather(*(self._read_spend(each, query) for each in metros))
        answers = {metro: reply for metro, reply in zip(metros, replies, strict=True) if reply}
        now = self._runtime.get_time()
        is_complete = all(
            reply.is_complete
            if reply
            else now > self._unreached_since.get(metro, now) + _ABSENCE_TIMEOUT_S
            for metro, reply in zip(metros, replies, strict=True)
        )
        all_metros = self._first_routers.list_all_metros()
        for index, (quota, ledger) in enumerate(ledgers.items()):
            costs: dict[str, MetroCosts] = {name: e.costs[index] for name, e in answers.items()}
            limit, state = self._quotas.get_limit(quota) or 0, ledger.state
            has_all_costs = costs.keys() >= {*all_metros, *state.metros}
            hint = 0 if has_all_costs else self._quotas.get_reached_cost(quota, month)
            ledger.add_lower_bound(period, list(costs.values()), hint, limit)
            known_cost = sum(each.billed + each.open_cost for each in costs.values())
            ledger.known_costs.add_poll(known_cost, now, has_all_metros=all(replies))
            if is_complete:
                ledger.settle_period(period, costs, all_metros, hint)
            ledger.polled_at = now
            state.is_known |= all(replies) or now > ledger.created_at + _MAX_UNKNOWN_S
            # Its refusals stay retryable until a poll shows that the limit is reached.
            if not state.is_known or state.settlement.billed < limit <= ledger.get_used():
                self._unpolled_quotas[quota] = None
        await self._write_ledgers(ledgers)
        await self._record_hints(ledgers, month, has_all_answers=all(replies))

    async def _record_hints(
        self, ledgers: dict[Quota, SpendLedger], month: int, *, has_all_answers: bool
    ) -> None:
        """Keep the registry's costs close to the ledgers', since first allowances depend on them.

        Only a billed cost is recorded as reaching its limit.
        """
        now, hints, is_urgent = self._runtime.get_time(), dict[Quota, int](), False
        for quota, ledger in ledgers.items():
            if not ((limit := self._quotas.get_limit(quota)) and ledger.state.is_known):
                continue
            hint, cost = self._quotas.get_reached_cost(quota, month), ledger.state.settlement.billed
            cost = cost if cost >= limit else int(min(max(cost, ledger.get_used()), limit - 1))
            has_risen = hint < limit and limit - cost <= _HINT_STEP * (limit - hint)
            has_fallen = cost < limit and limit - hint < _HINT_STEP**2 * (limit - cost)
            may_fall = hint >= limit or now > ledger.hinted_at + _HINT_INTERVAL_S
            may_fall &= has_all_answers or hint == ledger.state.own_hint
            if has_risen or (has_fallen and may_fall):
                hints[quota] = cost
                is_urgent |= max(cost, hint) >= NEAR_LIMIT_SHARE * limit
        if not (hints and (is_urgent or now > self._hinted_at + _HINT_INTERVAL_S)):
            return
        change = RecordReachedLimits(month, {f"{q.tenant}/{q.scope}": c for q, c in hints.items()})
        with contextlib.suppress(StorageError, RegistryError):
            await self._registry.append_changes(lambda _: [change])  # The next poll repeats it.
            self._hinted_at = now
            for quota, cost in hints.items():
                ledger = ledgers[quota]
                ledger.hinted_at, ledger.needs_write = now, True
                ledger.state.own_hint = cost if cost > ledger.state.settlement.billed else 0

    async def _read_spend(self, metro: str, query: SpendQuery) -> SpendAnswer | None:
        answer, started_at = None, self._runtime.get_time()
        try:
            with contextlib.suppress(RequestError):
                async with asyncio.timeout(_POLL_TIMEOUT_S):
                    answer = await self._metering.read_spend(metro, query)
            self._unreached_since.pop(metro, None)
        except (PeerUnavailableError, TimeoutError):
            if metro != self._first_routers.metro:
                self._unreached_since.setdefault(metro, started_at)
        return answer


def _get_key(quota: Quota) -> bytes:
    return keys.SPEND_LEDGER + f"{quota.tenant}/{quota.scope}".encode()
