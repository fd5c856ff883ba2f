"""When etcd's history is compacted.

A compaction delays commits while it visits every key, live or deleted since the previous one. So
a store with few live keys is compacted often, and one with millions seldom.
See journal/compaction.md.
"""

import asyncio
import contextlib
import math
import time

from hearthline.store import keys
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import REWRITE_TIMEOUT_S, MemberStatus, compact_history
from hearthline.store.interface import (
    ABSENT,
    TARGET_JOURNAL_BYTES,
    Store,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
)

MIN_INTERVAL_S = 30.0
MIN_INTERVAL_ABOVE_TARGET_S = 8.0
"""The least interval above `TARGET_JOURNAL_BYTES`.

History of 30 s takes 80 MB at 300 stored responses/s.
"""
MAX_INTERVAL_S = 120.0

_INTERVAL_FACTOR = 4
"""The pause after a compaction, as a multiple of its duration."""
_BACKLOG_FACTOR = 1.5
_GROWTH_FACTOR = 1.2
_NEAR_QUOTA_SHARE = 0.7
_RECLAIM_KEY = b"\0reclaim"


class Compactor:
    def __init__(self, store: Store, quota_bytes: int) -> None:
        self._store = store
        self._quota_bytes = quota_bytes
        self._loop = asyncio.get_running_loop()
        self._compacted_at = self._loop.time()
        self._duration_s = 0.0
        self._min_used_bytes = math.inf
        """The smallest size since this client's last compaction."""
        self._own_turn = b""
        """The value of `COMPACTION_DUE_TIME` after this client's last compaction."""

    def _compute_interval_s(self, used_bytes: int = 0) -> float:
        """Return the interval between compactions.

        Far above its target the store has a backlog, and mostly live keys until it has grown.
        """
        min_interval_s = MIN_INTERVAL_S
        if used_bytes > _BACKLOG_FACTOR * TARGET_JOURNAL_BYTES:
            has_grown = used_bytes >= _GROWTH_FACTOR * self._min_used_bytes
            min_interval_s = MIN_INTERVAL_ABOVE_TARGET_S if has_grown else MAX_INTERVAL_S
        elif used_bytes > TARGET_JOURNAL_BYTES:
            min_interval_s = MIN_INTERVAL_ABOVE_TARGET_S
        return min(max(min_interval_s, _INTERVAL_FACTOR * self._duration_s), MAX_INTERVAL_S)

    async def compact_if_due(
        self, endpoint: Endpoint, status: MemberStatus, *, is_slow: bool = False
    ) -> None:
        """Compact etcd's history if that is due.

        While commits are slow, wait for `MAX_INTERVAL_S`: a compaction's fsyncs block them.
        """
        used_share = status.db_size_in_use / self._quota_bytes
        idle_s = self._loop.time() - self._compacted_at
        revision = status.header.revision
        self._min_used_bytes = min(self._min_used_bytes, status.db_size_in_use)
        interval_s = MAX_INTERVAL_S if is_slow else self._compute_interval_s(status.db_size_in_use)
        if (
            status.has_space_alarm
            or used_share >= 1
            or (used_share > _NEAR_QUOTA_SHARE and idle_s > _INTERVAL_FACTOR * self._duration_s)
        ):
            await self._compact(endpoint, revision, REWRITE_TIMEOUT_S)
            # etcd counts compacted pages as free only after later writes, which a full store lacks.
            with contextlib.suppress(StoreFullError):
                await self._put(_RECLAIM_KEY, b"")
        elif idle_s > interval_s and await self._claim_turn():
            # A timeout leaves the compaction running, and lengthens the next interval and timeout.
            with contextlib.suppress(StoreUnavailableError):
                await self._compact(endpoint, revision, self._compute_interval_s())
            self._own_turn = b"%f" % (time.time() + self._compute_interval_s())
            await self._put(keys.COMPACTION_DUE_TIME, self._own_turn)

    async def _claim_turn(self) -> bool:
        """Return whether no other client's turn is in force. etcd would queue each compaction."""
        entries = (
            await self._store.transact(Transaction(reads=[keys.COMPACTION_DUE_TIME]))
        ).entries
        now = time.time()
        with contextlib.suppress(ValueError):  # The claim replaces a damaged value.
            is_foreign = entries and entries[0].value != self._own_turn
            if is_foreign and now < float(entries[0].value) <= now + 2 * MAX_INTERVAL_S:
                return False
        claim = Transaction(
            [(keys.COMPACTION_DUE_TIME, entries[0].revision if entries else ABSENT)],
            [(keys.COMPACTION_DUE_TIME, b"%f" % (now + 2 * self._compute_interval_s()))],
        )
        return (await self._store.transact(claim)).is_applied

    async def _compact(self, endpoint: Endpoint, revision: int, timeout_s: float) -> None:
        started_at = self._loop.time()
        try:
            await compact_history(endpoint, revision, timeout_s)
        finally:
            self._compacted_at = self._loop.time()
            self._duration_s, self._min_used_bytes = self._compacted_at - started_at, math.inf

    async def _put(self, key: bytes, value: bytes) -> None:
        await self._store.transact(Transaction(puts=[(key, value)], is_quota_exempt=True))
