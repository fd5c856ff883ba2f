"""The transitions of a request in the journal.

| Transition | Condition                                 | Writes                              |
|------------|-------------------------------------------|-------------------------------------|
| create     | session; epoch; no record, outcome, claim | record, work, idempotency claim     |
| update     | session; record's revision                | record; abandoned outputs at a move |
| claim      | session; record's revision; owner is gone | record                              |
| finalize   | session; record's revision                | outcome, bill; deletes the rest     |

Any method may fail with `StoreUnavailableError`, after which its write may still commit. Repeating
the call with the same arguments settles that, because each method recognizes its own earlier write.
The methods that return a future need no `await` to start, and use no task.
"""

import asyncio
from collections.abc import AsyncIterator, Sequence

import msgspec
from msgspec.structs import replace

from hearthline.billing.usage import OutcomeSummary, UsageRecord
from hearthline.journal.generation import check_registration, predates_restore
from hearthline.journal.outcomes import (
    OutcomeStore,
    build_corrupt_outcome,
    build_lost_outcome,
    build_unknown_info,
    is_same_outcome,
)
from hearthline.journal.records import (
    AttemptOutput,
    Outcome,
    Record,
    RequestInfo,
    Work,
)
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    ABSENT,
    BATCH_DELAY_S,
    LOOKUP_DELAY_S,
    MAX_BATCH_DELAY_FACTOR,
    PRESENT,
    Condition,
    Entry,
    Result,
    Transaction,
)
from hearthline.store.operations import Operation, start_operation
from hearthline.store.scans import read_slices, split_prefix
from hearthline.store.values import encode_value

_SHORT_REQUEST_S = 0.25
"""The outcome of a longer request may wait proportionally longer for its batch."""
_KEY_OVERHEAD_BYTES = 50
"""What etcd stores beside a key and its value. An outcome replaces two keys with one."""
_CORRUPT_RECORD = Record(owner="", attempt=1, node_id=None)
"""Stands for a record that cannot be decoded. It has no owner, so a sweep claims it."""


class OwnershipLostError(Exception):
    """The router no longer owns the request: its session ended, or the record changed."""


class ClaimChangedError(Exception):
    """A request was not created, because a condition of its `ClaimWrite` does not hold."""


class DuplicateKeyError(Exception):
    """Another request holds the idempotency key."""


class ClaimWrite(msgspec.Struct, frozen=True):
    """The part of a creation that claims the request's idempotency key."""

    conditions: Sequence[tuple[bytes, int]]
    put: tuple[bytes, bytes]
    cluster_id: int
    """The cluster ID of the journal from which the conditions were read."""
    reads: Sequence[bytes] = ()
    """Read together with the write, for `VersionedRecord.claim_result`."""


class VersionedRecord(msgspec.Struct, frozen=True):
    request_id: str
    record: Record
    revision: int
    work_bytes: int = 0
    """The stored size of the `Work`, after a creation or a claim."""
    abandoned_outputs: tuple[AttemptOutput, ...] = ()
    """What an earlier owner gave to `commit_move`. Set after a claim."""
    is_adopted: bool = False
    """Whether the owner got the request by a claim. `finalize_request` reads this."""
    claim_result: Result | None = None
    """The result of the last try of a creation with a `ClaimWrite`."""


