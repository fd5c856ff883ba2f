"""Erasure keeps up with deletes, frees their space, and survives damage to any one object."""

import asyncio
import math
import random

import pytest

from hearthline.archive import janitor, markers
from hearthline.archive.archive import Absence, Archive
from hearthline.archive.encoding import DamagedObjectError
from hearthline.archive.index import IndexCache
from hearthline.archive.markers import request_erasure
from hearthline.archive.segments import plan_segments
from hearthline.journal.archiver import JOURNAL_RETENTION_S
from hearthline.journal.queue import TEXT_RETENTION_S
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.router.batches import ids
from hearthline.router.batches.cleaner import BatchCleaner
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.archive_metro import TOKEN_COUNT, Client, Metro
from tests.support.erasure_load import ClockedStore, measure_erasure, measure_file_erasure
from tests.support.records import RETENTION, build_id


@pytest.fixture(autouse=True)
def disable_compression(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)


def list_paths(metro, prefix):
    return sorted(each for each in metro.objects.objects if each.startswith(prefix))


def damage_object(metro, path):
    stored = metro.objects.objects[path]
    metro.objects.objects[path] = stored._replace(
        data=stored.data[:-1] + bytes([~stored.data[-1] & 255])
    )


def corrupt_value(metro, prefix):
    key = min(each for each in metro.database.entries if each.startswith(prefix))
    metro.database.apply_transaction(Transaction(puts=[(key, b"corrupt")]))


async def add_archived_outcomes(metro, count):
    request_ids = [await metro.add_outcome() for _ in range(count)]
    await metro.run_maintenance(0, 40, JOURNAL_RETENTION_S)
    assert not [each for each in metro.database.entries if each.startswith(keys.OUTCOME)]
    return request_ids


def test_erasure_keeps_up_with_300_deletes_a_second_although_replies_are_lost():
    delays_s = measure_erasure(rate=300, duration_s=90, loss_probability=0.02)
    assert len(delays_s) == 27_000
    assert max(delays_s) < 45


@pytest.mark.parametrize(("is_expiry", "max_delay_s"), [(False, 70), (True, 20)])
def test_erasure_of_many_files_precedes_the_cleaners_other_checks(is_expiry, max_delay_s):
    """K2231."""
    assert max(measure_file_erasure(3000, 0.02, is_expiry=is_expiry)) < max_delay_s


@pytest.mark.parametrize(("job", "max_count"), [("files", 3), ("outcomes", 16)])
async def test_jobs_queue_few_deletes_ahead_of_the_embedded_stores_writes(tmp_path, job, max_count):
    """K2525."""
    open_paths, open_counts = set(), []

    class CountingStore(SqliteObjectStore):
        async def delete_object(self, path):
            open_paths.add(path)
            open_counts.append(len(open_paths))
            await asyncio.sleep(0.05)
            await super().delete_object(path)
            open_paths.remove(path)

    async def is_in_journal(_):
        return False

    store = ClockedStore(objects := CountingStore(tmp_path / "objects.db"))
    for index in range(40):
        await store.create_check("acme", f"{index:0{ids.BATCH_KEY_LENGTH}x}", 0)
        await request_erasure(objects, build_id(index))
    if job == "files":
        await BatchCleaner(store, has_serial_writes=objects.has_serial_writes).run_checks()
    else:
        archive = Archive(objects, "denver")
        await janitor.erase_deleted_outcomes(archive, "denver", math.inf, is_in_journal)
    await objects.close()
    assert len(open_counts) >= 40 and max(open_counts) <= max_count


def test_data_of_20000_expired_files_is_erased_within_a_minute():
    """K2231."""
    assert max(measure_file_erasure(20_000, 0.02, is_expiry=True)) < 60


@pytest.mark.parametrize("seed", range(20))
async def test_erasures_in_any_order_keep_the_other_records_and_free_the_space(seed):
    rng, archive = random.Random(seed), Archive(objects := MemoryObjectStore(), "denver")
    values = {
        build_id(index): rng.randbytes(rng.choice([1, 9, 300])) + bytes(rng.choice([0, 0, 40]))
        for index in range(8)
    }
    (segment,) = plan_segments([(key, len(value), 100) for key, value in values.items()], 0)
    await archive.segments.create_segment(segment, values)
    await archive.index.add_locations(locations := dict(segment.iterate_locations()), 100)
    for request_id in rng.sample(list(values), len(values)):
        await archive.segments.erase_records(segment.name, [locations[request_id]])
        values[request_id] = Absence.LOST
        assert {key: await archive.read_outcome(key, 0, IndexCache()) for key in values} == values
    assert len(objects.database.objects[f"outcomes/denver/{segment.name}"].data) < 32


