"""The age behind the alert `UsageNotExported`."""

from hearthline.journal.batches import get_batch_key
from hearthline.journal.expiry import ExpiryBound, expire_batches
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from tests.support.records import (
    RECORD,
    batch_usage,
    build_ending,
    build_work,
    create_journal,
    open_store_with_sessions,
)
from tests.support.retention import sample_backlog_age_s
from tests.support.simulation.requests import expect_failure


@expect_failure("K476: only the first 16 batches are read")
async def test_backlog_has_an_age_behind_16_empty_batches(tmp_path):
    empty_count = 16
    async with open_store_with_sessions(tmp_path) as store:
        journal = create_journal(store)
        for index in range(empty_count + 1):
            work = build_work(f"r{index}")
            outcome, usage = build_ending(work)
            current = await journal.create_request(work, RECORD, b"")
            await journal.finalize_request(current, outcome, usage)
            await batch_usage(store)
        batch_keys = [get_batch_key(keys.USAGE_BATCH, index) for index in range(empty_count)]
        await store.transact(Transaction(puts=[(key, encode_value([])) for key in batch_keys]))
        await expire_batches(store, ExpiryBound(30))
        assert await sample_backlog_age_s(store, usage.total.finished_at + 10_000) == 10_000
