"""The embedded object store: one SQLite file, shared by the processes of one machine."""

import asyncio
import contextlib
import errno
import re
import secrets
import shutil
import sqlite3
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from hearthline.config import ConfigError
from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    ObjectInfo,
    ObjectStore,
    ObjectStoreUnavailableError,
    StoredObject,
)
from hearthline.objects.limits import CALL_TIMEOUT_S, MAX_PENDING_CALLS, CallLimiter
from hearthline.protocol.files import sync_directory

_READER_COUNT = 2
_CHECKPOINT_TIMEOUT_MS = 200
_MAX_RESERVED_BYTES = 16 << 20
"""The disk space kept free for the log of deletes and of writes to free pages."""
_MAX_LOG_OVERHEAD_BYTES = 64 << 10
"""The pages of the tree, the free list and the pointer map that a write adds to the log."""
_MAX_SMALL_BYTES = 4 << 10
"""Such an object may use half of that space, because a delete needs a marker and an index."""
_TENANT_DATA_PATH = re.compile(r"batches/[^/]+/data/|conversations/")
_MAX_JOURNAL_BYTES = 1 << 30
"""The disk space that tenants' files and conversations leave to a journal and to its archive."""
_MAX_FREE_BYTES = 8 << 20
"""Free pages beyond this return to the disk, unless release 0.9.0 has created the file."""
_TRUNCATION_INTERVAL_S = 1.0
_PAGE_QUERY = "SELECT * FROM pragma_page_size, pragma_page_count, pragma_freelist_count"
_CREATION_SCRIPT = """
PRAGMA auto_vacuum = INCREMENTAL;
PRAGMA journal_mode = WAL;
CREATE TABLE objects (
    path TEXT PRIMARY KEY, version TEXT NOT NULL, modified_at REAL NOT NULL, data BLOB NOT NULL
);
"""

_T = TypeVar("_T")


