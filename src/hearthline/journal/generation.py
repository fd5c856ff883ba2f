"""Separates what a restore or a forced recovery brought back from what was written afterwards.

Both change the store's cluster ID, and can lose commits. A request that the journal then holds as
unfinished may have finished or moved in the lost commits, so it must not generate again.

A router uses a session only under a registered cluster ID. Registering a restore ends every
session, so a `Work` that is older than the `GENERATION` key has no owner and never gets one.

Routers of release 0.7.0 register nothing, and may serve a restored journal for long. What they have
accepted is then older than the key too, so `Generation.restored_revision` replaces its revision.
"""

from msgspec.structs import replace

from hearthline.journal.batches import decode_position, decode_usage_batch, get_batch_key
from hearthline.protocol.request_ids import parse_prefix_metro
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    Entry,
    KeyRange,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.values import Stored, encode_value

_REQUEST_PREFIXES = (keys.PENDING_USAGE, keys.RECORD, keys.PACK)


class ForeignJournalError(StoreUnavailableError):
    """The journal belongs to another metro."""


class Generation(Stored, frozen=True):
    cluster_id: int
    is_restored: bool = False
    """Whether the entries with a lower revision come from another cluster."""
    metro: str = ""
    restored_revision: int | None = None
    """The highest revision of the requests that must not generate again, if not the key's own."""
    restored_cluster_id: int = 0
    """In a restore's marker, the cluster that the restore has created."""


def encode_generation(
    cluster_id: int,
    *,
    is_restored: bool = False,
    metro: str = "",
    restored_revision: int | None = None,
) -> tuple[bytes, bytes]:
    generation = Generation(cluster_id, is_restored, metro, restored_revision)
    return keys.GENERATION, encode_value(generation)


def decode_generation(result: Result) -> Generation | None:
    entry = result.find_entry(keys.GENERATION)
    return decode_entry(entry, Generation) if entry else None


def is_registered(result: Result) -> bool:
    """`result` has read the `GENERATION` key."""
    generation = decode_generation(result)
    return generation is not None and generation.cluster_id == result.cluster_id


def is_restored(result: Result) -> bool:
    """Return whether the store has had another cluster ID. `result` has read the key."""
    generation = decode_generation(result)
    return generation is not None and (generation.is_restored or not is_registered(result))


async def check_registration(store: Store, metro: str, known_cluster_id: int) -> None:
    """Refuse a restored journal that no router has accepted, because it may be another metro's."""
    result = await store.transact(Transaction(reads=[keys.GENERATION, keys.NEXT_BATCH]))
    if not is_registered(result) and _has_cluster_changed(result, known_cluster_id):
        raise StoreUnavailableError("the journal was restored, and no router has accepted it")
    await _check_origin(store, result, metro)


async def check_metro(store: Store, metro: str) -> int:
    """Refuse another metro's backup, whose usage would be billed twice. Return the cluster ID."""
    result = await store.transact(Transaction(reads=[keys.GENERATION, keys.NEXT_BATCH]))
    await _check_origin(store, result, metro)
    return result.cluster_id


async def record_renaming(store: Store, result: Result, metro: str) -> None:
    """Give a registered journal its metro's new name. The write changes the key's revision."""
    generation, revision = decode_generation(result), result.get_revision(keys.GENERATION)
    if generation and metro and generation.metro not in ("", metro):
        if generation.restored_revision is None:
            generation = replace(generation, restored_revision=revision)
        puts = [(keys.GENERATION, encode_value(replace(generation, metro=metro)))]
        await store.transact(Transaction([(keys.GENERATION, revision)], puts, is_quota_exempt=True))


async def _check_origin(store: Store, result: Result, metro: str) -> None:
    """A restore of a backup of release 0.7.0 can leave no trace, so none is required."""
    if is_registered(result):
        return
    generation = decode_generation(result)
    if generation and generation.metro:
        origins = {generation.metro}
    else:
        origins = await _read_request_metros(store, result) if metro else set()
    if origins and metro not in origins:
        raise ForeignJournalError(
            f"the journal is from a backup of the metro {min(origins)}; restore one of {metro}, "
            "or if the metro was renamed, start one router under the old name first"
        )


def _has_cluster_changed(result: Result, known_cluster_id: int) -> bool:
    """Release 0.7.0 stored a cluster ID only with each usage batch."""
    position = decode_position(result.find_entry(keys.NEXT_BATCH))
    earlier_ids = {known_cluster_id, position.cluster_id if position else 0}
    return is_restored(result) or not earlier_ids <= {0, result.cluster_id}


async def _read_request_metros(store: Store, result: Result) -> set[str]:
    """Return the metros in a sample of request IDs. Release 0.7.0 stored the name only there."""
    position = decode_position(result.find_entry(keys.NEXT_BATCH))
    batch_key = get_batch_key(keys.USAGE_BATCH, position.number - 1 if position else 0)
    key_ranges = [select_prefix(prefix, 1) for prefix in _REQUEST_PREFIXES]
    sample = await store.transact(Transaction(reads=[batch_key, *key_ranges], is_bulk=True))
    if sample.cluster_id != result.cluster_id:
        raise StoreUnavailableError("the journal was replaced while its metro was checked")
    metros = set()
    for entry in sample.entries:
        if entry.key != batch_key:
            metros.add(parse_prefix_metro(entry.key.decode(errors="replace").split("/")[1]))
        elif batch := decode_usage_batch(entry):
            metros |= {parse_prefix_metro(record.request_id) for record in batch.records}
    return {metro for metro in metros if metro}


async def register_generation(
    store: Store, sessions: KeyRange, known_cluster_id: int, metro: str
) -> None:
    """`known_cluster_id` is that of the caller's latest session, or 0."""
    read = Transaction(reads=[keys.GENERATION, keys.NEXT_BATCH, sessions], is_urgent=True)
    if is_registered(result := await store.transact(read)):
        return
    await _check_origin(store, result, metro)
    has_changed = _has_cluster_changed(result, known_cluster_id)
    session_keys = [entry.key for entry in result.entries if entry.key.startswith(keys.SESSION)]
    revision = _find_restored_revision(result, known_cluster_id)
    put = encode_generation(
        result.cluster_id, is_restored=has_changed, metro=metro, restored_revision=revision
    )
    write = Transaction(
        [(keys.GENERATION, result.get_revision(keys.GENERATION))],
        [put],
        session_keys if has_changed and revision is None else (),
        is_quota_exempt=True,
        is_urgent=True,
    )
    await store.transact(write)


def _find_restored_revision(result: Result, known_cluster_id: int) -> int | None:
    """Return None unless the journal's sessions are known to be in use since the restore."""
    generation = decode_generation(result)
    if generation and generation.restored_cluster_id == result.cluster_id != 0:
        return generation.restored_revision  # The restore has ended each session.
    # Only release 0.7.0 writes a batch before the registration. It has also adopted every request
    # of the backup, unless the restore has just happened, as it has if the caller saw the change.
    position = decode_position(result.find_entry(keys.NEXT_BATCH))
    is_in_use = position and position.cluster_id == result.cluster_id != 0
    return 0 if is_in_use and not known_cluster_id else None


def predates_restore(entry: Entry, result: Result) -> bool:
    """`result` has read both `entry` and the `GENERATION` key."""
    if not (is_restored(result) and (generation := decode_generation(result))):
        return False
    if (revision := generation.restored_revision) is None:
        revision = result.get_revision(keys.GENERATION)
    return entry.revision <= revision or not is_registered(result)
