"""Removes from an archive what has expired or was deleted. Each step is safe to repeat."""

import functools

from hearthline.archive.archive import INDEX_MARGIN_S, Archive
from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.markers import create_marker, finish_erasures, list_pending_erasures
from hearthline.archive.segments import Location
from hearthline.objects.interface import MAX_LIST_COUNT


async def delete_expired_segments(archive: Archive, time_s: float) -> None:
    while True:
        paths = await archive.segments.list_expired_paths(time_s)
        await map_concurrently(archive.objects.delete_object, paths)
        if len(paths) < MAX_LIST_COUNT:
            return


async def erase_deleted_outcomes(
    archive: Archive, metro: str, wall_time: float, max_retention_s: float
) -> None:
    """Replace the records of deleted requests with zeros.

    A request that the index lacks stays pending, because it may not have been archived yet. If
    it was lost before that, it is dropped once every copy of it would have expired.
    """
    after_id = ""
    while pending := await list_pending_erasures(archive.objects, metro, after_id):
        locations = await archive.index.find_locations(pending)
        # The delete may have failed before its marker, without which zeros read as a lost request.
        await map_concurrently(functools.partial(create_marker, archive.objects), locations)
        segments: dict[str, list[Location]] = {}
        for location in locations.values():
            segments.setdefault(location.segment_name, []).append(location)
        await map_concurrently(lambda each: archive.segments.erase_records(*each), segments.items())
        expired_at = wall_time - max_retention_s - 2 * INDEX_MARGIN_S
        await finish_erasures(
            archive.objects,
            [
                key
                for key, info in pending.items()
                if key in locations or info.modified_at < expired_at
            ],
        )
        if len(pending) < MAX_LIST_COUNT:
            return
        after_id = max(pending)


async def delete_old_entries(archive: Archive, end_number: int, max_time_s: float) -> None:
    """Delete a page of the oldest log entries below `end_number`, if none is after `max_time_s`."""
    numbers = [n for n in await archive.log.list_numbers(0, MAX_LIST_COUNT) if n < end_number]
    if numbers and (await archive.log.read_entry(numbers[-1])).time_s <= max_time_s:
        await archive.log.delete_entries(numbers)
