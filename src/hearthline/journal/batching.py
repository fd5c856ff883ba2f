"""Moves `PendingUsage` values into numbered batches, outcomes into packs and claims into buckets.

Outcomes commit in no useful key order, whereas a batch number is an export cursor that neither
skips nor repeats a record. Each batch is one compare-and-swap on the batch counter, so it is safe
for several routers to run this at once.
"""

import asyncio
import itertools
import math
from collections.abc import Sequence

from hearthline.journal.batches import (
    BatchPosition,
    ExpiryBatch,
    decode_position,
    encode_usage_batch,
    get_batch_key,
    read_next_position,
)
from hearthline.journal.claims import BucketPut, plan_bucket_puts
from hearthline.journal.clock import MAX_STEP_S, decode_reading
from hearthline.journal.packs import get_pack_key, plan_packing
from hearthline.journal.records import HISTORY_MARGIN_FRACTION, Hold, PendingUsage, TextState
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.journal.state import JournalState
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    MAX_TRANSACTION_BYTES,
    Entry,
    KeyRange,
    Result,
    Store,
    Transaction,
)
from hearthline.store.scans import select_after
from hearthline.store.values import encode_value

RESUME_HOLD_S = 30.0
"""How long a `Hold.RESUME` lasts, so that a resumed stream needs no second usage record."""
TEXT_RETENTION_S = 60.0
"""From the delivery of a `store: false` outcome."""

_TEXT_EXPIRY_INTERVAL_S = 4
"""Texts that are due within one such interval share a `TEXT_EXPIRY` key."""
_MAX_PACK_AND_BUCKET_BYTES = MAX_TRANSACTION_BYTES - (1 << 20)
"""The rest is for the usage records and the keys of one page."""


class UsageBatcher:
    def __init__(self, store: Store, state: JournalState, retention_s: float) -> None:
        self._store = store
        self._state = state
        self._retention_s = retention_s
        self._margin_s = HISTORY_MARGIN_FRACTION * retention_s
        self._hold_durations_s = {
            Hold.NONE: -math.inf,
            Hold.RESUME: min(RESUME_HOLD_S, retention_s),
            # The writer's session bounds how stale its `written_journal_s` was at the commit.
            Hold.RETENTION: retention_s + MAX_STEP_S + SESSION_TIMEOUT_S,
        }

    async def batch_usage(self, key_range: KeyRange) -> None:
        """Move each page of the due values in `key_range` into a new batch, until a conflict."""
        page: KeyRange | None = key_range
        while page:
            # An unchanged counter proves that the page that was read with it is still there.
            read = Transaction(reads=[keys.NEXT_BATCH, keys.CLOCK, page], is_bulk=True)
            result = await self._store.transact(read)
            position = decode_position(result.find_entry(keys.NEXT_BATCH))
            clock = decode_reading(result.find_entry(keys.CLOCK))
            if not position or not clock:
                await read_next_position(self._store)
                return
            entries = [e for e in result.entries if e.key.startswith(keys.PENDING_USAGE)]
            page = None
            if len(entries) == key_range.limit:
                entries = _drop_last_pack(entries) or entries
                page = select_after(key_range, entries[-1].key)
            if due := await self._select_due(entries, clock.time_s):
                write = await self._plan_batch(due, position, result, clock.time_s)
                if not (await self._store.transact(write)).is_applied:
                    return

    async def _select_due(self, entries: list[Entry], time_s: float) -> dict[Entry, PendingUsage]:
        due = {}
        for entry in entries:
            pending = decode_entry(entry, PendingUsage)
            if not pending:
                copy = keys.CORRUPT + entry.key, entry.value
                conditions = [(entry.key, entry.revision)]
                await self._store.transact(
                    Transaction(conditions, [copy], [entry.key], is_quota_exempt=True)
                )
            elif time_s >= pending.written_journal_s + self._get_hold_duration_s(pending):
                due[entry] = pending
        return due

    def _get_hold_duration_s(self, pending: PendingUsage) -> float:
        has_margin = pending.has_history and pending.hold is Hold.RETENTION
        return self._hold_durations_s[pending.hold] + (self._margin_s if has_margin else 0.0)

    async def _plan_batch(
        self,
        due: dict[Entry, PendingUsage],
        position: BatchPosition,
        read: Result,
        time_s: float,
    ) -> Transaction:
        has_format_2 = self._state.has_format_2 or bool(position.checksum)
        originals = [each for each in due.values() if not each.is_delivery]
        retained = [each for each in originals if each.hold is not Hold.RETENTION]
        hashes = [p.idempotency_hash for p in retained if p.idempotency_hash and has_format_2]
        packing, bucket_puts = await asyncio.gather(
            plan_packing(self._store, retained),
            plan_bucket_puts(
                self._store, hashes, position.number, time_s, MAX_STEP_S + self._retention_s
            ),
        )
        pack_bytes = sum(len(value) for _, value in packing.puts)
        bucket_puts = _select_fitting(bucket_puts, _MAX_PACK_AND_BUCKET_BYTES - pack_bytes)
        moved_keys = dict(packing.outcome_revisions)
        moved_keys |= {keys.IDEMPOTENCY + h: 0 for put in bucket_puts for h in put.hashes}
        expiry = ExpiryBatch(
            max(each.usage.finished_at for each in due.values()),
            [key for key, _ in packing.puts]
            + [key for key in _list_keys(retained) if key not in moved_keys],
            time_s + MAX_STEP_S,
            [put.key for put in bucket_puts],
            self._margin_s if any(each.has_history for each in retained) else 0.0,
        )
        records = [p.usage for p in due.values() if p.usage.has_counts or not p.usage.is_adjustment]
        return Transaction(
            conditions=[
                (keys.NEXT_BATCH, read.get_revision(keys.NEXT_BATCH)),
                *packing.outcome_revisions,
                *((entry.key, entry.revision) for entry, p in due.items() if p.awaits_delivery),
            ],
            puts=[
                *encode_usage_batch(position, records, read.cluster_id, has_format_2=has_format_2),
                (get_batch_key(keys.EXPIRY_BATCH, position.number), encode_value(expiry)),
                *packing.puts,
                *((put.key, put.value) for put in bucket_puts),
                *_encode_text_expiries(list(due.values()), position.number),
            ],
            deletes=[
                *(entry.key for entry in due),
                *moved_keys,
                *_list_keys([each for each in originals if each.hold is Hold.RETENTION]),
            ],
            is_quota_exempt=True,
            is_bulk=True,
        )


