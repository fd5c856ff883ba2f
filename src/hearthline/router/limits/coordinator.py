"""Counts the whole fleet's use of some tenants' quotas, and divides what remains into leases."""

import asyncio

from hearthline.router.limits.leases import Lease, Ledger, Report
from hearthline.router.limits.quotas import Quota, Quotas, Unit
from hearthline.router.limits.spend_coordinator import SpendCoordinator
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.runtime import Runtime

Renewal = tuple[str, list[Report]]
"""The holder's address, and its reports."""
RENEW_LEASES = FirstRouterMethod[Renewal, list[Lease | None]](
    "renew_leases", Renewal, list[Lease | None]
)

_IDLE_TIMEOUT_S = 90.0
_SWEEP_INTERVAL_S = 2.0


class Coordinator:
    """Keeps a `Ledger` for each rate limit, and passes spend limits to the `SpendCoordinator`.

    The ledgers are only in memory. The holders restore them.
    """

    def __init__(
        self, runtime: Runtime, quotas: Quotas, first_routers: FirstRouters, spend: SpendCoordinator
    ) -> None:
        self._runtime = runtime
        self._quotas = quotas
        self._first_routers = first_routers
        self._spend = spend
        self._ledgers: dict[Quota, Ledger] = {}
        self._task: asyncio.Task[None] | None = None
        """The background task, which runs while there is a ledger."""
        first_routers.register_handler(RENEW_LEASES, self.renew_leases)

    async def renew_leases(self, renewal: Renewal, caller_metro: str) -> list[Lease | None]:
        (address, reports), leases = renewal, dict[Quota, Lease | None]()
        name = f"{caller_metro or self._first_routers.metro} {address}"
        if spend_reports := [e for e in reports if e.quota.unit is Unit.NANO_USD_PER_MONTH]:
            spend_leases = await self._spend.renew_leases(name, spend_reports)
            leases = dict(zip((each.quota for each in spend_reports), spend_leases, strict=True))
        now, metro_count = self._runtime.get_time(), len(self._first_routers.list_metros())
        for report in reports:
            quota = report.quota
            if quota not in leases and (limit := self._quotas.get_limit(quota)) is not None:
                ledger = self._open_ledger(quota, now)
                ledger.add_report(name, report, limit, now)
                if report.needs_lease:
                    fraction = self._runtime.rng.random()
                    leases[quota] = ledger.grant_lease(name, limit, metro_count, fraction, now)
        return [leases.get(each.quota) for each in reports]

    def _open_ledger(self, quota: Quota, now: float) -> Ledger:
        if not (ledger := self._ledgers.get(quota)):
            ledger = self._ledgers[quota] = Ledger(quota.unit, now)
            self._task = self._task or self._runtime.spawn_task(self._sweep_ledgers())
        return ledger

    async def _sweep_ledgers(self) -> None:
        try:
            while self._ledgers:
                await asyncio.sleep(_SWEEP_INTERVAL_S)
                now = self._runtime.get_time()
                for quota, ledger in list(self._ledgers.items()):
                    ledger.remove_silent_holders(now)
                    is_idle = now > ledger.reported_at + _IDLE_TIMEOUT_S
                    if is_idle or self._quotas.get_limit(quota) is None:
                        del self._ledgers[quota]
        finally:
            self._task = None
