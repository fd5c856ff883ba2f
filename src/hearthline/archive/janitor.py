"""Removes from an archive what has expired or was deleted. Each step is safe to repeat."""

import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Iterable

from hearthline.archive import markers
from hearthline.archive.archive import Archive
from hearthline.archive.index import group_by_time
from hearthline.archive.segments import Location, SegmentExpiredError
from hearthline.jobs import process_items
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectInfo
from hearthline.storage_errors import DamagedDataError, OutageError

MAX_ERASURE_COUNT = 20 * MAX_LIST_COUNT
"""The most erasures that go through their steps together. Each step waits for its slowest call."""

_SMALL_CALL_CONCURRENCY = 96
"""An erasure takes one or two small calls, so 300 a second keep 25 to 50 open at 85 ms each.

Many more at once would fill the router's core.
"""
_SERIAL_WRITE_CONCURRENCY = 16
_SEGMENT_CONCURRENCY = 24
_MAX_TRY_COUNT = 3
_LOOKUP_INTERVAL_MS = 5000
"""The requests that were created within this time are looked up together, and fail together."""


async def delete_expired_segments(archive: Archive, time_s: float) -> None:
    async for paths in archive.segments.iterate_expired_paths(time_s):
        await process_items(paths, archive.objects.delete_object)


async def erase_deleted_outcomes(
    archive: Archive,
    metro: str,
    abandoned_before: float,
    is_in_journal: Callable[[str], Awaitable[bool]],
    erase_copies: Callable[[bytes], Awaitable[None]] | None = None,
) -> None:
    """Replace the records of deleted requests with zeros.

    `erase_copies` gets the record of a delete that has not got as far as its marker.

    A request that the index lacks stays pending, because it may not have been archived yet. It was
    lost before that if it was deleted before the wall time `abandoned_before`, and the journal
    lacks it too. The wall time only defers that check, so a wrong clock drops no erasure.
    """
    after_id: str | None = ""
    while after_id is not None:
        pending, after_id = await _list_erasures(archive, metro, after_id)
        old_ids = [key for key, info in pending.items() if info.modified_at < abandoned_before]
        await _erase_requests(archive, pending, old_ids, is_in_journal, erase_copies)


async def delete_old_entries(archive: Archive, end_number: int, max_time_s: float) -> None:
    """Delete a page of the oldest log entries below `end_number`, if none is after `max_time_s`."""
    numbers = [n for n in await archive.log.list_numbers(0, MAX_LIST_COUNT) if n < end_number]
    if numbers and (await archive.log.read_intact_entry(numbers[-1]))[1].time_s <= max_time_s:
        await archive.log.delete_entries(numbers)


async def _list_erasures(
    archive: Archive, metro: str, after_id: str
) -> tuple[dict[str, ObjectInfo], str | None]:
    """Return up to `MAX_ERASURE_COUNT` by request ID, and the `after_id` of any further ones."""
    pending, after_id = await markers.list_pending_erasures(archive.objects, metro, after_id)
    with contextlib.suppress(OutageError):  # The next call repeats that page.
        while after_id and len(pending) < MAX_ERASURE_COUNT:
            page, after_id = await markers.list_pending_erasures(archive.objects, metro, after_id)
            pending |= page
    return pending, after_id or None


async def _erase_requests(
    archive: Archive,
    request_ids: Iterable[str],
    old_ids: list[str],
    is_in_journal: Callable[[str], Awaitable[bool]],
    erase_copies: Callable[[bytes], Awaitable[None]] | None,
) -> None:
    """Take each request through the steps below. One that fails a step skips the later ones."""
    objects, groups = archive.objects, group_by_time(request_ids, _LOOKUP_INTERVAL_MS)
    departed_ids: set[str] = set()
    locations: dict[str, Location | None] = {}
    """None for a request that will never be archived."""

    async def check_journal(request_id: str) -> None:
        if not await is_in_journal(request_id):
            departed_ids.add(request_id)

    async def search_index(prefix: str) -> None:
        found = await archive.index.find_locations(groups[prefix])
        locations.update({each: None for each in groups[prefix] if each in departed_ids} | found)

    async def ensure_marker(request_id: str) -> None:
        if await markers.has_marker(objects, request_id):
            return
        if erase_copies and (location := locations[request_id]):
            with contextlib.suppress(DamagedDataError, SegmentExpiredError):
                if record := await archive.segments.read_record(request_id, location, math.inf):
                    await erase_copies(record)
        await markers.create_marker(objects, request_id)

    run_step = functools.partial(process_items, max_try_count=_MAX_TRY_COUNT)
    write_count = (
        _SERIAL_WRITE_CONCURRENCY if objects.has_serial_writes else _SMALL_CALL_CONCURRENCY
    )
    # An outcome leaves the journal only after it is indexed, so the journal is read first.
    await run_step(old_ids, check_journal)
    await run_step(groups, search_index, concurrency=_SEGMENT_CONCURRENCY)
    # The delete may have failed before its marker, without which zeros read as a lost request.
    marked_ids = await markers.find_listed_markers(objects, locations)
    for request_id in await run_step(
        [each for each in locations if each not in marked_ids],
        ensure_marker,
        concurrency=write_count,
    ):
        del locations[request_id]
    segments: dict[str, dict[str, Location]] = {}
    for request_id, location in locations.items():
        if location:
            segments.setdefault(location.segment_name, {})[request_id] = location
    for name in await run_step(
        segments,
        lambda each: archive.segments.erase_records(each, list(segments[each].values())),
        concurrency=_SEGMENT_CONCURRENCY,
    ):
        for request_id in segments[name]:
            del locations[request_id]
    await run_step(
        locations,
        lambda each: markers.finish_erasure(objects, each),
        concurrency=write_count,
    )
