"""Moves finished requests and their usage from the journal to the archive.

1. Plan the next log entry from a page of the queue, and create it. Another archiver may be first.
2. Upload the segments that the stored entry names, and write its pay and its closed bills.
3. Apply the stored entry to the journal, on condition of the position, and advance that.
4. Now and then, add the latest entries to the index. Only then do their outcomes leave the journal.

Each step can be repeated, so an archiver may die anywhere, and several may run at once.
"""

import asyncio
import collections
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence

from msgspec.structs import replace

from hearthline.archive.archive import INDEX_MARGIN_S, Archive
from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.archive.log import LogEntry
from hearthline.archive.markers import repeat_erasure
from hearthline.archive.segments import Location, Segment, parse_expiry_s, plan_segments
from hearthline.billing.bills import Payment
from hearthline.billing.usage import LOST_STATUS
from hearthline.journal.archive_position import ArchivePosition, JournalView, read_journal_view
from hearthline.journal.bill_recovery import list_open_bills, list_record_keys, plan_restoration
from hearthline.journal.config import Retention
from hearthline.journal.expiry import ExpiringKeys, encode_expiry, get_archived_key
from hearthline.journal.metro_names import read_first_name
from hearthline.journal.queue import (
    BULK_KEY_COUNT,
    BillUpdate,
    NewOutcome,
    Put,
    QueuedRequest,
    QueuePage,
    add_closed_bills,
    list_update_writes,
    plan_bill_update,
    read_queue_pages,
    read_queued_requests,
)
from hearthline.ledger.payments import write_payments
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.protocol.request_ids import parse_creation_time
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import Result, Store, StoreUnavailableError, Transaction
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import Stored, decode_value, encode_value

MAX_ENTRY_REQUESTS = 5000
"""The most requests in one log entry. It exceeds what a journal can commit in one second."""
JOURNAL_RETENTION_S = 120.0
"""How long an archived outcome stays in the journal, so that a resume needs no object store."""
INDEX_INTERVAL_S = 30.0
MAX_REPLAYED_ENTRIES = 150
"""A recovered journal that lacks more of the log drops its open bills instead."""

_MAX_READ_BYTES = 1 << 20
_MAX_INDEXED_ENTRIES = 32
_COMPACTION_S = 180.0
"""A deleted key has left etcd's index by then."""
_IDLE_INTERVAL_S = 5.0
_MIN_OPEN_BILL_S = 240.0
"""The shortest retention that a tenant can have, less a margin for clock skew."""
_MIN_EXPIRY_STEP_S = 5.0
_MAX_EXPIRY_STEP_COUNT = 64
_ALL_REVISIONS = 1 << 62


class FencedError(StoreUnavailableError):
    """The archive belongs to another journal."""


class JournalUpdate(Stored, frozen=True):
    """The journal writes that a log entry implies. It is stored in `LogEntry.journal_update`."""

    bills: BillUpdate = BillUpdate()
    time_s: float = 0.0
    """The journal time up to which the queue was read."""
    text_expiries: dict[int, list[str]] = {}
    """The requests whose undelivered `TEXT` key is deleted, by the journal time of the deletion."""
    discarded_ids: list[str] = []
    """The IDs of a backup's requests whose outcomes the archive has already, or has had."""
    removal_s: float = 0.0
    """The journal time from which the entry's outcomes may leave the journal."""
    payments: list[Payment] = []
    """Only in entries of release 0.9.0, whose archiver pays them once it has applied the entry."""


