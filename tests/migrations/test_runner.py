"""The migration of the recorded journals in the simulator, under crashes, faults and restores."""

import asyncio
import contextlib
import functools
import itertools
import sqlite3
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from hearthline.archive.encoding import decode_object
from hearthline.archive.log import LogEntry
from hearthline.journal.queue import StoredBill
from hearthline.journal.records import Outcome
from hearthline.migrations import journal as steps
from hearthline.migrations.fence import FENCE_KEYS
from hearthline.migrations.migration import FORMAT_KEY, OLD_KEYS
from hearthline.migrations.runner import JournalFormat
from hearthline.protocol.errors import RequestError
from hearthline.router.api.responses.input_list import ListQuery, render_input_page
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.keys import FORMAT_VERSION
from hearthline.store.values import decode_value, encode_value
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.credentials import ROOT_SIGNING_KEY
from hearthline.testbed.simulator.scheduler import ProcessState, SimulationError
from tests.support.journal_simulation import call_router, restore_database
from tests.support.release_data import unpack_release
from tests.support.releases import MIGRATED_RELEASES
from tests.support.simulator import create_cluster, submit_request

CURRENT_FORMAT = encode_value(JournalFormat(FORMAT_VERSION))
REQUEST_PREFIXES = (
    *(keys.RECORD, keys.WORK, keys.EARLY_DELIVERY, keys.ABANDONED_OUTPUTS),
    *(keys.OUTCOME, keys.TEXT, keys.TEXT_EXPIRY, keys.BILL, keys.QUEUE, keys.CORRUPT),
)


@functools.cache
def read_journal(release):
    """Return its entries as a store returns them, its cluster ID, and its requests' IDs."""
    with tempfile.TemporaryDirectory() as directory:
        requests = unpack_release(release, Path(directory))["questions"]["requests"]
        with contextlib.closing(sqlite3.connect(Path(directory, "local.sqlite"))) as database:
            rows = database.execute("SELECT key, value FROM entries").fetchall()
            query = "SELECT cluster_id FROM identity" if release != "0.6.0" else "SELECT 1"
            (cluster_id,) = database.execute(query).fetchone()
    request_ids = {name: each["id"] for name, each in requests.items()}
    return {key: b"\0" + value for key, value in rows}, cluster_id, request_ids


class OldMetro:
    """Three simulated routers of this release, which start on the journal of `release`."""

    def __init__(self, release, metro="local", **scenario_fields):
        self.cluster = create_cluster(metros=(Metro(metro, nodes=1, routers=3),), **scenario_fields)
        self.journal, self.routers = self.cluster.journals[metro], self.cluster.routers
        self.database = self.journal.database
        self.old_values, self.database.cluster_id, self.request_ids = read_journal(release)
        self.migrated_values = None
        """The requests' entries as the migration has written them, once it has ended."""
        self.is_usable, self._written_values = False, {}
        self.load_old_values()
        self.journal.observers.append(self._record_end)

    def load_old_values(self):
        self.database.apply_transaction(Transaction(deletes=list(self.database.entries)))
        self.database.apply_transaction(Transaction(puts=list(self.old_values.items())))
        self.migrated_values, self._written_values = None, {}

    async def wait_for_migration(self):
        async with asyncio.timeout(600):
            while self.migrated_values is None:
                await asyncio.sleep(0.5)
        assert [e.key for e in self.database.read_entries([OLD_KEYS])] == [min(FENCE_KEYS)]
        return self.migrated_values

    async def fetch_result(self, name):
        """Return `completed` or an error code."""

        async def fetch_outcome(router):
            try:
                failure = (
                    await router.service.fetch("tenant-1", self.request_ids[name], 30)
                ).failure
            except RequestError as error:
                failure = error.failure
            return failure.code if failure else "completed"

        return await call_router(self.cluster, next(iter(self.routers)), fetch_outcome)

    def run_migration(self):
        return self.cluster.scheduler.run(self.wait_for_migration())

    def list_logged_usage(self):
        objects = sorted(self.cluster.object_service.database.objects.items())
        entries = [decode_object(k, v.data, LogEntry) for k, v in objects if k.startswith("log/")]
        return [record for entry in entries for record in entry.usage]

    def _record_end(self, process, transaction, result):
        if not is_migration_write(transaction, result):
            return
        puts = dict(transaction.puts)
        self._written_values |= {k: v for k, v in puts.items() if k.startswith(REQUEST_PREFIXES)}
        if FORMAT_KEY in puts:
            self.is_usable = decode_value(puts[FORMAT_KEY], JournalFormat).usable_cluster_id
        if puts.get(FORMAT_KEY) == CURRENT_FORMAT:
            self.migrated_values = self._written_values | {b"usage": self.list_logged_usage()}


