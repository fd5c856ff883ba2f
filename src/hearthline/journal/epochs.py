"""Epochs, which bound how late a write can apply, however long a replica or a network holds it.

An epoch is one revision of a key. A write that requires it cannot apply once that key has been
replaced or deleted, because a revision never returns. Each session has two such keys, and its
router replaces them in turn, so a write has at least `EPOCH_INTERVAL_S` to commit.

A guard is a key that makes a late write fail, as an outcome does for its request's creation. It may
be deleted only after `end_older_epochs`. See journal/write-epochs.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hearthline.journal.state import NO_EPOCH, JournalState
from hearthline.store import keys
from hearthline.store.interface import (
    ABSENT,
    BACKGROUND_DELAY_S,
    Condition,
    Result,
    Store,
    StoreUnavailableError,
    StoreWrapper,
    Transaction,
    select_prefix,
)
from hearthline.store.values import encode_value

EPOCH_INTERVAL_S = 3.0
_MAX_EPOCH_COUNT = 4000
"""The limit on one read. It is twice the keys of the most sessions."""


def list_epoch_keys(session_key: bytes) -> list[bytes]:
    prefix = keys.EPOCH + session_key.removeprefix(keys.SESSION)
    return [prefix + b"/0", prefix + b"/1"]


class SessionEpochs:
    """The two epochs of one session, as its router last saw them."""

    def __init__(self, store: Store, session_key: bytes, get_time: Callable[[], float]) -> None:
        self._older, self.latest = ((key, ABSENT) for key in list_epoch_keys(session_key))
        self.may_have_ended = True
        """Whether `latest` must be replaced before its next use."""
        self._store = store
        self._get_time = get_time
        self._replaced_at = -math.inf
        self._lock = asyncio.Lock()

    @property
    def is_replacement_due(self) -> bool:
        return not self._lock.locked() and self._get_time() - self._replaced_at >= EPOCH_INTERVAL_S

    async def replace_epoch(self) -> None:
        """End the older epoch, and make its key the `latest`."""
        async with self._lock:
            while not (revision := await self._put_key(self._older)):
                self._older = self._older[0], ABSENT
            self._older, self.latest = self.latest, (self._older[0], revision)
            self._replaced_at, self.may_have_ended = self._get_time(), False

    async def _put_key(self, epoch: Condition) -> int:
        """Return the key's revision, which is from an earlier try if this one has failed."""
        key = epoch[0]
        write = Transaction(
            [epoch],
            [(key, encode_value(None))],
            conflict_reads=[key],
            max_delay_s=0.0 if self.may_have_ended else BACKGROUND_DELAY_S,
            is_quota_exempt=True,
            is_urgent=self.may_have_ended,
        )
        result = await self._store.transact(write)
        return result.revision if result.is_applied else result.get_revision(key)


class EpochStore(StoreWrapper):
    """A `Store` that makes each put require the router's latest epoch.

    It leaves out a transaction that names its own epoch, or that changes a key whose revision it
    requires. One without puts is left out too, so that a full disk, which ends every epoch, can be
    freed: it must delete only keys that are never written again, or require their revisions.
    """

    def __init__(self, store: Store, state: JournalState) -> None:
        self._store = store
        self._state = state

    def transact(self, transaction: Transaction) -> Awaitable[Result]:
        if not transaction.puts or _is_fenced(transaction):
            return self._store.transact(transaction)
        return self._transact_in_epoch(transaction, self._state.epoch)

    async def _transact_in_epoch(self, write: Transaction, epoch: Condition) -> Result:
        if epoch == NO_EPOCH:
            raise StoreUnavailableError("the router has no session in the journal")
        key, revision = epoch
        result = await self._store.transact(
            replace(
                write,
                conditions=[*write.conditions, epoch],
                conflict_reads=[*write.conflict_reads, key],
            )
        )
        if result.is_applied:
            return result
        if result.get_revision(key) != revision:
            raise StoreUnavailableError("the write's epoch has ended; a try may have applied")
        return replace(result, entries=result.entries[:-1])


def _is_fenced(write: Transaction) -> bool:
    for key, revision in write.conditions:
        if key.startswith(keys.EPOCH):
            return True
        if revision > ABSENT and (key in write.deletes or key in dict(write.puts)):
            return True
    return False


async def end_older_epochs(store: Store, revision: int, unwritten_s: float = 0.0) -> bool:
    """Return whether no write can still apply that was sent before the commit of `revision`.

    A live session ends its own epochs, unless the store is too full for a put.
    `unwritten_s` is for how long that has been so.
    """
    read = Transaction(reads=[select_prefix(keys.EPOCH, _MAX_EPOCH_COUNT)])
    entries = (await store.transact(read)).entries
    for entry in entries:
        if entry.revision < revision:
            conditions = [(entry.key, entry.revision)]
            if unwritten_s < EPOCH_INTERVAL_S:
                session_id = entry.key.removeprefix(keys.EPOCH).rpartition(b"/")[0]
                conditions.append((keys.SESSION + session_id, ABSENT))
            if not (await store.transact(Transaction(conditions, deletes=[entry.key]))).is_applied:
                return False
    return len(entries) < _MAX_EPOCH_COUNT
