"""A router's copy of the forwarding table.

The copy may be ahead of the journal, so that a router forwards by the newest table during an outage
of its own journal. Only a committed table lets it create or deny an idempotency key.
"""

import asyncio
import contextlib
import copy
import hashlib
import logging
import math
from collections.abc import Callable, Mapping

import msgspec

from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.registry.routing import ForwardingTable, Routing
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Store, StoreUnavailableError, Transaction
from hearthline.store.values import encode_value

_TABLE_KEY, _PROGRESS_KEY = keys.FORWARDING + b"table", keys.FORWARDING + b"progress"
_SYNC_INTERVAL_S = 0.5
_CLAIM_CHECK_INTERVAL_S = 10.0
"""While the metro is not settled. etcd counts every key in the range that the check reads."""
_CLUSTER_PREFIX = "cluster-"
"""In `_Progress.routing_times`. It sorts above every routing ID."""

_logger = logging.getLogger(__name__)


class _Progress(msgspec.Struct):
    settled_metros: dict[str, str] = {}
    routing_times: dict[str, float] = {}
    """By routing ID: a journal time by which this metro had committed it.

    By `cluster-ID`: the journal time by which the keys of the journals before it have expired.
    """


class TableReplica:
    def __init__(
        self,
        metro: str,
        membership: Membership,
        journal: RequestJournal,
        store: Store,
        key_lifetime_s: float,
    ) -> None:
        self.table: ForwardingTable | None = None
        self.routing: Routing | None = None
        """The current routing of `table`."""
        self.digest = b""
        self.settled_ids: dict[str, str] = {}
        """By metro: the lowest routing of which it may hold an idempotency key."""
        self._metro = metro
        self._store = store
        self._stored_table: ForwardingTable | None = None
        self._progress = _Progress()
        self._revisions = dict.fromkeys((_TABLE_KEY, _PROGRESS_KEY), 0)
        self._cluster_id: int | None = None
        self._membership = membership
        self._journal = journal
        self._key_lifetime_s = key_lifetime_s
        self._has_registry = False
        self._was_added_earlier = False
        """Whether `forwarding set` had named this metro before its journal was verified."""
        self._checked_s = 0.0
        """The journal time at which `_settle_routing` last looked for claims."""

    def apply_routing(self, routing: Routing | None) -> None:
        """Add the registry's routing to the table."""
        if routing and routing == Routing(1, routing.weights):
            self.merge_table(ForwardingTable.from_seed(routing.weights))
        elif routing and self.table:
            self.merge_table(self.table.add_routing(routing, self.settled_ids))
        elif routing:
            self.merge_table(ForwardingTable({routing.compute_id(): routing}))
        if not self._has_registry:
            self._has_registry = True
            self._was_added_earlier = bool(self.table and self.table.has_added_metro(self._metro))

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
        while self._cluster_id is None or self.table != self._stored_table:
            await self._read_journal()
            if self.table != self._stored_table:
                await self._write_value(_TABLE_KEY, self.table)
        return _TABLE_KEY, self._revisions[_TABLE_KEY]

    async def run(self) -> None:
        """Store what other metros have sent, and note when this metro's earlier keys are gone."""
        while True:
            await asyncio.sleep(_SYNC_INTERVAL_S)
            if self.table and self._membership.is_journal_available:
                with contextlib.suppress(StoreUnavailableError):
                    await self._read_journal()
                    await self.commit_table()
                    routing_id = self.table.current_id
                    cluster_id = self._membership.journal_state.cluster_id
                    if await self._check_journal_age(self.table):
                        await self._settle_routing(routing_id, cluster_id)
                    if self.settled_ids != self._progress.settled_metros:
                        await self._update_progress(self._store_settlements)

    async def _check_journal_age(self, table: ForwardingTable) -> bool:
        """Return whether the keys of every journal that this one has replaced have expired.

        Until then a restore can bring them back, and a settlement cannot be withdrawn.
        """
        if not (self._has_registry and self._membership.is_session_certain):
            return False  # Only other metros can tell an empty journal that it is not the first.
        state = self._membership.journal_state
        name, time_s = f"{_CLUSTER_PREFIX}{state.cluster_id}", state.time_s

        def store_time(progress: _Progress) -> None:
            times = progress.routing_times
            if name not in times:
                earlier_names = [each for each in times if each.startswith(_CLUSTER_PREFIX)]
                has_served = self._was_added_earlier or self._metro in self.settled_ids
                is_replacement = earlier_names or has_served
                times[name] = time_s + self._key_lifetime_s if is_replacement else 0.0
                for earlier_name in earlier_names:
                    del times[earlier_name]

        if (expiry_s := self._progress.routing_times.get(name)) is None:
            await self._update_progress(store_time)
            expiry_s = self._progress.routing_times.get(name, math.inf)
        return time_s >= expiry_s or table.is_retired(self._metro, self.settled_ids)

    async def _settle_routing(self, routing_id: str, cluster_id: int) -> None:
        """`routing_id` must be committed, so that no key of an earlier routing can appear."""
        if self.settled_ids.get(self._metro, "") >= routing_id:
            return
        time_s = self._membership.journal_state.time_s
        committed_s = self._progress.routing_times.get(routing_id)

        def store_time(progress: _Progress) -> None:
            for earlier_id in [each for each in progress.routing_times if each < routing_id]:
                del progress.routing_times[earlier_id]
            progress.routing_times.setdefault(routing_id, time_s)

        if committed_s is not None:
            if time_s - committed_s > self._key_lifetime_s:
                self.record_settlements({self._metro: routing_id})
                return
            if abs(time_s - self._checked_s) < _CLAIM_CHECK_INTERVAL_S:  # A restore moves it back.
                return
        self._checked_s = time_s
        if not await self._journal.has_claims():
            await self._read_journal()  # Another journal may have answered.
            if self._cluster_id == cluster_id:
                self.record_settlements({self._metro: routing_id})
        elif committed_s is None and self._membership.is_session_certain:
            await self._update_progress(store_time)

    def _store_settlements(self, progress: _Progress) -> None:
        progress.settled_metros.update(self.settled_ids)

    async def _update_progress(self, modify: Callable[[_Progress], None]) -> None:
        modify(progress := copy.deepcopy(self._progress))
        await self._write_value(_PROGRESS_KEY, progress)

    async def _write_value(self, key: bytes, value: object) -> None:
        conditions, puts = [(key, self._revisions[key])], [(key, encode_value(value))]
        await self._store.transact(Transaction(conditions, puts, is_quota_exempt=True))
        await self._read_journal()

    async def _read_journal(self) -> None:
        result = await self._store.transact(Transaction(reads=[*self._revisions]))
        table, progress = map(result.find_entry, self._revisions)
        self._stored_table = decode_entry(table, ForwardingTable) if table else None
        self._progress = (decode_entry(progress, _Progress) if progress else None) or _Progress()
        self._revisions = {key: result.get_revision(key) for key in self._revisions}
        self._cluster_id = result.cluster_id
        self.merge_table(self._stored_table)
        self.record_settlements(self._progress.settled_metros)
