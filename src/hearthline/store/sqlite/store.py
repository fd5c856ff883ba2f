"""The embedded store: one SQLite file, shared by the router processes of one machine.

Every call into SQLite runs on one worker thread. A process that is paused inside a commit holds
the file's write lock, and the others cannot write until it resumes or dies.
"""

import asyncio
import contextlib
import logging
import math
import sqlite3
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self, TypeVar

from msgspec.structs import astuple, replace

from hearthline.config import ConfigError
from hearthline.store.checksums import add_checksum, verify_result
from hearthline.store.commit_scheduler import CommitScheduler
from hearthline.store.interface import (
    Entry,
    KeyRange,
    Result,
    StoreFullError,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
    check_condition,
)
from hearthline.store.sqlite.file import BY_KEY_INDEX, BY_REVISION_INDEX, SqliteFile
from hearthline.store.sqlite.repair import IndexMismatchError, is_damage, rebuild_entries

LOG_TRUNCATION_INTERVAL_S = 30.0

_T = TypeVar("_T")
_STALL_TIMEOUT_S = 0.1
_MIN_REBUILD_INTERVAL_S = 30.0
_DELETE_PAGE_COUNT = 16
_RANGE_CLAUSE = "WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
_ENTRY_QUERY = f"SELECT key, revision, rowid, value FROM {BY_KEY_INDEX} {_RANGE_CLAUSE}"
_REVISION_QUERY = f"SELECT key, revision, rowid FROM {BY_KEY_INDEX} {_RANGE_CLAUSE}"
_CONFIRMATION_QUERY = f"SELECT key, revision, rowid FROM {BY_REVISION_INDEX} {_RANGE_CLAUSE}"

_logger = logging.getLogger(__name__)