async def test_segment_keeps_its_length_for_older_routers():
    segments = Archive(objects := MemoryObjectStore(), "denver").segments
    (segment,) = plan_segments([("a", 300, 100), ("b", 300, 100)], 0)
    await segments.create_segment(segment, {"a": b"a" * 300})
    path, locations = f"outcomes/denver/{segment.name}", dict(segment.iterate_locations())
    segments.should_trim = False
    await segments.erase_records(segment.name, [locations["a"]])
    assert objects.database.objects[path].data == bytes(608)
    for segments.should_trim in (True, False):
        await segments.erase_records(segment.name, [locations["b"]])
        assert len(objects.database.objects[path].data) < 32
        assert await segments.read_record("b", locations["b"], 0) is None


@pytest.mark.parametrize("is_missing", [False, True])
@pytest.mark.parametrize("name", ["manifest", "run"])
async def test_damaged_index_is_rebuilt_and_never_reads_as_an_expiry(name, is_missing):
    metro = Metro()
    deleted_id, kept_id = await add_archived_outcomes(metro, 2)
    await metro.delete_request(deleted_id)
    path = list_paths(metro, "index/")[name == "manifest"]
    (metro.objects.delete_object if is_missing else lambda each: damage_object(metro, each))(path)
    metro.journal._index_cache = IndexCache()
    if name == "run":
        with pytest.raises(DamagedObjectError):
            await metro.read_result(kept_id)
    else:
        assert await metro.read_result(kept_id) == "completed"
    assert await metro.read_result(deleted_id) == "request_deleted"
    await metro.run_maintenance(1, 1)
    assert await metro.read_result(kept_id) == "completed"
    assert not metro.has_text(deleted_id)
    assert not list_paths(metro, "index/denver/damaged")


@pytest.mark.parametrize("seed", range(10))
async def test_locations_are_recovered_from_a_segment_with_erased_and_damaged_records(
    seed, monkeypatch
):
    """K2230."""
    monkeypatch.undo()  # Large records are compressed.
    rng, segments = random.Random(seed), Archive(objects := MemoryObjectStore(), "denver").segments
    values = {
        each: encode_value(
            {"info": {"request_id": each}, "text": rng.randbytes(rng.choice([0, 900]))}
        )
        for each in map(build_id, range(12))
    }
    (segment,) = plan_segments([(key, len(value), 100) for key, value in values.items()], 7)
    await segments.create_segment(segment, values)
    locations = dict(segment.iterate_locations())
    damaged, *erased = (locations.pop(each) for each in rng.sample(list(locations), 5))
    stored = await objects.get_object(path := f"outcomes/denver/{segment.name}")
    (data := bytearray(stored.data))[rng.randrange(damaged.offset, damaged.end_offset)] ^= 0xFF
    await objects.replace_object(path, bytes(data), stored.version)
    await segments.erase_records(segment.name, erased)
    assert await segments.recover_locations({7}) == locations
    assert await segments.recover_locations({8}) == {}


@pytest.mark.parametrize(("step", "end_index"), [(1, None), (10, None), (250, 4001)])
async def test_listings_find_only_existing_markers_and_end_where_those_are_sparse(step, end_index):
    objects, request_ids = MemoryObjectStore(), [build_id(index) for index in range(10_000)]
    for request_id in request_ids[1:]:
        await markers.create_marker(objects, request_id)
    found = await markers.find_listed_markers(objects, request_ids[::step])
    assert found == set(request_ids[step:end_index:step])


async def test_minute_that_cannot_be_read_delays_no_other_erasure():
    metro = Metro()
    request_ids = await add_archived_outcomes(metro, 1) + await add_archived_outcomes(metro, 1)
    for request_id in request_ids:
        await metro.delete_request(request_id)
    damage_object(metro, list_paths(metro, "index/")[0])
    archive = Archive(metro.client, "denver")
    await janitor.erase_deleted_outcomes(archive, "denver", math.inf, metro.journal.has_request)
    assert list(map(metro.has_text, request_ids)) == [True, False]
    assert len(list_paths(metro, "erasing/")) == 1


async def test_missing_segment_is_damage_until_it_expires():
    metro = Metro()
    (request_id,) = await add_archived_outcomes(metro, 1)
    metro.objects.delete_object(*list_paths(metro, "outcomes/"))
    with pytest.raises(DamagedObjectError, match="absent"):
        await metro.read_result(request_id)
    await metro.run_maintenance(RETENTION.outcome_s)
    assert await metro.read_result(request_id) == "request_expired"


async def test_wall_clock_drops_no_erasure_of_a_request_that_is_not_indexed():
    metro = Metro()
    await metro.add_outcome()
    await metro.run_maintenance(0)
    request_id = await metro.add_outcome()
    await metro.run_maintenance(1)
    await metro.delete_request(request_id)
    await request_erasure(metro.client, lost_id := build_id(999))
    await metro.run_maintenance(1)
    assert [each.rpartition("/")[2] for each in list_paths(metro, "erasing/")] == [request_id]
    await metro.run_maintenance(40)
    assert not metro.has_text(request_id)
    assert await metro.read_result(lost_id) == "request_deleted"