class Archiver:
    def __init__(
        self,
        metro: str,
        runtime: Runtime,
        store: Store,
        objects: ObjectStore,
        retention: Retention,
    ) -> None:
        self._metro = metro
        self._runtime = runtime
        self._store = store
        self._objects = objects
        self._retention = retention
        self._is_interrupted = True
        """Whether the last pass has failed, which may have left an entry to apply."""
        self._positions = collections.deque[tuple[float, float]]()
        """The journal time and `archived_journal_s` of the passes of the last `_COMPACTION_S`."""

    async def archive_outcomes(self) -> None:
        """Archive everything that is due. Any error leaves the rest for the next call."""
        view = await read_journal_view(self._store)
        if view.is_migrating:
            return
        name = view.position.archive_name if view.position else None
        name = name or await read_first_name(self._objects, self._metro)
        archive = Archive(self._objects, name)
        run = _Pass(self._runtime, self._store, archive, self._retention, view, self._metro)
        was_interrupted, self._is_interrupted = self._is_interrupted, True
        if not view.is_current:
            self._positions.clear()
            await run.recover_journal()
        elif was_interrupted:
            # An entry that the store has no room for must not delay the erasure of earlier ones.
            with contextlib.suppress(ObjectStoreUnavailableError):
                await run.index_due_entries()
            # This also keeps an outage of the object store from repeating the reads of a backlog.
            await run.replay_entries()
        await run.archive_queue(self._find_compacted_time(view))
        self._is_interrupted = False

    def _find_compacted_time(self, view: JournalView) -> float:
        """Return the journal time before which the queue's deleted keys have been compacted.

        The first pass cannot know that, and searches the whole queue for late entries.
        """
        positions, compacted_s = self._positions, view.time_s - _COMPACTION_S
        is_first_pass = not positions
        if view.position and view.is_current and (is_first_pass or positions[-1][0] < view.time_s):
            positions.append((view.time_s, view.position.archived_journal_s))
        while len(positions) > 1 and positions[1][0] <= compacted_s:
            positions.popleft()
        if is_first_pass:
            return view.time_s
        return positions[0][1] if positions[0][0] <= compacted_s else 0.0