class RequestJournal(OutcomeStore):
    """Creates, updates, claims and finalizes the records of requests, and reads them."""

    def create_request(
        self,
        work: Work,
        record: Record,
        max_delay_s: float = 0.0,
        claim: ClaimWrite | None = None,
        *,
        epoch: Condition | None = None,
    ) -> asyncio.Future[VersionedRecord]:
        """Commit a new request, with the claim of its idempotency key if it has one.

        A caller that repeats this must pass the `epoch` of its first try. The request may finish
        elsewhere meanwhile, and its outcome outlasts only the epochs that precede it.
        """
        operation = self._create_request(work, record, max_delay_s, claim, epoch)
        return start_operation(self._store, operation, max_delay_s)

    def update_record(
        self, current: VersionedRecord, record: Record, *, is_forced: bool = False
    ) -> asyncio.Future[VersionedRecord]:
        """Replace `current`. Unless `is_forced`, only a dead session loses its request."""
        operation = _update_record(current, record, self.state.cluster_id, is_forced=is_forced)
        return start_operation(self._store, operation)

    def commit_move(
        self, current: VersionedRecord, tenant: str, outputs: Sequence[AttemptOutput]
    ) -> asyncio.Future[VersionedRecord]:
        """Write `current.record`, and keep `outputs` for later owners until the outcome."""
        puts = [(keys.ABANDONED_OUTPUTS + _encode_id(current.request_id), encode_value(outputs))]
        operation = _update_record(
            current, current.record, self.state.cluster_id, puts, tenant, is_forced=False
        )
        return start_operation(self._store, operation)

    def finalize_request(
        self,
        current: VersionedRecord,
        outcome: Outcome,
        summary: OutcomeSummary,
    ) -> asyncio.Future[int]:
        """Commit the one outcome of a request, and delete its prompt. Return the revision."""
        delay_factor = (outcome.finished_at - outcome.info.created_at) / _SHORT_REQUEST_S
        delay_s = BATCH_DELAY_S * min(max(1.0, delay_factor), MAX_BATCH_DELAY_FACTOR)
        operation = self._commit_outcome(current, outcome, summary, delay_s)
        return start_operation(self._store, operation, delay_s)

    async def claim_request(
        self, orphan: VersionedRecord, session_id: str, *, is_forced: bool = False
    ) -> VersionedRecord:
        """Make `session_id` the owner of `orphan`. `read_claimed_work` must follow."""
        record = replace(orphan.record, owner=session_id)
        if orphan.record is _CORRUPT_RECORD:
            return replace(orphan, record=record)
        return await self.update_record(orphan, record, is_forced=is_forced)

    async def read_claimed_work(
        self, current: VersionedRecord, wall_time: float
    ) -> tuple[VersionedRecord, Work]:
        """Read what the new owner needs, or raise `OwnershipLostError` if the record has changed.

        If the record or its work is corrupt or predates a restore, commit a failure and raise too.
        """
        name = _encode_id(current.request_id)
        record_key, key = keys.RECORD + name, keys.WORK + name
        reads, is_bulk = [record_key, key, keys.GENERATION], bool(current.record.large_work_bytes)
        if current.record.abandoned_attempts:
            reads.append(keys.ABANDONED_OUTPUTS + name)
        result = await self._store.transact(Transaction(reads=reads, is_bulk=is_bulk))
        stored_record, entry = result.find_entry(record_key), result.find_entry(key)
        if not stored_record or stored_record.revision != current.revision:
            raise OwnershipLostError
        work = decode_entry(entry, Work) if entry else None
        is_restored = entry and predates_restore(entry, result)
        if entry and work and not is_restored and decode_entry(stored_record, Record):
            if stored := result.find_entry(keys.ABANDONED_OUTPUTS + name):
                outputs = decode_entry(stored, tuple[AttemptOutput, ...])
                current = replace(current, abandoned_outputs=outputs or ())
            return replace(current, work_bytes=len(entry.value)), work
        request_id = current.request_id.encode(errors="replace").decode()
        info = work.info if work else build_unknown_info(request_id, "")
        outcome = (build_lost_outcome if is_restored else build_corrupt_outcome)(info, wall_time)
        assert outcome.failure
        usage = UsageRecord(
            request_id, info.tenant, info.model, None, wall_time, outcome.failure.code
        )
        await self.finalize_request(current, outcome, OutcomeSummary(usage))
        raise OwnershipLostError

    async def read_request(self, request_id: str, tenant: str) -> VersionedRecord | Outcome | None:
        """Return a request's record, or else its outcome.

        A record only ever becomes an outcome, so the second read cannot miss the request.
        """
        if (result := await self._select_record(request_id)).entries:
            return _decode_record(result.entries[0])
        if not (outcome := await self.read_outcome(request_id, tenant, result)):
            await check_registration(self._store, self.state.metro, self.state.cluster_id)
        return outcome

    async def read_record(self, request_id: str) -> VersionedRecord | None:
        entries = (await self._select_record(request_id)).entries
        return _decode_record(entries[0]) if entries else None

    async def read_info(self, current: VersionedRecord, tenant: str) -> RequestInfo | None:
        """Read a whole prompt for its `info`. Return None if it is gone, or is from a backup."""
        key, is_bulk = keys.WORK + _encode_id(current.request_id), current.record.large_work_bytes
        result = await self._store.transact(
            Transaction(reads=[key, keys.GENERATION], is_bulk=bool(is_bulk), tenant=tenant)
        )
        entry = result.find_entry(key)
        work = decode_entry(entry, Work) if entry and not predates_restore(entry, result) else None
        return work.info if work else None

    async def read_work(self, request_id: str, tenant: str) -> Work:
        """Read the prompt of an owned request. If it is corrupt, a later claim fails that."""
        key = keys.WORK + _encode_id(request_id)
        result = await self._store.transact(Transaction(reads=[key], is_bulk=True, tenant=tenant))
        if not ((entry := result.find_entry(key)) and (work := decode_entry(entry, Work))):
            raise OwnershipLostError
        return work

    async def scan_records(self, metro: str, now: float) -> AsyncIterator[list[VersionedRecord]]:
        """Yield every unfinished request, a page at a time. `now` is a wall time."""
        async for entries in read_slices(self._store, split_prefix(keys.RECORD, metro, now)):
            yield [_decode_record(entry) for entry in entries]

    async def _select_record(self, request_id: str) -> Result:
        read = Transaction(reads=[keys.RECORD + request_id.encode()], max_delay_s=LOOKUP_DELAY_S)
        return await self._store.transact(read)

    def _create_request(
        self,
        work: Work,
        record: Record,
        max_delay_s: float,
        claim: ClaimWrite | None,
        epoch: Condition | None,
    ) -> Operation[VersionedRecord]:
        info, value, work_value = work.info, encode_value(record), encode_value(work)
        name = info.request_id.encode()
        record_key, claim_conditions = keys.RECORD + name, claim.conditions if claim else ()
        # A delayed copy fails on the record, then on the outcome, and then on the epoch.
        conditions = [(record_key, ABSENT), (keys.OUTCOME + name, ABSENT), _require_session(record)]
        if epoch:
            conditions.insert(0, epoch)
        puts = [(record_key, value), (keys.WORK + name, work_value)]
        claim_reads = claim.reads if claim else ()
        result = yield Transaction(
            [*conditions, *claim_conditions],
            [*puts, claim.put] if claim else puts,
            reads=claim_reads,
            conflict_reads=[record_key, *(key for key, _ in claim_conditions), *claim_reads],
            max_delay_s=max_delay_s,
            tenant=info.tenant,
            needs_confirmation=claim is not None,
        )
        if claim and result.cluster_id != claim.cluster_id:
            raise OwnershipLostError
        if result.is_applied or result.find_entry(record_key):
            revision = _get_own_revision(result, value)
            self.space.record_prompt_write(len(work_value))
            return VersionedRecord(
                info.request_id,
                record,
                revision,
                len(work_value),
                claim_result=result if claim else None,
            )
        if any(result.get_revision(key) != revision for key, revision in claim_conditions):
            raise ClaimChangedError
        raise OwnershipLostError

    def _commit_outcome(
        self, current: VersionedRecord, outcome: Outcome, summary: OutcomeSummary, delay_s: float
    ) -> Operation[int]:
        name, info = _encode_id(current.request_id), outcome.info
        deletes = [keys.RECORD + name, keys.WORK + name]
        if current.record.abandoned_attempts:
            deletes.append(keys.ABANDONED_OUTPUTS + name)
        write = Transaction(
            [_require_session(current.record), (keys.RECORD + name, current.revision)],
            self._encode_outcome(outcome, summary),
            deletes,
            max_delay_s=delay_s,
            is_quota_exempt=True,
            tenant=info.tenant,
            needs_confirmation=False,
        )
        result = yield write
        revision, (outcome_key, value) = result.revision, write.puts[0]
        if not result.is_applied:
            result = yield Transaction(reads=[outcome_key], is_bulk=True, tenant=info.tenant)
            stored = result.find_entry(outcome_key)
            if not stored or not is_same_outcome(stored, value):
                raise OwnershipLostError
            revision = stored.revision
        text_bytes = sum(len(text) for key, text in write.puts if key.startswith(keys.TEXT))
        self.space.record_outcome(info, len(value), text_bytes, is_adopted=current.is_adopted)
        if info.is_flex:
            record = keys.RECORD + name + encode_value(current.record)
            self.space.record_flex_outcome(
                info.tenant,
                len(value) + text_bytes,
                current.work_bytes + len(record) + _KEY_OVERHEAD_BYTES,
            )
        return revision


