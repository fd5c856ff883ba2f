"""An index with every minute of many days, in which some minutes have their full size."""

import os
import random

from hearthline.archive.archive import Archive
from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.segments import Location, plan_segments
from hearthline.journal.archiver import INDEX_INTERVAL_S
from hearthline.journal.config import DEFAULT_STORED_RETENTION_S
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.store.values import encode_value

from .old_journal import REQUESTS_PER_S, build_outcome, draw_request_id

FULL_MINUTE_COUNT, FULL_MINUTE_RECORDS = 300, 100
"""All minutes of 30 days at their full size would take 30 GB. A lookup reads only its own."""


async def write_old_archive(path, metro, tenant, end_at, day_count):
    """Return the IDs that have a record. The other rows of the full minutes have none."""
    archive, expires_s = Archive(SqliteObjectStore(path), metro), int(DEFAULT_STORED_RETENTION_S)
    minutes = range(int(end_at / 60) - 1440 * day_count, int(end_at / 60))
    full_minutes = set(random.sample(minutes, FULL_MINUTE_COUNT))

    async def write_minute(minute):
        def draw_ids(count):
            times = sorted(60 * (minute + random.random()) for _ in range(count))
            return [draw_request_id(metro, tenant, each) for each in times]

        request_ids = draw_ids(60 * REQUESTS_PER_S if minute in full_minutes else 1)
        stored_ids = random.sample(request_ids, min(len(request_ids), FULL_MINUTE_RECORDS))
        values = {each: encode_value(build_outcome(each, tenant)) for each in stored_ids}
        (segment,) = plan_segments(((k, len(v), expires_s) for k, v in values.items()), minute)
        await archive.segments.create_segment(segment, values)
        rows = {each: Location(segment.name, *os.urandom(2)) for each in request_ids}
        rows.update(segment.iterate_locations())
        run_count = int(60 / INDEX_INTERVAL_S) + 2  # Long requests add runs.
        for index in range(min(run_count, len(rows))):
            run = {each: rows[each] for each in request_ids[index::run_count]}
            await archive.index.add_locations(run, expires_s)
        return stored_ids

    id_lists = await map_concurrently(write_minute, minutes)
    await archive.objects.close()
    return [each for request_ids in id_lists for each in request_ids]