class _Pass:
    """One pass of the archiver over the journal's queue.

    Every read is from one cluster, and every write is conditional on the position.
    """

    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        archive: Archive,
        retention: Retention,
        view: JournalView,
        metro: str,
    ) -> None:
        self._metro = metro
        self._runtime = runtime
        self._store = store
        self._archive = archive
        self._retention = retention
        self._view = view
        self._position = view.position or ArchivePosition(archive.name)
        self._revision = view.position_revision
        self._latest_result: Result | None = None

    async def transact(self, transaction: Transaction) -> Result:
        """Run `transaction` on this pass's cluster.

        A bulk read need only follow the earlier results.
        """
        if transaction.is_bulk_read:
            transaction = replace(transaction, as_of=self._latest_result)
        result = await self._store.transact(transaction)
        if result.cluster_id != self._view.cluster_id:
            raise StoreUnavailableError("the journal was restored during its archiving")
        if not self._latest_result or result.revision > self._latest_result.revision:
            self._latest_result = replace(result, entries=())
        return result

    async def archive_queue(self, late_end_s: float) -> None:
        position_s, time_s = self._position.archived_journal_s, self._view.time_s
        async for page in read_queue_pages(
            self, position_s, late_end_s, time_s, MAX_ENTRY_REQUESTS
        ):
            entry = await self._plan_entry(page)
            stored = await self._create_entry(entry)
            await self._apply_entry(stored, should_upload=stored is not entry)
            if stored is not entry:
                return
            await self.index_due_entries()
        await self.index_due_entries()
        if time_s >= self._position.archived_journal_s + _IDLE_INTERVAL_S:
            await self._save_position(archived_journal_s=time_s)

    async def replay_entries(self, uploaded_number: int = 0) -> None:
        """Apply the entries that the journal lacks. Those below `uploaded_number` are complete."""
        log = self._archive.log
        with contextlib.suppress(DamagedObjectError):
            while numbers := range(self._number, uploaded_number)[:MAX_CONCURRENT_CALLS]:
                for complete_entry in await map_concurrently(log.read_entry, numbers):
                    await self._apply_entry(complete_entry, should_upload=False)
        while True:
            try:
                entry = await log.find_entry(self._number)
            except DamagedObjectError:
                await self._skip_damaged_entry()
                continue
            if not entry:
                return
            await self._apply_entry(entry)

    async def _skip_damaged_entry(self) -> None:
        """Pass over the next entry. The queue still has its requests, for a later one."""
        if not self._view.is_current:
            await self._save_position(next_number=self._number + 1, stale_revision=_ALL_REVISIONS)
            return
        if not await self._read_archived_keys(self._number):  # No index will lead an erasure there.
            await self._archive.segments.delete_entry_segments(self._number)
        await self._save_position(next_number=self._number + 1)

    async def recover_journal(self) -> None:
        """Bring a new or restored journal to the log's end, and fence every earlier one."""
        log, view = self._archive.log, self._view
        end_number = await log.find_end_number()
        if end_number < self._number:
            raise DamagedObjectError(
                f"the log of {self._archive.name} has {end_number} entries, and the journal has "
                f"applied {self._number}; the object store must never be rolled back"
            )
        if view.position and end_number - self._number <= MAX_REPLAYED_ENTRIES:
            await self.replay_entries(uploaded_number=end_number - 1)
        if self._number < end_number:
            tail_number, tail = await log.read_intact_entry(end_number - 1, step=-1)
            await self._upload_segments(tail.segments)
            await self._write_billing_objects(tail, tail_number)
            await self._save_position(
                next_number=end_number,
                indexed_number=tail.indexed_number,
                stale_revision=_ALL_REVISIONS,
            )
        fence, is_recovery = await self._plan_fence()
        while (stored := await log.create_entry(self._number, fence)) is not fence:
            await self._apply_entry(stored)  # An earlier journal is still running.
            fence, is_recovery = await self._plan_fence()
        await self._save_position(next_number=self._number + 1)
        while self._position.indexed_number < self._number:
            await self._index_entries()
        await self._save_position(stale_revision=min(self._position.stale_revision, self._revision))
        if is_recovery:
            await self._restore_bills(fence.time_s, view.time_s)
        self._view = await read_journal_view(self)
        await self._save_position(
            cluster_id=view.cluster_id,
            # The replayed entries have the lost journal's times, which are ahead of this clock.
            archived_journal_s=min(self._position.archived_journal_s, view.time_s),
            index_due_s=0.0,
            time_offset_s=fence.time_s - self._view.time_s,
            recovered_revision=self._revision if is_recovery else 0,
            recovered_at=fence.written_at if is_recovery else 0.0,
        )

    async def _restore_bills(self, archive_time_s: float, time_s: float) -> None:
        """Write the open bills of the lost journal. Both arguments name the same moment."""

        async def read_update(number: int) -> tuple[BillUpdate, float]:
            if not (entry := await self._archive.log.read_entry(number)).journal_update:
                return BillUpdate(), 0.0
            update = decode_object(f"log entry {number}", entry.journal_update, JournalUpdate)
            return update.bills, time_s - update.time_s - (archive_time_s - entry.time_s)

        bills = list((await list_open_bills(read_update, self._number, time_s)).items())
        for start in range(0, len(bills), PAGE_SIZE):
            page, stale_revision = (
                dict(bills[start : start + PAGE_SIZE]),
                self._position.stale_revision,
            )
            await self._save_position(deletes=list_record_keys(page))
            update, outcome_keys = await plan_restoration(self, page, stale_revision, time_s)
            puts, deletes = list_update_writes(update, f"{self._number}-{start}")
            await self._save_position(puts, [*deletes, *outcome_keys])

    @property
    def _number(self) -> int:
        return self._position.next_number

    @property
    def _archive_time_s(self) -> float:
        return self._view.time_s + self._position.time_offset_s

    async def _plan_fence(self) -> tuple[LogEntry, bool]:
        """Return the fence, and whether an earlier journal may have lost requests.

        Archive time continues by the time since the last entry, on which two clocks must agree.
        """
        time_s, is_recovery = self._view.time_s, self._view.is_restored
        if self._number:
            number, tail = await self._archive.log.read_intact_entry(self._number - 1, step=-1)
            age_s = await self._archive.log.measure_age_s(number)
            age_s = min(age_s, self._runtime.get_wall_time() - tail.written_at)
            time_s = tail.time_s + max(0.0, age_s)
            is_recovery |= tail.cluster_id != 0
        return self._build_entry(time_s), is_recovery

    def _build_entry(self, time_s: float) -> LogEntry:
        wall_time = self._runtime.get_wall_time()
        return LogEntry(self._view.cluster_id, time_s, wall_time, self._position.indexed_number)

    async def _plan_entry(self, page: QueuePage) -> LogEntry:
        requests = await read_queued_requests(self, page, self._retention.outcome_s)
        discarded_ids = await self._find_settled_ids(requests)
        min_open_s = min(self._retention.outcome_s, _MIN_OPEN_BILL_S)
        max_created_at = self._runtime.get_wall_time() - min_open_s
        await add_closed_bills(self._archive.closed_bills, page, requests, max_created_at)
        plan, time_s = await plan_bill_update(page, requests, discarded_ids), self._archive_time_s
        await map_concurrently(
            functools.partial(repeat_erasure, self._archive.objects),
            [
                e
                for e in plan.new_outcomes
                if requests[e].revision <= self._position.recovered_revision
            ],
        )
        layout = _plan_expiries(plan.new_outcomes, self._view.time_s, self._position.time_offset_s)
        retention_s = min((each.retention_s for each in plan.new_outcomes.values()), default=0.0)
        update = JournalUpdate(
            plan.update,
            page.time_s,
            plan.text_expiries,
            [each for each in discarded_ids if requests[each].is_new],
            self._view.time_s + min(JOURNAL_RETENTION_S, retention_s),
        )
        return replace(
            self._build_entry(time_s),
            usage=plan.usage,
            segments=plan_segments(layout, self._number),
            journal_update=encode_object(update),
            keys={name: each.key for name, each in plan.new_outcomes.items() if each.key},
            payments=plan.payments,
            spend_changes=plan.spend_changes,
            closed_bills=plan.closed_bills,
        )

    async def _find_settled_ids(self, requests: Mapping[str, QueuedRequest]) -> list[str]:
        """Return the requests of a backup that the lost part of the journal may have billed."""
        suspects = {
            request_id: each
            for request_id, each in requests.items()
            if each.stored
            and (
                each.revision <= self._position.stale_revision
                or each.stored.bill.summary.total.status == LOST_STATUS
            )
        }
        new_ids = [request_id for request_id, each in suspects.items() if each.is_new]
        locations = await self._archive.index.find_locations(new_ids)
        indexed_since = self._runtime.get_wall_time() - self._retention.max_s - INDEX_MARGIN_S
        return [
            request_id
            for request_id, each in suspects.items()
            if not each.is_new
            or request_id in locations
            or (parse_creation_time(request_id) or math.inf) < indexed_since
        ]

    async def _create_entry(self, entry: LogEntry) -> LogEntry:
        """Return the stored entry. If that is `entry`, its segments are uploaded too."""
        creation = asyncio.ensure_future(self._archive.log.create_entry(self._number, entry))

        async def is_created() -> bool:
            return await creation is entry

        try:
            await self._upload_segments(entry.segments, is_created)
            return await creation
        finally:
            if not creation.cancel() and not creation.cancelled():
                creation.exception()  # Marks a failure as retrieved.

    async def _apply_entry(self, entry: LogEntry, *, should_upload: bool = True) -> None:
        cluster_id, number = self._position.cluster_id, self._number
        if cluster_id == self._view.cluster_id != entry.cluster_id:
            raise FencedError(
                f"the journal {entry.cluster_id:x} has taken over the archive of "
                f"{self._archive.name} from this one, {cluster_id:x}"
            )
        if not entry.journal_update:  # A fence.
            await self._save_position(next_number=number + 1)
            return
        if should_upload:
            await self._upload_segments(entry.segments)
        await self._write_billing_objects(entry, number)
        if entry.cluster_id != cluster_id or self._position.stale_revision == _ALL_REVISIONS:
            # The entry changes other bills than this recovered journal has.
            await self._save_position(next_number=number + 1, stale_revision=_ALL_REVISIONS)
            return
        update = decode_object(f"log entry {number}", entry.journal_update, JournalUpdate)
        puts, deletes = _list_writes(update, entry.segments, number)
        while len(puts) + len(deletes) > BULK_KEY_COUNT:
            # The queue's entries are deleted last, so that they lead a later pass to this entry.
            put_count = min(len(puts), BULK_KEY_COUNT)
            await self._save_position(puts[:put_count], deletes[: BULK_KEY_COUNT - put_count])
            puts, deletes = puts[put_count:], deletes[BULK_KEY_COUNT - put_count :]
        index_due_s = self._position.index_due_s
        if self._position.indexed_number == number:
            index_due_s = max(index_due_s, self._view.time_s)
        if entry.segments:
            index_due_s = min(index_due_s, update.removal_s)
        await self._save_position(
            puts,
            deletes,
            next_number=number + 1,
            archived_journal_s=update.time_s,
            index_due_s=index_due_s,
        )
        # A restored journal repeats the entries of an earlier cluster, which has paid them.
        if entry.cluster_id == self._view.cluster_id:
            await self._write_payments(entry, number, update.payments)

    async def _write_billing_objects(self, entry: LogEntry, number: int) -> None:
        await self._archive.closed_bills.create_versions(entry.closed_bills, number)
        await self._write_payments(entry, number, entry.payments)

    async def _write_payments(self, entry: LogEntry, number: int, payments: list[Payment]) -> None:
        # A restored object store reuses entry numbers, while a neighbour may have kept the delta.
        entry_id = f"{number}/{entry.written_at}"
        await write_payments(self._archive, self._runtime, self._metro, entry_id, payments)

    async def _upload_segments(
        self, segments: Sequence[Segment], is_logged: Callable[[], Awaitable[bool]] | None = None
    ) -> None:
        """Upload `segments`, reading one at a time, which bounds the bytes in flight.

        The reads overlap `is_logged`, which tells whether the log has the segments' entry.
        """
        lock = asyncio.Lock()
        if not is_logged:  # Another archiver may have planned the entry, from later commits.
            self._latest_result = None

        async def upload_segment(segment: Segment) -> None:
            if not is_logged and await self._archive.segments.has_segment(segment):
                return
            reads = [Transaction(reads=each, is_bulk=True) for each in _group_outcome_keys(segment)]
            async with lock:
                results = await map_concurrently(self.transact, reads)
            values = {
                entry.key.removeprefix(keys.OUTCOME).decode(): entry.value
                for result in results
                for entry in result.entries
            }
            if not is_logged or await is_logged():
                await self._archive.segments.create_segment(segment, values)

        # Otherwise a store that has no room for a segment would keep its outcomes in the journal.
        expired_s = self._archive_time_s if self._view.is_current else 0.0
        await map_concurrently(
            upload_segment, (each for each in segments if parse_expiry_s(each.name) > expired_s)
        )

    async def index_due_entries(self) -> None:
        position = self._position
        entry_count = position.next_number - position.indexed_number
        is_due = entry_count and self._view.time_s >= position.index_due_s
        if is_due or entry_count >= _MAX_INDEXED_ENTRIES:
            await self._index_entries()

    async def _index_entries(self) -> None:
        start = self._position.indexed_number
        end = min(self._number, start + _MAX_INDEXED_ENTRIES)
        entries = await map_concurrently(self._read_entry_to_index, range(start, end))
        rows: dict[str, Location] = {}
        expires_s = 0.0
        for entry in entries:
            await asyncio.sleep(0)  # Lets streams proceed.
            for segment in entry.segments:
                rows.update(segment.iterate_locations())
                retention_end_s = entry.time_s + self._retention.max_s
                expires_s = max(expires_s, retention_end_s, parse_expiry_s(segment.name))
        await self._archive.index.add_locations(rows, expires_s + INDEX_MARGIN_S)
        index_due_s = self._position.index_due_s
        if rows and end == self._number:
            index_due_s = self._view.time_s + INDEX_INTERVAL_S
        await self._save_position(indexed_number=end, index_due_s=index_due_s)

    async def _read_entry_to_index(self, number: int) -> LogEntry:
        """Return the entry, or for a damaged one the segments that the journal has recorded."""
        try:
            return await self._archive.log.read_entry(number)
        except DamagedObjectError:
            archived = await self._read_archived_keys(number)
            if archived and not archived.layout:
                raise
        segments = archived.list_segments() if archived else []
        return LogEntry(time_s=self._archive_time_s, segments=segments)

    async def _read_archived_keys(self, number: int) -> ExpiringKeys | None:
        entries = (await self.transact(Transaction(reads=[get_archived_key(number)]))).entries
        return decode_value(entries[0].value, ExpiringKeys) if entries else None

    async def _save_position(
        self, puts: Sequence[Put] = (), deletes: Sequence[bytes] = (), **changes: object
    ) -> None:
        """Commit `puts` and `deletes` with the position.

        Every write replaces the position, so that none applies to a backup that lacks the last. A
        restored journal reuses revisions, but only after its generation has changed.
        """
        position = replace(self._position, **changes)
        conditions = [
            (keys.ARCHIVE_POSITION, self._revision),
            (keys.GENERATION, self._view.generation_revision),
        ]
        puts = [*puts, (keys.ARCHIVE_POSITION, encode_value(position))]
        result = await self.transact(
            Transaction(conditions, puts, deletes, is_quota_exempt=True, is_bulk=True)
        )
        if not result.is_applied:
            raise StoreUnavailableError("another archiver has changed the position")
        self._revision, self._position = result.revision, position


