"""The bills that are open when a journal is lost or restored (K2192)."""

import asyncio
import collections

import pytest

from hearthline.journal import archiver, bill_recovery
from hearthline.journal.requests import RequestJournal
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.expected_failures import expect_failure
from tests.support.journal_simulation import restore_database, run_script
from tests.support.simulation.bills import TOKEN_COUNT, count_received_tokens, submit
from tests.support.simulator import METRO, create_cluster, make_call


def check_bills(backup_step, loss_count=1):
    """Four streams are closed: one is fetched before the loss, one after it, and two never."""
    cluster, expected_counts = create_cluster(), {}
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def fetch_answer(record):
        assert (await make_call(cluster, record, "fetch", router_id, 1)).http_status == 200
        expected_counts[record.request_id] = TOKEN_COUNT

    async def close_stream(index):
        record = await submit(cluster, router_id, index, timeout_s=2)
        expected_counts[record.request_id] = count_received_tokens(record)
        return record

    async def run_steps():
        backups = {"empty": {}, "before": dict(database.entries)}
        streams = asyncio.gather(*map(close_stream, range(3)))
        await asyncio.sleep(1)
        backups["running"] = dict(database.entries)
        paid, late, _ = await streams
        await asyncio.sleep(60)
        backups["open"] = dict(database.entries)
        await fetch_answer(paid)
        await close_stream(3)
        await asyncio.sleep(15)
        for _ in range(loss_count):
            restore_database(database, backups[backup_step])
            await asyncio.sleep(15)
        await fetch_answer(paid)
        await fetch_answer(late)
        await asyncio.sleep(150)  # A backup's clock is behind the replayed timers.

    run_script(cluster, run_steps)
    records, counts = list_written_usage(cluster, METRO), collections.Counter()
    for each in records:
        counts[each.request_id] += each.completion_tokens
    assert counts == pytest.approx(expected_counts, abs=20)  # A write's tokens can be in flight.
    assert sum(not each.is_adjustment for each in records) == 4


@pytest.mark.parametrize("backup_step", ["empty", "before", "open"])
@pytest.mark.parametrize("loss_count", [1, 2])
def test_open_bills_outlast_the_loss_of_a_journal(backup_step, loss_count):
    check_bills(backup_step, loss_count)


@pytest.mark.parametrize("max_replayed_count", [0, 150])
@pytest.mark.parametrize("delayed_step", ["adoption", "recovery"])
def test_requests_that_ran_during_the_backup_keep_their_bills(
    monkeypatch, max_replayed_count, delayed_step
):
    """K2180."""
    owner, name = (
        (RequestJournal, "read_claimed_work")
        if delayed_step == "adoption"
        else (archiver._Pass, "recover_journal")
    )
    run_step = getattr(owner, name)

    async def run_late(*arguments):
        await asyncio.sleep(4)
        return await run_step(*arguments)

    monkeypatch.setattr(owner, name, run_late)
    monkeypatch.setattr(archiver, "MAX_REPLAYED_ENTRIES", max_replayed_count)
    check_bills("running")


@expect_failure("K2192: a recovery scans only the end of the log")
def test_old_open_bills_outlast_the_loss_of_a_journal(monkeypatch):
    monkeypatch.setattr(bill_recovery, "MAX_SCANNED_ENTRIES", 2)
    check_bills("empty")
