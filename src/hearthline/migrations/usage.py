"""Turns the usage batches that no exporter has acknowledged into entries of the archive's log.

An entry keeps its batch's number, and the log accepts the journal's ID, or that from before its
restore. So an exporter's cursor stays valid, also if it is ahead of its acknowledgements.
"""

import functools

from hearthline.archive.archive import Archive
from hearthline.archive.log import LogEntry
from hearthline.archive.totals import Totals
from hearthline.archive.usage import ExportState, create_export_state
from hearthline.journal.archive_position import ArchivePosition
from hearthline.migrations import origin
from hearthline.migrations.migration import Change, Migration, call_concurrently
from hearthline.store import keys
from hearthline.store.interface import Entry, StoreUnavailableError, select_prefix
from hearthline.store.values import encode_value

_REQUEST_PREFIXES = (b"work/", b"text/", b"outcome/", b"pack/", b"receipt/", b"deferred-usage/")


class EarlierUpgradeError(StoreUnavailableError):
    """The old release has served since another copy of its journal was migrated."""


async def check_log(migration: Migration) -> None:
    """Refuse a journal in use whose metro has a log, which would supersede all of its requests."""
    is_unmigrated = await origin.is_live(migration) and not await origin.is_fenced(migration)
    if is_unmigrated and await _is_superseded(migration):
        raise EarlierUpgradeError(
            f"the object store has the archive of an earlier upgrade of {migration.metro}, which "
            "lacks this journal's data; see `After a rollback` in docs/upgrading.md"
        )


async def discard_superseded_requests(migration: Migration) -> None:
    """Drop the requests of a backup that is older than the metro's log.

    The log has billed them, and the archive has those whose text has not expired or been erased.
    """
    if await _is_superseded(migration):
        for prefix in _REQUEST_PREFIXES:
            await migration.delete_entries(prefix)


async def migrate_usage(migration: Migration) -> None:
    """Copy the unacknowledged usage batches to the log.

    The batches of a superseded backup are left, so that they are kept for the operator.
    """
    if await _is_superseded(migration):
        return
    archive = Archive(migration.objects, migration.metro)
    end_number = (await origin.read_batch_position(migration)).number
    first_keys = await migration.read_entries([select_prefix(origin.USAGE_BATCH, 1)])
    start_number = min(map(_parse_number, first_keys), default=end_number)
    # The backup can be migrated again after the loss of this log, whose cursors must then fail.
    journal_id = migration.runtime.generate_secret(8).hex()
    old_id = f"{await origin.read_old_cluster_id(migration):x}"
    await create_export_state(archive, ExportState(journal_id, start_number, end_number, old_id))
    time_s, wall_time = await origin.read_journal_time(migration), migration.runtime.get_wall_time()
    if start_number and not await archive.log.list_numbers(0, limit=1):
        await Totals(archive).record_start_time(wall_time)

    async def create_entry(number: int, batch: Entry | None) -> None:
        entry = LogEntry(0, time_s, wall_time, number, origin.decode_usage_batch(batch) or [])
        await archive.log.create_entry(number, entry)

    async for batches in migration.read_pages(origin.USAGE_BATCH):
        await call_concurrently(
            functools.partial(create_entry, _parse_number(each.key), each) for each in batches
        )
        await migration.apply_changes(Change(_keep_if_corrupt(each), [each]) for each in batches)
    if end_number:  # The log's end must be found even if every batch was acknowledged.
        await create_entry(end_number - 1, None)
    # Without a position, the archiver would take the bills for those of a restored backup.
    position = ArchivePosition(
        archive.name,
        next_number=end_number,
        indexed_number=end_number,
        archived_journal_s=max(0.0, time_s - origin.QUEUE_SPAN_S),
    )
    await migration.apply_changes([Change([(keys.ARCHIVE_POSITION, encode_value(position))])])


async def _is_superseded(migration: Migration) -> bool:
    log = Archive(migration.objects, migration.metro).log
    if not (end_number := await log.find_end_number()):
        return False
    if end_number > (await origin.read_batch_position(migration)).number:
        return True
    return (await log.read_entry(end_number - 1)).cluster_id != 0


def _keep_if_corrupt(batch: Entry) -> list[tuple[bytes, bytes]]:
    is_corrupt = origin.decode_usage_batch(batch) is None
    return [(keys.CORRUPT + batch.key, batch.value)] if is_corrupt else []


def _parse_number(key: bytes) -> int:
    return int(key.removeprefix(origin.USAGE_BATCH))
