"""Time in which a full store refused the clock's writes ages only what is older."""

import itertools
from types import SimpleNamespace

from hearthline.journal.clock import JournalClock
from hearthline.journal.expiry import expire_texts
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.receipts import UNSTORED_RECEIPT, send_receipt
from tests.support.records import build_work, create_journal, finish_request
from tests.support.simulator import MemoryStore


async def test_only_an_older_text_expires_by_the_time_of_a_space_alarm():
    store = await MemoryStore.open(database := MemoryDatabase(0), 1 << 30)
    await store.transact(Transaction(puts=[(keys.SESSION + b"a", b"")]))
    journal, runtime = create_journal(store), SimpleNamespace(get_time=itertools.count().__next__)
    clock = JournalClock(store, journal.state, runtime)

    async def deliver_text(request_id):
        await finish_request(journal, build_work(request_id, is_stored=False))
        await send_receipt(journal, request_id, UNSTORED_RECEIPT)

    await deliver_text("older")
    await clock.advance_time()
    database.is_quota_hard, database.quota_bytes = True, 1
    for _ in range(100):
        await clock.advance_time()
    database.quota_bytes = 1 << 30
    await deliver_text("newer")
    await expire_texts(store, await clock.read_expiry_time())
    outcomes = [await journal.read_outcome(each, "acme") for each in ("older", "newer")]
    assert [outcome.is_deleted for outcome in outcomes] == [True, False]
