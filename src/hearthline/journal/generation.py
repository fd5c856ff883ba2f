"""Separates what a restore or a forced recovery brought back from what was written afterwards.

Both change the store's cluster ID, and can lose commits. A request that the journal then holds as
unfinished may have finished or moved in the lost commits, so it must not generate again.

A router uses a session only under a registered cluster ID. Registering a restore ends every
session, so a `Work` that is older than the `GENERATION` key has no owner and never gets one.
"""

from msgspec.structs import replace

from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    Entry,
    KeyRange,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.values import Stored, encode_value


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
    """The cluster that a restore has created. Set only in a restore's marker."""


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
    """Return whether the generation names the cluster of `result`, which has read `GENERATION`."""
    generation = decode_generation(result)
    return generation is not None and generation.cluster_id == result.cluster_id


def is_restored(result: Result) -> bool:
    """Return whether the store has had another cluster ID. `result` has read the key."""
    generation = decode_generation(result)
    return generation is not None and (generation.is_restored or not is_registered(result))


async def check_registration(store: Store, metro: str, known_cluster_id: int) -> None:
    """Refuse a restored journal that no router has accepted, because it may be another metro's."""
    result = await store.transact(Transaction(reads=[keys.GENERATION]))
    if not is_registered(result) and _has_cluster_changed(result, known_cluster_id):
        raise StoreUnavailableError("the journal was restored, and no router has accepted it")
    _check_origin(result, metro)


async def check_metro(store: Store, metro: str) -> int:
    """Refuse another metro's backup, whose usage would be billed twice. Return the cluster ID."""
    result = await store.transact(Transaction(reads=[keys.GENERATION]))
    _check_origin(result, metro)
    return result.cluster_id


async def record_renaming(store: Store, result: Result, metro: str) -> None:
    """Give a registered journal its metro's new name. The write changes the key's revision."""
    generation, revision = decode_generation(result), result.get_revision(keys.GENERATION)
    if generation and metro and generation.metro not in ("", metro):
        if generation.restored_revision is None:
            generation = replace(generation, restored_revision=revision)
        puts = [(keys.GENERATION, encode_value(replace(generation, metro=metro)))]
        await store.transact(Transaction([(keys.GENERATION, revision)], puts, is_quota_exempt=True))


def _check_origin(result: Result, metro: str) -> None:
    generation = decode_generation(result)
    if generation and generation.metro not in ("", metro) and not is_registered(result):
        raise ForeignJournalError(
            f"the journal is from a backup of the metro {generation.metro}; restore one of "
            f"{metro}, or if the metro was renamed, start one router under the old name first"
        )


def _has_cluster_changed(result: Result, known_cluster_id: int) -> bool:
    return is_restored(result) or known_cluster_id not in (0, result.cluster_id)


async def register_generation(
    store: Store, sessions: KeyRange, known_cluster_id: int, metro: str
) -> None:
    """Write the generation of a new cluster.

    `known_cluster_id` is that of the caller's latest session, or 0.
    """
    read = Transaction(reads=[keys.GENERATION, sessions], is_urgent=True)
    if is_registered(result := await store.transact(read)):
        return
    _check_origin(result, metro)
    has_changed = _has_cluster_changed(result, known_cluster_id)
    session_keys = [entry.key for entry in result.entries if entry.key.startswith(keys.SESSION)]
    revision = _find_restored_revision(result)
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


def _find_restored_revision(result: Result) -> int | None:
    """Return the backup's last revision if a restore has stored it, and has ended each session."""
    generation = decode_generation(result)
    if generation and generation.restored_cluster_id == result.cluster_id != 0:
        return generation.restored_revision
    return None


def predates_restore(entry: Entry, result: Result) -> bool:
    """Return whether a restore brought `entry` back. `result` has read it and `GENERATION`."""
    if not (is_restored(result) and (generation := decode_generation(result))):
        return False
    if (revision := generation.restored_revision) is None:
        revision = result.get_revision(keys.GENERATION)
    return entry.revision <= revision or not is_registered(result)
