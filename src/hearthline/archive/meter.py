"""A metro's usage by tenant, up to the end of its log: for usage queries and for spend limits.

It follows the log, and holds in memory only the entries that no range has yet, and each month's
costs. All of that derives from the object store, so any router can rebuild it.
"""

import asyncio
import collections
from collections.abc import Callable

from hearthline.archive.archive import Archive
from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.encoding import DamagedObjectError
from hearthline.archive.months import get_month
from hearthline.archive.tenant_rows import TenantRows, decode_chunk, read_chunks
from hearthline.archive.totals import DAILY, LogRange, Totals
from hearthline.archive.unbilled_costs import UnbilledCosts
from hearthline.billing.buckets import (
    MINUTE_S,
    Counts,
    Group,
    Row,
    UsageQuery,
    add_results,
)
from hearthline.billing.spend import MetroCosts, list_scopes
from hearthline.billing.totals import HOUR_S, TotalsRow
from hearthline.billing.usage import UsageRecord

_HOUR_MINUTES = HOUR_S // MINUTE_S
_RANGE_CHECK_INTERVAL_S = 60.0
_PAUSE_PER_ROW_S = 5e-6
"""About the CPU time of a row, so that a load or a query takes at most half of the core."""
_QUERIED_ROW_SHARE = 0.5
"""A row that a query sums takes this share of that time."""
_MAX_OPEN_RANGES = 4 * MAX_CONCURRENT_CALLS
"""The limit on the ranges whose rows all queries hold. They take turns for each range."""
_MIN_PAUSE_S = 0.002
_ROWS_PER_STEP = 500