def _select_fitting(puts: list[BucketPut], max_bytes: int) -> list[BucketPut]:
    totals = itertools.accumulate(len(put.value) for put in puts)
    return [put for put, total_bytes in zip(puts, totals, strict=True) if total_bytes <= max_bytes]


def _list_keys(pending_values: Sequence[PendingUsage]) -> list[bytes]:
    """Return the keys that the outcomes of `pending_values` have outside of packs and buckets."""
    own_keys = []
    for pending in pending_values:
        name = pending.usage.request_id.encode()
        own_keys.append(keys.OUTCOME + name)
        if pending.idempotency_hash:
            own_keys.append(keys.IDEMPOTENCY + pending.idempotency_hash)
        if pending.text_state is not TextState.STORED:
            own_keys.append(keys.TEXT + name)
    return own_keys


def _encode_text_expiries(
    pending_values: Sequence[PendingUsage], batch_number: int
) -> list[tuple[bytes, bytes]]:
    groups: dict[bytes, list[bytes]] = {}
    for pending in pending_values:
        if pending.text_state is TextState.DELIVERED:
            due_s = pending.written_journal_s + MAX_STEP_S + TEXT_RETENTION_S
            rounded_s = math.ceil(due_s / _TEXT_EXPIRY_INTERVAL_S) * _TEXT_EXPIRY_INTERVAL_S
            key = b"%b/%d" % (get_batch_key(keys.TEXT_EXPIRY, rounded_s), batch_number)
            groups.setdefault(key, []).append(keys.TEXT + pending.usage.request_id.encode())
    return [(key, encode_value(text_keys)) for key, text_keys in groups.items()]


def _drop_last_pack(entries: Sequence[Entry]) -> list[Entry]:
    """Leave out the entries of the last pack in a full page, because it may have more."""
    names = (entry.key.removeprefix(keys.PENDING_USAGE) for entry in entries)
    pack_keys = [get_pack_key(name.decode(errors="replace")) for name in names]
    return list(entries[: pack_keys.index(pack_keys[-1])])
