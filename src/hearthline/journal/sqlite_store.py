"""The embedded store: one SQLite file, shared by the router processes of one machine.

Every call into SQLite runs on one worker thread. A process that is paused inside a commit holds
the file's write lock, and the others cannot write until it resumes or dies.
"""

import asyncio
import fcntl
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Self, TypeVar

from hearthline.config import ConfigError
from hearthline.journal.commit_queue import TRANSACTION_TIMEOUT_S
from hearthline.journal.commit_scheduler import CommitScheduler
from hearthline.journal.store import (
    ABSENT,
    PRESENT,
    Entry,
    KeyRange,
    Result,
    StoreFullError,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
)

_T = TypeVar("_T")
_STALL_TIMEOUT_S = 0.1
_SETUP_TIMEOUT_S = 10.0
_SETUP_SCRIPT = f"""
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA journal_size_limit = {16 << 20};
CREATE TABLE IF NOT EXISTS entries (
    key BLOB PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS counter AS SELECT 1 AS revision;
CREATE TABLE IF NOT EXISTS identity AS SELECT random() & {(1 << 63) - 1} AS cluster_id;
PRAGMA busy_timeout = {TRANSACTION_TIMEOUT_S * 1000:.0f};
"""


class SqliteStore:
    def __init__(self, connection: sqlite3.Connection, quota_bytes: int) -> None:
        self._connection = connection
        self._quota_bytes = quota_bytes
        self._cluster_id = 0
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._scheduler = CommitScheduler(
            lambda batch: self._run_in_thread(lambda: self._commit_batch(batch)),
            lambda: _STALL_TIMEOUT_S,
        )

    @classmethod
    async def open(cls, path: Path, quota_bytes: int) -> Self:
        """Open `path`, or create it readable by its owner only."""
        try:
            return cls(await asyncio.to_thread(_connect, path), quota_bytes)
        except (OSError, sqlite3.Error) as error:
            raise ConfigError(f"journal.sqlite_path {path}: {error}") from error

    def transact(self, transaction: Transaction) -> asyncio.Future[Result]:
        return self._scheduler.submit(transaction)

    async def get_status(self) -> StoreStatus:
        return StoreStatus(await self._run_in_thread(self._read_used_bytes), self._quota_bytes)

    async def reclaim_space(self) -> None:
        """Do nothing: SQLite keeps no history, and reuses the pages of deleted rows at once."""

    async def close(self) -> None:
        await self._scheduler.close()
        await asyncio.to_thread(self._executor.shutdown)
        await asyncio.to_thread(self._connection.close)

    async def _run_in_thread(self, function: Callable[[], _T]) -> _T:
        try:
            async with asyncio.timeout(TRANSACTION_TIMEOUT_S):
                return await asyncio.get_running_loop().run_in_executor(self._executor, function)
        except TimeoutError:
            raise StoreUnavailableError(f"SQLite took over {TRANSACTION_TIMEOUT_S} s") from None
        except sqlite3.OperationalError as error:
            is_full = error.sqlite_errorcode == sqlite3.SQLITE_FULL
            error_type = StoreFullError if is_full else StoreUnavailableError
            raise error_type(f"SQLite: {error}") from error

    def _commit_batch(self, batch: list[Transaction]) -> list[Result | Exception]:
        has_writes = any(transaction.puts or transaction.deletes for transaction in batch)
        with self._connection as connection:
            connection.execute("BEGIN IMMEDIATE" if has_writes else "BEGIN")
            query = "SELECT revision, cluster_id FROM counter, identity"
            revision, self._cluster_id = connection.execute(query).fetchone()
            if has_writes:
                revision += 1
                connection.execute("UPDATE counter SET revision = ?", (revision,))
            is_full = has_writes and self._read_used_bytes() >= self._quota_bytes
            return [
                StoreFullError(f"the quota of {self._quota_bytes} bytes is used up")
                if is_full and transaction.needs_quota
                else self._apply_transaction(transaction, revision)
                for transaction in batch
            ]

    def _apply_transaction(self, transaction: Transaction, revision: int) -> Result:
        if not all(self._check_condition(*condition) for condition in transaction.conditions):
            entries = self._read_entries(transaction.conflict_reads)
            return Result(False, revision, entries, self._cluster_id)
        for key, value in transaction.puts:
            self._connection.execute(
                "REPLACE INTO entries VALUES (?, ?, ?)", (key, revision, value)
            )
        for key in transaction.deletes:
            self._connection.execute("DELETE FROM entries WHERE key = ?", (key,))
        return Result(True, revision, self._read_entries(transaction.reads), self._cluster_id)

    def _check_condition(self, key: bytes, expected_revision: int) -> bool:
        query = "SELECT revision FROM entries WHERE key = ?"
        row = self._connection.execute(query, (key,)).fetchone()
        return expected_revision in ((row[0], PRESENT) if row else (ABSENT,))

    def _read_entries(self, reads: Sequence[bytes | KeyRange]) -> list[Entry]:
        query = (
            "SELECT key, value, revision FROM entries"
            " WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        )
        entries: list[Entry] = []
        for read in reads:
            key_range = read if isinstance(read, KeyRange) else KeyRange(read, read + b"\0", 1)
            parameters = (key_range.start, key_range.end, key_range.limit)
            entries += (Entry(*row) for row in self._connection.execute(query, parameters))
        return entries

    def _read_used_bytes(self) -> int:
        page_count, free_count, page_size = (
            int(self._connection.execute(f"PRAGMA {name}").fetchone()[0])
            for name in ("page_count", "freelist_count", "page_size")
        )
        return (page_count - free_count) * page_size


def _connect(path: Path) -> sqlite3.Connection:
    # Switching to WAL mode ignores the busy timeout, so processes take turns to set up.
    with path.with_name(f"{path.name}-setup").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():
            path.touch(mode=0o600)
        connection = sqlite3.connect(
            path, timeout=_SETUP_TIMEOUT_S, isolation_level=None, check_same_thread=False
        )
        connection.executescript(_SETUP_SCRIPT)
        return connection