def _update_record(
    current: VersionedRecord,
    record: Record,
    cluster_id: int,
    other_puts: Sequence[tuple[bytes, bytes]] = (),
    tenant: str = "",
    *,
    is_forced: bool,
) -> Operation[VersionedRecord]:
    key, value = keys.RECORD + _encode_id(current.request_id), encode_value(record)
    conditions = [_require_session(record), (key, current.revision)]
    if record.owner != current.record.owner and not is_forced:
        conditions.append((keys.SESSION + current.record.owner.encode(), ABSENT))
    result = yield Transaction(
        conditions,
        [(key, value), *other_puts],
        conflict_reads=[key],
        is_quota_exempt=True,
        tenant=tenant,
    )
    if cluster_id not in (0, result.cluster_id):
        raise OwnershipLostError  # The lost commits may have used the attempt's number.
    return replace(current, record=record, revision=_get_own_revision(result, value))


def _encode_id(request_id: str) -> bytes:
    return request_id.encode(errors="surrogateescape")


def _decode_record(entry: Entry) -> VersionedRecord:
    request_id = entry.key.removeprefix(keys.RECORD).decode(errors="surrogateescape")
    record = decode_entry(entry, Record) or _CORRUPT_RECORD
    return VersionedRecord(request_id, record, entry.revision)


def _require_session(record: Record) -> tuple[bytes, int]:
    return keys.SESSION + record.owner.encode(), PRESENT


def _get_own_revision(result: Result, value: bytes) -> int:
    """Return the revision at which `value` was written, by this transaction or an earlier try."""
    if result.is_applied:
        return result.revision
    if result.entries and result.entries[0].value == value:
        return result.entries[0].revision
    raise OwnershipLostError
