"""The export's totals across real restores of an SQLite journal."""

import asyncio
import json
import os
from collections import Counter

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from click.testing import CliRunner
from msgspec.structs import replace

from hearthline.archive.archive import Archive
from hearthline.archive.usage import (
    CursorMismatchError,
    ExportState,
    UsageExport,
    create_export_state,
    invalidate_cursors,
)
from hearthline.cli._admin import AdminError, load_deployment
from hearthline.cli.usage import command
from hearthline.config import ConfigError
from hearthline.journal.archive_position import open_usage_export
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.generation import (
    ForeignJournalError,
    encode_generation,
    predates_restore,
    register_generation,
)
from hearthline.journal.records import Receipt
from hearthline.journal.state import JournalState
from hearthline.replica.backups import back_up_sqlite, restore_sqlite
from hearthline.router.admin.application import convert_errors
from hearthline.router.admin.usage_routes import list_usage_routes
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import Transaction, select_prefix
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.expected_failures import expect_failure_if
from tests.support.receipts import COMPLETION, FETCH_RECEIPT, send_receipt
from tests.support.receipts import finish_request as finish_stream
from tests.support.records import (
    RECORD,
    archive_outcomes,
    build_ending,
    build_id,
    build_work,
    create_journal,
    finish_request,
    get_objects,
    read_all_entries,
    set_journal_time,
)


class Operator:
    def __init__(self, store, directory):
        self._store, self._directory = store, directory

    def back_up_journal(self):
        back_up_sqlite(self._directory / "journal.db", self._directory / "backup")

    async def restore_journal(self, **options):
        restore_sqlite(self._directory / "backup", self._directory / "journal.db", True, **options)
        await self._store.transact(Transaction(puts=[(keys.SESSION + b"a", b"")]))

    async def recover_journal(self):
        await self.restore_journal()
        await archive_outcomes(self._store)

    async def run_export(self, name="a", *flags):
        path, config_path = self._directory / f"{name}.jsonl", self._directory / "admin.toml"
        arguments = ["export", str(path), "--admin-config", str(config_path), *flags]
        return await asyncio.to_thread(CliRunner().invoke, command, arguments)

    async def export_usage(self, *arguments):
        result = await self.run_export(*arguments)
        assert result.exit_code == 0, result.stderr

    def sum_tokens(self, pattern="*.jsonl"):
        totals = Counter()
        for path in self._directory.glob(pattern):
            for row in map(json.loads, path.read_text().splitlines()):
                totals[row["request_id"]] += row["completion_tokens"]
        return totals


@pytest.fixture
async def operator(store, tmp_path):
    checked_store = CheckedStore(store, JournalState(metro="denver"))
    application = web.Application(middlewares=[convert_errors])
    application.add_routes(
        list_usage_routes(checked_store, get_objects(store), "denver", Runtime())
    )
    (tmp_path / "token").write_text("token" * 5)
    async with TestServer(application) as server:
        metro = f'{{name = "denver", admin_urls = ["http://127.0.0.1:{server.port}"]}}'
        (tmp_path / "admin.toml").write_text(f'token_path = "token"\nmetros = [{metro}]')
        await archive_outcomes(store)
        yield Operator(store, tmp_path)


async def write_batches(store, indexes):
    for index in indexes:
        await finish_request(create_journal(store), build_work(build_id(index)))
        await archive_outcomes(store)


@pytest.mark.parametrize("later_count", [0, 1, 20])
@pytest.mark.parametrize("is_bootstrap", [False, True])
@pytest.mark.parametrize("names", ["aaa", "abb", "abc"])
async def test_recovery_skips_and_repeats_no_record(
    store, journal, operator, names, is_bootstrap, later_count
):
    await write_batches(store, [0])
    await finish_request(journal, build_work(build_id(1)))
    operator.back_up_journal()
    await write_batches(store, [2])
    await operator.export_usage(names[0])
    await write_batches(store, [3])  # It is in no backup and no export.
    await operator.restore_journal()
    if is_bootstrap:
        deletes = [e.key for e in await read_all_entries(store) if keys.SESSION not in e.key]
        await store.transact(Transaction(deletes=deletes))
    await archive_outcomes(store)
    await write_batches(store, range(4, 4 + later_count))
    for name in names[1:]:
        await operator.export_usage(name)
    assert operator.sum_tokens() == {build_id(index): 1 for index in range(4 + later_count)}


async def test_export_continues_after_its_file_was_moved(store, operator, tmp_path):
    """K1302."""
    await write_batches(store, [0])
    await operator.export_usage("a", "--keep")
    (tmp_path / "a.jsonl").rename(tmp_path / "january.jsonl")
    await write_batches(store, [1])
    await operator.export_usage("a")
    assert operator.sum_tokens() == {build_id(0): 1, build_id(1): 1}