def is_migration_write(transaction, result):
    has_writes = transaction.puts or transaction.deletes
    return result.is_applied and has_writes and FORMAT_KEY in dict(transaction.conditions)


@pytest.fixture
def resume_steps(monkeypatch):
    """No background step runs until the result is called."""
    is_resumed = []

    async def wait_until_resumed(migration):
        while not is_resumed:
            await asyncio.sleep(0.1)
            await migration.read_entry(FORMAT_KEY)

    monkeypatch.setattr(steps, "BACKGROUND_STEPS", (wait_until_resumed, *steps.BACKGROUND_STEPS))
    return lambda: is_resumed.append(True)


@functools.cache
def migrate_without_faults(release):
    metro = OldMetro(release)
    values = metro.run_migration()
    for request_id in metro.request_ids.values():
        names = [prefix + request_id.encode() for prefix in (keys.BILL, keys.RECORD)]
        assert sum(each in values for each in names) == 1
    return values


def fail_migrator(metro, action, write_index):
    """Return a list that gets the router that failed. A paused one resumes after the takeover."""
    indexes, failed_routers = itertools.count(), []

    def count_write(process, transaction, result):
        if metro.migrated_values is not None or not is_migration_write(transaction, result):
            return
        if (index := next(indexes)) == write_index:
            failed_routers.append(metro.routers[process.name])
            getattr(failed_routers[0], action)()
        elif index == write_index + 1 and action == "pause":
            failed_routers[0].resume()

    metro.journal.observers.append(count_write)
    return failed_routers


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("release", MIGRATED_RELEASES)
def test_migrator_can_fail_after_any_write(release, action):
    for write_index in itertools.count():
        failed_routers = fail_migrator(metro := OldMetro(release), action, write_index)
        assert metro.run_migration() == migrate_without_faults(release)
        if not failed_routers:
            break
    assert write_index > 10


@pytest.mark.parametrize("seed", range(12))
def test_lost_replies_and_late_commits_change_nothing(seed):
    release = list(MIGRATED_RELEASES)[seed % len(MIGRATED_RELEASES)]
    metro = OldMetro(release, seed=seed)
    metro.journal.fault_probability = metro.cluster.object_service.fault_probability = 0.05
    assert metro.run_migration() == migrate_without_faults(release)


def test_routers_use_no_old_journal():
    metro, early_writes = OldMetro("0.8.0"), []

    def record_early_write(process, transaction, result):
        if metro.migrated_values is None and not metro.is_usable:
            early_writes.extend(key for key, _ in transaction.puts if key.startswith(keys.SESSION))

    metro.journal.observers.append(record_early_write)
    metro.run_migration()
    assert early_writes == []


@pytest.mark.parametrize("release", MIGRATED_RELEASES)
def test_metro_serves_old_and_new_requests_while_its_outcomes_are_migrated(release, resume_steps):
    """An outcome that a read has converted gets the same entries, and its delete stays in force."""
    metro = OldMetro(release)
    cluster, router_id = metro.cluster, next(iter(metro.routers))
    names = [name for name in metro.request_ids if "unfinished" not in name]

    async def use_metro():
        await cluster.wait_until_ready()
        assert (await submit_request(cluster, router_id)).calls[0].result == "completed"
        early_results = {name: await metro.fetch_result(name) for name in names}
        assert early_results["batched response"] == "completed"
        deleted_id = metro.request_ids["batched response"]
        await call_router(cluster, router_id, lambda r: r.service.delete("tenant-1", deleted_id))
        await asyncio.sleep(10)
        assert metro.migrated_values is None and not metro.list_logged_usage()
        resume_steps()
        values = await metro.wait_for_migration()
        await asyncio.sleep(10)
        results = {name: await metro.fetch_result(name) for name in names}
        assert results == early_results | {"batched response": "request_deleted"}
        return values

    assert cluster.scheduler.run(use_metro()) == migrate_without_faults(release)


