"""Time in which a full store refused the clock's writes ages only what is older."""

import itertools
from types import SimpleNamespace

from hearthline.journal.clock import JournalClock
from hearthline.journal.expiry import ExpiryBound, expire_batches
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.records import batch_usage, build_work, create_journal, finish_request
from tests.support.simulator import MemoryStore


async def test_outcome_after_a_long_space_alarm_does_not_expire_before_the_next_clock_write():
    store = await MemoryStore.open(database := MemoryDatabase(0), 1 << 30)
    await store.transact(Transaction(puts=[(keys.SESSION + b"a", b"")]))
    journal, runtime = create_journal(store), SimpleNamespace(get_time=itertools.count().__next__)
    clock = JournalClock(store, journal.state, runtime)
    database.is_quota_hard, database.quota_bytes = True, 1
    for _ in range(100):
        await clock.advance_time()
    earlier, max_revision = await clock.read_expiry_time()
    database.quota_bytes = 1 << 30
    await finish_request(journal, build_work())
    await batch_usage(store)
    await expire_batches(store, ExpiryBound(earlier - 60, max_batch_revision=max_revision))
    later, _ = await clock.read_expiry_time()
    await expire_batches(store, ExpiryBound(later - 60))
    assert earlier == 100 and await journal.read_outcome("r1", "acme")
