"""Which object stores a backup includes, and which existing ones a restore accepts."""

import asyncio
import contextlib
import signal
import sqlite3

import pytest

from hearthline.archive.log import Log, LogEntry
from hearthline.archive.markers import create_marker
from hearthline.config import ConfigError
from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.registry.segments import get_entry_path
from hearthline.replica.object_backups import add_objects, record_store_location, restore_objects
from hearthline.replica.scratch import create_scratch_directory
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from tests.support.operations import invoke_command
from tests.support.records import build_id


def write_store(path, log_numbers=(0, 1), cluster_id=1, entries=(b"a",), marker_count=1):
    async def write_objects():
        async with contextlib.AsyncExitStack() as stack:
            objects = SqliteObjectStore(path)
            stack.push_async_callback(objects.close)
            await objects.create_object(IDENTITY_PATH, b"identity")
            await Log(objects, "west").create_entry(9, LogEntry())
            for number in log_numbers:
                await Log(objects, "east").create_entry(number, LogEntry(cluster_id))
            for number, data in enumerate(entries):
                await objects.create_object(get_entry_path(number), data)
            for index in range(marker_count):
                await create_marker(objects, build_id(index))

    asyncio.run(write_objects())


@pytest.mark.parametrize(
    ("differences", "is_accepted"),
    [
        ({}, True),
        ({"log_numbers": (0, 1, 2), "entries": (b"a", b"b"), "marker_count": 2}, True),
        ({"log_numbers": (5,)}, True),
        ({"log_numbers": (0,)}, False),
        ({"log_numbers": (0, 1, 2), "cluster_id": 2}, False),
        ({"entries": ()}, False),
        ({"entries": (b"b",)}, False),
        ({"marker_count": 0}, False),
    ],
)
def test_existing_store_must_have_the_history_of_the_backup(tmp_path, differences, is_accepted):
    write_store(tmp_path / "original")
    add_objects(tmp_path / "original", tmp_path / "backup", b"identity")
    write_store(store_path := tmp_path / "existing", **differences)
    content = store_path.read_bytes()
    with (
        contextlib.closing(sqlite3.connect(tmp_path / "backup")) as backup,
        contextlib.nullcontext() if is_accepted else pytest.raises(ConfigError, match="move it"),
    ):
        assert not restore_objects(backup, store_path)
    assert store_path.read_bytes() == content


def write_journal(path, identity=b"identity"):
    async def record_identity():
        store = await open_store(JournalConfig(sqlite_path=path), "router")
        await store.transact(Transaction(puts=[(keys.OBJECT_STORE, encode_value(identity))]))
        await store.close()

    asyncio.run(record_identity())
    return path.with_name("backup"), "--sqlite-path", path


def test_backup_finds_the_configured_store_and_a_restore_returns_it_there(tmp_path):
    """K1379."""
    arguments = write_journal(tmp_path / "journal.db")
    write_store(store_path := tmp_path / "objects.db")
    assert "--store-path" in invoke_command("journal", "backup", *arguments, exit_code=2).stderr
    assert not arguments[0].exists()
    invoke_command("journal", "backup", *arguments, "--s3")
    record_store_location(arguments[2], store_path)
    invoke_command("journal", "backup", *arguments)
    store_path.unlink()
    invoke_command("journal", "restore", *arguments, "--accept-data-loss")
    assert store_path.exists()


def test_backup_refuses_another_journals_store(tmp_path):
    """K1080."""
    arguments = write_journal(tmp_path / "journal.db", b"another")
    write_store(tmp_path / "object-store.db")
    assert (
        "not this journal's" in invoke_command("journal", "backup", *arguments, exit_code=2).stderr
    )


def test_backup_removes_the_copy_that_a_killed_command_has_left(tmp_path):
    """K1543."""
    arguments = write_journal(tmp_path / "journal.db")
    (abandoned := tmp_path / ".backup-12345678").mkdir()
    (abandoned / "backup").touch()
    with create_scratch_directory(tmp_path, ".backup-") as running:
        (running / "backup").touch()
        invoke_command("journal", "backup", *arguments, "--s3")
        assert list(tmp_path.glob(".backup-*")) == [running]


def test_restore_holds_the_objects_once(tmp_path, monkeypatch):
    """K1550."""
    arguments = write_journal(tmp_path / "journal.db")
    write_store(store_path := tmp_path / "object-store.db", entries=[bytes(2**20)] * 8)
    invoke_command("journal", "backup", *arguments)
    store_path.unlink()
    sizes = []

    async def measure_disk(*_):
        sizes.extend(each.stat().st_size for each in tmp_path.glob(".restore-*/*"))

    monkeypatch.setattr("hearthline.replica.object_backups.invalidate_cursors", measure_disk)
    invoke_command("journal", "restore", *arguments, "--accept-data-loss")
    assert 8 * 2**20 < sum(sizes) < 9 * 2**20


def test_backup_keeps_ignoring_sighup(tmp_path, monkeypatch):
    """K1807."""
    arguments, handlers = write_journal(tmp_path / "journal.db"), []

    def record_handler(_, output_path, *__):
        handlers.append(signal.getsignal(signal.SIGHUP))
        output_path.touch()

    monkeypatch.setattr("hearthline.replica.backups.back_up_sqlite", record_handler)
    previous = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        invoke_command("journal", "backup", *arguments, "--s3")
    finally:
        signal.signal(signal.SIGHUP, previous)
    assert handlers == [signal.SIG_IGN]


def test_journal_that_an_older_release_has_restored_can_be_backed_up(tmp_path):
    """K2233."""
    arguments = write_journal(path := tmp_path / "journal.db")
    with contextlib.closing(sqlite3.connect(path)) as journal:
        journal.execute("CREATE TABLE store_location AS SELECT '' AS path")
    invoke_command("journal", "backup", *arguments, "--s3")