def _plan_expiries(
    outcomes: Mapping[str, NewOutcome], time_s: float, time_offset_s: float
) -> list[tuple[str, int, int]]:
    """Return the ID, the size and the expiry in archive time of each of `outcomes`.

    The retention counts from the commit. That is rounded up, because each expiry needs a segment.
    """
    commit_times = {key: min(time_s, each.committed_journal_s) for key, each in outcomes.items()}
    first_s, last_s = min(commit_times.values(), default=0), max(commit_times.values(), default=0)
    step_s = max(_MIN_EXPIRY_STEP_S, (last_s - first_s) / _MAX_EXPIRY_STEP_COUNT)
    layout = []
    for key, each in outcomes.items():
        rounded_s = last_s - (last_s - commit_times[key]) // step_s * step_s
        layout.append(
            (key, each.size_bytes, math.ceil(rounded_s + time_offset_s + each.retention_s))
        )
    return layout


def _group_outcome_keys(segment: Segment) -> list[list[bytes]]:
    """Return the keys of each read, which has about `_MAX_READ_BYTES`."""
    groups: dict[tuple[int, int], list[bytes]] = {}
    for index, (request_id, location) in enumerate(segment.iterate_locations()):
        group = groups.setdefault((location.offset // _MAX_READ_BYTES, index // BULK_KEY_COUNT), [])
        group.append(keys.OUTCOME + request_id.encode())
    return list(groups.values())


def _list_writes(
    update: JournalUpdate, segments: Sequence[Segment], number: int
) -> tuple[list[Put], list[bytes]]:
    """Return the puts and deletes that apply `update`.

    The expiries come first, because a backup can be taken between any two of the writes.
    """
    puts = []
    for due_s, request_ids in update.text_expiries.items():
        text_keys = [keys.TEXT + each.encode() for each in request_ids]
        puts.append(encode_expiry(text_keys, due_s, str(number)))
    if segments:
        expiring_keys = ExpiringKeys.from_segments(segments, update.removal_s)
        puts.append((get_archived_key(number), encode_value(expiring_keys)))
    prefixes = keys.OUTCOME, keys.TEXT
    discarded_keys = [
        prefix + each.encode() for each in update.discarded_ids for prefix in prefixes
    ]
    bill_puts, deletes = list_update_writes(update.bills, str(number))
    return [*puts, *bill_puts], [*discarded_keys, *deletes]
