"""The transitions of a request in the journal.

| Transition | Condition                                 | Writes                              |
|------------|-------------------------------------------|-------------------------------------|
| create     | session; no record, outcome or key        | record, work, idempotency key       |
| update     | session; record's revision                | record                              |
| claim      | session; record's revision; owner is gone | record                              |
| finalize   | session; record's revision                | outcome, receipt; deletes the rest  |
| erase      | the outcome exists                        | the outcome without its text        |

Any method may raise `StoreUnavailableError`, after which its write may still commit. Repeating the
call with the same arguments settles that, because each method recognizes its own earlier write.
"""

from collections.abc import AsyncIterator
from dataclasses import dataclass

import msgspec

from hearthline.journal import keys
from hearthline.journal.records import (
    IdempotencyClaim,
    Outcome,
    Receipt,
    Record,
    UsageRecord,
    Work,
    decode_value,
    encode_value,
)
from hearthline.journal.scans import select_next_page, split_prefix
from hearthline.journal.store import (
    ABSENT,
    BATCH_DELAY_S,
    PRESENT,
    KeyRange,
    Result,
    Store,
    Transaction,
)


class OwnershipLostError(Exception):
    """This router no longer owns the request: its session ended, or the record changed."""


class DuplicateKeyError(Exception):
    """Another request holds the idempotency key."""


@dataclass(frozen=True, slots=True)
class VersionedRecord:
    request_id: str
    record: Record
    revision: int


class RequestJournal:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def create(
        self, work: Work, record: Record, body_hash: bytes, max_delay_s: float = 0.0
    ) -> VersionedRecord:
        """Commit a new request, and claim its idempotency key if it has one."""
        request_id = work.info.request_id
        name = request_id.encode()
        record_key, value = keys.RECORD + name, encode_value(record)
        # The outcome's absence keeps a delayed copy of this write from reviving the request.
        conditions = [_require_session(record), (record_key, ABSENT), (keys.OUTCOME + name, ABSENT)]
        puts = [(record_key, value), (keys.WORK + name, encode_value(work))]
        conflict_reads = [record_key]
        if work.info.idempotency_hash:
            claim_key = keys.IDEMPOTENCY + work.info.idempotency_hash
            conditions.append((claim_key, ABSENT))
            puts.append((claim_key, encode_value(IdempotencyClaim(request_id, body_hash))))
            conflict_reads.append(claim_key)
        result = await self._store.transact(
            Transaction(conditions, puts, conflict_reads=conflict_reads, max_delay_s=max_delay_s)
        )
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

    async def finalize(self, current: VersionedRecord, outcome: Outcome, usage: UsageRecord) -> int:
        """Commit the one outcome of a request, delete its prompt and return the revision."""
        name = current.request_id.encode()
        value = encode_value(outcome)
        receipt = encode_value(Receipt(usage, outcome.info.idempotency_hash))
        result = await self._store.transact(
            Transaction(
                [_require_session(current.record), (keys.RECORD + name, current.revision)],
                puts=[(keys.OUTCOME + name, value), (keys.RECEIPT + name, receipt)],
                deletes=[keys.RECORD + name, keys.WORK + name],
                conflict_reads=[keys.OUTCOME + name],
                max_delay_s=BATCH_DELAY_S,
                is_quota_exempt=True,
            )
        )
        return _get_own_revision(result, value)

    async def erase(self, outcome: Outcome) -> None:
        """Replace `outcome` with a tombstone, unless it has expired."""
        key = keys.OUTCOME + outcome.info.request_id.encode()
        info = msgspec.structs.replace(outcome.info, api_context=b"")
        tombstone = Outcome(
            info,
            outcome.attempt,
            outcome.node_id,
            outcome.finished_at,
            is_deleted=True,
            abandoned_attempts=outcome.abandoned_attempts,
        )
        await self._store.transact(
            Transaction([(key, PRESENT)], [(key, encode_value(tombstone))], is_quota_exempt=True)
        )

    async def read_request(self, request_id: str) -> Record | Outcome | None:
        name = request_id.encode()
        result = await self._store.transact(
            Transaction(reads=[keys.RECORD + name, keys.OUTCOME + name])
        )
        if not result.entries:
            return None
        (entry,) = result.entries
        if entry.key.startswith(keys.RECORD):
            return decode_value(entry.value, Record)
        return decode_value(entry.value, Outcome)

    async def read_claim(self, idempotency_hash: bytes) -> IdempotencyClaim | None:
        key = keys.IDEMPOTENCY + idempotency_hash
        result = await self._store.transact(Transaction(reads=[key]))
        return decode_value(result.entries[0].value, IdempotencyClaim) if result.entries else None

    async def scan_records(self, metro: str, now: float) -> AsyncIterator[list[VersionedRecord]]:
        """Yield every unfinished request, a page at a time. `now` is a wall time."""
        for key_range in split_prefix(keys.RECORD, metro, now):
            page: KeyRange | None = key_range
            while page:
                entries = (await self._store.transact(Transaction(reads=[page]))).entries
                page = select_next_page(page, entries)
                yield [
                    VersionedRecord(
                        entry.key.removeprefix(keys.RECORD).decode(),
                        decode_value(entry.value, Record),
                        entry.revision,
                    )
                    for entry in entries
                ]


def _require_session(record: Record) -> tuple[bytes, int]:
    return keys.SESSION + record.owner.encode(), PRESENT


def _get_own_revision(result: Result, value: bytes) -> int:
    """Return the revision at which `value` was written, by this transaction or an earlier try."""
    if result.is_applied:
        return result.revision
    if result.entries and result.entries[0].value == value:
        return result.entries[0].revision
    raise OwnershipLostError
