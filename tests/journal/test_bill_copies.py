"""The open bill of a `store: false` failure outlasts a rewrite by release 0.7.0."""

import pytest

from hearthline.journal.records import Receipt
from hearthline.router import failures
from hearthline.store import keys
from hearthline.store.interface import Transaction
from tests.support.receipts import (
    TOKEN_COUNT,
    deliver_as_release_0_7_0,
    finish_request,
    send_receipt,
)
from tests.support.records import RETENTION_S, build_id, create_journal, read_usage
from tests.support.retention import run_maintenance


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
