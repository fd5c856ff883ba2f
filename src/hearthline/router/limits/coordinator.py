"""Counts the whole fleet's use of some tenants' quotas, and divides what remains into leases."""

import asyncio
import contextlib
import functools
from collections import OrderedDict
from collections.abc import Iterable

from hearthline.archive.months import get_month
from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.registry.account_changes import RecordReachedLimits
from hearthline.registry.state import RegistryError
from hearthline.router.billing.metering import Metering
from hearthline.router.limits.leases import Lease, Ledger, Report
from hearthline.router.limits.quotas import Quota, Quotas, Unit
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.registry.changes import ChangedNames
from hearthline.router.registry.follower import RegistryFollower
from hearthline.router.rendezvous import rank_by_hash
from hearthline.runtime import Runtime

Renewal = tuple[str, list[Report]]
"""The holder's address, and its reports."""
RENEW_LEASES = FirstRouterMethod[Renewal, list[Lease | None]](
    "renew_leases", Renewal, list[Lease | None]
)
MAX_BATCH_COUNT = 5000
"""The limit on the quotas in one call."""

_IDLE_TIMEOUT_S = 90.0
_SWEEP_INTERVAL_S = 2.0
_POLL_CHECK_INTERVAL_S = 0.1
_POLL_TIMEOUT_S = 2.0
_NEAR_LIMIT_SHARE = 0.8
_MIN_POLL_INTERVAL_S, _MAX_POLL_INTERVAL_S = 0.5, 30.0
_MAX_UNKNOWN_S = 30.0
"""The time after which leases are granted without the costs of metros that have not answered."""
_MAX_CACHED_QUOTA_COUNT = 20_000
"""The limit on cached quotas. With 60 metros, each takes about 4 KB."""


@functools.lru_cache(maxsize=1 << 16)
def select_coordinator(tenant: str, metros: tuple[str, ...]) -> str:
    """Return one of `metros`, by rendezvous hashing."""
    return rank_by_hash(tenant, metros)[0]


