"""Routers of release 0.7.0 leave the tokens of a closed or cancelled stream unbilled."""

import asyncio

from hearthline.journal.records import Receipt
from hearthline.router import failures
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.receipts import erase_as_release_0_7_0, finish_request, send_receipt
from tests.support.records import RETENTION_S, create_journal, open_store_with_sessions, read_usage
from tests.support.retention import run_maintenance
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    count_received_tokens,
    create_fleet,
    run_and_read_bills,
)
from tests.support.simulation.receipts import (
    OTHER_ROUTER,
    cut_entry_from_owner,
    emulate_older_callees,
    start_unread_request,
)
from tests.support.simulator import make_call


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


@expect_failure_if("is_partition_long", "K377: a receipt is retried for only 5 minutes")
def test_closed_stream_is_billed_once_an_upgraded_router_is_reachable(
    monkeypatch, is_partition_long
):
    monkeypatch.setattr(
        "tests.support.simulation.bills.RETENTION_S", 400
    )  # The outcome outlasts the partition.
    dropped_receipts = emulate_older_callees(monkeypatch, OTHER_ROUTER)
    cluster, records = create_fleet(), []

    async def close_stream():
        records.append(record := await start_unread_request(cluster))
        with cut_entry_from_owner(cluster):
            router_id = ENTRY_ROUTER
            await make_call(cluster, record, "resume", router_id, None, 0, timeout_s=2)
            await asyncio.sleep(330 if is_partition_long else 10)

    bills, _ = run_and_read_bills(cluster, close_stream)
    check_setup(dropped_receipts, "the older router to drop a receipt")
    (record,) = records
    assert bills[record.request_id][1] == count_received_tokens(record)
