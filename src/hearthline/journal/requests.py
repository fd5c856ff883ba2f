"""The transitions of a request in the journal.

| Transition | Condition                                 | Writes                              |
|------------|-------------------------------------------|-------------------------------------|
| create     | session; no record, outcome or key        | record, work, idempotency key       |
| update     | session; record's revision                | record                              |
| claim      | session; record's revision; owner is gone | record                              |
| finalize   | session; record's revision                | outcome, receipt; deletes the rest  |
| bill       | the deferred usage's revision             | the receipt that finalize deferred  |
| erase      | the outcome exists; its pack's revision   | the outcome without its text        |

Any method may raise `StoreUnavailableError`, after which its write may still commit. Repeating the
call with the same arguments settles that, because each method recognizes its own earlier write.
"""

import asyncio
import weakref
from collections.abc import AsyncIterator

import msgspec

from hearthline.journal import keys, packs
from hearthline.journal.deferred_usage import bill_deferred_usage
from hearthline.journal.records import (
    DeferredUsage,
    IdempotencyClaim,
    Outcome,
    Receipt,
    Record,
    UsageRecord,
    Work,
    decode_value,
    encode_value,
)
from hearthline.journal.scans import read_pages, split_prefix
from hearthline.journal.store import (
    ABSENT,
    BATCH_DELAY_S,
    PRESENT,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
)

_MAX_ERASE_CONFLICT_COUNT = 50


class OwnershipLostError(Exception):
    """This router no longer owns the request: its session ended, or the record changed."""


class DuplicateKeyError(Exception):
    """Another request holds the idempotency key."""


class VersionedRecord(msgspec.Struct, frozen=True):
    request_id: str
    record: Record
    revision: int


