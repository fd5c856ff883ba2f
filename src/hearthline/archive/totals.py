"""A metro's usage as hourly totals and Parquet files, which outlast its log.

About once an hour, the log's new entries become one range. Its totals and files are pure functions
of those entries, so any router may repeat the work. A late record falls into a later range.
Each `MERGED_RANGE_COUNT` ranges are also summed by day, so that an invoice reads few objects.
"""

import asyncio
import bisect
import collections
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Callable, Mapping
from typing import NamedTuple

import msgspec

from hearthline.archive.archive import Archive
from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.archive.log import LogEntry
from hearthline.archive.parquet import ParquetWriter
from hearthline.archive.tenant_rows import TenantRows
from hearthline.billing.spend import OpenCost, sum_open_costs
from hearthline.billing.totals import HOUR_S, TotalsPage, TotalsRow, UsageTotals
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import MAX_LIST_COUNT

MAX_RANGE_ENTRIES = 4000
MERGED_RANGE_COUNT = 24
MAX_FILE_RECORDS = 250_000
"""A Parquet file ends with the log entry that reaches this count, at about 9 MB."""

_HOURLY, DAILY = "totals", "daily-totals"
_DAY_HOURS = 24
_ROWS_PER_STEP = 2000
_MAX_CONCURRENT_ROWS = 100_000
"""Limits the ranges that are read together, because each is decoded in one step."""
_PAUSE_PER_RECORD_S = 1e-4
"""A record takes a tenth of this in CPU time, so a busy router keeps the rest for its streams."""


class RangeTotals(msgspec.Struct, frozen=True):
    rows_by_hour: dict[int, list[TotalsRow]]
    """The rows by `finished_at`, in whole hours since the epoch.

    Daily totals have each day's rows under its first hour, but none before the range's first.
    """
    damaged_entry_count: int
    open_costs: list[OpenCost] = []
    """The sums of the entries' `spend_changes`."""


class _RangeDamage(msgspec.Struct, frozen=True):
    damaged_entry_count: int


class _RangeSums:
    def __init__(self) -> None:
        self._totals_by_hour = collections.defaultdict[int, UsageTotals](UsageTotals)
        self._open_costs: list[OpenCost] = []

    def add_entry(self, entry: LogEntry) -> None:
        self._open_costs += (e.open_cost for e in entry.spend_changes if e.open_cost.cost_nano_usd)
        for record in entry.usage:
            self._totals_by_hour[_get_hour(record)].add_record(record)

    def build_totals(self, damaged_entry_count: int) -> RangeTotals:
        rows_by_hour = {hour: each.list_rows() for hour, each in self._totals_by_hour.items()}
        return RangeTotals(rows_by_hour, damaged_entry_count, sum_open_costs(self._open_costs))


class LogRange(NamedTuple):
    """The name of a `RangeTotals`. Each end is exclusive."""

    start_number: int
    end_number: int
    start_hour: int
    end_hour: int
    directory: str = _HOURLY

    def can_select(self, hours: range) -> bool:
        """Return whether the rows of `hours` are separate from the others."""
        inner_bounds = (h for h in (hours.start, hours.stop) if self.start_hour < h < self.end_hour)
        return self.directory == _HOURLY or not any(each % _DAY_HOURS for each in inner_bounds)


