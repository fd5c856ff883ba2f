"""How far a journal has been archived."""

import asyncio
from typing import NamedTuple

from hearthline.archive.archive import Archive
from hearthline.archive.usage import UsageExport
from hearthline.journal.clock import decode_reading
from hearthline.journal.generation import is_restored
from hearthline.journal.queue import Transactor
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Result, Store, StoreUnavailableError, Transaction
from hearthline.store.scans import has_any_request
from hearthline.store.values import Stored

VIEW_KEYS = keys.ARCHIVE_POSITION, keys.CLOCK, keys.GENERATION, keys.MIGRATION

MAX_USAGE_DELAY_S = 15.0
"""It exceeds the interval at which an idle archiver advances its position, and a failover."""

_LIST_TIMEOUT_S = 2.0


class ArchivePosition(Stored, frozen=True):
    archive_name: str
    """The metro's name when its archive was started. A renamed metro keeps its archive."""
    cluster_id: int = 0
    """The cluster that has written the latest fence, and has indexed everything before it."""
    next_number: int = 0
    """The number of the first log entry that the journal has not applied."""
    indexed_number: int = 0
    """The number of the first log entry that may be missing from the index."""
    index_due_s: float = 0.0
    """The journal time before which nothing is indexed, so that a minute has few runs."""
    archived_journal_s: float = 0.0
    """The queue has been read up to this journal time."""
    time_offset_s: float = 0.0
    """Archive time less journal time. A recovery moves journal time back, and raises this."""
    stale_revision: int = 0
    """A bill up to this revision may have been settled by log entries that were not applied."""
    recovered_revision: int = 0
    """An outcome up to this revision may have been deleted while the journal lacked it."""
    recovered_at: float = 0.0
    """The wall time of the latest recovery. Only an older request can have been lost."""


class JournalView(NamedTuple):
    """The result of one read of the journal."""

    cluster_id: int
    is_restored: bool
    time_s: float
    position: ArchivePosition | None
    """None in a new journal, or if the value is corrupt."""
    position_revision: int
    generation_revision: int
    is_migrating: bool

    @property
    def is_current(self) -> bool:
        return self.position is not None and self.position.cluster_id == self.cluster_id

    @property
    def archive_lag_s(self) -> float:
        """The time for which the queue has not been read, or the index has been overdue."""
        position = self.position or ArchivePosition("")
        due_s = position.archived_journal_s
        if position.indexed_number < position.next_number:
            due_s = min(due_s, position.index_due_s)
        return max(0.0, self.time_s - due_s)

    @property
    def unarchived_s(self) -> float:
        """The time whose usage the log may lack, or 0 if that is at most the usual delay."""
        lag_s = self.time_s - (self.position.archived_journal_s if self.position else 0.0)
        return lag_s if lag_s > MAX_USAGE_DELAY_S else 0.0

    def convert_to_archive_time(self, journal_time_s: float) -> float:
        return journal_time_s + self.require_position().time_offset_s

    def require_position(self) -> ArchivePosition:
        """Return the position, or raise `ArchiveNotReadyError`.

        Until a recovered journal has caught up, the index may lack an archived request.
        """
        if not (self.position and self.is_current):
            raise ArchiveNotReadyError("the journal has not caught up with its archive")
        return self.position


class ArchiveNotReadyError(ObjectStoreUnavailableError):
    """The journal is new or restored, and its archiver has not yet read the object store."""


async def read_journal_view(store: Transactor) -> JournalView:
    return decode_journal_view(await store.transact(Transaction(reads=VIEW_KEYS)))


def decode_journal_view(result: Result) -> JournalView:
    """Decode `result`, which has read `VIEW_KEYS`."""
    if not (clock := decode_reading(result.find_entry(keys.CLOCK))):
        raise StoreUnavailableError("journal time is corrupt, and is being repaired")
    entry = result.find_entry(keys.ARCHIVE_POSITION)
    return JournalView(
        result.cluster_id,
        is_restored(result),
        clock.time_s,
        decode_entry(entry, ArchivePosition) if entry else None,
        result.get_revision(keys.ARCHIVE_POSITION),
        result.get_revision(keys.GENERATION),
        bool(result.find_entry(keys.MIGRATION)),
    )


async def open_archive(store: Transactor, objects: ObjectStore) -> tuple[Archive, JournalView]:
    """Return the journal's archive, or raise `ArchiveNotReadyError`."""
    view = await read_journal_view(store)
    return Archive(objects, view.require_position().archive_name), view


async def has_journal_archive(store: Transactor, objects: ObjectStore) -> bool:
    """Return whether `objects` has the last log entry that the journal has applied, if any."""
    position = (await read_journal_view(store)).position
    if not (position and position.next_number):
        return True
    entry = await Archive(objects, position.archive_name).log.find_entry(position.next_number - 1)
    return entry is not None and entry.cluster_id == position.cluster_id


async def may_have_requests(store: Store, objects: ObjectStore) -> bool:
    """Return whether the metro stores a request, a file or a batch, and True if that is unknown."""
    if await has_any_request(store):  # First, because outcomes move from there to the archive.
        return True
    try:
        archive, view = await open_archive(store, objects)
        async with asyncio.timeout(_LIST_TIMEOUT_S):
            time_s = view.convert_to_archive_time(view.time_s)
            if await has_batch_objects(objects, view.require_position().archive_name):
                return True
            return await archive.segments.has_unexpired_segment(time_s)
    except (ObjectStoreUnavailableError, TimeoutError):
        return True


async def has_batch_objects(objects: ObjectStore, archive_name: str, *tenant: str) -> bool:
    """Return whether a metro has a file or a batch, of `tenant` if that is given."""
    paths = ["/".join(("batches", archive_name, name, *tenant)) for name in ("files", "states")]
    return any([await objects.list_objects(path, limit=1) for path in paths])


async def open_usage_export(
    store: Transactor, objects: ObjectStore
) -> tuple[UsageExport, JournalView]:
    archive, view = await open_archive(store, objects)
    return UsageExport(archive, f"{view.cluster_id:x}"), view
