"""The embedded object store, as the table `objects` in a journal's backup."""

import asyncio
import contextlib
import os
import secrets
import sqlite3
import time
from pathlib import Path

from hearthline.archive.usage import invalidate_cursors
from hearthline.config import ConfigError
from hearthline.objects.config import DEFAULT_SQLITE_NAME
from hearthline.objects.identity import IDENTITY_PATH
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.protocol.files import sync_directory, update_private_file
from hearthline.replica.scratch import create_scratch_directory

_ARCHIVE_DELAY_S = 6.0
"""Three passes of the archiver, within which it normally logs an outcome and its delivery."""
_CONFLICT_QUERY = """
SELECT path FROM main.objects AS saved
WHERE (path = ? OR path GLOB 'erased/*' OR path GLOB 'registry/entries/*' OR path GLOB 'log/*')
AND NOT coalesce(
    (SELECT data = saved.data FROM store.objects WHERE path = saved.path),
    path GLOB 'log/*' AND EXISTS (
        SELECT 1 FROM store.objects
        WHERE path > saved.path AND path < rtrim(saved.path, '0123456789') || ':'
    )
)
LIMIT 1
"""
"""Finds an immutable object of the backup that differs in the store, or is absent there.

An absent log entry has expired if its log has a later one. ':' sorts directly after the digits.
"""


def record_store_location(sqlite_path: Path, store_path: Path | None) -> None:
    """Note beside an SQLite journal where its embedded store is. None stands for S3."""
    location, directory = "", sqlite_path.resolve().parent
    if store_path:
        path = store_path.resolve()
        location = str(path.relative_to(directory) if path.is_relative_to(directory) else path)
    update_private_file(_get_location_path(sqlite_path), os.fsencode(location))


def read_store_location(sqlite_path: Path) -> str:
    """Return the store's path, which may be relative to the journal's directory, or "" for S3."""
    path = _get_location_path(sqlite_path)
    return os.fsdecode(path.read_bytes()) if path.exists() else DEFAULT_SQLITE_NAME


def _get_location_path(sqlite_path: Path) -> Path:
    return (path := sqlite_path.resolve()).with_name(f"{path.name}-store")


def add_objects(store_path: Path, backup_path: Path, identity: bytes | None) -> None:
    """Call it after copying the journal, which must never be ahead of its object store.

    `identity` is the one that the journal has recorded for its store, if any. A store in use is
    copied after a delay, because a restore would bill the journal's unarchived outcomes again.
    """
    if (path := store_path.resolve()).with_name(f"{path.name}-wal").exists():
        time.sleep(_ARCHIVE_DELAY_S)
    try:
        with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
            backup.execute("ATTACH ? AS store", [str(store_path)])
            backup.execute("CREATE TABLE main.objects AS SELECT * FROM store.objects")
            query = "SELECT data FROM main.objects WHERE path = ?"
            (stored,) = backup.execute(query, [IDENTITY_PATH]).fetchone() or (b"",)
    except sqlite3.Error as error:
        raise ConfigError(f"cannot copy the object store {store_path}: {error}") from error
    if identity and stored.strip() != identity.strip():
        raise ConfigError(f"{store_path} is not this journal's object store; see `[object_store]`")


def has_table(database: sqlite3.Connection, name: str) -> bool:
    return bool(database.execute("SELECT 1 FROM sqlite_schema WHERE name = ?", [name]).fetchall())


def restore_objects(backup: sqlite3.Connection, store_path: Path) -> bool:
    """Create `store_path` from the objects of `backup` if it is absent. Return whether it was.

    An existing store is kept, because it has the deletes and revocations since the backup.
    """
    if store_path.exists():
        _check_history(backup, store_path)
        return False
    with create_scratch_directory(store_path.parent, ".restore-") as directory:
        _write_store(backup, temporary_path := Path(directory, "objects"))
        if os.geteuid() == 0:  # The routers run as the directory's owner.
            directory_status = store_path.parent.stat()
            os.chown(temporary_path, directory_status.st_uid, directory_status.st_gid)
        for suffix in ("-wal", "-shm"):
            store_path.with_name(store_path.name + suffix).unlink(missing_ok=True)
        sync_directory(temporary_path)  # It syncs a regular file too.
        store_path.hardlink_to(temporary_path)
    sync_directory(store_path.parent)
    return True


def _write_store(backup: sqlite3.Connection, path: Path) -> None:
    async def copy_objects() -> None:
        await SqliteObjectStore(path).close()
        backup.execute("ATTACH ? AS store", [str(path)])
        backup.executescript(
            "PRAGMA store.journal_mode = OFF; "  # A write-ahead log would hold a second copy.
            "INSERT INTO store.objects SELECT * FROM main.objects; DETACH store"
        )
        async with contextlib.AsyncExitStack() as stack:
            objects = SqliteObjectStore(path)
            stack.push_async_callback(objects.close)
            await invalidate_cursors(objects, secrets.token_hex(8))

    asyncio.run(copy_objects())


def _check_history(backup: sqlite3.Connection, store_path: Path) -> None:
    """Raise `ConfigError` unless the store continues the backup's.

    One from an older backup has the same identity, but may lack deletes and revocations.
    """
    with contextlib.suppress(sqlite3.Error):
        backup.execute("ATTACH ? AS store", [str(store_path)])
        conflicts = backup.execute(_CONFLICT_QUERY, [IDENTITY_PATH]).fetchall()
        backup.execute("DETACH store")
        if not conflicts:
            return
    raise ConfigError(
        f"{store_path} is damaged, is not the backup's object store, or lacks part of the backup's "
        "history; to replace it with the backup's, stop the routers and move it away"
    )
