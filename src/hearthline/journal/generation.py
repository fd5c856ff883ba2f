"""Separates what a restore or a forced recovery brought back from what was written afterwards.

Both change the store's cluster ID, and can lose commits. A request that the journal then holds as
unfinished may have finished or moved in the lost commits, so it must not generate again.

A router uses a session only under a registered cluster ID. Registering a restore ends every
session, so a `Work` that is older than the `GENERATION` key has no owner and never gets one.
"""

from hearthline.journal import keys
from hearthline.journal.batches import decode_position
from hearthline.journal.corruption import decode_entry
from hearthline.journal.records import Stored, encode_value
from hearthline.journal.store import (
    Entry,
    KeyRange,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
)


class ForeignJournalError(StoreUnavailableError):
    """The journal belongs to another metro."""


class Generation(Stored, frozen=True):
    cluster_id: int
    is_restored: bool = False
    """Whether the entries with a lower revision come from another cluster."""
    metro: str = ""


def encode_generation(
    cluster_id: int, *, is_restored: bool = False, metro: str = ""
) -> tuple[bytes, bytes]:
    return keys.GENERATION, encode_value(Generation(cluster_id, is_restored, metro))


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


def check_metro(result: Result, metro: str) -> None:
    """Refuse another metro's backup, whose usage would be billed twice. `result` read the key."""
    generation = decode_generation(result)
    if generation and generation.metro not in ("", metro) and not is_registered(result):
        raise ForeignJournalError(
            f"the journal was restored from a backup of the metro {generation.metro}; "
            f"restore one of {metro}"
        )


async def register_generation(
    store: Store, sessions: KeyRange, known_cluster_id: int, metro: str
) -> None:
    """`known_cluster_id` is that of the caller's latest session, or 0."""
    read = Transaction(reads=[keys.GENERATION, keys.NEXT_BATCH, sessions], is_urgent=True)
    if is_registered(result := await store.transact(read)):
        return
    check_metro(result, metro)
    # Release 0.7.0 stored a cluster ID only with each usage batch.
    position = decode_position(result.find_entry(keys.NEXT_BATCH))
    earlier_ids = {known_cluster_id, position.cluster_id if position else 0}
    has_changed = is_restored(result) or not earlier_ids <= {0, result.cluster_id}
    session_keys = [entry.key for entry in result.entries if entry.key.startswith(keys.SESSION)]
    write = Transaction(
        [(keys.GENERATION, result.get_revision(keys.GENERATION))],
        [encode_generation(result.cluster_id, is_restored=has_changed, metro=metro)],
        session_keys if has_changed else (),
        is_quota_exempt=True,
        is_urgent=True,
    )
    await store.transact(write)


def predates_restore(entry: Entry, result: Result) -> bool:
    """`result` has read both `entry` and the `GENERATION` key."""
    is_older = entry.revision <= result.get_revision(keys.GENERATION)
    return is_restored(result) and (is_older or not is_registered(result))
