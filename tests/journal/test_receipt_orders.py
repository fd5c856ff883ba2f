"""The bill equals the furthest delivery, for any order and delay of receipts and deletes."""

import asyncio
import random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hearthline.journal.records import Receipt
from hearthline.router import failures
from hearthline.store import keys
from hearthline.store.interface import Transaction
from tests.support.receipts import (
    COMPLETION,
    FETCH_RECEIPT,
    TOKEN_COUNT,
    UNSTORED_RECEIPT,
    finish_request,
    send_receipt,
)
from tests.support.records import (
    RECORD,
    RETENTION_S,
    DelayingStore,
    build_id,
    build_work,
    create_journal,
    list_keys,
    read_all_entries,
    read_usage,
)
from tests.support.retention import run_maintenance


def compute_bill(result, receipts):
    """Return the prompt and completion tokens that `receipts` show."""
    if result is COMPLETION and any(receipt.is_complete for receipt in receipts):
        return 3, TOKEN_COUNT
    token_counts = [receipt.token_count for receipt in receipts if receipt != FETCH_RECEIPT]
    return 3 * bool(token_counts or result is failures.CANCELLED), max(token_counts, default=0)


@pytest.mark.parametrize("seed", range(12))
async def test_bill_equals_the_furthest_receipt(store, seed):
    rng = random.Random(seed)
    delaying_store = DelayingStore(store, rng)
    journals = [create_journal(delaying_store) for _ in range(2)]
    results, receipts, unstored_ids = {}, {}, set()
    await run_maintenance(store, 0)
    for index in range(24):
        request_id = build_id(20 * index)
        result = rng.choice([COMPLETION, COMPLETION, failures.CANCELLED, failures.CLIENT_GONE])
        early_receipt = rng.choice([None, Receipt(1, rng.randrange(50))])
        results[request_id], receipts[request_id] = result, [*filter(None, [early_receipt])]
        if rng.random() < 0.3:
            unstored_ids.add(request_id)
        options = {
            "is_adopted": result is not COMPLETION and rng.random() < 0.3,
            "is_stored": request_id not in unstored_ids,
        }
        await finish_request(journals[0], 20 * index, result, early_receipt, **options)

    async def run_random_call(time_s):
        journal, request_id = rng.choice(journals), rng.choice(list(results))
        if rng.random() < 0.1:
            await journal.erase_request(request_id, await journal.read_outcome(request_id, "acme"))
        else:
            receipt = Receipt(1, rng.randint(1, TOKEN_COUNT), is_complete=rng.random() < 0.15)
            receipts[request_id].append(receipt := rng.choice([receipt] * 5 + [FETCH_RECEIPT]))
            is_unstored = receipt.is_complete and request_id in unstored_ids
            await send_receipt(journal, request_id, replace(receipt, has_unstored_text=is_unstored))

    for time_s in sorted(rng.sample([0, 3, 10, 29, 31, 45, 59, 70, 200, 3000], 5)):
        for journal in journals:
            journal.state.time_s = max(0, time_s - rng.randrange(3))
        calls = [run_random_call(time_s) for _ in range(12)]
        await asyncio.gather(*calls, run_maintenance(delaying_store, time_s))
    for time_s in range(1, 5):
        await run_maintenance(store, 1.1 * time_s * RETENTION_S)
    records, _ = await read_usage(store)
    for request_id, result in results.items():
        own = [record for record in records if record.request_id == request_id]
        bill = sum(each.prompt_tokens for each in own), sum(each.completion_tokens for each in own)
        assert bill == compute_bill(result, receipts[request_id]), (own, receipts[request_id])
        assert [record.is_adjustment for record in own] in ([False], [False, True]), own
    for prefix in (keys.OUTCOME, keys.TEXT, keys.BILL, keys.QUEUE, keys.EARLY_DELIVERY):
        assert await list_keys(store, prefix) == []


async def test_late_receipt_of_a_closed_stream_is_billed_after_30_s(store):
    journal = create_journal(store)
    await finish_request(journal, 0, COMPLETION)
    journal.state.time_s = 500
    await send_receipt(journal, build_id(0), Receipt(1, 40))
    for time_s in (500, 530):
        await run_maintenance(store, time_s)
    (record,), _ = await read_usage(store)
    assert (record.status, record.prompt_tokens, record.completion_tokens) == ("completed", 3, 40)


async def test_fetch_of_an_unstored_failure_starts_its_erasure(store):
    journal = create_journal(store)
    await finish_request(journal, 0, failures.CANCELLED, is_stored=False)
    await send_receipt(journal, build_id(0), UNSTORED_RECEIPT)
    for time_s in (1, 66):
        await run_maintenance(store, time_s)
    assert (await journal.read_outcome(build_id(0), "acme")).is_deleted


