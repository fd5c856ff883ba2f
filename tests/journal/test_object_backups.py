"""Which existing object stores a restore accepts."""

import asyncio
import contextlib
import sqlite3

import pytest

from hearthline.archive.log import Log, LogEntry
from hearthline.archive.markers import create_marker
from hearthline.config import ConfigError
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.registry.segments import get_entry_path
from hearthline.replica.object_backups import add_objects, restore_objects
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
    add_objects(tmp_path / "original", tmp_path / "backup")
    write_store(store_path := tmp_path / "existing", **differences)
    content = store_path.read_bytes()
    with (
        contextlib.closing(sqlite3.connect(tmp_path / "backup")) as backup,
        contextlib.nullcontext() if is_accepted else pytest.raises(ConfigError, match="move it"),
    ):
        assert not restore_objects(backup, store_path, tmp_path / "temporary")
    assert store_path.read_bytes() == content
