"""Counts the whole fleet's use of some tenants' quotas, and divides what remains into leases."""

import asyncio

from hearthline.router.limits.counters import Window
from hearthline.router.limits.leases import Lease, Ledger, Report
from hearthline.router.limits.quotas import Quota, Quotas, Unit
from hearthline.router.limits.spend_coordinator import SpendCoordinator
from hearthline.router.limits.stored_windows import StoredWindows
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.runtime import Runtime

Renewal = tuple[str, list[Report]]
"""The holder's address, and its reports."""
RENEW_LEASES = FirstRouterMethod[Renewal, list[Lease | None]](
    "renew_leases", Renewal, list[Lease | None]
)

_IDLE_TIMEOUT_S = 90.0
_SWEEP_INTERVAL_S = 1.0
_WINDOW_UNITS = Unit.REQUESTS_PER_MINUTE, Unit.TOKENS_PER_MINUTE
_MAX_UNSTORED_SHARE = 0.05
"""A window is written once its use since the last write exceeds this share of its limit."""


class Coordinator:
    """Keeps a `Ledger` for each rate limit, and passes spend limits to the `SpendCoordinator`.

    The holders and `StoredWindows` restore the ledgers after a restart.
    """

    def __init__(
        self,
        runtime: Runtime,
        quotas: Quotas,
        first_routers: FirstRouters,
        spend: SpendCoordinator,
        stored_windows: StoredWindows,
    ) -> None:
        self._runtime = runtime
        self._quotas = quotas
        self._first_routers = first_routers
        self._spend = spend
        self._stored_windows = stored_windows
        self._stored_use: dict[Quota, float] = {}
        """`Ledger.reported_use` at the last write of each window."""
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
        new_quotas = [e.quota for e in reports if e.quota.unit in _WINDOW_UNITS]
        new_quotas = [each for each in new_quotas if each not in self._ledgers]
        slots = await self._stored_windows.read_slots(new_quotas) if new_quotas else {}
        now, metro_count = self._runtime.get_time(), len(self._first_routers.list_metros())
        for report in reports:
            quota = report.quota
            if quota not in leases and (limit := self._quotas.get_limit(quota)) is not None:
                ledger = self._open_ledger(quota, slots.get(quota), now)
                ledger.add_report(name, report, limit, now)
                if report.needs_lease:
                    fraction = self._runtime.rng.random()
                    leases[quota] = ledger.grant_lease(name, limit, metro_count, fraction, now)
        return [leases.get(each.quota) for each in reports]

    def _open_ledger(
        self, quota: Quota, slots: list[tuple[float, float]] | None, now: float
    ) -> Ledger:
        if not (ledger := self._ledgers.get(quota)):
            ledger = self._ledgers[quota] = Ledger(quota.unit, now)
            if slots and ledger.window:
                ledger.window.set_slots(slots, now)
                self._stored_use[quota] = 0.0
            self._task = self._task or self._runtime.spawn_task(self._maintain_ledgers())
        return ledger

    async def _maintain_ledgers(self) -> None:
        try:
            while self._ledgers:
                await asyncio.sleep(_SWEEP_INTERVAL_S)
                await self._stored_windows.write_windows(self._take_changed_windows())
        finally:
            self._task = None

    def _take_changed_windows(self) -> dict[Quota, Window | None]:
        """Remove the idle ledgers, and return the windows to write."""
        now, windows = self._runtime.get_time(), dict[Quota, Window | None]()
        for quota, ledger in list(self._ledgers.items()):
            ledger.remove_silent_holders(now)
            limit = self._quotas.get_limit(quota)
            unstored_use = ledger.reported_use - self._stored_use.get(quota, 0.0)
            if limit is None or now > ledger.reported_at + _IDLE_TIMEOUT_S:
                del self._ledgers[quota]
                if self._stored_use.pop(quota, None) is not None:
                    windows[quota] = None
            elif ledger.window and abs(unstored_use) > _MAX_UNSTORED_SHARE * limit:
                windows[quota], self._stored_use[quota] = ledger.window, ledger.reported_use
        return windows
