"""The files of an SQLite journal: opening them, replacing them, and the space left for them."""

import contextlib
import fcntl
import os
import shutil
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from hearthline.protocol.files import sync_directory
from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S
from hearthline.store.interface import StoreUnavailableError

ENTRY_COLUMNS = "(key BLOB PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL)"
CREATE_REVISION_INDEX = "CREATE INDEX IF NOT EXISTS revisions ON entries (key, revision)"
"""A second copy of what no checksum covers: which keys exist, and their revisions."""
BY_KEY_INDEX = "entries INDEXED BY sqlite_autoindex_entries_1"
BY_REVISION_INDEX = "entries INDEXED BY revisions"

_MAX_RESERVED_BYTES = 64 << 20
_UPDATE_PAGE_COUNT = 32
"""The reserved pages that small updates may use. A queued request needs one to free its prompt."""
_SETUP_TIMEOUT_S = 10.0
_SETUP_SCRIPT = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA secure_delete = ON;
CREATE TABLE IF NOT EXISTS entries {ENTRY_COLUMNS};
{CREATE_REVISION_INDEX};
CREATE TABLE IF NOT EXISTS counter AS SELECT 1 AS revision;
CREATE TABLE IF NOT EXISTS identity AS SELECT random() & {(1 << 63) - 1} AS cluster_id;
PRAGMA busy_timeout = {TRANSACTION_TIMEOUT_S * 1000:.0f};
"""
_MIN_FREE_MULTIPLE = 3
"""The file is allocated only with this multiple of its size free, so it stays deleted meanwhile."""


class DiskReserve:
    """A file that holds disk space for the journal's deletes, against other programs.

    The processes of one journal share the file. Any of them allocates or deletes it.
    """

    def __init__(self, path: Path, size_bytes: int) -> None:
        self._path = path
        self._size_bytes = size_bytes

    def allocate_file(self) -> int:
        """Return the bytes that the file holds. It is optional, so no error fails a write."""
        with contextlib.suppress(FileNotFoundError):
            if self._path.stat().st_size >= self._size_bytes:
                return self._size_bytes
        if self._read_free_bytes() >= _MIN_FREE_MULTIPLE * self._size_bytes:
            with contextlib.suppress(OSError), self._path.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, self._size_bytes)
                return self._size_bytes
        return 0

    def release_if_disk_full(self) -> None:
        if self._read_free_bytes() < self._size_bytes:
            self.delete_file()

    def delete_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()

    def _read_free_bytes(self) -> int:
        return shutil.disk_usage(self._path.parent).free


class SqliteFile:
    """A connection, and the inodes that it has open."""

    def __init__(self, path: Path, *, may_create: bool) -> None:
        self.path = path = path.resolve()
        self._last_max_pages = 0
        """The size at which the database stops growing, except for small updates."""
        with _lock_setup(path):
            if may_create and not path.exists():
                _remove_files(path)
                path.touch(mode=0o600)
            self.connection = sqlite3.connect(
                f"{path.as_uri()}?mode=rw",
                timeout=_SETUP_TIMEOUT_S,
                isolation_level=None,
                check_same_thread=False,
                uri=True,
            )
            try:
                self.connection.executescript(_SETUP_SCRIPT)
                self._inodes = {each: _read_inode(each) for each in _list_files(path)}
                self._reserved_bytes = min(_MAX_RESERVED_BYTES, shutil.disk_usage(path).total // 3)
                self.page_bytes = self.read_pragma("page_size")
                checkpoint_pages = min(1000, self._reserved_bytes // 4 // self.page_bytes)
                # A checkpoint can grow the database by the size of the log.
                self.reserve = DiskReserve(
                    path.with_name(f"{path.name}-reserve"), 2 * checkpoint_pages * self.page_bytes
                )
                self.connection.execute(f"PRAGMA wal_autocheckpoint = {checkpoint_pages}")
                self.connection.execute(f"PRAGMA journal_size_limit = {self._reserved_bytes // 4}")
            except (OSError, sqlite3.Error):
                self.connection.close()
                raise

    def is_replaced(self) -> bool:
        return _read_inode(self.path) not in (None, self._inodes[self.path])

    def check_inodes(self) -> None:
        """Raise `StoreUnavailableError` unless a process that starts now opens the same files."""
        for path, inode in self._inodes.items():
            if _read_inode(path) != inode:
                raise StoreUnavailableError(
                    f"{path} was removed or replaced; restore the journal, or if {self.path.name} "
                    "itself is unchanged, stop every router before starting one"
                )

    def read_pragma(self, name: str) -> int:
        return int(self.connection.execute(f"PRAGMA {name}").fetchone()[0])

    def truncate_log(self) -> None:
        """Discard the log, which holds deleted values. A nearly full disk needs its blocks."""
        if shutil.disk_usage(self.path).free > self._reserved_bytes:
            self.connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()

    def compute_max_pages(self, *, is_small_update: bool = False) -> int:
        """Return the size to which the disk lets the database grow.

        A delete writes to the log, which is reused only after a checkpoint has copied all of it
        into the database. So the disk must always have room for both.
        """
        database_bytes, log_bytes, _ = (path.stat().st_size for path in self._inodes)
        missing_bytes = self._reserved_bytes - log_bytes - self.reserve.allocate_file()
        free_bytes, page_count = shutil.disk_usage(self.path).free, self.read_pragma("page_count")
        max_pages = (database_bytes + free_bytes - max(0, missing_bytes)) // self.page_bytes
        max_pages = max(max_pages, page_count)
        if max_pages > page_count or not self._last_max_pages:
            self._last_max_pages = max_pages
        self._last_max_pages = min(self._last_max_pages, max_pages)
        if is_small_update and free_bytes > self._reserved_bytes // 8:
            return max(max_pages, self._last_max_pages + _UPDATE_PAGE_COUNT)
        return max_pages


def replace_journal(new_path: Path, path: Path) -> None:
    """Move the closed database at `new_path` to `path`, whatever is there. Routers reopen it."""
    path = path.resolve()
    owner = (path if path.exists() else path.parent).stat()
    if os.geteuid() == 0:
        os.chown(new_path, owner.st_uid, owner.st_gid)
    new_path.chmod(0o600)
    sync_directory(new_path)  # It syncs a regular file too.
    with _lock_setup(path):
        _remove_files(path)
        new_path.replace(path)
        sync_directory(path.parent)


def _list_files(path: Path) -> list[Path]:
    return [path.with_name(path.name + suffix) for suffix in ("", "-wal", "-shm")]


def _remove_files(path: Path) -> None:
    """Remove a database and its log, which SQLite would apply to the next one of this name."""
    for each in _list_files(path):
        each.unlink(missing_ok=True)
    sync_directory(path.parent)


def _read_inode(path: Path) -> tuple[int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_dev, status.st_ino


@contextlib.contextmanager
def _lock_setup(path: Path) -> Iterator[None]:
    """Hold the setup lock, because switching to WAL mode ignores the busy timeout."""
    descriptor = os.open(path.with_name(f"{path.name}-setup"), os.O_RDONLY | os.O_CREAT, 0o644)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
