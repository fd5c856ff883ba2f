"""Hourly totals and Parquet files, against sums of the records themselves."""

import asyncio
import collections
import contextlib
import datetime
import io
import random

import msgspec
import pyarrow.parquet
import pytest

from hearthline.archive import totals as totals_module
from hearthline.archive.archive import Archive
from hearthline.archive.totals import LogRange, RangeTotals, Totals
from hearthline.billing.totals import HOUR_S, TotalsRow, UsageTotals
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import ObjectStoreUnavailableError
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster, invoke_command
from tests.support.sdk import build_chat_request
from tests.support.usage_log import FIRST_HOUR, FaultyObjectStore, UsageLog
from tests.support.waiting import wait_until

GROUPS = [each for name in ("tenant", "home", "model", "key", "metro") for each in ("--by", name)]


async def read_totals(archive, hours, between_pages=lambda: asyncio.sleep(0)):
    """Return the sums as `UsageLog.sum_records` does, and the number of damaged entries."""
    sums, cursor, damaged_count = collections.Counter(), None, 0
    while True:
        page = await Totals(archive).read_page(cursor, hours, has_time=lambda: False)
        damaged_count += page.damaged_entry_count
        for row in map(msgspec.structs.asdict, page.rows):
            fields = "tenant", "key_id", "project_id", "is_batch", "is_flex", "node_id", "model"
            names = [row.pop(each) for each in fields]
            sums.update({(*names, name): count for name, count in row.items()})
        if (cursor := page.next_cursor) is None:
            return +sums, damaged_count
        await between_pages()


@pytest.mark.parametrize("seed", range(20))
async def test_each_record_counts_once_with_failures_and_two_writers(seed, monkeypatch):
    monkeypatch.setattr(totals_module, "MAX_FILE_RECORDS", 10)
    monkeypatch.setattr(totals_module, "MAX_RANGE_ENTRIES", 20)
    monkeypatch.setattr(totals_module, "MERGED_RANGE_COUNT", 3)
    rng = random.Random(seed)
    log = UsageLog(rng, first_number=rng.choice([0, 77]))
    faulty_store = FaultyObjectStore(log.archive.objects.database, rng)
    writers = [Totals(Archive(faulty_store, "denver")) for _ in range(2)]

    async def run_writer(writer):
        with contextlib.suppress(ObjectStoreUnavailableError):
            await writer.total_finished_hours(0, log.now)

    async def run_writers():
        await asyncio.gather(*map(run_writer, writers))

    for _ in range(8):
        await asyncio.gather(log.append_entries(rng.randrange(40)), run_writers())
        bounds = (FIRST_HOUR + rng.randrange(-30, 60) for _ in range(2))
        hours = range(*sorted(each - each % rng.choice([1, 24]) for each in bounds))
        await log.append_entries(rng.randrange(40))
        assert await read_totals(log.archive, hours, run_writers) == (log.sum_records(hours), 0)

    assert await Totals(log.archive).total_finished_hours(0, log.now + HOUR_S) == log.number
    await log.archive.log.delete_entries(list(range(log.number - 1)))
    assert await read_totals(log.archive, range(10**7)) == (log.sum_records(range(10**7)), 0)
    rows = [
        row
        for path in sorted(each for each in log.objects if each.startswith("parquet/denver/"))
        for row in pyarrow.parquet.read_table(io.BytesIO(log.objects[path].data)).to_pylist()
    ]
    assert {row.pop("metro") for row in rows} == {"denver"}
    records = [UsageRecord(**row | {"finished_at": row["finished_at"].timestamp()}) for row in rows]
    assert collections.Counter(records) == collections.Counter(log.records)


@pytest.mark.parametrize("damaged_directory", ["log", "totals"])
async def test_missing_usage_is_reported(damaged_directory):
    log = UsageLog(random.Random(0))
    for _ in range(3):
        await log.append_entries(5)
        if damaged_directory == "log" and log.number == 10:
            await log.archive.log.delete_entries([7])
        await Totals(log.archive).total_finished_hours(0, log.now + HOUR_S)
    await log.archive.log.delete_entries(list(range(log.number - 1)))
    if damaged_directory == "totals":
        await log.archive.objects.delete_object(sorted(p for p in log.objects if "totals/" in p)[1])
    _, damaged_count = await read_totals(log.archive, range(10**7))
    assert damaged_count == (1 if damaged_directory == "log" else 5)


async def test_month_is_read_from_few_objects():
    log, read_paths = UsageLog(random.Random(0)), []
    while log.now < (FIRST_HOUR + 32 * 24) * HOUR_S:
        await log.append_entries(8)
        await Totals(log.archive).total_finished_hours(0, log.now + HOUR_S)
    get_object = log.archive.objects.get_object
    log.archive.objects.get_object = lambda path: read_paths.append(path) or get_object(path)
    month = range(start := FIRST_HOUR - FIRST_HOUR % 24 + 24, start + 30 * 24)

    assert await read_totals(log.archive, month) == (log.sum_records(month), 0)
    assert len(read_paths) < 32 + totals_module.MERGED_RANGE_COUNT


def test_totals_equal_the_report_of_the_exported_file(tmp_path):
    """`usage totals`, against `usage report` of the same records."""
    path = tmp_path / "usage.jsonl"
    with start_cluster(tmp_path / "state", scenario=TWO_METROS, router_count=1) as cluster:
        for index in range(6):
            with cluster.create_client(index % 2, tenant_index=index // 4) as client:
                client.chat.completions.create(**build_chat_request(index + 1))

        def count_exported_records():
            administer_cluster(cluster, "usage", "export", path)
            return len(path.read_text().splitlines())

        wait_until(lambda: count_exported_records() == 6)
        later_day = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(2)).date().isoformat()
        for options in [("--csv",), ("--to", later_day), ("--from", later_day)]:
            totals = administer_cluster(cluster, "usage", "totals", *GROUPS, *options).stdout
            assert totals == invoke_command("usage", "report", path, *GROUPS, *options).stdout
            assert ("tenant-2" in totals) == ("--from" not in options)
        options = "--from", "2027-01-01T00:00+05:30"
        refusal = administer_cluster(cluster, "usage", "totals", *options, exit_code=2).stderr
        assert "--from must be a whole hour" in refusal


async def test_large_totals_are_summed_in_short_steps(monkeypatch):
    """K1546."""
    totals, row_counts = Totals(UsageLog(random.Random(0)).archive), [0]
    rows = [TotalsRow("acme", str(index), None, "model", 1) for index in range(10_000)]
    for number in range(4):
        await totals.create_totals(LogRange(number, number + 1, 0, 1), RangeTotals({0: rows}, 0))
    add_rows = UsageTotals.add_rows

    def count_rows(sums, rows):
        row_counts[-1] += len(rows)
        add_rows(sums, rows)

    monkeypatch.setattr(UsageTotals, "add_rows", count_rows)
    task = asyncio.create_task(totals.read_page(None, range(1), lambda: True))
    while not task.done():
        row_counts.append(0)
        await asyncio.sleep(0)
    assert sum(each.requests for each in task.result().rows) == 40_000
    assert max(row_counts) <= 6000
