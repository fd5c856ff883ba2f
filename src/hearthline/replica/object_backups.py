"""The embedded object store, as the table `objects` in the backup of an SQLite journal."""

import asyncio
import contextlib
import secrets
import sqlite3
from pathlib import Path

from hearthline.archive.usage import invalidate_cursors
from hearthline.config import ConfigError
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.protocol.files import sync_directory


def add_objects(store_path: Path, backup_path: Path) -> None:
    """Call it after copying the journal, which must never be ahead of its object store."""
    try:
        with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
            backup.execute("ATTACH ? AS store", [str(store_path)])
            backup.execute("CREATE TABLE main.objects AS SELECT * FROM store.objects")
    except sqlite3.Error as error:
        raise ConfigError(f"cannot copy the object store {store_path}: {error}") from error


def extract_objects(backup: sqlite3.Connection, store_path: Path, temporary_path: Path) -> bool:
    """Remove the objects from `backup`. Return whether `store_path` was absent and now has them.

    An existing store is kept, because it has the deletes and revocations since the backup.
    """
    if not backup.execute("SELECT 1 FROM sqlite_schema WHERE name = 'objects'").fetchall():
        return False
    if is_lost := not store_path.exists():
        _write_store(backup, temporary_path)
        for suffix in ("-wal", "-shm"):
            store_path.with_name(store_path.name + suffix).unlink(missing_ok=True)
        sync_directory(temporary_path)  # It syncs a regular file too.
        store_path.hardlink_to(temporary_path)
        sync_directory(store_path.parent)
    else:
        _check_identity(backup, store_path)
    backup.executescript("DROP TABLE objects; VACUUM")
    return is_lost


def _write_store(backup: sqlite3.Connection, path: Path) -> None:
    async def copy_objects() -> None:
        async with contextlib.AsyncExitStack() as stack:
            objects = SqliteObjectStore(path)
            stack.push_async_callback(objects.close)
            backup.execute("ATTACH ? AS store", [str(path)])
            backup.executescript(
                "INSERT INTO store.objects SELECT * FROM main.objects; DETACH store"
            )
            await invalidate_cursors(objects, secrets.token_hex(8))

    asyncio.run(copy_objects())


def _check_identity(backup: sqlite3.Connection, store_path: Path) -> None:
    query = "SELECT data FROM objects WHERE path = ?"
    expected_rows = backup.execute(query, [IDENTITY_PATH]).fetchall()
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(store_path)) as store,
    ):
        if expected_rows in ([], store.execute(query, [IDENTITY_PATH]).fetchall()):
            return
    raise ConfigError(
        f"{store_path} is damaged, or is not the backup's object store; "
        "stop the routers and move it away to restore the backup's"
    )
