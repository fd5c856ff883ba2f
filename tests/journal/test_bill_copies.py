"""The open bill of a `store: false` failure outlasts a rewrite by release 0.7.0."""

import pytest
from msgspec.structs import replace

from hearthline.journal.deliveries import encode_pending_usage
from hearthline.journal.records import Outcome, PendingUsage, Receipt, TextState
from hearthline.router import failures
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import decode_value, encode_value
from tests.journal.test_receipt_orders import TOKEN_COUNT, finish_request, send_receipt
from tests.journal.test_usage_adjustments import run_maintenance
from tests.support.records import RETENTION_S, build_id, create_journal, read_usage


async def deliver_as_release_0_7_0(store, request_id):
    reads = [prefix + request_id.encode() for prefix in (keys.TEXT, keys.PENDING_USAGE)]
    text, pending = (await store.transact(Transaction(reads=reads))).entries
    outcome, original = decode_value(text.value, Outcome), decode_value(pending.value, PendingUsage)
    total = replace(outcome.adjustment.add_counts(original.usage), is_adjustment=False)
    delivery = PendingUsage(total, text_state=TextState.DELIVERED, is_delivery=True)
    emptied = replace(original, usage=outcome.adjustment.clear_counts(original.usage.status))
    puts = [
        (text.key, encode_value(replace(outcome, adjustment=None, open_bill=None, writer_id=""))),
        encode_pending_usage(emptied),
        encode_pending_usage(delivery, b"/delivery"),
    ]
    await store.transact(Transaction(puts=puts))


@pytest.mark.parametrize("is_complete", [False, True])
@pytest.mark.parametrize("earlier_count", [0, 10, TOKEN_COUNT])
async def test_receipt_after_a_query_through_0_7_0_is_billed_once(
    store, earlier_count, is_complete
):
    journal, request_id = create_journal(store), build_id(0)
    await finish_request(journal, 0, failures.CANCELLED, is_stored=False)
    if earlier_count:
        await send_receipt(journal, request_id, Receipt(1, earlier_count))
    await deliver_as_release_0_7_0(store, request_id)
    receipt = Receipt(1, 40, is_complete=is_complete)
    for _ in range(2):
        if not (is_complete and await journal.try_delivery(request_id, "acme", receipt, 300.0)):
            await send_receipt(journal, request_id, receipt)
    await store.transact(Transaction(deletes=[keys.TEXT + request_id.encode()]))
    await send_receipt(journal, request_id, receipt)
    await run_maintenance(store, 2 * RETENTION_S)
    records, _ = await read_usage(store)
    assert sum(each.prompt_tokens for each in records) == 3
    assert sum(each.completion_tokens for each in records) == max(40, earlier_count)