class SqliteStore:
    """A `Store` that commits batches of transactions to an SQLite file, in a thread."""

    def __init__(self, file: SqliteFile, quota_bytes: int) -> None:
        self._file = file
        self._rebuilt_at = self._truncated_at = -math.inf
        self._quota_bytes = quota_bytes
        self._cluster_id = 0
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._scheduler = CommitScheduler(self._send_batch, lambda: _STALL_TIMEOUT_S)

    @classmethod
    async def open(cls, path: Path, quota_bytes: int) -> Self:
        """Open `path`, or create it readable by its owner only."""
        try:
            return cls(await asyncio.to_thread(SqliteFile, path, may_create=True), quota_bytes)
        except (OSError, sqlite3.Error) as error:
            raise ConfigError(f"journal.sqlite_path {path}: {error}") from error

    def transact(self, transaction: Transaction) -> asyncio.Future[Result]:
        return self._scheduler.submit(transaction)

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        self._scheduler.call_before_batch(callback, max_delay_s)

    async def get_status(self) -> StoreStatus:
        return await self._run_in_thread(self._read_status)

    async def reclaim_space(self) -> None:
        """Truncate the log if that is due.

        SQLite zeroes and reuses the pages of deleted rows at once.
        """
        if time.monotonic() - self._truncated_at >= LOG_TRUNCATION_INTERVAL_S:
            await self._run_in_thread(lambda: self._file.truncate_log())
            self._truncated_at = time.monotonic()

    async def close(self) -> None:
        await self._scheduler.close()
        await asyncio.to_thread(self._executor.shutdown)
        await asyncio.to_thread(self._file.reserve.delete_file)
        await asyncio.to_thread(self._file.connection.close)

    async def _send_batch(self, batch: list[Transaction]) -> list[Result | Exception]:
        """Commit `batch` with checksums, and verify what it reads.

        There is no other copy, so a damaged value is returned as an undecodable one.
        """
        stored = [
            replace(each, puts=[(key, add_checksum(key, value)) for key, value in each.puts])
            for each in batch
        ]
        results = await self._run_in_thread(
            lambda: self._commit_or_split(stored), is_urgent=batch[0].is_urgent
        )
        return [verify_result(each)[0] if isinstance(each, Result) else each for each in results]

    async def _run_in_thread(self, function: Callable[[], _T], *, is_urgent: bool = False) -> _T:
        """Call `function` again while another process holds the write lock, until the timeout."""
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        while (timeout_s := self._scheduler.get_timeout_s(is_urgent=is_urgent)) > (
            waited_s := loop.time() - started_at
        ):
            try:
                async with asyncio.timeout(timeout_s - waited_s):
                    return await loop.run_in_executor(
                        self._executor, self._run_on_journal, function
                    )
            except TimeoutError:
                break
            except (OSError, sqlite3.Error) as error:
                if getattr(error, "sqlite_errorcode", None) != sqlite3.SQLITE_BUSY:
                    raise _convert_error(error) from error
        raise StoreUnavailableError(f"SQLite took over {timeout_s:.3g} s")

    def _run_on_journal(self, function: Callable[[], _T]) -> _T:
        """Return only a result from the files that are still the journal afterwards."""
        if self._file.is_replaced():
            replaced, self._file = self._file, SqliteFile(self._file.path, may_create=False)
            replaced.connection.close()
        self._file.check_inodes()
        result = function()
        self._file.check_inodes()
        return result

    def _commit_or_split(self, batch: list[Transaction]) -> list[Result | Exception]:
        """Commit `batch`, or after an error each of its transactions alone.

        A full disk or a damaged page fails only the transactions that need the space or page.
        """
        try:
            return self._commit_batch(batch)
        except sqlite3.DatabaseError as error:
            if is_damage(error):
                self._rebuild_database()
            elif _is_disk_full(error):
                self._file.reserve.release_if_disk_full()
                with contextlib.suppress(sqlite3.Error):
                    self._file.connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchone()
            else:
                raise
        return [self._commit_alone(transaction) for transaction in batch]

    def _commit_alone(self, transaction: Transaction) -> Result | Exception:
        """Commit one transaction.

        Zeroing a deleted value takes its size in the log, so a full disk goes without that.
        """
        try:
            try:
                return self._commit_batch([transaction])[0]
            except sqlite3.DatabaseError as error:
                if not (_is_disk_full(error) and transaction.deletes):
                    raise
            self._file.connection.execute("PRAGMA secure_delete = FAST")
            return self._commit_batch([transaction])[0]
        except sqlite3.DatabaseError as error:
            return _convert_error(error)
        finally:
            self._file.connection.execute("PRAGMA secure_delete = ON")

    def _rebuild_database(self) -> None:
        if time.monotonic() - self._rebuilt_at < _MIN_REBUILD_INTERVAL_S:
            return
        fields = {"path": str(self._file.path)}
        try:
            rebuild_entries(self._file)
            _logger.warning("rebuilt the journal, which had a damaged page", extra=fields)
        except sqlite3.Error as error:
            _logger.error(
                "cannot rebuild the damaged journal", extra=fields | {"error": str(error)}
            )
        self._rebuilt_at = time.monotonic()

    def _commit_batch(self, batch: list[Transaction]) -> list[Result | Exception]:
        has_puts = any(transaction.puts for transaction in batch)
        has_writes = has_puts or any(transaction.deletes for transaction in batch)
        with self._file.connection as connection:
            connection.execute("BEGIN IMMEDIATE" if has_writes else "BEGIN")
            query = "SELECT revision, cluster_id FROM counter, identity"
            revision, self._cluster_id = connection.execute(query).fetchone()
            if has_writes:
                revision += 1
                put_bytes = sum(len(value) for each in batch for _, value in each.puts)
                is_small_update = put_bytes < self._file.page_bytes and not any(
                    transaction.needs_quota for transaction in batch
                )
                max_pages = self._file.compute_max_pages(is_small_update=is_small_update)
                # Deleting a row can split a page of the index.
                max_pages += 0 if has_puts else _DELETE_PAGE_COUNT
                connection.execute(f"PRAGMA max_page_count = {max_pages}")
                connection.execute("UPDATE counter SET revision = ?", (revision,))
            is_full = has_writes and self._read_used_bytes() >= self._quota_bytes
            return [
                StoreFullError(f"the quota of {self._quota_bytes} bytes is used up")
                if is_full and transaction.needs_quota
                else self._apply_transaction(transaction, revision)
                for transaction in batch
            ]

    def _apply_transaction(self, transaction: Transaction, revision: int) -> Result:
        conditions = transaction.conditions
        if not all(check_condition(each, self._read_revision(key)) for key, each in conditions):
            entries = self._read_entries(transaction.conflict_reads)
            return Result(False, revision, entries, self._cluster_id)
        connection = self._file.connection
        for key in transaction.deletes:  # First, so that the puts can reuse their pages.
            if self._read_revision(key):
                connection.execute("DELETE FROM entries WHERE key = ?", (key,))
        for key, value in transaction.puts:
            self._read_revision(key)  # A damaged index would leave the key's earlier row.
            connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key, revision, value))
        return Result(True, revision, self._read_entries(transaction.reads), self._cluster_id)

    def _read_revision(self, key: bytes) -> int | None:
        rows = self._read_confirmed_rows(_REVISION_QUERY, key)
        return rows[0][1] if rows else None

    def _read_entries(self, reads: Sequence[bytes | KeyRange]) -> list[Entry]:
        return [
            Entry(key, value, revision)
            for read in reads
            for key, revision, _, value in self._read_confirmed_rows(_ENTRY_QUERY, read)
        ]

    def _read_confirmed_rows(self, query: str, read: bytes | KeyRange) -> list[Any]:
        """Return the rows, or raise `IndexMismatchError` unless the second index lists the same."""
        key_range = read if isinstance(read, KeyRange) else KeyRange(read, read + b"\0", 1)
        execute, parameters = self._file.connection.execute, astuple(key_range)
        rows = execute(query, parameters).fetchall()
        if [row[:3] for row in rows] != execute(_CONFIRMATION_QUERY, parameters).fetchall():
            raise IndexMismatchError(f"the indexes differ from the key {key_range.start!r} on")
        return rows

    def _read_used_bytes(self) -> int:
        file = self._file
        return (
            file.read_pragma("page_count") - file.read_pragma("freelist_count")
        ) * file.page_bytes

    def _read_status(self) -> StoreStatus:
        max_bytes = self._file.compute_max_pages() * self._file.page_bytes
        return StoreStatus(self._read_used_bytes(), min(self._quota_bytes, max_bytes))


def _is_disk_full(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_FULL


def _convert_error(error: Exception) -> StoreUnavailableError:
    return (StoreFullError if _is_disk_full(error) else StoreUnavailableError)(f"SQLite: {error}")