class UsageMeter:
    """Keeps each tenant's monthly cost, and answers usage queries, from one metro's log.

    Call `refresh` from one task, and the other methods only after it has returned once.
    """

    def __init__(self, archive: Archive, get_wall_time: Callable[[], float]) -> None:
        self.archive = archive
        self.unbilled_costs = UnbilledCosts()
        self._totals = Totals(archive)
        self._get_wall_time = get_wall_time
        self._ranges: list[LogRange] = []
        self._merged_ranges: list[LogRange] = []
        self._ranges_listed_at: float | None = None
        self._tail = TenantRows()
        """The entries from the end of `_ranges` up to `_next_number`."""
        self._next_number = 0
        self._written_at = 0.0
        """The time of the last intact entry before `_next_number`, or 0 if none was read."""
        self._damaged_hours: dict[int, range] = {}
        """The hours that each damaged entry of the tail may have had usage of, by its number."""
        self._damaged_counts: dict[LogRange, int] = {}
        """The damaged entries of each range that a query has read."""
        self._damaged_ranges: dict[LogRange, None] = {}
        self._costs = collections.defaultdict[tuple[int, str], dict[str, int]](dict)
        """Costs in nano-USD, by month and tenant, and then by scope."""
        self._pending_pause_s = 0.0
        self._range_slots = asyncio.Semaphore(_MAX_OPEN_RANGES)
        self._chunk_lock = asyncio.Lock()
        """Queries sum one chunk at a time, because concurrent pauses would limit nothing."""

    def get_cost(self, month: int, name: str) -> int:
        """Return the cost in `month` of `name`, which is TENANT/SCOPE, in nano-USD."""
        tenant, _, scope = name.partition("/")
        return self._costs.get((month, tenant), {}).get(scope, 0)

    def get_spend(self, name: str, month: int, period: int) -> MetroCosts:
        return self.unbilled_costs.get_costs(name, self.get_cost(month, name), period)

    async def refresh(self) -> None:
        """Read the log's new usage.

        After an error, the state is consistent, and the next call continues.
        """
        now, listed_at = self._get_wall_time(), self._ranges_listed_at
        if listed_at is None:
            await self._load_ranges(now)
        elif abs(now - listed_at) > _RANGE_CHECK_INTERVAL_S:
            await self._take_new_ranges()
            self._ranges_listed_at = now
            self.unbilled_costs.remove_expired_costs(now)
            if get_month(now) != get_month(listed_at):
                for key in [each for each in self._costs if each[0] < get_month(now) - 1]:
                    del self._costs[key]
        await self._follow_log()

    async def read_usage(self, tenant: str, query: UsageQuery) -> list[Row]:
        """Return the tenant's usage as `query` groups it, or raise `TooManyResultsError`.

        A period that may lack a damaged log entry's usage raises `DamagedObjectError`.
        """
        sums: dict[Group, Counts] = {}
        query_lock = asyncio.Lock()  # Only its holder waits for `_chunk_lock`: queries take turns.

        async def add_chunks(chunks: list[bytes]) -> None:
            for chunk in chunks:
                async with query_lock, self._chunk_lock:
                    rows = decode_chunk(chunk)
                    for start in range(0, len(rows), _ROWS_PER_STEP):
                        step_rows = rows[start : start + _ROWS_PER_STEP]
                        add_results(sums, query.select_rows(step_rows))
                        await self._pause(_QUERIED_ROW_SHARE * len(step_rows))

        async def add_range(log_range: LogRange) -> None:
            if log_range not in self._damaged_counts:
                self._damaged_counts[log_range] = await self._totals.count_damaged_entries(
                    log_range
                )
            if self._damaged_counts[log_range]:
                raise DamagedObjectError(f"a log entry of {log_range} is damaged")
            path = self._totals.get_tenant_rows_path(log_range)
            async with self._range_slots:
                await add_chunks(await read_chunks(self.archive.objects, path, tenant))

        def has_whole_hours(merged: LogRange) -> bool:
            bounds = query.start_minute, query.end_minute
            minutes = range(merged.start_hour * _HOUR_MINUTES, merged.end_hour * _HOUR_MINUTES)
            is_split = any(each % _HOUR_MINUTES and each in minutes for each in bounds)
            is_damaged = merged in self._damaged_ranges
            return not (is_split or is_damaged or query.bucket_minutes % _HOUR_MINUTES)

        hours = range(query.start_minute // _HOUR_MINUTES, -(-query.end_minute // _HOUR_MINUTES))
        for number, each in self._damaged_hours.items():
            if each.start < hours.stop and hours.start < each.stop:
                raise DamagedObjectError(f"the log entry {number} is damaged")
        ranges = _select_ranges(self._ranges, self._merged_ranges, hours, has_whole_hours)
        await add_chunks(self._tail.list_chunks(tenant))
        await map_concurrently(add_range, ranges)
        return list(sums.items())

    async def _load_ranges(self, now: float) -> None:
        merged_ranges = await self._totals.list_all_ranges(0, DAILY)
        ranges = await self._totals.list_all_ranges(0)
        self._costs.clear()
        self.unbilled_costs = UnbilledCosts()
        hours = range(int(now // HOUR_S) - 31 * 24, 1 << 40)
        unread = _select_ranges(ranges, merged_ranges, hours, lambda _: True)
        for log_range in unread:
            try:
                totals = await self._totals.read_totals(log_range)
            except DamagedObjectError:
                self._damaged_ranges[log_range] = None
                if log_range.directory == DAILY:
                    numbers = range(log_range.start_number, log_range.end_number)
                    unread += [each for each in ranges if each.start_number in numbers]
                continue
            for open_cost in totals.open_costs:
                if open_cost.end_hour * HOUR_S > now:
                    self.unbilled_costs.add_open_cost(open_cost)
                    await self._pause(1)
            for hour, rows in totals.rows_by_hour.items():
                if (month := get_month(hour * HOUR_S)) >= get_month(now):
                    for row in rows:
                        self._add_cost(month, row)
                        await self._pause(1)
        self._ranges, self._merged_ranges, self._ranges_listed_at = ranges, merged_ranges, now
        self._next_number = _get_end_number(ranges)

    async def _take_new_ranges(self) -> None:
        """Replace the tail with one that starts after them. `_costs` has their entries already."""
        totals = self._totals
        merged_ranges = await totals.list_all_ranges(_get_end_number(self._merged_ranges), DAILY)
        if ranges := await totals.list_all_ranges(_get_end_number(self._ranges)):
            await self._follow_log()
            tail, end_number = TenantRows(), self._next_number
            for number in range(_get_end_number(ranges), end_number):
                if not (entry := await totals.read_intact_entry(number)):
                    self._add_damaged_entry(number, 0.0)
                else:
                    for record in entry.usage:
                        tail.add_record(record)
                    await self._pause(len(entry.usage))
            self._ranges, self._tail = self._ranges + ranges, tail
            damaged_hours, start_number = self._damaged_hours.items(), _get_end_number(ranges)
            self._damaged_hours = {n: hours for n, hours in damaged_hours if n >= start_number}
        self._merged_ranges += merged_ranges

    async def _follow_log(self) -> None:
        log, read_entry = self.archive.log, self._totals.read_intact_entry
        while numbers := await log.list_numbers(self._next_number, MAX_CONCURRENT_CALLS):
            entries = await map_concurrently(read_entry, numbers)
            for number, entry in zip(numbers, entries, strict=True):
                is_after_gap = 0 < self._next_number < number
                if is_after_gap or not entry:
                    self._add_damaged_entry(number - is_after_gap, self._written_at)
                self._written_at = entry.written_at if entry else self._written_at
                for record in entry.usage if entry else ():
                    self._tail.add_record(record)
                    if record.cost_nano_usd:
                        self._add_cost(get_month(record.finished_at), record)
                for change in entry.spend_changes if entry else ():
                    self.unbilled_costs.add_change(change)
                self._next_number = number + 1
                await self._pause(len(entry.usage) if entry else 0)
            if len(numbers) < MAX_CONCURRENT_CALLS:
                return

    def _add_damaged_entry(self, number: int, min_written_at: float) -> None:
        """A record is dated shortly before its entry, and the tail starts after the last range."""
        start_hour = self._ranges[-1].end_hour - 1 if self._ranges else 0
        start_hour = int(min_written_at // HOUR_S) - 1 if min_written_at else start_hour
        end_hour = int(self._get_wall_time() // HOUR_S) + 1
        self._damaged_hours.setdefault(number, range(start_hour, end_hour))

    def _add_cost(self, month: int, row: TotalsRow | UsageRecord) -> None:
        if row.tenant and row.cost_nano_usd:
            costs = self._costs[month, row.tenant]
            for scope in list_scopes(row.key_id, row.project_id):
                costs[scope] = costs.get(scope, 0) + row.cost_nano_usd

    async def _pause(self, row_count: float) -> None:
        self._pending_pause_s += row_count * _PAUSE_PER_ROW_S
        if self._pending_pause_s >= _MIN_PAUSE_S:
            pause_s, self._pending_pause_s = self._pending_pause_s, 0.0
            await asyncio.sleep(pause_s)


def _get_end_number(ranges: list[LogRange]) -> int:
    return ranges[-1].end_number if ranges else 0


def _select_ranges(
    ranges: list[LogRange],
    merged_ranges: list[LogRange],
    hours: range,
    is_usable: Callable[[LogRange], bool],
) -> list[LogRange]:
    """Return the ranges that overlap `hours`. A usable merged range replaces its parts."""
    merged = {each.start_number: each for each in merged_ranges if is_usable(each)}
    selected, end_number = [], 0
    for each in ranges:
        if each.start_number >= end_number:
            selected.append(merged.get(each.start_number, each))
            end_number = selected[-1].end_number
    return [
        each for each in selected if each.start_hour < hours.stop and hours.start < each.end_hour
    ]
