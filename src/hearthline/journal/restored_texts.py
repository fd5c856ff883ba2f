"""Drops the `store: false` texts of a recovered journal, whose deliveries may have been lost."""

from hearthline.journal.generation import predates_restore
from hearthline.journal.outcomes import build_lost_text
from hearthline.journal.records import Outcome
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Store, StoreFullError, Transaction, select_prefix
from hearthline.store.scans import select_after
from hearthline.store.values import encode_value

_PAGE_SIZE = 16
"""A text can have megabytes."""


async def drop_restored_texts(store: Store) -> None:
    """Their IDs sort before the later ones, so this ends at the first page that is all new."""
    page = select_prefix(keys.TEXT, _PAGE_SIZE)
    while True:
        result = await store.transact(Transaction(reads=[page, keys.GENERATION], is_bulk=True))
        texts = [each for each in result.entries if each.key != keys.GENERATION]
        outcomes = {each.key: decode_entry(each, Outcome) for each in texts}
        restored = [each for each in texts if predates_restore(each, result)]
        if restored and not await _replace_texts(store, restored, outcomes):
            continue
        if not (restored or any(e and e == build_lost_text(e) for e in outcomes.values())):
            return
        page = select_after(page, texts[-1].key)


async def _replace_texts(
    store: Store, entries: list[Entry], outcomes: dict[bytes, Outcome | None]
) -> bool:
    """Put `request_lost` in place of each text until its expiry. Return False on a conflict."""
    conditions = [(each.key, each.revision) for each in entries]
    puts = [(e.key, encode_value(build_lost_text(o))) for e in entries if (o := outcomes[e.key])]
    deletes = [each.key for each in entries if not outcomes[each.key]]
    try:
        write = Transaction(conditions, puts, deletes, is_quota_exempt=True, is_bulk=True)
        return (await store.transact(write)).is_applied
    except StoreFullError:
        await store.transact(Transaction(deletes=[each.key for each in entries], is_bulk=True))
        return True
