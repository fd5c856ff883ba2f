"""Completes the deletes whose router has stopped between their marker and their tombstone."""

from hearthline.archive.concurrency import map_concurrently
from hearthline.journal.outcomes import OutcomeStore
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Store, Transaction, select_prefix
from hearthline.store.scans import PAGE_SIZE


class ErasureFinisher:
    """Leaves each `ERASURE` key to its own router for one pass."""

    def __init__(self, store: Store, outcomes: OutcomeStore) -> None:
        self._store = store
        self._outcomes = outcomes
        self._seen_keys: set[bytes] = set()

    async def finish_interrupted_erasures(self) -> None:
        read = Transaction(reads=[select_prefix(keys.ERASURE, PAGE_SIZE)])
        entries = (await self._store.transact(read)).entries
        overdue_entries = [each for each in entries if each.key in self._seen_keys]
        self._seen_keys = {each.key for each in entries}
        await map_concurrently(self._finish_erasure, overdue_entries)

    async def _finish_erasure(self, entry: Entry) -> None:
        if tenant := decode_entry(entry, str):
            request_id = entry.key.removeprefix(keys.ERASURE).decode()
            if outcome := await self._outcomes.read_outcome(request_id, tenant):
                await self._outcomes.complete_erasure(request_id, outcome)
        await self._store.transact(Transaction(deletes=[entry.key], is_bulk=True))
