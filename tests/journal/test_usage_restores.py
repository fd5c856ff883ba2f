"""The export's totals and reports across real restores of an SQLite journal."""

import asyncio
import json
import os
from collections import Counter

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from click.testing import CliRunner

from hearthline.cli.usage import command
from hearthline.config import ConfigError
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.generation import (
    ForeignJournalError,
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
from tests.support.receipts import COMPLETION, FETCH_RECEIPT, send_receipt
from tests.support.receipts import finish_request as finish_stream
from tests.support.records import (
    batch_usage,
    build_id,
    build_work,
    create_journal,
    finish_request,
    set_journal_time,
)


class Operator:
    def __init__(self, store, directory):
        self._store, self._directory = store, directory

    def back_up_journal(self):
        back_up_sqlite(self._directory / "journal.db", self._directory / "backup")

    async def restore_journal(self):
        restore_sqlite(self._directory / "backup", self._directory / "journal.db", True)
        await self._store.transact(Transaction(puts=[(keys.SESSION + b"a", b"")]))

    async def run_export(self, name="a", *flags):
        path, config_path = self._directory / f"{name}.jsonl", self._directory / "admin.toml"
        arguments = ["export", str(path), "--admin-config", str(config_path), *flags]
        return await asyncio.to_thread(CliRunner().invoke, command, arguments)

    async def export_usage(self, *arguments):
        """Return the exit code."""
        result = await self.run_export(*arguments)
        assert result.exit_code == 0 or "restored or replaced" in result.stderr, result
        return result.exit_code

    def sum_tokens(self, pattern="*.jsonl"):
        totals = Counter()
        for path in self._directory.glob(pattern):
            for row in map(json.loads, path.read_text().splitlines()):
                totals[row["request_id"]] += row["completion_tokens"]
        return totals


@pytest.fixture
async def operator(store, tmp_path):
    application = web.Application(middlewares=[convert_errors])
    application.add_routes(list_usage_routes(store, "denver", Runtime()))
    (tmp_path / "token").write_text("token" * 5)
    async with TestServer(application) as server:
        metro = f'{{name = "denver", admin_urls = ["http://127.0.0.1:{server.port}"]}}'
        (tmp_path / "admin.toml").write_text(f'token_path = "token"\nmetros = [{metro}]')
        yield Operator(store, tmp_path)


async def write_batches(store, indexes):
    for index in indexes:
        await finish_request(create_journal(store), build_work(build_id(index)))
        await batch_usage(store)


@pytest.mark.parametrize("later_count", [0, 1, 5])
@pytest.mark.parametrize("names", ["aaaa", "abbb", "abcd"])
async def test_restore_is_reported_once_and_each_record_is_exported_once(
    store, operator, names, later_count
):
    await write_batches(store, [0])
    operator.back_up_journal()
    await write_batches(store, [1, 2])
    exit_codes = [await operator.export_usage(names[0])]
    await operator.restore_journal()
    await write_batches(store, range(3, 3 + later_count))
    for index, name in enumerate(names[1:], 3 + later_count):
        await write_batches(store, [index] if index > 3 else [])
        exit_codes.append(await operator.export_usage(name))
    indexes = [index for index in range(6 + later_count) if later_count or index != 3]
    assert operator.sum_tokens() == {build_id(index): 1 for index in indexes}
    assert exit_codes == [0, 1, 0, 0]


async def test_restore_that_rebuilds_an_identical_batch_is_reported(store, journal, operator):
    await finish_request(journal, build_work(build_id(0)))
    operator.back_up_journal()
    await batch_usage(store)
    assert await operator.export_usage() == 0
    await operator.restore_journal()
    await batch_usage(store)
    assert [await operator.export_usage() for _ in range(2)] == [1, 0]
    assert operator.sum_tokens() == {build_id(0): 1}


async def test_file_that_acknowledged_nothing_suppresses_no_record(store, operator):
    await write_batches(store, [0])
    operator.back_up_journal()
    await operator.export_usage("copy", "--keep")
    await operator.restore_journal()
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
    await batch_usage(store)
    operator.back_up_journal()

    async def run_history(fetch, name):
        await set_journal_time(store, 0.0, journal)
        if fetch == "early":
            await send_receipt(journal, build_id(0), FETCH_RECEIPT)
        await set_journal_time(store, 100.0, journal)
        await batch_usage(store)
        await operator.export_usage("a")
        if fetch == "late":
            await send_receipt(journal, build_id(0), FETCH_RECEIPT)
        await batch_usage(store)
        await operator.export_usage(name)

    await run_history(first_fetch, "a")
    await operator.restore_journal()
    await run_history(second_fetch, later_name)
    is_fetched = {first_fetch, second_fetch} != {"never"}
    assert operator.sum_tokens() == {build_id(0): 100 if is_fetched else 10}


async def test_records_that_were_kept_and_acknowledged_later_are_not_repeated(store, operator):
    await write_batches(store, [0])
    operator.back_up_journal()
    await operator.export_usage("a", "--keep")
    await operator.export_usage("a")
    await operator.restore_journal()
    await operator.export_usage("b")
    assert operator.sum_tokens() == {build_id(0): 1}


async def test_export_continues_after_a_bootstrap_and_then_a_restore(store, operator, tmp_path):
    back_up_sqlite(tmp_path / "journal.db", tmp_path / "empty")
    await write_batches(store, [0, 1])
    await operator.export_usage()
    operator.back_up_journal()
    restore_sqlite(tmp_path / "empty", tmp_path / "journal.db", True)
    assert await operator.export_usage() == 1
    await operator.restore_journal()
    await write_batches(store, [2])
    assert [await operator.export_usage() for _ in range(2)] == [1, 0]
    assert operator.sum_tokens() == {build_id(index): 1 for index in range(3)}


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
