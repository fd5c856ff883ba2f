"""Reading usage from a metro's log. A cursor is the number of the next entry.

The log is never rolled back, so a cursor stays valid through every recovery of the journal.
"""

import contextlib
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from hearthline.archive.archive import Archive
from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.archive.log import Log, LogEntry
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError

_DIRECTORY = "usage"
_CHECKSUM_CURSOR_OFFSET = 10**15
_CHECKSUM_MODULUS = 10**6
"""Exporters hold cursors of migrated journals, which have a checksum after the entry's number."""


class CursorDeletedError(Exception):
    """The records at the cursor were acknowledged."""


class CursorMismatchError(Exception):
    """The cursor is not a position in this log."""


class ExportState(msgspec.Struct, frozen=True):
    journal_id: str
    """Distinguishes the log from that of another object store, or of another copy of this one."""
    acknowledged_number: int = 0
    """The first entry that no exporter has acknowledged."""
    migrated_end_number: int = 0
    """The first entry that was not a batch of the migrated journal."""
    migrated_journal_id: str = ""
    """The ID of that journal, which is valid only with its own cursors."""
    restored_end_numbers: dict[str, int] = {}
    """For the ID of each log that a restore has continued: how many entries the two share."""


class UsageBacklog(NamedTuple):
    entry_count: int
    age_s: float


class UsageExport:
    def __init__(self, archive: Archive, new_journal_id: str) -> None:
        """`new_journal_id` is used only if the log has never been exported."""
        self._archive = archive
        self._new_state = ExportState(new_journal_id)
        self._path = _get_state_path(archive)

    async def open_reader(self, cursor: int | None, journal_id: str = "") -> "UsageReader":
        """Start at `cursor`, or with None at the oldest entry that is not acknowledged."""
        state, _ = await self._read_state()
        _check_journal_id(state, journal_id, cursor)
        number = state.acknowledged_number if cursor is None else _parse_cursor(cursor, state)
        if number < state.acknowledged_number:
            raise CursorDeletedError(
                f"cursor is at entry {number}, whose records were acknowledged; "
                "is another exporter running?"
            )
        await self._check_number(number, state)
        return UsageReader(self._archive, number, state.journal_id)

    async def acknowledge_usage(self, cursor: int, journal_id: str = "") -> None:
        """Record that the caller has stored the usage before `cursor`.

        An exporter repeats that after a restore of the store, with the ID from before.
        """
        state, version = await self._read_state()
        number = _parse_cursor(cursor, state)
        if journal_id in state.restored_end_numbers:
            number = min(number, state.restored_end_numbers[journal_id])
        else:
            _check_journal_id(state, journal_id, cursor)
        if number <= state.acknowledged_number:
            return
        await self._check_number(number, state)
        data = encode_object(replace(state, acknowledged_number=number))
        if not await self._archive.objects.replace_object(self._path, data, version):
            raise ObjectStoreUnavailableError("another exporter has acknowledged at the same time")

    async def measure_backlog(self, end_number: int, time_s: float) -> UsageBacklog:
        """Return the unacknowledged usage before entry `end_number`, at archive time `time_s`."""
        start_number = await read_acknowledged_number(self._archive)
        if not (numbers := await self._archive.log.list_numbers(start_number, limit=1)):
            return UsageBacklog(0, 0.0)
        entry = await self._archive.log.read_entry(numbers[0])
        return UsageBacklog(max(1, end_number - numbers[0]), max(0.0, time_s - entry.time_s))

    async def _read_state(self) -> tuple[ExportState, str]:
        objects, path = self._archive.objects, self._path
        while not (stored := await objects.get_object(path)):
            await create_export_state(self._archive, self._new_state)
        return decode_object(path, stored.data, ExportState), stored.version

    async def _check_number(self, number: int, state: ExportState) -> None:
        if number > state.acknowledged_number and not await self._archive.log.list_numbers(
            number - 1, limit=1
        ):
            raise CursorMismatchError(f"cursor is at entry {number}, after the end of this log")


class UsageReader:
    """Reads consecutive entries, a few at a time."""

    def __init__(self, archive: Archive, number: int, journal_id: str) -> None:
        self.cursor = number
        """The number of the entry that follows the records read so far."""
        self.journal_id = journal_id
        self.has_more = True
        self.damaged_entry_count = 0
        self._log = archive.log

    async def read_records(self) -> list[UsageRecord]:
        numbers = await self._log.list_numbers(self.cursor, MAX_CONCURRENT_CALLS)
        entries = list(filter(None, await map_concurrently(self._read_intact_entry, numbers)))
        end_number = numbers[-1] + 1 if numbers else self.cursor
        self.damaged_entry_count += end_number - self.cursor - len(entries)
        self.cursor, self.has_more = end_number, len(numbers) == MAX_CONCURRENT_CALLS
        return [record for entry in entries for record in entry.usage]

    async def _read_intact_entry(self, number: int) -> LogEntry | None:
        try:
            return await self._log.read_entry(number)
        except DamagedObjectError:
            return None


async def create_export_state(archive: Archive, state: ExportState) -> None:
    """Do nothing if the archive has one."""
    await archive.objects.create_object(_get_state_path(archive), encode_object(state))


async def invalidate_cursors(objects: ObjectStore, new_journal_id: str) -> None:
    """Give each export a new journal ID, because a rolled-back store reuses its entry numbers."""
    await _create_missing_states(objects)
    for info in await objects.list_objects(_DIRECTORY):
        if stored := await objects.get_object(info.path):
            state = decode_object(info.path, stored.data, ExportState)
            end_number = await Log(objects, info.path.rpartition("/")[2]).find_end_number()
            numbers = state.restored_end_numbers | {state.journal_id: end_number}
            data = encode_object(
                replace(state, journal_id=new_journal_id, restored_end_numbers=numbers)
            )
            await objects.replace_object(info.path, data, stored.version)


async def read_acknowledged_number(archive: Archive) -> int:
    stored = await archive.objects.get_object(path := _get_state_path(archive))
    return decode_object(path, stored.data, ExportState).acknowledged_number if stored else 0


async def _create_missing_states(objects: ObjectStore) -> None:
    """Give each log that has never been exported the ID that a first export would give it."""
    after = ""
    while infos := await objects.list_objects("log", after, limit=1):
        archive = Archive(objects, infos[0].path.split("/")[1])
        after = max(infos[0].path, f"log/{archive.name}/~")
        if end_number := await archive.log.find_end_number():
            with contextlib.suppress(DamagedObjectError):
                entry = await archive.log.read_entry(end_number - 1)
                await create_export_state(archive, ExportState(f"{entry.cluster_id:x}"))


def _get_state_path(archive: Archive) -> str:
    return f"{_DIRECTORY}/{archive.name}"


def _check_journal_id(state: ExportState, journal_id: str, cursor: int | None) -> None:
    # The migrated journal's cursor has no checksum before its first batch.
    is_migrated = not state.migrated_end_number < (cursor or 0) < _CHECKSUM_CURSOR_OFFSET
    if journal_id not in ("", state.journal_id, state.migrated_journal_id if is_migrated else ""):
        raise CursorMismatchError(
            f"journal_id is {journal_id}, but this metro's usage log has {state.journal_id}"
        )


def _parse_cursor(cursor: int, state: ExportState) -> int:
    """Return the entry number of `cursor`.

    A cursor of the migrated journal is beyond its batches if that journal was a backup.
    """
    if cursor < _CHECKSUM_CURSOR_OFFSET:
        return cursor
    return min((cursor - _CHECKSUM_CURSOR_OFFSET) // _CHECKSUM_MODULUS, state.migrated_end_number)
