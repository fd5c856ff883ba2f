"""A router's copy of the forwarding table.

The copy may be ahead of the journal, so that a router forwards by the newest table during an outage
of its own journal. Only a committed table lets it create or deny an idempotency key.
"""

import asyncio
import contextlib
import hashlib
import logging
import math
from collections.abc import Mapping

import msgspec

from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.registry.changes import Registry, RegistryError
from hearthline.registry.client import RegistryClient
from hearthline.registry.routing import TABLE_ENTRY, ForwardingTable, Routing
from hearthline.store.interface import StoreUnavailableError

_SYNC_INTERVAL_S = 0.5
_CLAIM_CHECK_INTERVAL_S = 10.0
"""While the metro is not settled. etcd counts every key in the range that the check reads."""
_CLUSTER_PREFIX = "cluster-"
"""In `Registry.routing_times`. It sorts above every routing ID, so no release prunes the entry."""

_logger = logging.getLogger(__name__)


class TableReplica:
    def __init__(
        self,
        metro: str,
        registry: RegistryClient,
        membership: Membership,
        journal: RequestJournal,
        key_lifetime_s: float,
        seed_weights: dict[str, float],
    ) -> None:
        self.table: ForwardingTable | None = None
        self.routing: Routing | None = None
        """The current routing of `table`."""
        self.digest = b""
        self.settled_ids: dict[str, str] = {}
        """By metro: the lowest routing of which it may hold an idempotency key."""
        self._metro = metro
        self._registry = registry
        self._membership = membership
        self._journal = journal
        self._key_lifetime_s = key_lifetime_s
        self._seed_weights = seed_weights
        self._may_seed = False
        self._was_added_earlier = False
        """Whether `forwarding set` had named this metro before its journal was verified."""
        self._checked_s = 0.0
        """The journal time at which `_settle_routing` last looked for claims."""
        registry.add_listener(self._apply_registry)

    def enable_seed(self) -> None:
        """Call this once the other metros have been asked for their registries and tables."""
        self._may_seed = True
        self._was_added_earlier = bool(self.table and self.table.has_added_metro(self._metro))
        self._apply_registry({"forwarding"})

    def merge_table(self, table: ForwardingTable | None) -> None:
        if table and (merged := table.merge(self.table)) != self.table:
            self.table, self.routing = merged, merged.current
            self.digest = hashlib.sha256(msgspec.json.encode(merged, order="sorted")).digest()[:12]
            _logger.info("forwarding table changed", extra={"routing": merged.current_id})

    def record_settlements(self, settled_ids: Mapping[str, str]) -> None:
        """`table` must already have every routing that the source of `settled_ids` had."""
        for metro, routing_id in settled_ids.items():
            if routing_id > self.settled_ids.get(metro, ""):
                self.settled_ids = self.settled_ids | {metro: routing_id}

    def is_unused(self, metro: str) -> bool:
        """Return whether `metro` has no weight or fixed tenant, and no earlier routing's key."""
        if not self.table or self.settled_ids.get(metro) != self.table.current_id:
            return False
        return self.table.is_retired(metro, self.settled_ids)

    async def commit_table(self) -> tuple[bytes, int]:
        """Return a condition that holds only while the journal's table is the present `table`."""
        while self.table != self._registry.current.forwarding.get(TABLE_ENTRY):
            await self._registry.update(self._store_table)
        return self._registry.get_condition("forwarding", TABLE_ENTRY)

    async def run(self) -> None:
        """Store what other metros have sent, and note when this metro's earlier keys are gone."""
        while True:
            await asyncio.sleep(_SYNC_INTERVAL_S)
            if self.table and self._membership.is_journal_available:
                with contextlib.suppress(StoreUnavailableError, RegistryError):
                    await self.commit_table()
                    routing_id = self.table.current_id
                    cluster_id = self._membership.journal_state.cluster_id
                    if await self._check_journal_age(self.table):
                        await self._settle_routing(routing_id, cluster_id)
                    if self.settled_ids != self._registry.current.settled_metros:
                        await self._registry.update(self._store_table)

    async def _check_journal_age(self, table: ForwardingTable) -> bool:
        """Return whether the keys of every journal that this one has replaced have expired.

        Until then a restore can bring them back, and a settlement cannot be withdrawn.
        """
        if not (self._may_seed and self._membership.is_session_certain):
            return False  # Only other metros can tell an empty journal that it is not the first.
        state = self._membership.journal_state
        name, time_s = f"{_CLUSTER_PREFIX}{state.cluster_id}", state.time_s

        def store_time(registry: Registry) -> None:
            times = registry.routing_times
            if name not in times:
                earlier_names = [each for each in times if each.startswith(_CLUSTER_PREFIX)]
                has_served = self._was_added_earlier or self._metro in self.settled_ids
                is_replacement = earlier_names or has_served
                times[name] = time_s + self._key_lifetime_s if is_replacement else 0.0
                for earlier_name in earlier_names:
                    del times[earlier_name]

        if (expiry_s := self._registry.current.routing_times.get(name)) is None:
            await self._registry.update(store_time)
            expiry_s = self._registry.current.routing_times.get(name, math.inf)
        return time_s >= expiry_s or table.is_retired(self._metro, self.settled_ids)

    async def _settle_routing(self, routing_id: str, cluster_id: int) -> None:
        """`routing_id` must be committed, so that no key of an earlier routing can appear."""
        if self.settled_ids.get(self._metro, "") >= routing_id:
            return
        time_s = self._membership.journal_state.time_s
        committed_s = self._registry.current.routing_times.get(routing_id)

        def store_time(registry: Registry) -> None:
            for earlier_id in [each for each in registry.routing_times if each < routing_id]:
                del registry.routing_times[earlier_id]
            registry.routing_times.setdefault(routing_id, time_s)

        if committed_s is not None:
            if time_s - committed_s > self._key_lifetime_s:
                self.record_settlements({self._metro: routing_id})
                return
            if abs(time_s - self._checked_s) < _CLAIM_CHECK_INTERVAL_S:  # A restore moves it back.
                return
        self._checked_s = time_s
        if not await self._journal.has_claims():
            await self._registry.refresh()  # Another journal may have answered.
            if self._registry.cluster_id == cluster_id:
                self.record_settlements({self._metro: routing_id})
        elif committed_s is None and self._membership.is_session_certain:
            await self._registry.update(store_time)

    def _store_table(self, registry: Registry) -> None:
        if self.table:
            registry.merge_forwarding_table(self.table)
        registry.settled_metros.update(self.settled_ids)

    def _apply_registry(self, changed_kinds: set[str]) -> None:
        if not changed_kinds.isdisjoint(("forwarding", "settled_metros")):
            self.merge_table(self._registry.current.forwarding.get(TABLE_ENTRY))
            self.record_settlements(self._registry.current.settled_metros)
        needs_seed = self._may_seed and self._seed_weights and not self.table
        if needs_seed:
            self.merge_table(ForwardingTable.from_seed(self._seed_weights))