@pytest.mark.parametrize("has_finished", [False, True])
def test_backup_from_the_middle_of_a_migration_bills_nothing_twice(has_finished, resume_steps):
    metro = OldMetro("0.8.0")
    names = "batched chat", "recent chat", "turn 0"

    async def restore_backup():
        await metro.cluster.wait_until_ready()
        record = await submit_request(metro.cluster, next(iter(metro.routers)))
        await metro.fetch_result("recent chat")
        backup = dict(metro.database.entries)
        resume_steps()
        if has_finished:
            await metro.wait_for_migration()
            await asyncio.sleep(10)
        metro.migrated_values = None
        restore_database(metro.database, backup)
        await metro.wait_for_migration()
        await asyncio.sleep(60)
        billed_ids = [r.request_id for r in metro.list_logged_usage() if not r.is_adjustment]
        assert record.request_id in billed_ids and len(billed_ids) == len(set(billed_ids))
        return [await metro.fetch_result(name) for name in names]

    assert metro.cluster.scheduler.run(restore_backup()) == ["completed"] * len(names)


def test_backup_of_another_metro_is_refused_unchanged():
    metro = OldMetro("0.7.0", metro="denver")
    metro.cluster.scheduler.run(asyncio.sleep(20))
    assert {key: entry.value for key, entry in metro.database.entries.items()} == metro.old_values


@pytest.mark.parametrize("is_running", [False, True])
def test_newer_format_is_refused_by_name(is_running):
    cluster = create_cluster()
    (journal,) = cluster.journals.values()

    async def write_newer_format():
        if is_running:
            await cluster.wait_until_ready()
        put = FORMAT_KEY, encode_value(JournalFormat(FORMAT_VERSION + 1))
        journal.database.apply_transaction(Transaction(puts=[put]))
        await asyncio.sleep(10)

    with pytest.raises(
        SimulationError, match="has format 4, and this release reads formats up to 3"
    ):
        cluster.scheduler.run(write_newer_format())


def test_running_routers_migrate_a_restored_backup():
    """Its unfinished requests may have finished since, so they must not run again."""
    metro = OldMetro("0.8.0")
    metro.database.apply_transaction(Transaction(deletes=list(metro.database.entries)))
    metro.database.cluster_id += 1
    metro.cluster.object_service.state = ProcessState.DEAD  # So no archive supersedes the backup.
    for simulated in metro.routers.values():  # As under `up`. Others need `--allow-import`.
        simulated.credentials.root_key = ROOT_SIGNING_KEY

    async def restore_backup():
        await metro.cluster.wait_until_ready()
        metro.load_old_values()
        metro.database.cluster_id += 1
        metro.cluster.object_service.state = ProcessState.RUNNING
        await metro.wait_for_migration()
        await asyncio.sleep(10)
        names = "batched chat", "batched undelivered unstored", "unfinished background"
        return [await metro.fetch_result(name) for name in names]

    results = metro.cluster.scheduler.run(restore_backup())
    assert results == ["completed", "request_deleted", "request_lost"]


def test_damaged_value_affects_only_its_request():
    metro = OldMetro("0.8.0")
    large_id, chat_id = (metro.request_ids[name].encode() for name in ("large", "recent chat"))
    damaged_keys = b"outcome/" + large_id, b"receipt/" + chat_id
    metro.old_values = metro.old_values | {
        key: metro.old_values[key].replace(b"\xfd", b"\xfd\xfd", 1) for key in damaged_keys
    }
    metro.load_old_values()

    async def fetch_results():
        assert keys.CORRUPT + damaged_keys[1] in await metro.wait_for_migration()
        await asyncio.sleep(10)
        return [await metro.fetch_result(name) for name in ("large", "recent chat", "turn 0")]

    results = metro.cluster.scheduler.run(fetch_results())
    assert results == ["internal_error", "completed", "completed"]


