"""The facts about an old journal as a whole: its metro, its time, and any restore."""

import re
import sys
from typing import Any

from hearthline.billing.usage import UsageRecord
from hearthline.journal.generation import ForeignJournalError, encode_generation, is_registered
from hearthline.migrations.migration import Migration
from hearthline.migrations.old_values import OldValue, decode_old
from hearthline.store import keys
from hearthline.store.interface import Entry, Transaction, select_prefix

GENERATION = b"generation"
CLOCK = b"clock"
NEXT_BATCH = b"next-batch"
USAGE_BATCH = b"usage/"
QUEUE_SPAN_S = 3600
"""Converted outcomes are queued over this much past time, because the archiver reads by seconds."""

_REQUEST_PREFIXES = (b"receipt/", b"record/", b"pack/", b"outcome/")
_ID_PREFIX = re.compile(r"req_(.+)_[0-9a-f]+$")
"""Matches a request ID, and the part of one that names a pack."""


class OldGeneration(OldValue, frozen=True):
    """Written by release 0.8.0 only."""

    cluster_id: int
    is_restored: bool = False
    metro: str = ""
    restored_revision: int | None = None


class _OldClock(OldValue, frozen=True):
    time_s: float


class BatchPosition(OldValue, frozen=True):
    """Format 1 stores only the number."""

    number: int
    checksum: int = 0
    cluster_id: int = 0


class _UsageBatch(OldValue, frozen=True):
    records: list[UsageRecord]


_POSITION_TYPES: Any = BatchPosition | int
_USAGE_BATCH_TYPES: Any = _UsageBatch | list[UsageRecord]


async def read_batch_position(migration: Migration) -> BatchPosition:
    """Read the position of the next usage batch. A corrupt one is recomputed from the batches."""
    entry = await migration.read_entry(NEXT_BATCH)
    value = decode_old(entry, _POSITION_TYPES)
    if isinstance(value, BatchPosition):
        return value
    number = value or 0
    for prefix in (b"expiry/", USAGE_BATCH) if entry and value is None else ():
        async for batches in migration.read_pages(prefix):
            number = max(number, int(batches[-1].key.removeprefix(prefix)) + 1)
    return BatchPosition(number)


def decode_usage_batch(entry: Entry | None) -> list[UsageRecord] | None:
    batch: _UsageBatch | list[UsageRecord] | None = decode_old(entry, _USAGE_BATCH_TYPES)
    return batch.records if isinstance(batch, _UsageBatch) else batch


async def read_journal_time(migration: Migration) -> float:
    """Return the time at which the old release stopped. Release 0.6.0 had none."""
    clock = decode_old(await migration.read_entry(CLOCK), _OldClock)
    return clock.time_s if clock else float(QUEUE_SPAN_S)


async def read_restored_revision(migration: Migration) -> int:
    """Return the last revision of the entries that a restore has brought back, or 0."""
    if await is_restored(migration):
        return sys.maxsize
    entry = await migration.read_entry(GENERATION)
    old = decode_old(entry, OldGeneration)
    if not (entry and old and old.is_restored and old.cluster_id == migration.cluster_id):
        return 0
    return entry.revision if old.restored_revision is None else old.restored_revision


async def check_metro(migration: Migration) -> None:
    """Refuse another metro's backup, whose usage would be billed twice."""
    generation = decode_old(await migration.read_entry(GENERATION), OldGeneration)
    if generation and generation.cluster_id == migration.cluster_id:
        return
    is_named = generation and generation.metro
    metros = {generation.metro} if generation and is_named else await _sample_metros(migration)
    if metros and migration.metro not in metros:
        raise ForeignJournalError(
            f"the journal is from a backup of the metro {min(metros)}; restore one of "
            f"{migration.metro}, or if the metro was renamed, start one router under the old name "
            "first"
        )


async def plan_generation(migration: Migration) -> list[tuple[bytes, bytes]]:
    """Return the put of `keys.GENERATION`. That of a restored journal is left unregistered.

    The first session then registers the restore, after every migrated request has been written.
    """
    if await is_fenced(migration):
        return []
    cluster_id = migration.cluster_id if await is_live(migration) else 0
    return [encode_generation(cluster_id, metro=migration.metro)]


async def is_live(migration: Migration) -> bool:
    """Return whether the old release has served from this journal since its latest restore."""
    result = await migration.transact(Transaction(reads=[keys.GENERATION]))
    if result.entries:
        return is_registered(result)
    old = decode_old(await migration.read_entry(GENERATION), OldGeneration)
    is_marked = old and not old.cluster_id  # A restore's marker has no cluster ID.
    return not is_marked and await read_old_cluster_id(migration) == migration.cluster_id


async def is_fenced(migration: Migration) -> bool:
    """Return whether a migration has begun since the journal's latest restore."""
    return is_registered(await migration.transact(Transaction(reads=[keys.GENERATION])))


async def read_old_cluster_id(migration: Migration) -> int:
    """Return the ID under which the old release last wrote, or else the present one."""
    old = decode_old(await migration.read_entry(GENERATION), OldGeneration)
    position = await read_batch_position(migration)
    return (old and old.cluster_id) or position.cluster_id or migration.cluster_id


async def is_restored(migration: Migration) -> bool:
    """Return whether the journal has been restored since the old release ran.

    Call it after the fence.
    """
    return not await is_fenced(migration)


async def _sample_metros(migration: Migration) -> set[str]:
    """Return the metros in some request IDs. Before release 0.8.0, only those hold the name."""
    batch_key = b"%b%016d" % (USAGE_BATCH, (await read_batch_position(migration)).number - 1)
    ranges = [select_prefix(prefix, 1) for prefix in _REQUEST_PREFIXES]
    entries = await migration.read_entries([batch_key, *ranges])
    batch = decode_usage_batch(entries.pop(batch_key, None)) or []
    request_ids = [key.decode(errors="replace").split("/")[1] for key in entries]
    request_ids += (each.request_id for each in batch)
    return {match[1] for match in map(_ID_PREFIX.match, request_ids) if match}
