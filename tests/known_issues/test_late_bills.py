"""A receipt arrives after release 0.7.0 has rewritten its request's outcome."""

from hearthline.journal.records import Receipt
from hearthline.router import failures
from tests.support.receipts import deliver_as_release_0_7_0, finish_request, send_receipt
from tests.support.records import (
    RETENTION_S,
    build_id,
    create_journal,
    open_store_with_sessions,
    read_usage,
)
from tests.support.retention import run_maintenance
from tests.support.simulation.requests import expect_failure


@expect_failure("K482: a packed tombstone's copy of the bill is ignored")
async def test_late_receipt_after_a_cancel_through_0_7_0_is_billed(tmp_path):
    async with open_store_with_sessions(tmp_path) as store:
        journal, request_id = create_journal(store), build_id(0)
        await finish_request(journal, 0, failures.CANCELLED, is_stored=False)
        await deliver_as_release_0_7_0(store, request_id)
        await run_maintenance(store, 40)
        await send_receipt(journal, request_id, Receipt(1, 40))
        await run_maintenance(store, 2 * RETENTION_S)
        records, _ = await read_usage(store)
    assert sum(each.completion_tokens for each in records) == 40
