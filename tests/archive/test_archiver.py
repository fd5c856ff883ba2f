"""Archivers that fail at any call, beside deletes, deliveries and recoveries of the journal."""

import asyncio
import contextlib
import itertools
from collections import Counter
from unittest import mock

import pytest

from hearthline.archive.archive import Archive
from hearthline.archive.encoding import DamagedObjectError
from hearthline.journal import archiver as archiver_module
from hearthline.journal.archive_position import read_journal_view
from hearthline.journal.archiver import JOURNAL_RETENTION_S, Archiver, FencedError
from hearthline.journal.queue import format_time_key
from hearthline.journal.records import Mode
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.storage_errors import StorageError
from hearthline.store import keys
from hearthline.store.interface import KeyRange, StoreUnavailableError, Transaction
from tests.support.archive_metro import OUTAGES, TOKEN_COUNT, Client, Metro
from tests.support.records import NOW, RETENTION


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    monkeypatch.setattr(archiver_module, "MAX_ENTRY_REQUESTS", 6)
    monkeypatch.setattr(archiver_module, "BULK_KEY_COUNT", 4)
    monkeypatch.setattr(archiver_module, "MAX_REPLAYED_ENTRIES", 4)


class RandomHistory:
    """Clients of a `Metro`, which check each answer against what they were told before."""

    def __init__(self, metro):
        self.finished_ids, self.deleted_ids, self.delivered_counts = [], set(), Counter()
        self.safe_ids = set()
        """Read from the archive alone, or finished since the last recovery."""
        self.archived_ids = set()
        self._metro, self._running = metro, []

    async def make_call(self):
        metro, rng = self._metro, self._metro.rng
        draw, request_id = rng.random(), rng.choice(self.finished_ids or [None])
        if draw < 0.2 or not request_id:
            self._running.append(await metro.start_request())
        if (draw < 0.4 or not request_id) and self._running:
            index = rng.randrange(len(self._running))
            if rng.random() < 0.8:
                self.finished_ids.append(await metro.finish_request(*self._running.pop(index)))
                self.safe_ids.add(self.finished_ids[-1])
        elif request_id and draw < 0.65:
            await metro.deliver_tokens(request_id, count := rng.choice([10, 50, TOKEN_COUNT]))
            self.delivered_counts[request_id] = max(count, self.delivered_counts[request_id])
        elif request_id:
            with contextlib.suppress(*OUTAGES):
                await self.check_result(request_id)
                if draw > 0.93:
                    await metro.delete_request(request_id)
                    self.deleted_ids.add(request_id)

    async def check_result(self, request_id):
        is_archived = keys.OUTCOME + request_id.encode() not in self._metro.database.entries
        result = await self._metro.read_result(request_id)
        if request_id in self.deleted_ids:
            assert result == "request_deleted"
        elif request_id in self.safe_ids:
            assert result == "completed"
        else:
            assert result in ("completed", "request_lost")
        if is_archived and result == "completed":
            self.archived_ids.add(request_id)

    async def recover_journal(self, backup):
        self._metro.recover_journal(backup)
        self._running.clear()
        self.safe_ids = set(self.archived_ids)
        await self._metro.end_orphans()


