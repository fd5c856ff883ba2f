"""An `ErasureLog` that outlasts the router's process, in a local SQLite file."""

import asyncio
import logging
import sqlite3
from collections.abc import Sequence
from pathlib import Path

from hearthline.journal.erasure_log import MAX_REMEMBERED_ERASURES, Erasure, ErasureLog
from hearthline.protocol.files import sync_directory
from hearthline.store.local_database import (
    append_checksum,
    is_damage_error,
    open_database,
    read_intact_rows,
)

_FILE_ERRORS = (OSError, ValueError, TypeError, sqlite3.Error)
_SCHEMA = (
    "CREATE TABLE IF NOT EXISTS erasures "
    "(request_id TEXT UNIQUE, tenant TEXT, cluster TEXT, checksum INTEGER)"
)

_logger = logging.getLogger(__name__)


class FileErasureLog(ErasureLog):
    """An error of the file is logged. The next write repeats the entries of a failed one."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._unsaved = ErasureLog()
        self._call_count = self._synced_call_count = 0
        self._write: asyncio.Task[bool] | None = None
        self._is_damaged = False
        try:
            with open_database(path, _SCHEMA) as database:
                rows = read_intact_rows(database, "erasures", ("request_id", "tenant", "cluster"))
                for request_id, tenant, cluster_id in rows:
                    erasure = Erasure(request_id.decode(), tenant.decode(), int(cluster_id))
                    self.add_entries([erasure])
        except _FILE_ERRORS as error:
            self._record_error(error)

    async def record_erasures(self, erasures: Sequence[Erasure]) -> bool:
        """Concurrent calls share one write, which a caller's cancellation does not interrupt."""
        self.add_entries(erasures)
        self._unsaved.add_entries(erasures)
        self._call_count = call_count = self._call_count + 1
        while self._synced_call_count < call_count:
            if not self._write or self._write.done():
                self._write = asyncio.create_task(self._write_unsaved())
            if not await asyncio.shield(self._write):
                return False
        return True

    async def _write_unsaved(self) -> bool:
        """A damaged file is replaced by one with all `entries`."""
        call_count, should_replace = self._call_count, self._is_damaged
        batch, self._unsaved = self._unsaved, ErasureLog()
        erasures = list((self if should_replace else batch).entries.values())
        write = _replace_file if should_replace else _write_erasures
        try:
            await asyncio.to_thread(write, self._path, erasures)
        except _FILE_ERRORS as error:
            batch.add_entries(list(self._unsaved.entries.values()))
            self._unsaved = batch
            self._record_error(error)
            return self._is_damaged and not should_replace and await self._write_unsaved()
        self._synced_call_count, self._is_damaged = call_count, False
        return True

    def _record_error(self, error: Exception) -> None:
        self._is_damaged |= is_damage_error(error)
        extra = {"path": str(self._path), "error": str(error)}
        _logger.warning("erasure log is unusable", extra=extra)


def _replace_file(path: Path, erasures: Sequence[Erasure]) -> None:
    new_path = path.with_name(f"{path.name}.new")
    new_path.unlink(missing_ok=True)
    _write_erasures(new_path, erasures)
    new_path.replace(path)
    sync_directory(path.parent)


def _write_erasures(path: Path, erasures: Sequence[Erasure]) -> None:
    """A `cluster_id` is stored as text, because it can exceed SQLite's signed 64 bits."""
    with open_database(path, _SCHEMA) as database:
        database.executemany(
            "INSERT INTO erasures VALUES (?, ?, ?, ?) ON CONFLICT (request_id) DO UPDATE "
            "SET tenant = excluded.tenant, cluster = excluded.cluster, "
            "checksum = excluded.checksum",
            [
                append_checksum(each.request_id, each.tenant, str(each.cluster_id))
                for each in erasures
            ],
        )
        database.execute(
            "DELETE FROM erasures WHERE rowid <= (SELECT max(rowid) FROM erasures) - ?",
            [MAX_REMEMBERED_ERASURES],
        )