class Coordinator:
    """Keeps a `Ledger` for each quota, and grants its leases.

    Its state is only in memory. The holders and the metros' logs restore it.
    """

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        registry: RegistryFollower,
        quotas: Quotas,
        first_routers: FirstRouters,
        metering: Metering,
    ) -> None:
        self._runtime = runtime
        self._membership = membership
        self._registry = registry
        self._quotas = quotas
        self._first_routers = first_routers
        self._metering = metering
        self._ledgers: dict[Quota, Ledger] = {}
        self._unpolled_quotas: dict[Quota, None] = {}
        self._cached_costs = OrderedDict[tuple[Quota, int], dict[str, int]]()
        """Each metro's last answer, by quota and month. It outlasts an idle quota's ledger."""
        self._task: asyncio.Task[None] | None = None
        """The background task, which runs while there is a ledger."""
        first_routers.register_handler(RENEW_LEASES, self.renew_leases)
        registry.add_listener(self._check_changed_limits)

    async def renew_leases(self, renewal: Renewal, caller_metro: str) -> list[Lease | None]:
        (address, reports), runtime = renewal, self._runtime
        now, month = runtime.get_time(), get_month(runtime.get_wall_time())
        name, metro_count = f"{caller_metro} {address}", len(self._first_routers.list_metros())
        leases: list[Lease | None] = [None] * len(reports)
        for index, report in enumerate(reports):
            if (limit := self._quotas.get_limit(report.quota)) is not None:
                ledger = self._open_ledger(report.quota, month, now)
                ledger.add_report(name, report, limit, now)
                if report.needs_lease and ledger.is_known:
                    fraction = runtime.rng.random()
                    leases[index] = ledger.grant_lease(name, limit, metro_count, fraction, now)
        return leases

    def _open_ledger(self, quota: Quota, month: int, now: float) -> Ledger:
        ledger = self._ledgers.get(quota)
        if not ledger or (ledger.spend and ledger.month != month):
            billed = self._quotas.get_reached_cost(quota, month)
            ledger = self._ledgers[quota] = Ledger(quota.unit, month, billed, now)
            if quota.unit is Unit.NANO_USD_PER_MONTH:
                self._unpolled_quotas[quota] = None
            self._task = self._task or self._runtime.spawn_task(self._maintain_ledgers())
        return ledger

    def _check_changed_limits(self, changes: ChangedNames) -> None:
        """Start to check each changed spend limit.

        A new spend limit may be below the month's costs, which every metro must then learn.
        """
        names = [*(changes.get("own_limits") or ()), *(changes.get("tenants") or ())]
        if not (names and self._membership.is_first_member):
            return
        metros, runtime = tuple(self._first_routers.list_metros()), self._runtime
        for quota in (each for name in names for each in self._quotas.list_spend_quotas(name)):
            if (
                self._quotas.get_limit(quota)
                and select_coordinator(quota.tenant, metros) == metros[0]
            ):
                self._open_ledger(quota, get_month(runtime.get_wall_time()), runtime.get_time())
                self._unpolled_quotas[quota] = None

    async def _maintain_ledgers(self) -> None:
        swept_at = self._runtime.get_time()
        try:
            while self._ledgers:
                await asyncio.sleep(_POLL_CHECK_INTERVAL_S)
                if (now := self._runtime.get_time()) >= swept_at + _SWEEP_INTERVAL_S:
                    swept_at = now
                    self._sweep_ledgers(now)
                if quotas := [*self._unpolled_quotas][:MAX_BATCH_COUNT]:
                    for quota in quotas:
                        del self._unpolled_quotas[quota]
                    await self._poll_costs(quotas)
                    await asyncio.sleep(_MIN_POLL_INTERVAL_S)
        finally:
            self._task = None

    def _sweep_ledgers(self, now: float) -> None:
        for quota, ledger in list(self._ledgers.items()):
            limit = self._quotas.get_limit(quota)
            if limit is None or now > ledger.reported_at + _IDLE_TIMEOUT_S:
                del self._ledgers[quota]
                continue
            ledger.remove_silent_holders(now)
            if ledger.spend:
                is_near = ledger.spend.get_used(limit, now) >= _NEAR_LIMIT_SHARE * limit
                is_recorded = self._quotas.get_reached_cost(quota, ledger.month) >= limit
                is_urgent = ledger.spend.billed < limit if is_recorded else is_near
                # A new ledger lacks the requests that are still running, so its polls back off.
                interval_s = min(ledger.polled_at - ledger.created_at, _MAX_POLL_INTERVAL_S)
                if is_urgent or now >= ledger.polled_at + interval_s:
                    self._unpolled_quotas[quota] = None

    async def _poll_costs(self, quotas: Iterable[Quota]) -> None:
        month = get_month(self._runtime.get_wall_time())
        ledgers = {q: e for q in quotas if (e := self._ledgers.get(q)) and e.month == month}
        names, metros = (
            [f"{q.tenant}/{q.scope}" for q in ledgers],
            self._first_routers.list_metros(),
        )
        replies = await asyncio.gather(*(self._read_costs(each, month, names) for each in metros))
        answers = {metro: reply for metro, reply in zip(metros, replies, strict=True) if reply}
        is_complete, now, hints = len(answers) == len(metros), self._runtime.get_time(), {}
        for index, (quota, ledger) in enumerate(ledgers.items()):
            spend = ledger.spend
            assert spend
            costs = {metro: answer[index] for metro, answer in answers.items()}
            costs = self._cached_costs[quota, month] = (
                self._cached_costs.pop((quota, month), {}) | costs
            )
            hint = self._quotas.get_reached_cost(quota, month)
            spend.record_bills(costs, None if is_complete else hint, now)
            ledger.polled_at = now
            ledger.is_known |= is_complete or now > ledger.created_at + _MAX_UNKNOWN_S
            limit = self._quotas.get_limit(quota)
            # Its refusals stay retryable until a poll shows that the limit is reached.
            is_refusing = limit and spend.billed < limit <= spend.get_used(limit, now)
            if is_refusing or not ledger.is_known:
                self._unpolled_quotas[quota] = None
            if limit and (spend.billed >= limit) != (hint >= limit):
                hints[names[index]] = spend.billed
        while len(self._cached_costs) > _MAX_CACHED_QUOTA_COUNT:
            self._cached_costs.popitem(last=False)
        if hints:  # After an error, the next poll finds the same difference.
            with contextlib.suppress(ObjectStoreUnavailableError, RegistryError):
                await self._registry.append_changes(lambda _: [RecordReachedLimits(month, hints)])

    async def _read_costs(self, metro: str, month: int, names: list[str]) -> list[int] | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_POLL_TIMEOUT_S):
                return await self._metering.read_costs(metro, month, names)
        return None