def test_data_that_is_a_year_old_is_archived_and_kept_for_its_retention():
    """Journal time stands still while the routers are stopped."""
    metro, names = OldMetro("0.8.0"), ("turn 0", "batched chat", "unfinished background")
    for router in metro.routers.values():
        router.clock_offset_s = 365 * 86_400

    async def fetch_results():
        await metro.wait_for_migration()
        await asyncio.sleep(200)
        assert not any(key.startswith(keys.OUTCOME) for key in metro.database.entries)
        return [await metro.fetch_result(name) for name in names]

    assert metro.cluster.scheduler.run(fetch_results()) == ["completed"] * len(names)


def test_old_backup_that_is_restored_after_the_upgrade_adds_nothing():
    metro = OldMetro("0.8.0")

    async def restore_backup():
        await metro.wait_for_migration()
        await asyncio.sleep(60)
        deleted_id = metro.request_ids["batched response"]
        router_id = next(iter(metro.routers))
        await call_router(
            metro.cluster, router_id, lambda r: r.service.delete("tenant-1", deleted_id)
        )
        usage = metro.list_logged_usage()
        metro.load_old_values()
        metro.database.cluster_id += 1
        await metro.wait_for_migration()
        await asyncio.sleep(60)
        assert metro.list_logged_usage() == usage
        names = "batched chat", "batched response", "unfinished background"
        return [await metro.fetch_result(name) for name in names]

    results = metro.cluster.scheduler.run(restore_backup())
    assert results == ["completed", "request_deleted", "completed"]


def test_journal_that_has_served_since_a_rollback_is_refused_unchanged():
    """K1378."""
    metro = OldMetro("0.8.0")

    async def roll_back():
        await metro.wait_for_migration()
        await asyncio.sleep(20)
        for router in metro.routers.values():
            router.kill()
        await asyncio.sleep(10)
        metro.load_old_values()
        for router in metro.routers.values():
            router.start()
        await asyncio.sleep(30)

    metro.cluster.scheduler.run(roll_back())
    values = {key: entry.value for key, entry in metro.database.entries.items()}
    assert metro.old_values.items() <= values.items()
    assert all(
        "After a rollback" in each.router.storage.migrated_store._refusal
        for each in metro.routers.values()
    )


@pytest.mark.parametrize(("retention_s", "expected_s"), [(None, 3600), (86_400.0, 86_400)])
def test_migrated_outcome_keeps_an_explicit_retention(retention_s, expected_s):
    """K1380."""
    metro = OldMetro("0.8.0")
    for router in metro.routers.values():
        router.kill()
        journal = replace(router._config.journal, retention_s=retention_s)
        router._config = replace(router._config, journal=journal)
        router.start()
    value = metro.run_migration()[keys.BILL + metro.request_ids["batched chat"].encode()]
    assert decode_value(value, StoredBill).new_outcome.retention_s == expected_s


def test_corrupt_format_is_written_again_without_a_migration():
    cluster, migrators = create_cluster(), []
    (journal,) = cluster.journals.values()

    def record_migrator(process, transaction, result):
        migrators.extend(v for k, v in transaction.puts if k == FORMAT_KEY and v != CURRENT_FORMAT)

    async def corrupt_format():
        await cluster.wait_until_ready()
        journal.observers.append(record_migrator)
        journal.database.apply_transaction(Transaction(puts=[(FORMAT_KEY, b"\0damaged")]))
        await asyncio.sleep(10)
        return await submit_request(cluster, next(iter(cluster.routers)))

    assert cluster.scheduler.run(corrupt_format()).calls[0].result == "completed"
    assert (journal.database.entries[FORMAT_KEY].value, migrators) == (CURRENT_FORMAT, [])


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0"])
def test_snapshot_of_a_conversation_lists_only_its_own_input(release):
    values, (*_, request_ids) = migrate_without_faults(release), read_journal(release)
    names = [request_ids[f"turn {index}"].encode() for index in range(11)]
    outcomes = [decode_value(values[keys.OUTCOME + each], Outcome) for each in names]
    assert any(b"inherited_count" in each.conversation_state for each in outcomes)
    assert [len(render_input_page(each, ListQuery())["data"]) for each in outcomes] == [1] * 11
