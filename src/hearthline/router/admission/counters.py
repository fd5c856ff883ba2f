"""The counts by tenant that a metro's routers share: held slots and crashes.

They are hints. A router that receives none judges by its own traffic.
"""

import math
from collections import defaultdict
from collections.abc import Iterator

from hearthline.journal.space import JournalSpace
from hearthline.protocol.messages import Counters, SlotCounts
from hearthline.router.decay import DecayingSums
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.placement.shares import SlotShares

MAX_RECIPIENT_COUNT = 15
"""Keeps the number of links from growing with the square of the router count."""

_MIN_SHARED_OCCUPANCY = 0.004
"""A router that holds fewer of the slots omits them, as its links would cost more than its load."""
_REPORT_LIFETIME_S = 1.0
_CRASH_HALF_LIFE_S = 300.0


class MetroCounters:
    """Merges this router's counts by tenant with the latest reports of the other routers."""

    def __init__(
        self,
        fleet: Fleet,
        shares_by_model: defaultdict[str, SlotShares],
        space: JournalSpace,
    ) -> None:
        self.shares_by_model = shares_by_model
        self.flex_shares_by_model = defaultdict[str, SlotShares](SlotShares)
        self.compute_reservable_bytes = space.compute_reservable_bytes
        self.router_count = 1
        self._fleet = fleet
        self._space = space
        self._crashes = DecayingSums(_CRASH_HALF_LIFE_S / math.log(2))
        self._reports: dict[str, tuple[Counters, float]] = {}
        """The latest counters of each other router, and when they arrived."""
        self._remote_scale = 1.0
        self._has_sent_slots = False
        self._unsent_models: tuple[str, ...] = ()

    def get_shares(self, model: str, is_flex: bool) -> SlotShares:
        return (self.flex_shares_by_model if is_flex else self.shares_by_model)[model]

    def record_crash(self, tenant: str, now: float, weight: float = 1.0) -> None:
        self._crashes.add_amount(tenant, weight, now)

    def get_crash_count(self, tenant: str, now: float) -> float:
        """Return how many of the tenant's recent requests have crashed engines."""
        count = self._crashes.get_value(tenant, now)
        for counters, _ in self._reports.values():
            count += counters.crash_counts.get(tenant, 0.0)
        return count

    def announce_absent_models(self) -> None:
        fleet = self._fleet
        self._unsent_models = tuple(
            name for name in fleet.list_models() if not fleet.get_pool(name)
        )

    def take_local_counters(self, router_count: int, now: float) -> Counters | None:
        """Return what the other routers need to know, if anything. Call this on every tick."""
        for router_id, (_, received_at) in list(self._reports.items()):
            if now > received_at + _REPORT_LIFETIME_S:
                self._add_slots(self._reports.pop(router_id)[0], -1)
        self.router_count = max(1, router_count)
        sender_count = max(MAX_RECIPIENT_COUNT, len(self._reports))
        self._remote_scale = max(1.0, (router_count - 1) / sender_count)
        slots = [*self._list_slots(is_flex=False), *self._list_slots(is_flex=True)]
        crashes = self._crashes.collect_values(now)
        # The last slots are withdrawn by a report, so that they need not expire.
        has_news, self._has_sent_slots = (
            slots or crashes or self._has_sent_slots,
            bool(slots),
        )
        models, self._unsent_models = self._unsent_models, ()
        deleted_ids = self._space.take_deleted_ids()
        counters = Counters(slots, crashes, models, deleted_ids)
        return counters if has_news or models or deleted_ids else None

    def record_remote_counters(self, router_id: str, counters: Counters, now: float) -> None:
        if previous := self._reports.get(router_id):
            self._add_slots(previous[0], -1)
        self._reports[router_id] = counters, now
        self._add_slots(counters, 1)
        if counters.absent_models:
            self._fleet.add_claimed_models(counters.absent_models)
        for request_id in counters.deleted_ids:
            self._space.free_outcome(request_id)

    def _list_slots(self, *, is_flex: bool) -> Iterator[SlotCounts]:
        for model, shares in (
            self.flex_shares_by_model if is_flex else self.shares_by_model
        ).items():
            shares.remote_scale = self._remote_scale
            pool = self._fleet.get_pool(model) if shares.local_total else None
            if pool and shares.local_total > _MIN_SHARED_OCCUPANCY * pool.local.slot_count:
                yield SlotCounts(model, shares.local_total, shares.list_largest_counts(), is_flex)

    def _add_slots(self, counters: Counters, sign: int) -> None:
        for each in counters.slots:
            self.get_shares(each.model, each.is_flex).add_remote_slots(
                each.total, each.by_tenant, sign
            )