async def test_export_repeats_no_record_of_a_moved_file_after_a_restore(store, operator, tmp_path):
    """K20."""
    await write_batches(store, [0])
    operator.back_up_journal()
    await write_batches(store, [1])
    await operator.export_usage("a")
    (tmp_path / "old").mkdir()
    for path in tmp_path.glob("a.jsonl*"):
        path.rename(tmp_path / "old" / path.name)
    await operator.recover_journal()
    await write_batches(store, [2])
    await operator.export_usage("b")
    assert operator.sum_tokens("**/*.jsonl") == {build_id(index): 1 for index in range(3)}


@expect_failure_if("is_checkpoint_lost", "K20: only the lost store had the acknowledgement")
async def test_export_repeats_no_record_after_the_loss_of_the_object_store(
    store, operator, tmp_path, is_checkpoint_lost
):
    await write_batches(store, [0])
    await operator.export_usage("a", "--keep")
    objects = get_objects(store)
    backup = await objects.get_object("usage/denver")
    await operator.export_usage("a")
    await objects.delete_object("usage/denver")
    await objects.create_object("usage/denver", backup.data)
    await invalidate_cursors(objects, "restored")
    await write_batches(store, [1])
    if is_checkpoint_lost:
        (tmp_path / "a.jsonl.checkpoint").unlink()
    await operator.export_usage("b")
    assert operator.sum_tokens() == {build_id(0): 1, build_id(1): 1}


async def test_acknowledgement_from_before_a_restore_skips_no_later_record(
    store, operator, tmp_path
):
    """The lost log had more entries than the restored one, which reuses their numbers."""
    await write_batches(store, [0])
    await operator.export_usage("a")
    checkpoint = json.loads((path := tmp_path / "a.jsonl.checkpoint").read_text())
    checkpoint["acknowledgements"]["denver"][1] += 2
    path.write_text(json.dumps(checkpoint))
    await invalidate_cursors(get_objects(store), "restored")
    await write_batches(store, [1, 2, 3])
    await operator.export_usage("b")
    assert operator.sum_tokens() == {build_id(index): 1 for index in range(4)}


async def test_damaged_entry_is_reported_and_skipped(store, operator):
    await write_batches(store, range(3))
    objects = get_objects(store).database.objects
    path = sorted(each for each in objects if each.startswith("log/"))[-2]
    objects[path] = objects[path]._replace(data=objects[path].data[:-1])
    result = await operator.run_export()
    assert result.exit_code == 1 and "1 corrupt batches" in result.stderr
    assert list(operator.sum_tokens()) == [build_id(0), build_id(2)]


async def test_cursor_of_another_log_is_reported_once(store, operator, tmp_path):
    await operator.export_usage()
    path = tmp_path / "a.jsonl.checkpoint"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"journal_ids": {"denver": "0"}}))
    await write_batches(store, [0])
    result = await operator.run_export()
    assert result.exit_code == 1 and "another usage log" in result.stderr
    await operator.export_usage()
    assert operator.sum_tokens() == {build_id(0): 1}


async def test_migrated_journals_id_is_valid_only_with_its_own_cursors():
    """K1388."""
    archive = Archive(MemoryObjectStore(), "denver")
    await create_export_state(archive, ExportState("new", migrated_journal_id="old"))
    for cursor in (0, 10**15):
        assert (await UsageExport(archive, "").open_reader(cursor, "old")).journal_id == "new"
    with pytest.raises(CursorMismatchError, match="journal_id is old"):
        await UsageExport(archive, "").open_reader(1, "old")


async def test_exporter_that_knows_no_costs_cannot_read_a_page_with_them(store, operator, tmp_path):
    """K1390. Release 0.8.0 decodes `was_restored`."""
    work = build_work(build_id(0))
    outcome, summary = build_ending(work)
    summary = replace(summary, total=replace(summary.total, cost_nano_usd=1))
    current = await (journal := create_journal(store)).create_request(work, RECORD)
    await journal.finalize_request(current, outcome, summary)
    await archive_outcomes(store)
    (metro,) = load_deployment(tmp_path / "admin.toml")
    old_page_type = msgspec.defstruct("OldPage", [("was_restored", bool, False)])
    with pytest.raises(AdminError, match="was_restored"):
        await asyncio.to_thread(metro.call_any_router, "/usage", old_page_type)
    await operator.export_usage()


async def test_file_that_acknowledged_nothing_suppresses_no_record(store, operator):
    await write_batches(store, [0])
    operator.back_up_journal()
    await operator.export_usage("copy", "--keep")
    await operator.recover_journal()
    await operator.export_usage()
    assert operator.sum_tokens("a.jsonl") == {build_id(0): 1}


