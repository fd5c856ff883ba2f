"""Routers of release 0.7.0 leave the tokens of a closed or cancelled stream unbilled."""

from hearthline.journal.records import Receipt
from hearthline.router import failures
from tests.support.expected_failures import expect_failure_if
from tests.support.receipts import erase_as_release_0_7_0, finish_request, send_receipt
from tests.support.records import RETENTION_S, create_journal, open_store_with_sessions, read_usage
from tests.support.retention import run_maintenance


@expect_failure_if("is_older_router", "K308: a tombstone of release 0.7.0 has no `open_bill`")
async def test_cancelled_stream_whose_receipt_follows_a_delete_is_billed(tmp_path, is_older_router):
    async with open_store_with_sessions(tmp_path) as store:
        journal = create_journal(store)
        outcome = await finish_request(journal, 0, failures.CANCELLED)
        if is_older_router:
            await erase_as_release_0_7_0(store, outcome)
        else:
            await journal.erase_outcome(await journal.read_outcome(outcome.info.request_id, "acme"))
        await send_receipt(journal, outcome.info.request_id, Receipt(1, 40))
        await run_maintenance(store, 2 * RETENTION_S)
        records, _ = await read_usage(store)
    assert sum(each.completion_tokens for each in records) == 40
