"""The bill equals the furthest delivery, for any order and delay of receipts and deletes."""

import asyncio
import random

import pytest

from hearthline.journal.format_1_usage import bill_deferred_usage
from hearthline.journal.records import Receipt
from hearthline.router import failures
from hearthline.store import keys
from hearthline.store.interface import StoreFullError, StoreStatus
from tests.support.receipts import (
    COMPLETION,
    FETCH_RECEIPT,
    TOKEN_COUNT,
    erase_as_release_0_7_0,
    finish_request,
    send_receipt,
)
from tests.support.records import (
    RETENTION_S,
    DelayingStore,
    build_id,
    create_journal,
    list_keys,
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
            await journal.erase_outcome(await journal.read_outcome(request_id, "acme"))
        elif time_s < 60 or request_id not in unstored_ids:  # Its erasure closes the bill.
            receipt = Receipt(1, rng.randint(1, TOKEN_COUNT), is_complete=rng.random() < 0.15)
            receipts[request_id].append(receipt := rng.choice([receipt] * 5 + [FETCH_RECEIPT]))
            await send_receipt(journal, request_id, receipt)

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
    for prefix in (keys.OUTCOME, keys.PACK, keys.TEXT, keys.PENDING_USAGE):
        assert await list_keys(store, prefix) == []


async def test_late_receipt_of_a_closed_stream_is_billed_after_30_s(store):
    journal = create_journal(store)
    await finish_request(journal, 0, COMPLETION)
    journal.state.time_s = 500
    await send_receipt(journal, build_id(0), Receipt(1, 40))
    await run_maintenance(store, 530)
    (record,), _ = await read_usage(store)
    assert (record.status, record.prompt_tokens, record.completion_tokens) == ("completed", 3, 40)


async def test_fetch_of_an_unstored_failure_starts_its_erasure(store):
    journal = create_journal(store)
    await finish_request(journal, 0, failures.CANCELLED, is_stored=False)
    await send_receipt(journal, build_id(0), FETCH_RECEIPT)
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
async def test_failure_in_format_1_pays_only_for_its_receipts(
    store, result, receipts, expected_bill
):
    journal = create_journal(store, format_version=1)
    await finish_request(journal, 0, result)
    for receipt in receipts:
        await send_receipt(journal, build_id(0), receipt)
    await run_maintenance(store, 2 * RETENTION_S, format_version=1)
    (record,), _ = await read_usage(store)
    assert (record.prompt_tokens, record.completion_tokens) == expected_bill
    assert record.status == "request_cancelled"


@pytest.mark.parametrize("receipt_format_version", [1, 2])
async def test_cancel_by_release_0_7_0_leaves_the_bill_open_in_format_1(
    store, receipt_format_version
):
    outcome = await finish_request(create_journal(store, format_version=1), 0, failures.CANCELLED)
    if outcome.is_usage_deferred:  # Release 0.7.0 does this for any query.
        await bill_deferred_usage(store, build_id(0), 250.0)
    journal = create_journal(store, format_version=receipt_format_version)
    receipt = Receipt(1, 40, is_complete=True)
    for _ in range(2):
        assert not await journal.try_delivery(build_id(0), "acme", receipt, 300.0)
        await send_receipt(journal, build_id(0), receipt)
    await run_maintenance(store, 2 * RETENTION_S, format_version=1)
    (record,), _ = await read_usage(store)
    assert (record.prompt_tokens, record.completion_tokens) == (3, 40)


async def test_receipts_rewrite_packs_only_within_the_tenants_share(store):
    journal = create_journal(store)
    for index in range(50):
        await finish_request(journal, index, COMPLETION, Receipt(1, 1))
    await run_maintenance(store, 40)
    assert await list_keys(store, keys.PACK)
    journal.state.time_s = 40
    journal.space.update_limit(StoreStatus(used_bytes=0, quota_bytes=10_000), router_count=1)
    with pytest.raises(StoreFullError):
        for index in range(50):
            await send_receipt(journal, build_id(index), FETCH_RECEIPT)
    journal.state.time_s = 240
    journal.space.update_limit(StoreStatus(used_bytes=0, quota_bytes=10_000), router_count=1)
    await send_receipt(journal, build_id(index), FETCH_RECEIPT)
    assert not (await journal.read_outcome(build_id(index), "acme")).adjustment


@pytest.mark.parametrize(
    ("result", "receipt", "is_older_router", "expected_count"),
    [
        (COMPLETION, FETCH_RECEIPT, False, TOKEN_COUNT),
        (COMPLETION, FETCH_RECEIPT, True, TOKEN_COUNT),
        (COMPLETION, Receipt(1, 40), False, 40),
        (COMPLETION, Receipt(1, 40), True, 40),
        (failures.CANCELLED, Receipt(1, 40, is_complete=True), False, 40),
        (failures.CANCELLED, Receipt(1, 40, is_complete=True), True, 40),
        (failures.CANCELLED, Receipt(1, 40), True, 40),
    ],
)
async def test_receipt_that_a_delete_overtakes_is_billed_in_format_1(
    store, result, receipt, is_older_router, expected_count
):
    journal = create_journal(store, format_version=1)
    outcome = await finish_request(journal, 0, result)
    if is_older_router:
        await erase_as_release_0_7_0(store, outcome)
    else:
        await journal.erase_outcome(outcome)
    for _ in range(2):
        await send_receipt(journal, build_id(0), receipt)
    await run_maintenance(store, 2 * RETENTION_S, format_version=1)
    (record,), _ = await read_usage(store)
    assert (record.prompt_tokens, record.completion_tokens) == (3, expected_count)