@pytest.mark.parametrize("has_recoveries", [False, True])
@pytest.mark.parametrize("seed", [*range(12), 25, 214, 589])
async def test_random_faults_lose_repeat_and_revive_nothing(seed, has_recoveries):
    metro = Metro(seed)
    rng, history, backups = metro.rng, RandomHistory(metro), [None]
    archivers = [metro.create_archiver(0.03) for _ in range(2)]

    async def repeat_step(step):
        while True:
            with contextlib.suppress(*OUTAGES):
                await step()

    steps = [each.archive_outcomes for each in archivers]
    steps.append(lambda: metro.clean_stores(Client(metro, 0.03)))
    tasks = [asyncio.create_task(repeat_step(step)) for step in steps]
    for _ in range(200):
        await history.make_call()
        metro.advance_time(rng.choice([0, 0, 1, 1, 3, 40]))
        if has_recoveries and rng.random() < 0.05:
            backups.append(metro.back_up_journal())
        if has_recoveries and rng.random() < 0.02:
            if rng.random() < 0.3:  # The old replicas go on, cut off from the routers.
                old_archiver = metro.create_archiver(0.03, metro.database)
                tasks.append(asyncio.create_task(repeat_step(old_archiver.archive_outcomes)))
                while not (await read_journal_view(metro.client)).is_current:
                    await asyncio.sleep(0)
            await history.recover_journal(rng.choice(backups))
    for task in tasks:
        assert not task.done(), task.exception()
        task.cancel()
    await asyncio.wait(tasks)
    metro.apply_late_calls()
    await metro.run_maintenance(0, 40, JOURNAL_RETENTION_S, 1)
    for request_id in history.finished_ids:
        await history.check_result(request_id)
    assert not [each for each in history.deleted_ids if metro.has_text(each)]
    await metro.run_maintenance(2 * RETENTION.outcome_s, 40, JOURNAL_RETENTION_S, RETENTION.max_s)
    assert not metro.list_request_keys()
    assert not [each for each in history.finished_ids if metro.has_text(each)]
    records = await metro.read_usage()
    assert max(Counter((each.request_id, each.is_adjustment) for each in records).values()) == 1
    billed_counts = Counter()
    for record in records:
        billed_counts[record.request_id] += record.completion_tokens
    assert billed_counts <= history.delivered_counts
    if not has_recoveries:
        assert billed_counts == history.delivered_counts
        assert {each.request_id for each in records} == set(history.finished_ids)


async def test_each_kind_of_outcome_lasts_its_retention():
    metro = Metro()
    request_ids = [
        await metro.add_outcome(is_stored=False),
        await metro.add_outcome(),
        await metro.add_outcome(mode=Mode.BACKGROUND),
        await metro.add_outcome(conversation_state=b"[]"),
    ]

    async def read_results_at(time_s):
        await metro.run_maintenance(time_s - metro.time_s)
        results = [await metro.read_result(each) for each in request_ids]
        assert [metro.has_text(each) for each in request_ids] == [r == "completed" for r in results]
        return results

    await metro.run_maintenance(0)
    assert await read_results_at(RETENTION.outcome_s) == ["completed"] * 4
    later_results = ["request_expired"] * 2 + ["completed"] * 2
    assert await read_results_at(RETENTION.outcome_s + 5) == later_results
    assert not metro.list_request_keys()
    assert await read_results_at(RETENTION.stored_s) == later_results
    assert await read_results_at(1.2 * RETENTION.stored_s) == ["request_expired"] * 4


async def test_raising_a_tenants_retention_prolongs_no_earlier_outcome():
    metro = Metro()
    metro.journal.get_tenant_retention_s = {"acme": 300.0}.get
    request_ids = [await metro.add_outcome(conversation_state=b"[]")]
    metro.journal.get_tenant_retention_s = {}.get
    request_ids.append(await metro.add_outcome(conversation_state=b"[]"))
    await metro.run_maintenance(0, 300)
    assert await metro.read_result(request_ids[0]) == "completed"
    await metro.run_maintenance(2)
    assert [await metro.read_result(each) for each in request_ids] == [
        "request_expired",
        "completed",
    ]
    assert not metro.has_text(request_ids[0])


async def test_unstored_text_never_reaches_the_object_store():
    metro = Metro()
    request_id = await metro.add_outcome(is_stored=False)
    await metro.run_maintenance(0, 40, JOURNAL_RETENTION_S)
    assert await metro.read_result(request_id) == "completed"
    metro.recover_journal(None)
    await metro.run_maintenance(0)
    assert await metro.read_result(request_id) == "request_deleted"
    assert not metro.has_text(request_id)


@pytest.mark.parametrize("entry_count", [1, 10])
async def test_request_that_runs_in_the_backup_keeps_its_archived_outcome(entry_count):
    metro = Metro()
    await metro.run_maintenance(0)
    archived, unarchived = await metro.start_request(), await metro.start_request()
    backup = metro.back_up_journal()
    request_ids = [await metro.finish_request(*archived)]
    await metro.deliver_tokens(request_ids[0], TOKEN_COUNT)
    for _ in range(entry_count):
        await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
        await metro.run_maintenance(1)
    request_ids += await metro.finish_request(*unarchived), await metro.add_outcome()
    metro.recover_journal(backup)
    await metro.end_orphans()
    with pytest.raises(ObjectStoreUnavailableError):
        await metro.read_result(request_ids[0])
    for duration_s in (0, 40, JOURNAL_RETENTION_S):
        await metro.run_maintenance(duration_s)
        results = [await metro.read_result(each) for each in request_ids]
        assert results == ["completed", "request_lost", "request_lost"]
    statuses = [each.status for each in await metro.read_usage() if each.request_id in request_ids]
    assert statuses == ["completed", "request_lost"]


