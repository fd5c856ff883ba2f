"""Queries and the expiry compete for the one receipt of a deferred completion."""

import asyncio
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthline.journal import keys, retention
from hearthline.journal.deferred_usage import expire_deferred_usage
from hearthline.journal.requests import RequestJournal
from hearthline.journal.store import select_prefix
from tests.support.records import (
    RECEIPTS,
    RECORD,
    build_ending,
    build_work,
    list_keys,
    open_store_with_sessions,
)

DEFERRED_USAGE = select_prefix(keys.DEFERRED_USAGE, 7)


@pytest.mark.parametrize("seed", range(3))
async def test_each_completion_gets_one_record_with_tokens_only_if_it_was_served(tmp_path, seed):
    rng, outcomes, served_ids = random.Random(seed), {}, set()
    async with open_store_with_sessions(tmp_path) as store:
        journal = RequestJournal(store)
        for index in range(40):
            work = build_work(f"r{index}", b"key%d" % index)
            outcome, usage = build_ending(work)
            outcomes[usage.request_id] = outcome = replace(outcome, is_usage_deferred=True)
            await journal.finalize(await journal.create(work, RECORD, b"body"), outcome, usage)
        await expire_deferred_usage(store, DEFERRED_USAGE, finished_before=200.0, now=300.0)
        assert await list_keys(store, keys.RECEIPT) == []

        async def query_outcomes():
            for request_id in rng.choices(list(outcomes), k=20):
                if await journal.bill(outcomes[request_id], 300.0):
                    served_ids.add(request_id)
                await retention.seal_receipts(store, RECEIPTS)

        await asyncio.gather(
            *(query_outcomes() for _ in range(16)),
            *(expire_deferred_usage(store, DEFERRED_USAGE, 201.0, 300.0) for _ in range(2)),
        )
        await expire_deferred_usage(store, DEFERRED_USAGE, 201.0, 300.0)  # Those that conflicted.
        await retention.seal_receipts(store, RECEIPTS)
        records, _ = await retention.read_usage(store, 0, 1000)
        for prefix in (keys.OUTCOME, keys.PACK, keys.IDEMPOTENCY, keys.DEFERRED_USAGE):
            assert await list_keys(store, prefix) == []

    assert 0 < len(served_ids) < len(outcomes)
    assert sorted((r.request_id, r.status, r.prompt_tokens) for r in records) == [
        (request_id, *(("completed", 3) if request_id in served_ids else ("never_fetched", 0)))
        for request_id in sorted(outcomes)
    ]


async def test_query_that_another_overtakes_bills_nothing(tmp_path):
    async with open_store_with_sessions(tmp_path) as store:
        journal, work = RequestJournal(store), build_work()
        outcome, usage = build_ending(work)
        outcome = replace(outcome, is_usage_deferred=True)
        await journal.finalize(await journal.create(work, RECORD, b"body"), outcome, usage)

        async def transact_after_another_query(transaction):
            if transaction.puts:
                assert await journal.bill(outcome, 300.0)
                await retention.seal_receipts(store, RECEIPTS)
            return await store.transact(transaction)

        slow_journal = RequestJournal(SimpleNamespace(transact=transact_after_another_query))
        assert await slow_journal.bill(outcome, 301.0)
        await retention.seal_receipts(store, RECEIPTS)
        records, _ = await retention.read_usage(store, 0, 10)
    assert records == [replace(usage, finished_at=300.0)]
