"""One metro's archive, and the lookup of a request in it."""

import asyncio
import enum

from hearthline.archive.closed_bills import ClosedBills
from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import DamagedObjectError
from hearthline.archive.index import MINUTE_MS, Index, IndexCache, group_by_time
from hearthline.archive.log import Log
from hearthline.archive.markers import has_marker
from hearthline.archive.segments import Location, SegmentExpiredError, Segments
from hearthline.jobs import process_items
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.request_ids import parse_prefix_time, truncate_id

INDEX_MARGIN_S = 2 * 86_400.0
"""The index outlasts the longest retention by this, which exceeds the life of any request."""

_MAX_CLOCK_SKEW_S = 3600.0
_MAX_BACKLOG_ENTRIES = 5000
"""More log entries than a full journal's backlog takes."""


class Absence(enum.Enum):
    """Why the archive has no outcome for a request."""

    UNKNOWN = enum.auto()
    EXPIRED = enum.auto()
    ERASED = enum.auto()
    LOST = enum.auto()
    """The request's journal was lost between the log entry and the upload of its text."""


class Archive:
    def __init__(self, objects: ObjectStore, name: str) -> None:
        self.objects = objects
        self.name = name
        self.log = Log(objects, name)
        self.index = Index(objects, name)
        self.segments = Segments(objects, name)
        self.closed_bills = ClosedBills(objects, name)

    async def read_outcome(
        self, request_id: str, time_s: float, cache: IndexCache, unindexed: range = range(0)
    ) -> bytes | Absence:
        """Return the encoded outcome at the archive time `time_s`, in up to three round trips.

        If the index lacks it, also search the log entries with the numbers in `unindexed`.
        """
        try:
            is_erased, found = await asyncio.gather(
                has_marker(self.objects, request_id),
                self._read_record(request_id, time_s, cache, unindexed),
            )
        except DamagedObjectError:
            if await has_marker(self.objects, request_id):
                return Absence.ERASED
            raise
        if found is Absence.LOST and not is_erased:  # The marker precedes the record's erasure.
            is_erased = await has_marker(self.objects, request_id)
        return Absence.ERASED if is_erased and found is not Absence.EXPIRED else found

    async def _read_record(
        self, request_id: str, time_s: float, cache: IndexCache, unindexed: range
    ) -> bytes | Absence:
        location = await self.index.find_location(request_id, cache)
        for entry in [] if location else await map_concurrently(self.log.read_entry, unindexed):
            for segment in (each for each in entry.segments if request_id in each.sizes):
                location = dict(segment.iterate_locations())[request_id]
        if not location:
            return Absence.UNKNOWN
        if time_s >= location.expires_s:
            return Absence.EXPIRED
        try:
            return await self.segments.read_record(request_id, location, time_s) or Absence.LOST
        except SegmentExpiredError:
            return Absence.EXPIRED

    async def repair_index(self) -> None:
        """Rebuild from the log each minute of the index in which a reader has found damage."""

        async def repair_minute(minute: str) -> None:
            await self.index.repair_minute(minute, await self._read_logged_rows(minute))

        await process_items(await self.index.list_damaged_minutes(), repair_minute, concurrency=1)

    async def _read_logged_rows(self, minute: str) -> dict[str, Location]:
        """Return the locations of the requests that were created in `minute`."""
        created_at, rows = parse_prefix_time(minute), dict[str, Location]()
        start_number = await self.log.find_number(created_at - _MAX_CLOCK_SKEW_S)
        end_number = await self.log.find_end_number()

        damaged_numbers: set[int] = set()

        async def add_rows(number: int) -> None:
            try:
                for segment in (await self.log.read_entry(number)).segments:
                    if any(truncate_id(each, MINUTE_MS) == minute for each in segment.sizes):
                        rows.update(segment.iterate_locations())
            except DamagedObjectError:
                damaged_numbers.add(number)

        # An outage can delay the archiving without a bound, but then the log has no entries either.
        last_number = await self.log.find_number(created_at + INDEX_MARGIN_S) + _MAX_BACKLOG_ENTRIES
        await map_concurrently(add_rows, range(start_number, min(end_number, last_number)))
        if damaged_numbers:
            rows = await self.segments.recover_locations(damaged_numbers) | rows
        return {each: rows[each] for each in group_by_time(rows).get(minute, ())}
