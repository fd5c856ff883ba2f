"""The index finds every row in a fixed number of round trips, however it was written."""

import asyncio
import random

import pytest

from hearthline.archive.archive import Absence, Archive
from hearthline.archive.encoding import DamagedObjectError
from hearthline.archive.index import MAX_RUN_COUNT, IndexCache
from hearthline.archive.log import LogEntry
from hearthline.archive.markers import request_erasure
from hearthline.archive.segments import MAX_SEGMENT_BYTES, Location, plan_segments
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.records import build_id


class CountingStore(MemoryObjectStore):
    """Counts calls, and the round trips in which concurrent ones are made."""

    call_count = round_trip_count = 0

    async def _run_call(self, operation, path, apply):
        self.call_count, started_count = self.call_count + 1, self.round_trip_count
        for _ in range(20):
            await asyncio.sleep(0)
        self.round_trip_count = max(self.round_trip_count, started_count + 1)
        return apply()


async def add_outcomes(archive, values, number=0, expires_s=100):
    layout = [(request_id, len(value), expires_s) for request_id, value in values.items()]
    for segment in plan_segments(layout, number):
        await archive.segments.create_segment(segment, values)
        await archive.index.add_locations(dict(segment.iterate_locations()), expires_s)


@pytest.mark.parametrize("seed", range(3))
async def test_lookup_takes_three_round_trips_after_any_writes(seed):
    archive, rng, values = Archive(objects := CountingStore(), "denver"), random.Random(seed), {}
    for number in range(30):
        request_ids = map(build_id, rng.sample(range(180_000), rng.choice([1, 20, 900])))
        batch = {each: rng.randbytes(20) for each in request_ids if each not in values}
        await add_outcomes(archive, batch, number)
        values |= batch
    for request_id in rng.sample(sorted(values), 50):
        objects.call_count = objects.round_trip_count = 0
        assert await archive.read_outcome(request_id, 99, IndexCache()) == values[request_id]
        assert objects.round_trip_count == 3 and objects.call_count <= MAX_RUN_COUNT + 3
    absent_ids = [build_id(index) for index in range(0, 240_000, 997)]
    locations = await archive.index.find_locations([*values, *absent_ids])
    assert locations.keys() == values.keys()
    assert await archive.read_outcome(min(values), 100, IndexCache()) is Absence.EXPIRED
    assert await archive.read_outcome(build_id(200_000), 0, IndexCache()) is Absence.UNKNOWN


async def test_cached_lookup_takes_one_round_trip_and_misses_no_change(monkeypatch):
    archive, cache = Archive(objects := CountingStore(), "denver"), IndexCache()
    await add_outcomes(archive, {build_id(index): b"early" for index in range(3)})

    async def read_outcome(index):
        objects.round_trip_count = 0
        return await archive.read_outcome(build_id(index), 0, cache), objects.round_trip_count

    assert [await read_outcome(0), await read_outcome(1)] == [(b"early", 3), (b"early", 1)]
    await add_outcomes(archive, {build_id(3): b"late"}, number=1)
    await request_erasure(objects, build_id(1))
    assert [await read_outcome(1), await read_outcome(3)] == [(Absence.ERASED, 1), (b"late", 3)]
    monkeypatch.setattr("hearthline.archive.index.MAX_CACHED_BYTES", 1500)
    await add_outcomes(archive, {build_id(60_000): b"other"}, number=2)
    await read_outcome(60_000)
    assert [await read_outcome(60_000), await read_outcome(0)] == [(b"other", 1), (b"early", 3)]


async def test_damage_to_any_object_gives_an_error_or_the_right_answer():
    archive, rng = Archive(objects := MemoryObjectStore(), "denver"), random.Random(0)
    await add_outcomes(archive, {build_id(0): b"answer"})
    stored_objects = objects.database.objects
    for path, stored in list(stored_objects.items()):
        for index in range(len(stored.data)):
            data = bytearray(stored.data)
            data[index] ^= 1 << rng.randrange(8)
            stored_objects[path] = stored._replace(data=bytes(data))
            try:
                assert await archive.read_outcome(build_id(0), 0, IndexCache()) == b"answer"
            except DamagedObjectError as error:
                assert path in str(error)
        stored_objects[path] = stored


async def test_minute_is_deleted_only_once_its_latest_rows_have_expired():
    archive = Archive(objects := MemoryObjectStore(), "denver")
    for index, expires_s in ((0, 100), (60_000, 100), (60_001, 200)):
        await archive.index.add_locations({build_id(index): Location("1", 0, 0)}, expires_s)
    await archive.index.delete_expired_minutes(150)
    assert list(await archive.index.find_locations(map(build_id, (0, 60_000)))) == [
        build_id(60_000)
    ]
    await archive.index.delete_expired_minutes(200)
    assert not objects.database.objects


def test_segments_are_bounded_and_expire_whole():
    layout = [(f"r{index}", 1 << 20, 100 * (1 + index % 2)) for index in range(20)]
    segments = plan_segments([*layout, ("large", 2 * MAX_SEGMENT_BYTES, 100)], 7)
    assert len({segment.name for segment in segments}) == len(segments)
    expiries = {request_id: expires_s for request_id, _, expires_s in layout} | {"large": 100}
    for segment in segments:
        assert len(segment.sizes) == 1 or sum(segment.sizes.values()) <= MAX_SEGMENT_BYTES
        for request_id, location in segment.iterate_locations():
            assert location.expires_s == expiries.pop(request_id)
    assert not expiries


@pytest.mark.parametrize("numbers", [[], [0], range(5), range(700, 1500), [10**9, 10**9 + 1]])
async def test_end_of_the_log_is_found_although_old_entries_are_deleted(numbers):
    log = Archive(objects := CountingStore(), "denver").log
    for number in numbers:
        await log.create_entry(number, LogEntry())
    objects.call_count = 0
    assert await log.find_end_number() == max(numbers, default=-1) + 1
    assert objects.call_count < 25
