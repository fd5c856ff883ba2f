"""Deliveries, batching and expiry compete for the usage of outcomes that no client has read."""

import asyncio
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthline.journal.batching import RESUME_HOLD_S
from hearthline.store import keys
from tests.support.records import (
    RECORD,
    RETENTION_S,
    DelayingStore,
    batch_usage,
    build_ending,
    build_id,
    build_work,
    create_journal,
    list_keys,
    read_all_entries,
    read_usage,
)
from tests.support.retention import run_maintenance


async def finish_undelivered(journal, work, delivered_tokens=None):
    """The completion has 100 tokens. With None, the request has no known client."""
    outcome, usage = build_ending(work)
    delivered = delivered_tokens and replace(usage, completion_tokens=delivered_tokens)
    current = await journal.create_request(work, RECORD, b"body")
    total = replace(usage, completion_tokens=100)
    return (
        await journal.finalize_request(current, outcome, delivered, deferred_usage=total)
    ).outcome


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("seed", range(3))
async def test_each_completion_gets_one_record_with_tokens_only_if_it_was_served(
    store, seed, format_version
):
    rng, served_ids, journal = random.Random(seed), set(), create_journal(store, format_version)
    outcomes = {
        f"r{index}": await finish_undelivered(journal, build_work(f"r{index}", b"key%d" % index))
        for index in range(40)
    }
    await run_maintenance(store, RETENTION_S, format_version)
    assert (await read_usage(store))[0] == []

    async def query_outcomes():
        for request_id in rng.choices(list(outcomes), k=20):
            if await journal.record_delivery(outcomes[request_id], 300.0):
                served_ids.add(request_id)
            await batch_usage(store, format_version=format_version)

    await asyncio.gather(
        *(query_outcomes() for _ in range(16)),
        *(run_maintenance(store, RETENTION_S + 5, format_version) for _ in range(2)),
    )
    await run_maintenance(store, 3 * RETENTION_S, format_version)
    records, _ = await read_usage(store)
    for prefix in (keys.OUTCOME, keys.PACK, keys.IDEMPOTENCY, keys.CLAIM_BUCKET):
        assert await list_keys(store, prefix) == []
    assert await list_keys(store, keys.FORMAT_1_DEFERRED_USAGE) == []
    assert 0 < len(served_ids) < len(outcomes)
    assert sorted((r.request_id, r.status, r.prompt_tokens) for r in records) == [
        (request_id, *(("completed", 3) if request_id in served_ids else ("never_fetched", 0)))
        for request_id in sorted(outcomes)
    ]


@pytest.mark.parametrize("format_version", [1, 2])
async def test_query_that_another_overtakes_bills_nothing(store, format_version):
    journal, work = create_journal(store, format_version), build_work()
    outcome = await finish_undelivered(journal, work)

    async def transact_after_another_query(transaction):
        if transaction.puts:
            assert await journal.record_delivery(outcome, 300.0)
            await batch_usage(store)
        return await store.transact(transaction)

    slow_journal = create_journal(SimpleNamespace(transact=transact_after_another_query))
    assert await slow_journal.record_delivery(outcome, 301.0)
    await batch_usage(store)
    records, _ = await read_usage(store)
    assert records == [replace(build_ending(work)[1], finished_at=300.0, completion_tokens=100)]


@pytest.mark.parametrize(
    ("fetched_s", "expected"),
    [(None, [(25, False)]), (29, [(100, False)]), (31, [(25, False), (75, True)])],
)
async def test_closed_stream_is_billed_up_to_its_close_unless_fetched(
    journal, store, fetched_s, expected
):
    await finish_undelivered(journal, build_work(), delivered_tokens=25)
    await run_maintenance(store, fetched_s or 0)
    outcome = await journal.read_request("r1", "acme")
    for _ in range(2 if fetched_s else 0):
        assert await journal.record_delivery(outcome, 300.0)
    await run_maintenance(store, 100)
    assert [
        (r.completion_tokens, r.is_adjustment) for r in (await read_usage(store))[0]
    ] == expected
    assert (await journal.read_request("r1", "acme")).events == ["answer"]


@pytest.mark.parametrize("seed", range(3))
async def test_concurrent_fetches_and_batches_bill_each_token_once(store, seed):
    delaying_store = DelayingStore(store, rng := random.Random(seed))
    journals = [create_journal(delaying_store) for _ in range(4)]
    works = [build_work(build_id(40 * index)) for index in range(12)]
    outcomes = [await finish_undelivered(journals[0], work, 25) for work in works]

    async def fetch_all(journal):
        for outcome in rng.sample(outcomes, len(outcomes)):
            assert await journal.record_delivery(outcome, 300.0)

    await asyncio.gather(*map(fetch_all, journals), run_maintenance(delaying_store, 40))
    await batch_usage(store)
    records, _ = await read_usage(store)
    for work in works:
        own = [record for record in records if record.request_id == work.info.request_id]
        assert [record.is_adjustment for record in own] in ([False], [False, True])
        assert sum(record.prompt_tokens + record.completion_tokens for record in own) == 103


@pytest.mark.parametrize("delivered_s", [0, 500, None])
async def test_unstored_text_is_erased_a_minute_after_its_delivery(journal, store, delivered_s):
    work = build_work(build_id(0), is_stored=False, api_context=b"private instructions")
    current = await journal.create_request(work, RECORD, b"")
    ending = build_ending(work, "private answer")
    await journal.finalize_request(current, *ending, is_delivered=delivered_s == 0)

    async def read_outcome_at(time_s):
        await run_maintenance(store, time_s)
        journal.state.time_s = time_s
        return await journal.read_request(build_id(0), "acme")

    await read_outcome_at(0)
    if delivered_s is None:
        assert (await read_outcome_at(RETENTION_S)).events == ["private answer"]
        assert await read_outcome_at(RETENTION_S + 2) is None
    else:
        assert await journal.record_delivery(await read_outcome_at(delivered_s), 300.0)
        assert (await read_outcome_at(delivered_s + 60)).events == ["private answer"]
        assert (await read_outcome_at(delivered_s + 66)).is_deleted
    entries = await read_all_entries(store)
    assert [entry.key for entry in entries if b"private" in entry.value] == []
    assert (await read_usage(store))[0] == [ending[1]]


async def test_receipt_that_loses_a_race_with_a_delete_is_billed(store):
    journal = create_journal(store)
    outcome = await finish_undelivered(journal, build_work("r0"))
    await journal.erase_outcome(outcome)
    await journal.record_delivery(outcome, 300.0)
    await run_maintenance(store, 1)
    assert [record.completion_tokens for record in (await read_usage(store))[0]] == [100]
    assert (await create_journal(store).read_outcome("r0", "acme")).events == []


async def test_delete_releases_the_held_usage_record(store):
    journal = create_journal(store)
    await journal.erase_outcome(await finish_undelivered(journal, build_work(build_id(0))))
    await run_maintenance(store, RESUME_HOLD_S)
    assert len((await read_usage(store))[0]) == 1


async def test_owner_recognizes_its_outcome_after_a_delete(journal):
    """Otherwise a repeated commit of a cancel fails, and nobody tells the node to stop."""
    current = await journal.create_request(work := build_work(build_id(0)), RECORD, b"")
    finalized = await journal.finalize_request(current, *build_ending(work))
    await journal.erase_outcome(finalized.outcome)
    assert (
        await journal.finalize_request(current, *build_ending(work))
    ).outcome == finalized.outcome
