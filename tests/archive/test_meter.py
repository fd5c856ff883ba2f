"""A meter's usage and costs, against sums of the records themselves."""

import asyncio
import collections
import contextlib
import random

import msgspec
import pytest

from hearthline.archive import meter as meter_module
from hearthline.archive import tenant_rows
from hearthline.archive import totals as totals_module
from hearthline.archive.archive import Archive
from hearthline.archive.encoding import DamagedObjectError
from hearthline.archive.log import LogEntry
from hearthline.archive.meter import UsageMeter
from hearthline.archive.months import get_month
from hearthline.archive.totals import Totals
from hearthline.billing.buckets import UsageQuery
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import ObjectStoreUnavailableError
from tests.support.usage_log import FaultyObjectStore, UsageLog

MONTH_START_HOUR = 500_400


def draw_query(rng, start_minute, end_minute):
    alignment = rng.choice([1, 60])
    start, end = sorted(
        rng.randrange(start_minute, end_minute) // alignment * alignment for _ in range(2)
    )
    filters = {"key_id": frozenset("k")} if rng.random() < 0.3 else {}
    return UsageQuery(start, end, rng.choice([1, 60, 1440]), frozenset(["model", "tier"]), filters)


def sum_records(records, query):
    sums = collections.defaultdict(lambda: [0] * 5)
    for each in records:
        minute, width = int(each.finished_at // 60), query.bucket_minutes
        is_selected = each.tenant == "acme" and (not query.filters or each.key_id == "k")
        if is_selected and query.start_minute <= minute < query.end_minute:
            tier = 2 if each.batch_id else int(each.is_flex)
            group = max(query.start_minute, minute // width * width), None, None, each.model, tier
            tokens = each.prompt_tokens, each.cached_tokens, each.completion_tokens
            counts = not each.is_adjustment, *tokens, each.cost_nano_usd
            sums[group] = [a + b for a, b in zip(sums[group], counts, strict=True)]
    return sums


async def repeat_call(call, *arguments):
    while True:
        with contextlib.suppress(ObjectStoreUnavailableError):
            return await call(*arguments)


@pytest.mark.parametrize("seed", range(8))
async def test_each_record_counts_once_through_failures_restarts_and_a_new_month(seed, monkeypatch):
    monkeypatch.setattr(totals_module, "MERGED_RANGE_COUNT", 3)
    monkeypatch.setattr(tenant_rows, "_MAX_OPEN_ADDITIONS", 7)
    monkeypatch.setattr(meter_module, "_PAUSE_PER_ROW_S", 0)
    rng, astuple = random.Random(seed), msgspec.structs.astuple
    log = UsageLog(rng, first_number=rng.choice([0, 77]))
    log.now = (MONTH_START_HOUR - 8) * 3600
    archive, meter = Archive(FaultyObjectStore(log.archive.objects.database, rng), "denver"), None
    months = set()
    for _ in range(20):
        await log.append_entries(rng.randrange(15))
        if rng.random() < 0.7:
            await Totals(log.archive).total_finished_hours(0, log.now)
        if not meter or rng.random() < 0.2:
            meter = UsageMeter(archive, lambda: log.now)
        await repeat_call(meter.refresh)
        query = draw_query(rng, (MONTH_START_HOUR - 20) * 60, log.now // 60 + 60)
        rows = await repeat_call(meter.read_usage, "acme", query)
        observed = {astuple(group): list(astuple(counts)) for group, counts in rows}
        assert observed == sum_records(log.records, query)
        months.add(month := get_month(log.now))
        records = [
            r for r in log.records if (r.tenant, get_month(r.finished_at)) == ("acme", month)
        ]
        for scope in ("", "project-k", "k"):
            expected = sum(r.cost_nano_usd for r in records if not scope or r.key_id == "k")
            assert meter.get_cost(month, f"acme/{scope}") == expected
    assert len(months) == 2


async def test_concurrent_queries_sum_few_rows_in_one_iteration_of_the_loop(monkeypatch):
    log, row_counts = UsageLog(random.Random(1)), [0]
    for number in range(8):
        names = "id", "acme", "model", "home", log.now, "completed"
        usage = [UsageRecord(*names, key_id=str(index)) for index in range(2000)]
        await log.archive.log.create_entry(number, LogEntry(1, 0, log.now, 0, usage))
        log.now += 3600
    await Totals(log.archive).total_finished_hours(0, log.now)
    await (meter := UsageMeter(log.archive, lambda: log.now)).refresh()
    select_rows = UsageQuery.select_rows

    def count_rows(query, rows):
        row_counts[-1] += len(rows)
        return select_rows(query, rows)

    monkeypatch.setattr(UsageQuery, "select_rows", count_rows)
    query = UsageQuery(0, log.now // 60, 1)
    queries = asyncio.gather(*(meter.read_usage("acme", query) for _ in range(2)))
    while not queries.done():
        row_counts.append(0)
        await asyncio.sleep(0)
    assert [sum(counts.requests for _, counts in rows) for rows in queries.result()] == [16_000] * 2
    assert max(row_counts) <= 1000


def damage_object(log, prefix, index):
    path = sorted(each for each in log.objects if each.startswith(prefix))[index]
    log.objects[path] = log.objects[path]._replace(data=b"damaged")


@pytest.mark.parametrize("is_totalled", [False, True])
async def test_query_that_may_lack_a_damaged_entry_fails(is_totalled):
    """K1280."""
    log = UsageLog(random.Random(1))
    await log.append_entries(10)
    damage_object(log, "log/", 5)
    if is_totalled:
        await Totals(log.archive).total_finished_hours(0, log.now + 3600)
    await (meter := UsageMeter(log.archive, lambda: log.now)).refresh()
    with pytest.raises(DamagedObjectError):
        await meter.read_usage("acme", UsageQuery(0, log.now // 60, 60))
    assert await meter.read_usage("acme", UsageQuery(log.now // 60 + 60, 10**9, 60)) == []


@pytest.mark.parametrize("directory", ["totals/", "daily-totals/"])
async def test_damaged_totals_lower_no_cost(directory, monkeypatch):
    """K1277."""
    monkeypatch.setattr(totals_module, "MERGED_RANGE_COUNT", 3)
    log = UsageLog(random.Random(1))
    for _ in range(4):
        await log.append_entries(10)
        await Totals(log.archive).total_finished_hours(0, log.now + 3600)
    damage_object(log, directory, -1)
    await (meter := UsageMeter(log.archive, lambda: log.now)).refresh()
    expected_cost = sum(each.cost_nano_usd for each in log.records if each.tenant == "acme")
    assert meter.get_cost(get_month(log.now), "acme/") == expected_cost
    rows = await meter.read_usage("acme", UsageQuery(0, 60 * 10**7, 60))
    assert sum(counts.cost_nano_usd for _, counts in rows) == expected_cost