async def test_delete_of_a_lost_request_erases_the_text_that_a_later_restore_returns():
    metro = Metro()
    await metro.run_maintenance(0)
    request_id, backup = await metro.add_outcome(), metro.back_up_journal()
    metro.recover_journal(None)
    await metro.run_maintenance(0)
    for _ in range(2):
        await metro.delete_request(request_id)
    # Anyone can make up such IDs, so they must leave the janitor no work.
    assert not [path for path in metro.objects.objects if path.startswith("erasing/")]
    metro.recover_journal(backup)
    await metro.run_maintenance(0, 40, JOURNAL_RETENTION_S)
    assert await metro.read_result(request_id) == "request_deleted"
    assert not metro.has_text(request_id)


async def test_index_that_cannot_be_written_counts_as_lag_and_removes_nothing(monkeypatch):
    metro = Metro()
    request_ids = [await metro.add_outcome()]
    await metro.run_maintenance(0)
    write = mock.AsyncMock(side_effect=ObjectStoreUnavailableError("no index"))
    monkeypatch.setattr("hearthline.archive.index.Index.add_locations", write)
    request_ids.append(await metro.add_outcome())
    for duration_s in (40, 200, 1):
        await metro.add_outcome()
        with pytest.raises(ObjectStoreUnavailableError, match="no index"):
            await metro.run_maintenance(duration_s)
    await metro.clean_stores(metro.client)
    assert (await read_journal_view(metro.client)).archive_lag_s > 200
    assert await metro.read_result(request_ids[1]) == "completed"


async def test_recovery_that_loses_nothing_keeps_the_open_bills():
    metro = Metro()
    await metro.deliver_tokens(request_id := await metro.add_outcome(), 10)
    await metro.run_maintenance(0, 40)
    metro.recover_journal(metro.back_up_journal())
    await metro.deliver_tokens(request_id, TOKEN_COUNT)
    await metro.run_maintenance(1)
    assert [each.completion_tokens for each in await metro.read_usage()] == [10, 90]


@pytest.mark.parametrize("age_s", [2 * RETENTION.outcome_s, 400 * 86_400])
async def test_old_backup_revives_and_bills_no_expired_outcome(age_s):
    metro = Metro()
    await metro.run_maintenance(0)
    await metro.deliver_tokens(request_id := await metro.add_outcome(), TOKEN_COUNT)
    backup = metro.back_up_journal()
    await metro.run_maintenance(0, 40)
    for _ in range(10):
        await metro.add_outcome()
        await metro.run_maintenance(age_s / 10)
    await Archive(metro.client, "denver").index.delete_expired_minutes(metro.time_s)
    metro.recover_journal(backup)
    await metro.run_maintenance(0)
    assert await metro.read_result(request_id) == "request_expired"
    assert not metro.has_text(request_id)
    assert [each.request_id for each in await metro.read_usage()].count(request_id) == 1


async def test_outcome_ages_while_every_disk_is_lost():
    metro = Metro()
    request_id = await metro.add_outcome()
    await metro.run_maintenance(0)
    for idle_s, expected in ((0.6, "completed"), (0.6, "request_expired")):
        metro.wall_time += idle_s * RETENTION.outcome_s
        metro.recover_journal(None)
        await metro.run_maintenance(0)
        assert await metro.read_result(request_id) == expected


async def test_journal_that_a_recovery_has_replaced_archives_nothing():
    metro = Metro()
    await metro.run_maintenance(0)
    await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
    old_archiver = metro.create_archiver(0.0, metro.database)
    metro.recover_journal(None)
    await metro.run_maintenance(0)
    for _ in range(2):
        with pytest.raises(FencedError):
            await old_archiver.archive_outcomes()
    assert not await metro.read_usage()