@pytest.mark.parametrize(
    ("result", "receipts", "expected_bill"),
    [
        (failures.CANCELLED, [FETCH_RECEIPT, Receipt(1, 40, is_complete=True)], (3, 40)),
        (failures.CANCELLED, [Receipt(1, 40), Receipt(1, 20), FETCH_RECEIPT], (3, 40)),
        (failures.CANCELLED, [], (3, 0)),
        (failures.CLIENT_GONE, [Receipt()], (3, 0)),
        (failures.CLIENT_GONE, [FETCH_RECEIPT], (0, 0)),
    ],
)
async def test_failure_pays_only_for_its_receipts(store, result, receipts, expected_bill):
    journal = create_journal(store)
    await finish_request(journal, 0, result)
    for receipt in receipts:
        await send_receipt(journal, build_id(0), receipt)
    for time_s in (0, 30):
        await run_maintenance(store, time_s)
    (record,), _ = await read_usage(store)
    assert (record.prompt_tokens, record.completion_tokens) == expected_bill
    assert record.status == "request_cancelled"


async def test_receipt_that_a_delete_overtakes_is_billed(journal, store):
    await journal.erase_request(build_id(0), await finish_request(journal, 0, COMPLETION))
    await send_receipt(journal, build_id(0), FETCH_RECEIPT)
    await run_maintenance(store, 1)
    assert [record.completion_tokens for record in (await read_usage(store))[0]] == [TOKEN_COUNT]
    assert (await journal.read_outcome(build_id(0), "acme")).events == []


async def test_receipt_of_an_unfinished_request_waits_for_its_outcome(journal, store):
    await journal.create_request(build_work(build_id(0)), RECORD)
    await send_receipt(journal, build_id(0), Receipt(1, 40))
    await run_maintenance(store, 0)
    assert await list_keys(store, keys.QUEUE) == []
    await store.transact(Transaction(deletes=[keys.RECORD + build_id(0).encode()]))
    await finish_request(journal, 0, failures.CLIENT_GONE)
    for time_s in (0, 30):
        await run_maintenance(store, time_s)
    assert [record.completion_tokens for record in (await read_usage(store))[0]] == [40]


async def test_receipt_after_the_bill_has_closed_bills_nothing(journal, store):
    await finish_request(journal, 0, COMPLETION)
    for time_s in range(3):
        await send_receipt(journal, build_id(0), FETCH_RECEIPT)
        await run_maintenance(store, time_s)
    assert [record.completion_tokens for record in (await read_usage(store))[0]] == [TOKEN_COUNT]
    assert await list_keys(store, keys.EARLY_DELIVERY) == []


@pytest.mark.parametrize("delivered_s", [0, 500, None])
async def test_unstored_text_is_erased_a_minute_after_its_delivery(journal, store, delivered_s):
    await finish_request(journal, 0, COMPLETION, is_stored=False, api_context=b"private")

    async def read_outcome_at(time_s):
        await run_maintenance(store, time_s)
        journal.state.time_s = time_s
        return await journal.read_request(build_id(0), "acme")

    await read_outcome_at(0)
    if delivered_s is None:
        assert (await read_outcome_at(RETENTION_S)).events
        assert await read_outcome_at(RETENTION_S + 5) is None
    else:
        await read_outcome_at(delivered_s)
        await send_receipt(journal, build_id(0), UNSTORED_RECEIPT)
        assert (await read_outcome_at(delivered_s + 60)).events
        assert (await read_outcome_at(delivered_s + 66)).is_deleted
    assert await list_keys(store, keys.TEXT) == []
    assert not any(b"private" in entry.value for entry in await read_all_entries(store))


async def test_late_receipts_copy_no_outcome(journal, store):
    """etcd keeps each put until a compaction, so copies would bypass the tenant's share."""
    text = random.Random(1).randbytes(50_000).hex()
    for index in range(50):
        await finish_request(journal, index, replace(COMPLETION, events=[text]), Receipt(1, 1))
    await run_maintenance(store, 40)
    journal.state.time_s = 40
    with patch.object(store, "transact", wraps=store.transact) as transact:
        for index in range(50):
            await send_receipt(journal, build_id(index), FETCH_RECEIPT)
        await run_maintenance(store, 41)
    puts = [put for call in transact.call_args_list for put in call.args[0].puts]
    assert sum(len(key) + len(value) for key, value in puts) < 50 * 250
    records, _ = await read_usage(store)
    assert sum(each.completion_tokens for each in records) == 50 * TOKEN_COUNT