@pytest.mark.parametrize("later_name", ["a", "b"])
@pytest.mark.parametrize("second_fetch", ["never", "early", "late"])
@pytest.mark.parametrize("first_fetch", ["never", "early", "late"])
async def test_closed_stream_is_billed_once_in_whichever_history_it_is_fetched(
    store, journal, operator, first_fetch, second_fetch, later_name
):
    """An early fetch is merged into the first record, and a late one is an adjustment."""
    await finish_stream(journal, 0, COMPLETION, Receipt(1, 10))
    await archive_outcomes(store)
    operator.back_up_journal()

    async def run_history(fetch, name):
        await set_journal_time(store, 0.0, journal)
        if fetch == "early":
            await send_receipt(journal, build_id(0), FETCH_RECEIPT)
        await archive_outcomes(store)
        await set_journal_time(store, 100.0, journal)
        await archive_outcomes(store)
        await operator.export_usage("a")
        if fetch == "late":
            await send_receipt(journal, build_id(0), FETCH_RECEIPT)
        await archive_outcomes(store)
        await operator.export_usage(name)

    await run_history(first_fetch, "a")
    await operator.recover_journal()
    await run_history(second_fetch, later_name)
    is_fetched = {first_fetch, second_fetch} != {"never"}
    assert operator.sum_tokens() == {build_id(0): 100 if is_fetched else 10}


async def test_records_that_were_kept_and_acknowledged_later_are_not_repeated(store, operator):
    await write_batches(store, [0])
    operator.back_up_journal()
    await operator.export_usage("a", "--keep")
    await operator.export_usage("a")
    await operator.recover_journal()
    await operator.export_usage("b")
    assert operator.sum_tokens() == {build_id(0): 1}


async def test_backup_of_another_metro_is_neither_served_nor_exported(store, operator):
    sessions = select_prefix(keys.SESSION, 10)
    await register_generation(store, sessions, 0, "boulder")
    await write_batches(store, [0])
    operator.back_up_journal()
    await operator.restore_journal()
    with pytest.raises(ForeignJournalError):
        await register_generation(store, sessions, 0, "denver")
    assert "backup of the metro boulder" in (await operator.run_export()).stderr
    assert not operator.sum_tokens()


async def test_restore_refuses_the_backup_of_another_metro(store, operator):
    """K233."""
    await register_generation(store, select_prefix(keys.SESSION, 10), 0, "boulder")
    operator.back_up_journal()
    await store.transact(Transaction(puts=[encode_generation(1, metro="denver")]))
    with pytest.raises(ConfigError, match="pass --metro boulder"):
        await operator.restore_journal()
    await operator.restore_journal(metro="boulder")


async def test_renamed_metro_restores_its_later_backups(store, operator):
    sessions = select_prefix(keys.SESSION, 10)
    await register_generation(store, sessions, 0, "boulder")
    await store.transact(Transaction(puts=[(b"before", b"")]))
    operator.back_up_journal()
    await operator.restore_journal()
    await register_generation(store, sessions, 0, "boulder")
    await store.transact(Transaction(puts=[(b"after", b"")]))
    await CheckedStore(store, JournalState(metro="denver")).transact(Transaction())
    result = await store.transact(Transaction(reads=[keys.GENERATION, b"before", b"after"]))
    assert predates_restore(result.find_entry(b"before"), result)
    assert not predates_restore(result.find_entry(b"after"), result)
    operator.back_up_journal()
    await operator.restore_journal()
    await register_generation(store, sessions, 0, "denver")


@pytest.mark.parametrize("change", ["line ends", "older checkpoint"])
async def test_export_truncates_no_acknowledged_record(store, operator, tmp_path, change):
    path, checkpoint_path = tmp_path / "a.jsonl", tmp_path / "a.jsonl.checkpoint"
    await write_batches(store, [0])
    await operator.export_usage()
    older_checkpoint = checkpoint_path.read_bytes()
    await write_batches(store, [1])
    await operator.export_usage()
    if change == "line ends":
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    else:
        checkpoint_path.write_bytes(older_checkpoint)
    content, result = path.read_bytes(), await operator.run_export()
    assert path.read_bytes() == content
    assert isinstance(result.exception, ConfigError)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write as another user")
async def test_export_as_root_leaves_the_checkpoint_to_the_files_owner(operator, tmp_path):
    await operator.export_usage()
    os.chown(tmp_path / "a.jsonl", 65534, 65534)
    await operator.export_usage()
    assert (tmp_path / "a.jsonl.checkpoint").stat().st_uid == 65534


async def test_backlog_ages_from_its_first_entry(store, operator):
    """The first is the fence, which has no records."""
    await set_journal_time(store, 100.0)
    await write_batches(store, [0])
    export, view = await open_usage_export(store, get_objects(store))
    assert await export.measure_backlog(view.position.next_number, 130.0) == (2, 130.0)
    await operator.export_usage()
    assert await export.measure_backlog(view.position.next_number, 130.0) == (0, 0.0)