async def test_object_store_that_was_rolled_back_is_refused():
    metro = Metro()
    await metro.add_outcome()
    await metro.run_maintenance(0)
    metro.objects.delete_object(max(each for each in metro.objects.objects if each[:4] == "log/"))
    metro.recover_journal(metro.back_up_journal())
    with pytest.raises(DamagedObjectError, match="never be rolled back"):
        await metro.run_maintenance(0)


async def test_outcome_with_a_corrupt_bill_is_archived():
    metro = Metro()
    key = keys.BILL + (request_id := await metro.add_outcome()).encode()
    metro.database.apply_transaction(Transaction(puts=[(key, b"corrupt")]))
    await metro.run_maintenance(0, 40, JOURNAL_RETENTION_S)
    assert await metro.read_result(request_id) == "completed"
    assert not metro.list_request_keys() and not await metro.read_usage()
    assert metro.database.entries[keys.CORRUPT + key].value == b"corrupt"


@pytest.mark.parametrize("write_index", range(1, 4))
async def test_restore_between_two_writes_of_one_entry_bills_nothing_twice(write_index):
    """The archiver's later writes reach a journal that lacks its earlier ones."""
    metro, write_counter = Metro(), itertools.count()
    await metro.run_maintenance(0)
    request_ids = [await metro.add_outcome() for _ in range(6)]
    await metro.run_maintenance(0)
    for request_id in request_ids:
        await metro.deliver_tokens(request_id, TOKEN_COUNT)
    backup, client = metro.back_up_journal(), Client(metro)

    async def transact(transaction):
        if transaction.deletes and next(write_counter) == write_index - 1:
            result = metro.database.apply_transaction(transaction)
            metro.recover_journal(backup)
            return result
        return await Client.transact(client, transaction)

    client.transact = transact
    with contextlib.suppress(StoreUnavailableError):
        await Archiver("denver", metro.runtime, client, client, RETENTION).archive_outcomes()
    await metro.run_maintenance(0, 2 * RETENTION.outcome_s)
    assert sorted(each.request_id for each in await metro.read_usage()) == request_ids


async def test_new_outcome_is_archived_at_once_after_the_restore_of_an_old_backup():
    metro = Metro()
    await metro.run_maintenance(100)
    backup = metro.back_up_journal()
    metro.advance_time(45)
    await metro.add_outcome()
    await metro.run_maintenance(0)
    metro.recover_journal(backup)
    archiver = metro.create_archiver()
    for _ in range(4):
        await archiver.archive_outcomes()
        metro.advance_time(2)
    await metro.deliver_tokens(request_id := await metro.add_outcome(), TOKEN_COUNT)
    await archiver.archive_outcomes()
    assert request_id in [each.request_id for each in await metro.read_usage()]


async def test_first_pass_of_a_journal_pays_for_its_own_entries_and_for_no_replayed_one():
    metro = Metro()
    await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
    await metro.run_maintenance(0)
    assert await metro.count_paid_tokens() == TOKEN_COUNT
    await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
    backup = metro.back_up_journal()
    await metro.run_maintenance(0)
    metro.recover_journal(backup)
    await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
    await metro.run_maintenance(0, 40)
    assert await metro.count_paid_tokens() / TOKEN_COUNT == len(await metro.read_usage()) == 3


async def test_archiver_that_dies_at_any_step_loses_and_repeats_no_payment():
    """K1271."""
    for step_count in itertools.count(step=3):
        metro = Metro()
        await metro.run_maintenance(0)
        await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
        archiver = metro.create_archiver()
        task = asyncio.create_task(archiver.archive_outcomes())
        for _ in range(step_count):
            await asyncio.sleep(0)
        is_finished = not task.cancel()
        await metro.run_maintenance(0)
        assert await metro.count_paid_tokens() == TOKEN_COUNT
        if is_finished:
            break