class RequestJournal:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._erase_locks = weakref.WeakValueDictionary[bytes, asyncio.Lock]()
        """By pack key: concurrent rewrites of one pack would only conflict."""

    async def create(
        self, work: Work, record: Record, body_hash: bytes, max_delay_s: float = 0.0
    ) -> VersionedRecord:
        """Commit a new request, and claim its idempotency key if it has one."""
        request_id = work.info.request_id
        name = request_id.encode()
        record_key, value = keys.RECORD + name, encode_value(record)
        pack_key = packs.get_pack_key(request_id)
        # The outcome's absence, from its key and its pack, keeps a delayed copy of this write from
        # reviving the request.
        conditions = [_require_session(record), (record_key, ABSENT), (keys.OUTCOME + name, ABSENT)]
        puts = [(record_key, value), (keys.WORK + name, encode_value(work))]
        conflict_reads = [record_key, pack_key]
        if work.info.idempotency_hash:
            claim_key = keys.IDEMPOTENCY + work.info.idempotency_hash
            conditions.append((claim_key, ABSENT))
            puts.append((claim_key, encode_value(IdempotencyClaim(request_id, body_hash))))
            conflict_reads.insert(1, claim_key)
        for pack_state in (ABSENT, PRESENT):
            result = await self._store.transact(
                Transaction(
                    [*conditions, (pack_key, pack_state)], puts, (), (), conflict_reads, max_delay_s
                )
            )
            # After an outage, or by a slow clock, the pack can exist without this request.
            is_pack_only = result.entries and result.entries[0].key == pack_key
            if not is_pack_only or packs.find_outcome(result.entries, request_id):
                break
        if result.entries and result.entries[0].key.startswith(keys.IDEMPOTENCY):
            raise DuplicateKeyError
        return VersionedRecord(request_id, record, _get_own_revision(result, value))

    async def update(self, current: VersionedRecord, record: Record) -> VersionedRecord:
        """Replace `current` with `record`. A new owner takes over only from a dead session."""
        record_key, value = keys.RECORD + current.request_id.encode(), encode_value(record)
        conditions = [_require_session(record), (record_key, current.revision)]
        if record.owner != current.record.owner:
            conditions.append((keys.SESSION + current.record.owner.encode(), ABSENT))
        result = await self._store.transact(
            Transaction(
                conditions, [(record_key, value)], conflict_reads=[record_key], is_quota_exempt=True
            )
        )
        return VersionedRecord(current.request_id, record, _get_own_revision(result, value))

    async def claim(self, orphan: VersionedRecord, session_id: str) -> tuple[VersionedRecord, Work]:
        """Make `session_id` the owner of `orphan`."""
        work_key = keys.WORK + orphan.request_id.encode()
        result = await self._store.transact(Transaction(reads=[work_key]))
        if not result.entries:
            raise OwnershipLostError
        record = msgspec.structs.replace(orphan.record, owner=session_id)
        return await self.update(orphan, record), decode_value(result.entries[0].value, Work)

    async def finalize(
        self,
        current: VersionedRecord,
        outcome: Outcome,
        usage: UsageRecord,
        *,
        should_release_key: bool = False,
    ) -> int:
        """Commit the one outcome of a request, delete its prompt and return the revision."""
        name = current.request_id.encode()
        value, idempotency_hash = encode_value(outcome), outcome.info.idempotency_hash
        deletes = [keys.RECORD + name, keys.WORK + name]
        if should_release_key and idempotency_hash:
            deletes.append(keys.IDEMPOTENCY + idempotency_hash)
            idempotency_hash = b""  # This outcome's expiry must not delete the key's next claim.
        if outcome.is_usage_deferred:
            receipt = (
                keys.DEFERRED_USAGE + name,
                encode_value(DeferredUsage(usage, idempotency_hash)),
            )
        else:
            is_packable = len(value) <= packs.MAX_PACKED_OUTCOME_BYTES
            receipt = (
                keys.RECEIPT + name,
                encode_value(Receipt(usage, idempotency_hash, is_packable)),
            )
        result = await self._store.transact(
            Transaction(
                [_require_session(current.record), (keys.RECORD + name, current.revision)],
                puts=[(keys.OUTCOME + name, value), receipt],
                deletes=deletes,
                max_delay_s=BATCH_DELAY_S,
                is_quota_exempt=True,
            )
        )
        if result.is_applied:
            return result.revision
        result = await self._store.transact(
            Transaction(reads=packs.get_outcome_keys(current.request_id))
        )
        stored = packs.find_outcome(result.entries, current.request_id)
        if stored and stored.value == value:
            return stored.revision
        raise OwnershipLostError

    async def bill(self, outcome: Outcome, now: float) -> bool:
        """Make sure that `outcome` has its receipt. Return False if it has expired instead."""
        if not outcome.is_usage_deferred:
            return True
        return await bill_deferred_usage(self._store, outcome.info.request_id, now)

    async def erase(self, outcome: Outcome) -> None:
        """Replace `outcome` with a tombstone, unless it has expired."""
        request_id = outcome.info.request_id
        key, pack_key = packs.get_outcome_keys(request_id)
        tombstone = encode_value(_build_tombstone(outcome))
        write = Transaction(
            [(key, PRESENT)], [(key, tombstone)], conflict_reads=[pack_key], is_quota_exempt=True
        )
        async with self._erase_locks.setdefault(pack_key, asyncio.Lock()):
            for _ in range(_MAX_ERASE_CONFLICT_COUNT):
                entries = (await self._store.transact(write)).entries
                pack = packs.decode_pack(entries[0]) if entries else {}
                if pack.get(request_id, tombstone) == tombstone:
                    return
                write = msgspec.structs.replace(
                    write,
                    conditions=[(pack_key, entries[0].revision)],
                    puts=[(pack_key, encode_value(pack | {request_id: tombstone}))],
                )
        raise StoreUnavailableError(f"{_MAX_ERASE_CONFLICT_COUNT} other deletes came first")

    async def read_request(self, request_id: str) -> Record | Outcome | None:
        outcome_key, pack_key = packs.get_outcome_keys(request_id)
        reads = [keys.RECORD + request_id.encode(), outcome_key]
        entries = (await self._store.transact(Transaction(reads=reads))).entries
        if entries and entries[0].key != outcome_key:
            return decode_value(entries[0].value, Record)
        if not entries:  # An outcome only ever moves into its pack, so a later read finds it.
            pack_read = Transaction(reads=[pack_key], is_bulk=True)
            entries = (await self._store.transact(pack_read)).entries
        stored = packs.find_outcome(entries, request_id)
        return decode_value(stored.value, Outcome) if stored else None

    async def read_claim(self, idempotency_hash: bytes) -> IdempotencyClaim | None:
        key = keys.IDEMPOTENCY + idempotency_hash
        result = await self._store.transact(Transaction(reads=[key]))
        return decode_value(result.entries[0].value, IdempotencyClaim) if result.entries else None

    async def scan_records(self, metro: str, now: float) -> AsyncIterator[list[VersionedRecord]]:
        """Yield every unfinished request, a page at a time. `now` is a wall time."""
        for key_range in split_prefix(keys.RECORD, metro, now):
            async for entries in read_pages(self._store, key_range):
                yield [
                    VersionedRecord(
                        entry.key.removeprefix(keys.RECORD).decode(),
                        decode_value(entry.value, Record),
                        entry.revision,
                    )
                    for entry in entries
                ]


def _build_tombstone(outcome: Outcome) -> Outcome:
    return Outcome(
        msgspec.structs.replace(outcome.info, api_context=b""),
        outcome.attempt,
        outcome.node_id,
        outcome.finished_at,
        is_deleted=True,
        abandoned_attempts=outcome.abandoned_attempts,
    )


def _require_session(record: Record) -> tuple[bytes, int]:
    return keys.SESSION + record.owner.encode(), PRESENT


def _get_own_revision(result: Result, value: bytes) -> int:
    """Return the revision at which `value` was written, by this transaction or an earlier try."""
    if result.is_applied:
        return result.revision
    if result.entries and result.entries[0].value == value:
        return result.entries[0].revision
    raise OwnershipLostError