class Totals:
    """Sums ranges of one metro's log into totals and Parquet files, and reads them back."""

    def __init__(self, archive: Archive) -> None:
        self._objects = archive.objects
        self._log = archive.log
        self._name = archive.name
        self._start_path = f"ranges/{archive.name}/start-time"

    async def total_finished_hours(self, known_number: int, wall_time: float) -> int:
        """Total the log's new entries if the first of them is from another hour.

        Return the number of the first entry without totals. `known_number` is an earlier result.
        """
        number = known_number
        while ranges := await self._list_ranges(number):
            number = ranges[-1].end_number
        while numbers := await self._log.list_numbers(number, limit=1):
            start_number = number or numbers[0]
            first = await self.read_intact_entry(start_number)
            if first and first.written_at // HOUR_S == wall_time // HOUR_S:
                break
            number = await self._choose_end_number(start_number)
            await self._total_range(start_number, number)
        if number != known_number:
            await self._merge_ranges()
        return number

    async def read_page(
        self, cursor: int | None, hours: range, has_time: Callable[[], bool]
    ) -> TotalsPage:
        """Sum the usage of `hours` from the log entry `cursor` on, while `has_time()`.

        None is the oldest entry. The entries that have no totals yet are read from the log.
        """
        totals, damaged_count = UsageTotals(), 0
        ranges = await self._list_ranges(cursor or 0)
        has_more_ranges = len(ranges) == MAX_LIST_COUNT
        daily_ranges = await self._list_ranges(cursor or 0, DAILY)
        merged = {each.start_number: each for each in daily_ranges if each.can_select(hours)}
        if cursor is None:
            numbers = [each.start_number for each in ranges] or await self._log.list_numbers(0, 1)
            cursor = numbers[0] if numbers else None
        while cursor is not None:
            # The rows so far are about those of one range.
            max_count = max(1, _MAX_CONCURRENT_ROWS // (totals.row_count or _MAX_CONCURRENT_ROWS))
            if group := _take_consecutive_ranges(ranges, merged, cursor, max_count):
                damaged_count += await self._add_ranges(totals, group, hours)
                cursor = group[-1].end_number
            else:
                end_number = ranges[0].start_number if ranges else None
                cursor, count = await self._add_entries(totals, cursor, end_number, hours)
                damaged_count += count
            if not has_time() or (has_more_ranges and not ranges):
                break
        return TotalsPage(totals.list_rows(), cursor, damaged_count)

    async def record_start_time(self, wall_time: float) -> None:
        """Note that the log lacks some of the metro's usage from before `wall_time`."""
        await self._objects.create_object(self._start_path, encode_object(wall_time))

    async def read_start_time(self, unit_s: int) -> int:
        """Return the time from which the log has all usage, or 0 if it lacks none.

        The result counts whole `unit_s` since the epoch, and is rounded up.
        """
        if not (stored := await self._objects.get_object(self._start_path)):
            return 0
        return math.ceil(decode_object(self._start_path, stored.data, float) / unit_s)

    async def create_totals(self, log_range: LogRange, totals: RangeTotals) -> None:
        await self._objects.create_object(self._get_totals_path(log_range), encode_object(totals))

    async def list_all_ranges(self, start_number: int, kind: str = _HOURLY) -> list[LogRange]:
        ranges: list[LogRange] = []
        while page := await self._list_ranges(start_number, kind):
            ranges += page
            start_number = page[-1].end_number
        return ranges

    def get_tenant_rows_path(self, log_range: LogRange) -> str:
        """Return the path of a range's tenant rows: by minute, or by hour in a merged range."""
        name = f"{log_range.directory}-{log_range.start_number:016}"
        return f"tenant-rows/{self._name}/{name}"

    async def _add_ranges(self, totals: UsageTotals, ranges: list[LogRange], hours: range) -> int:
        """Return the number of damaged entries."""

        async def add_range(log_range: LogRange) -> int:
            range_totals = await self.read_totals(log_range)
            for hour, rows in range_totals.rows_by_hour.items():
                for start in range(0, len(rows) if hour in hours else 0, _ROWS_PER_STEP):
                    totals.add_rows(rows[start : start + _ROWS_PER_STEP])
                    await asyncio.sleep(0)  # Lets streams proceed.
            return range_totals.damaged_entry_count

        overlapping = (r for r in ranges if r.start_hour < hours.stop and hours.start < r.end_hour)
        return sum(await map_concurrently(add_range, overlapping))

    async def _add_entries(
        self, totals: UsageTotals, start_number: int, end_number: int | None, hours: range
    ) -> tuple[int | None, int]:
        """Add a few entries. Return the next number, or None at the end, and the damaged count."""
        numbers = await self._log.list_numbers(start_number, MAX_CONCURRENT_CALLS)
        numbers = [each for each in numbers if end_number is None or each < end_number]
        entries = [*filter(None, await map_concurrently(self.read_intact_entry, numbers))]
        for entry in entries:
            await asyncio.sleep(0)  # Lets streams proceed.
            for record in entry.usage:
                if _get_hour(record) in hours:
                    totals.add_record(record)
        next_number = numbers[-1] + 1 if numbers else end_number
        return next_number, (next_number or start_number) - start_number - len(entries)

    async def _choose_end_number(self, start_number: int) -> int:
        """Return the end of the range at `start_number`.

        The first router's choice holds, so that no two ranges overlap.
        """
        path = f"ranges/{self._name}/{start_number:016}"
        while not (stored := await self._objects.get_object(path)):
            end_number = min(await self._log.find_end_number(), start_number + MAX_RANGE_ENTRIES)
            await self._objects.create_object(path, encode_object(end_number))
        return decode_object(path, stored.data, int)

    async def _total_range(self, start_number: int, end_number: int) -> None:
        """Write one range's files and totals.

        The totals are created last, so they show that the range's files are complete.
        """
        writer, entry_hours, damaged_count = ParquetWriter(self._name), set(), 0
        sums, tenant_rows = _RangeSums(), TenantRows()
        async for number, entry in self._iterate_entries(start_number, end_number):
            if entry:
                entry_hours.add(int(entry.written_at // HOUR_S))
                writer.add_records(entry.usage)
                sums.add_entry(entry)
                for record in entry.usage:
                    tenant_rows.add_record(record)
            else:
                damaged_count += 1
            if writer.record_count >= (1 if number == end_number - 1 else MAX_FILE_RECORDS):
                await self._create_file(writer, number + 1)
                writer = ParquetWriter(self._name)
        totals = sums.build_totals(damaged_count)
        # A damaged entry may have had records of any hour near the range's own.
        needs_hours = damaged_count or totals.open_costs
        hours = [*totals.rows_by_hour, *(entry_hours if needs_hours else ())] or [0]
        log_range = LogRange(start_number, end_number, min(hours), max(hours) + 1)
        await self._create_tenant_rows(log_range, tenant_rows)
        await self.create_totals(log_range, totals)

    async def _merge_ranges(self) -> None:
        """Merge each `MERGED_RANGE_COUNT` consecutive ranges into one.

        Each merged range starts at the end of the previous one, so every router agrees.
        """
        number = 0
        while daily_ranges := await self._list_ranges(number, DAILY):
            number = daily_ranges[-1].end_number
        while len(ranges := await self._list_ranges(number, limit=MERGED_RANGE_COUNT)) == (
            MERGED_RANGE_COUNT
        ):
            number = ranges[-1].end_number
            # A reader reports the missing or damaged range when it reads the hourly totals.
            if all(a.end_number == b.start_number for a, b in itertools.pairwise(ranges)):
                with contextlib.suppress(DamagedObjectError):
                    await self._create_daily_totals(ranges)

    async def _create_daily_totals(self, ranges: list[LogRange]) -> None:
        totals_by_hour, damaged_count = collections.defaultdict[int, UsageTotals](UsageTotals), 0
        start_hour, tenant_rows = min(each.start_hour for each in ranges), TenantRows()
        open_costs: list[OpenCost] = []
        for log_range in ranges:
            range_totals = await self.read_totals(log_range)
            open_costs = sum_open_costs([*open_costs, *range_totals.open_costs])
            damaged_count += range_totals.damaged_entry_count
            for hour, rows in range_totals.rows_by_hour.items():
                for start in range(0, len(rows), _ROWS_PER_STEP):
                    for row in (step_rows := rows[start : start + _ROWS_PER_STEP]):
                        if row.node_id is None:
                            tenant_rows.add_totals(hour, row)
                    totals_by_hour[max(start_hour, hour - hour % _DAY_HOURS)].add_rows(step_rows)
                    await asyncio.sleep(0)  # Lets streams proceed.
        numbers = ranges[0].start_number, ranges[-1].end_number
        merged = LogRange(*numbers, start_hour, max(each.end_hour for each in ranges), DAILY)
        rows_by_hour = {hour: each.list_rows() for hour, each in totals_by_hour.items()}
        await self._create_tenant_rows(merged, tenant_rows)
        await self.create_totals(merged, RangeTotals(rows_by_hour, damaged_count, open_costs))

    async def read_totals(self, log_range: LogRange) -> RangeTotals:
        """Return the totals of a range. Damaged hourly ones are computed from the log again."""
        stored = await self._objects.get_object(path := self._get_totals_path(log_range))
        try:
            return decode_object(path, stored.data if stored else None, RangeTotals)
        except DamagedObjectError:
            is_hourly = log_range.directory == _HOURLY
            if not (stored and is_hourly and (totals := await self._sum_entries(log_range))):
                raise
        await self._objects.replace_object(path, encode_object(totals), stored.version)
        return totals

    async def count_damaged_entries(self, log_range: LogRange) -> int:
        """Return `RangeTotals.damaged_entry_count`, without decoding the rows."""
        stored = await self._objects.get_object(path := self._get_totals_path(log_range))
        try:
            return decode_object(path, stored and stored.data, _RangeDamage).damaged_entry_count
        except DamagedObjectError:
            return (await self.read_totals(log_range)).damaged_entry_count

    async def _sum_entries(self, log_range: LogRange) -> RangeTotals | None:
        """Return None if an entry of the range is damaged or deleted."""
        sums = _RangeSums()
        async for _, entry in self._iterate_entries(log_range.start_number, log_range.end_number):
            if not entry:
                return None
            sums.add_entry(entry)
        return sums.build_totals(0)

    async def _create_tenant_rows(self, log_range: LogRange, rows: TenantRows) -> None:
        path = self.get_tenant_rows_path(log_range)
        await self._objects.create_object(path, await rows.encode_object())

    async def _create_file(self, writer: ParquetWriter, end_number: int) -> None:
        path = f"parquet/{self._name}/{writer.format_last_date()}/{end_number:016}.parquet"
        await self._objects.create_object(path, await writer.encode_file())

    async def _iterate_entries(
        self, start_number: int, end_number: int
    ) -> AsyncIterator[tuple[int, LogEntry | None]]:
        for first_number in range(start_number, end_number, MAX_CONCURRENT_CALLS):
            numbers = range(first_number, min(end_number, first_number + MAX_CONCURRENT_CALLS))
            entries = await map_concurrently(self.read_intact_entry, numbers)
            for number, entry in zip(numbers, entries, strict=True):
                await asyncio.sleep(len(entry.usage) * _PAUSE_PER_RECORD_S if entry else 0)
                yield number, entry

    async def read_intact_entry(self, number: int) -> LogEntry | None:
        try:
            return await self._log.read_entry(number)
        except DamagedObjectError:
            return None

    async def _list_ranges(
        self, start_number: int, kind: str = _HOURLY, limit: int = MAX_LIST_COUNT
    ) -> list[LogRange]:
        directory = f"{kind}/{self._name}"
        infos = await self._objects.list_objects(
            directory, f"{directory}/{start_number:016}", limit
        )
        names = (map(int, each.path.rpartition("/")[2].split("-")) for each in infos)
        return [LogRange(start, end, first, last, kind) for start, end, first, last in names]

    def _get_totals_path(self, log_range: LogRange) -> str:
        return "{5}/{0}/{1:016}-{2}-{3}-{4}".format(self._name, *log_range)


def _get_hour(record: UsageRecord) -> int:
    return max(0, int(record.finished_at // HOUR_S))


def _take_consecutive_ranges(
    ranges: list[LogRange], merged: Mapping[int, LogRange], start_number: int, max_count: int
) -> list[LogRange]:
    """Remove and return up to one round of calls' leading `ranges`, if they start at the number.

    One of `merged`, which is by its first number, replaces the ranges that it includes.
    """
    group: list[LogRange] = []
    max_count = min(max_count, MAX_CONCURRENT_CALLS)
    while ranges and len(group) < max_count and ranges[0].start_number == start_number:
        group.append(merged.get(start_number, ranges[0]))
        start_number = group[-1].end_number
        del ranges[: bisect.bisect_left(ranges, (start_number,))]
    return group