@pytest.mark.parametrize("seed", range(5))
async def test_stored_answer_is_billed_and_paid_once_after_its_bill_has_left_the_journal(seed):
    """K1270 and K1278."""
    metro = Metro(seed)
    request_id = await metro.add_outcome(b"state")
    await metro.deliver_tokens(request_id, 1)
    await metro.run_maintenance(0, 40, 2 * RETENTION.outcome_s)
    assert keys.BILL + request_id.encode() not in metro.database.entries
    for token_count in 2, 2, TOKEN_COUNT, 2, TOKEN_COUNT:
        await metro.deliver_tokens(request_id, token_count)
        with contextlib.suppress(StorageError):
            await metro.create_archiver(0.2).archive_outcomes()
        await metro.run_maintenance(1, 1)
        metro.apply_late_calls()
    token_counts = [each.completion_tokens for each in await metro.read_usage()]
    assert token_counts == [1, 1, TOKEN_COUNT - 2]
    assert await metro.count_paid_tokens() == TOKEN_COUNT
    closed_bills = Archive(metro.client, "denver").closed_bills
    await closed_bills.delete_bills(NOW - 1)
    assert await closed_bills.find_bill(request_id)
    await closed_bills.delete_bills(NOW + 2)
    assert not await closed_bills.find_bill(request_id)


async def test_backlog_is_read_in_short_ranges():
    """etcd visits every key of a range, and one read of a whole backlog would time out."""
    metro, key_counts = Metro(), []
    await metro.run_maintenance(0, 1000)
    for _ in range(300):
        await metro.deliver_tokens(await metro.add_outcome(), TOKEN_COUNT)
        metro.advance_time(1)
    read_entries = metro.database.read_entries

    def count_visited_keys(reads):
        for each in (read for read in reads if isinstance(read, KeyRange)):
            key_counts.append(sum(each.start <= key < each.end for key in metro.database.entries))
        return read_entries(reads)

    metro.database.read_entries = count_visited_keys
    await metro.create_archiver().archive_outcomes()
    assert len(await metro.read_usage()) == 300 and max(key_counts) <= 20


@pytest.mark.parametrize(("target_bytes", "expected_s"), [(1 << 30, 120), (1, 30)])
async def test_outcome_leaves_a_large_journal_sooner(monkeypatch, target_bytes, expected_s):
    monkeypatch.setattr("hearthline.journal.expiry.TARGET_JOURNAL_BYTES", target_bytes)
    metro = Metro()
    key = keys.OUTCOME + (request_id := await metro.add_outcome()).encode()
    await metro.run_maintenance(0, expected_s - 1)
    assert key in metro.database.entries
    await metro.run_maintenance(1)
    assert key not in metro.database.entries
    assert await metro.read_result(request_id) == "completed"


async def test_pass_visits_few_deleted_keys_and_still_finds_a_late_entry():
    metro, starts = Metro(), []
    archiver, read_entries = metro.create_archiver(), metro.database.read_entries

    async def run_passes(count):
        for _ in range(count):
            metro.advance_time(10)
            await archiver.archive_outcomes()

    def record_ranges(reads):
        starts.extend(read.start for read in reads if isinstance(read, KeyRange))
        return read_entries(reads)

    await run_passes(2)
    metro.database.read_entries = record_ranges
    await run_passes(10)
    assert min(starts) > format_time_key(keys.QUEUE, 0)
    metro.journal.state.time_s = 50.0
    await metro.deliver_tokens(request_id := await metro.add_outcome(), TOKEN_COUNT)
    await run_passes(15)
    assert [each.request_id for each in await metro.read_usage()] == [request_id]


async def test_outcome_that_the_store_has_no_room_for_leaves_the_journal_at_its_expiry(monkeypatch):
    upload = mock.AsyncMock(side_effect=ObjectStoreUnavailableError("the disk is full"))
    monkeypatch.setattr("hearthline.archive.segments.Segments.create_segment", upload)
    metro = Metro()
    await metro.deliver_tokens(request_id := await metro.add_outcome(), TOKEN_COUNT)
    for duration_s in (0, RETENTION.outcome_s):
        with pytest.raises(ObjectStoreUnavailableError):
            await metro.run_maintenance(duration_s)
        assert await metro.read_result(request_id) == "completed"
    await metro.run_maintenance(2, 60)
    assert not metro.list_request_keys()
    assert await metro.read_result(request_id) == "request_expired"
    assert [each.request_id for each in await metro.read_usage()] == [request_id]