class SqliteObjectStore(ObjectStore):
    """An `ObjectStore` in one SQLite file.

    Reads have their own threads, so that they never wait for another process's write lock.
    """

    has_serial_writes = True

    def __init__(self, path: Path) -> None:
        try:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not path.exists():
                _create_file(path)
        except (OSError, sqlite3.Error) as error:
            raise ConfigError(f"cannot create the object store {path}: {error}") from error
        self._path = path
        self._limiter = CallLimiter(MAX_PENDING_CALLS)
        self._writer = ThreadPoolExecutor(1, "object-writer")
        self._readers = ThreadPoolExecutor(_READER_COUNT, "object-reader")
        self._connections: dict[int, sqlite3.Connection] = {}
        """Each thread's connection, by thread ID."""
        self._has_erased_data = False
        """Whether a reader, such as a backup, has kept erased data in the files."""
        self._truncation: asyncio.Task[None] | None = None

    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        def write_row(connection: sqlite3.Connection) -> bool:
            row = secrets.token_hex(16), time.time(), data, path
            query = "SELECT length(data) FROM objects WHERE path = ?"
            (old_bytes,) = connection.execute(query, (path,)).fetchone() or (0,)
            if version is not None:
                if len(data) > old_bytes:
                    self._require_space(connection, path, len(data))
                statement = "UPDATE objects SET version = ?, modified_at = ?, data = ?"
                condition = " WHERE path = ? AND version = ?"
                return self._erase_data(connection, statement + condition, (*row, version))
            self._require_space(connection, path, len(data))
            statement = "INSERT OR IGNORE INTO objects (version, modified_at, data, path)"
            return bool(connection.execute(statement + " VALUES (?, ?, ?, ?)", row).rowcount)

        return await self._run_call(self._writer, path, write_row, len(data))

    async def get_object(self, path: str) -> StoredObject | None:
        query = "SELECT data, version FROM objects WHERE path = ?"
        rows = await self._run_call(
            self._readers, path, lambda connection: connection.execute(query, (path,)).fetchall()
        )
        return StoredObject(*rows[0]) if rows else None

    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        def read_range(connection: sqlite3.Connection) -> bytes | None:
            query = "SELECT rowid FROM objects WHERE path = ?"
            connection.execute("BEGIN")
            with connection:
                if not (rows := connection.execute(query, (path,)).fetchall()):
                    return None
                with connection.blobopen("objects", "data", rows[0][0], readonly=True) as blob:
                    blob.seek(min(start, len(blob)))
                    return blob.read(end - start)

        return await self._run_call(self._readers, path, read_range, end - start)

    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        query = (
            "SELECT path, length(data), modified_at FROM objects"
            " WHERE path > ? AND path < ? ORDER BY path LIMIT ?"
        )
        values = max(directory + "/", after), directory + chr(ord("/") + 1), limit
        rows = await self._run_call(
            self._readers, directory, lambda each: each.execute(query, values).fetchall()
        )
        return [ObjectInfo(*row) for row in rows]

    async def delete_object(self, path: str) -> None:
        statement = "DELETE FROM objects WHERE path = ?"
        await self._run_call(
            self._writer, path, lambda connection: self._erase_data(connection, statement, (path,))
        )

    async def close(self) -> None:
        if self._truncation:
            self._truncation.cancel()
        for executor in (self._writer, self._readers):
            await asyncio.to_thread(executor.shutdown, cancel_futures=True)
        for connection in self._connections.values():
            connection.close()

    def _erase_data(
        self, connection: sqlite3.Connection, statement: str, values: tuple[object, ...]
    ) -> bool:
        """Run `statement`, and remove the replaced data from the file and its log.

        Zeroing takes the data's size in the log, so a full disk only frees its pages.
        """
        try:
            row_count = connection.execute(statement, values).rowcount
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
                raise
            _truncate_log(connection)
            connection.execute("PRAGMA secure_delete = FAST")
            try:
                row_count = connection.execute(statement, values).rowcount
            finally:
                connection.execute("PRAGMA secure_delete = ON")
        if row_count:
            _release_free_pages(connection)
        if row_count and not self._has_erased_data:  # Otherwise each would wait for the reader.
            self._truncate_erased_data(connection)
        return bool(row_count)

    def _truncate_erased_data(self, connection: sqlite3.Connection) -> None:
        timeout_ms = 0 if self._has_erased_data else _CHECKPOINT_TIMEOUT_MS
        self._has_erased_data = True
        self._has_erased_data = not _truncate_log(connection, timeout_ms)

    async def _repeat_truncation(self) -> None:
        while self._has_erased_data:
            await asyncio.sleep(_TRUNCATION_INTERVAL_S)
            with contextlib.suppress(ObjectStoreUnavailableError):
                await self._run_call(self._writer, "the log", self._truncate_erased_data)

    async def _run_call(
        self,
        executor: ThreadPoolExecutor,
        path: str,
        call: Callable[[sqlite3.Connection], _T],
        size_bytes: int = 0,
    ) -> _T:
        try:
            async with self._limiter.limit_call(path, size_bytes):
                return await asyncio.wrap_future(executor.submit(lambda: call(self._connect())))
        except (sqlite3.Error, OSError) as error:
            raise ObjectStoreUnavailableError(f"{self._path}: {error}") from error
        finally:
            if self._has_erased_data and (not self._truncation or self._truncation.done()):
                self._truncation = asyncio.create_task(self._repeat_truncation())

    def _require_space(self, connection: sqlite3.Connection, path: str, size_bytes: int) -> None:
        """Raise `OSError` unless the disk has space for `size_bytes` and a checkpoint.

        Without a checkpoint the log is never reused, and even deletes fail permanently.
        """
        log_bytes = size_bytes + size_bytes // 50 + _MAX_LOG_OVERHEAD_BYTES
        if not self._has_space(connection, path, log_bytes):
            _truncate_log(connection)
            if not self._has_space(connection, path, size_bytes):
                raise OSError(errno.ENOSPC, f"the disk has no room for {size_bytes} more bytes")

    def _has_space(self, connection: sqlite3.Connection, path: str, size_bytes: int) -> bool:
        page_bytes, page_count, free_count = connection.execute(_PAGE_QUERY).fetchone()
        usage, needed_bytes = shutil.disk_usage(self._path), size_bytes
        needed_bytes += max(0, page_count * page_bytes - self._path.stat().st_size)
        if (growth_bytes := size_bytes - free_count * page_bytes) > 0:
            reserved_bytes = min(_MAX_RESERVED_BYTES, usage.total // 24)
            is_small = size_bytes <= _MAX_SMALL_BYTES
            if _TENANT_DATA_PATH.match(path) and not is_small:
                reserved_bytes = min(_MAX_JOURNAL_BYTES, usage.total * 2 // 5)
            needed_bytes += growth_bytes + (reserved_bytes // 2 if is_small else reserved_bytes)
        return bool(needed_bytes <= usage.free)

    def _connect(self) -> sqlite3.Connection:
        """Return the calling thread's connection."""
        if connection := self._connections.get(threading.get_ident()):
            return connection
        connection = sqlite3.connect(
            self._path, CALL_TIMEOUT_S, isolation_level=None, check_same_thread=False
        )
        connection.executescript("PRAGMA synchronous = FULL; PRAGMA secure_delete = ON")
        self._connections[threading.get_ident()] = connection
        return connection


def _create_file(path: Path) -> None:
    """Publish a complete file, because SQLite fails concurrent switches of one file to WAL."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.") as file:
        with contextlib.closing(sqlite3.connect(file.name)) as connection:
            connection.executescript(_CREATION_SCRIPT)
        with contextlib.suppress(FileExistsError):
            path.hardlink_to(file.name)
    sync_directory(path.parent)


def _release_free_pages(connection: sqlite3.Connection) -> None:
    """Shrink the file by one step. Moving its pages takes their size in the log."""
    page_bytes, _, free_count = connection.execute(_PAGE_QUERY).fetchone()
    if free_count * page_bytes > _MAX_FREE_BYTES:
        with contextlib.suppress(sqlite3.OperationalError):  # The pages stay free for reuse.
            connection.executescript(
                f"PRAGMA incremental_vacuum({_MAX_FREE_BYTES // 2 // page_bytes})"
            )


def _truncate_log(connection: sqlite3.Connection, timeout_ms: int = _CHECKPOINT_TIMEOUT_MS) -> bool:
    """Return False if a reader still uses the log."""
    connection.execute(f"PRAGMA busy_timeout = {timeout_ms}")
    try:
        return not connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]
    finally:
        connection.execute(f"PRAGMA busy_timeout = {round(1000 * CALL_TIMEOUT_S)}")
