"""Completes the deletes whose router has stopped between their marker and their tombstone."""

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.markers import is_erasure_requested
from hearthline.journal.outcomes import ErasureIntent, OutcomeStore
from hearthline.objects.interface import ObjectStore
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Store, Transaction, select_prefix
from hearthline.store.scans import PAGE_SIZE

_MARKER_TIMEOUT_S = 60.0
"""A delete that has written no object by then is abandoned, and its request stays."""


async def finish_erasures(store: Store, objects: ObjectStore, outcomes: OutcomeStore) -> None:
    """A delete's own router may still be at work, which is harmless."""

    async def finish_erasure(entry: Entry) -> None:
        if intent := decode_entry(entry, ErasureIntent):
            request_id = entry.key.removeprefix(keys.ERASURE).decode()
            is_overdue = abs(outcomes.state.time_s - intent.journal_s) > _MARKER_TIMEOUT_S
            if await is_erasure_requested(objects, request_id):
                if outcome := await outcomes.read_outcome(request_id, intent.tenant):
                    await outcomes.complete_erasure(request_id, outcome)
            elif not is_overdue:
                return
        delete = Transaction([(entry.key, entry.revision)], deletes=[entry.key], is_bulk=True)
        await store.transact(delete)

    read = Transaction(reads=[select_prefix(keys.ERASURE, PAGE_SIZE)])
    await map_concurrently(finish_erasure, (await store.transact(read)).entries)