async def test_log_entry_that_is_damaged_before_its_indexing_loses_no_outcome():
    metro = Metro()
    await metro.add_outcome()
    await metro.run_maintenance(0)
    request_ids = [await metro.add_outcome(), await metro.add_outcome(conversation_state=b"{}")]
    await metro.run_maintenance(1)
    damage_object(metro, list_paths(metro, "log/")[-1])
    request_ids += await add_archived_outcomes(metro, 1)
    assert [await metro.read_result(each) for each in request_ids] == ["completed"] * 3


async def test_log_entry_that_is_damaged_before_it_is_applied_is_replaced(monkeypatch):
    metro = Metro()
    await metro.run_maintenance(0)
    await metro.deliver_tokens(request_id := await metro.add_outcome(), TOKEN_COUNT)

    async def fail_to_apply(*_, **__):
        raise ObjectStoreUnavailableError

    with monkeypatch.context() as patch, pytest.raises(ObjectStoreUnavailableError):
        patch.setattr("hearthline.journal.archiver._Pass._apply_entry", fail_to_apply)
        await metro.run_maintenance(1)
    damage_object(metro, list_paths(metro, "log/")[-1])
    await metro.run_maintenance(1, 40, JOURNAL_RETENTION_S)
    assert await metro.read_result(request_id) == "completed"
    await metro.delete_request(request_id)
    await metro.run_maintenance(1)
    assert not metro.has_text(request_id)


async def test_journal_recovers_although_the_last_log_entry_is_damaged():
    metro = Metro()
    (request_id,) = await add_archived_outcomes(metro, 1)
    damage_object(metro, list_paths(metro, "log/")[-1])
    metro.recover_journal(None)
    await metro.run_maintenance(0)
    assert await metro.read_result(request_id) == "completed"


async def test_entry_that_does_not_fit_delays_no_erasure_and_repeats_no_upload(monkeypatch):
    metro, written_paths = Metro(), []
    await metro.add_outcome()
    await metro.run_maintenance(0)
    deleted_id = await metro.add_outcome()
    await metro.run_maintenance(1)
    await metro.delete_request(deleted_id)
    await metro.add_outcome()
    await metro.add_outcome(conversation_state=b"x" * 10_000)
    write_object = Client.write_object

    async def write_small_object(self, path, data, version):
        if len(data) > 10_000:
            await asyncio.sleep(0.01)
            raise ObjectStoreUnavailableError("the disk is full")
        written_paths.append(path)
        return await write_object(self, path, data, version)

    monkeypatch.setattr(Client, "write_object", write_small_object)
    for duration_s in (1, 1, 40):
        with pytest.raises(ObjectStoreUnavailableError, match="full"):
            await metro.run_maintenance(duration_s)
    assert sum(each.startswith("outcomes/") for each in written_paths) == 1
    await metro.clean_stores(metro.client)
    assert not metro.has_text(deleted_id)


async def test_retention_counts_from_the_commit_although_nothing_is_archived():
    metro = Metro()
    await metro.run_maintenance(0)
    request_ids = [await metro.add_outcome(), await metro.add_outcome(is_stored=False)]
    metro.advance_time(RETENTION.outcome_s / 2)
    later_id = await metro.add_outcome()
    metro.advance_time(RETENTION.outcome_s / 2)
    assert [await metro.read_result(each) for each in request_ids] == ["completed"] * 2
    metro.advance_time(5)
    results = [await metro.read_result(each) for each in request_ids]
    assert results == ["request_expired", "request_deleted"]
    await metro.run_maintenance(0, 40, JOURNAL_RETENTION_S)
    assert not any(map(metro.has_text, request_ids))
    assert await metro.read_result(later_id) == "completed"
    await metro.run_maintenance(RETENTION.outcome_s / 2 - 100)
    assert await metro.read_result(later_id) == "request_expired"


async def test_repeated_commit_at_a_later_journal_time_finds_its_own_outcome():
    metro = Metro()
    started = await metro.start_request()
    await metro.finish_request(*started)
    metro.advance_time(1)
    assert await metro.read_result(await metro.finish_request(*started)) == "completed"


async def test_corrupt_outcome_is_read_from_the_archive():
    metro = Metro()
    request_id = await metro.add_outcome()
    await metro.run_maintenance(0)
    corrupt_value(metro, keys.OUTCOME)
    assert await metro.read_result(request_id) == "completed"


async def test_corrupt_list_of_archived_outcomes_leaves_none_in_the_journal():
    metro = Metro()
    await metro.add_outcome()
    await metro.run_maintenance(0)
    corrupt_value(metro, keys.ARCHIVED)
    await add_archived_outcomes(metro, 0)


async def test_corrupt_expiry_erases_its_own_texts_and_no_other():
    metro = Metro()
    request_ids = [await metro.add_outcome(is_stored=False) for _ in range(3)]
    for request_id in request_ids[:2]:
        await metro.deliver_tokens(request_id, TOKEN_COUNT, is_unstored=True)
        await metro.run_maintenance(30)
    corrupt_value(metro, keys.TEXT_EXPIRY)
    await metro.run_maintenance(TEXT_RETENTION_S - 50)
    assert list(map(metro.has_text, request_ids)) == [False, True, True]
