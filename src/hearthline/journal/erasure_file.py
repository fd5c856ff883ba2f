"""An `ErasureLog` that outlasts the router's process, in a local SQLite file."""

import asyncio
import contextlib
import logging
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

from hearthline.journal.erasure_log import MAX_REMEMBERED_ERASURES, Erasure, ErasureLog

_SCHEMA = "CREATE TABLE IF NOT EXISTS erasures (request_id TEXT UNIQUE, tenant TEXT, cluster TEXT)"

_logger = logging.getLogger(__name__)


class FileErasureLog(ErasureLog):
    """An error of the file is logged, and not raised."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        self._unsaved: list[Erasure] = []
        """At most those of the calls of `record_erasures` since the last write began."""
        self._write_lock = asyncio.Lock()
        with _log_file_error(path), _open_database(path) as database:
            rows = database.execute("SELECT * FROM erasures ORDER BY rowid")
            for request_id, tenant, cluster_id in rows:
                self.entries[request_id] = Erasure(request_id, tenant, int(cluster_id))

    async def record_erasures(self, erasures: Sequence[Erasure]) -> None:
        """Return once `erasures` are synced. Concurrent calls share one write."""
        await super().record_erasures(erasures)
        self._unsaved += erasures
        async with self._write_lock:
            batch, self._unsaved = self._unsaved, []
            if batch:
                try:
                    await asyncio.to_thread(_write_erasures, self._path, batch)
                except asyncio.CancelledError:
                    self._unsaved[:0] = batch  # Its other callers must still wait for a sync.
                    raise


def _write_erasures(path: Path, erasures: Sequence[Erasure]) -> None:
    """A `cluster_id` is stored as text, because it can exceed SQLite's signed 64 bits."""
    with _log_file_error(path), _open_database(path) as database:
        database.executemany(
            "INSERT INTO erasures VALUES (?, ?, ?) "
            "ON CONFLICT (request_id) DO UPDATE SET cluster = excluded.cluster",
            [(each.request_id, each.tenant, str(each.cluster_id)) for each in erasures],
        )
        database.execute(
            "DELETE FROM erasures WHERE rowid <= (SELECT max(rowid) FROM erasures) - ?",
            [MAX_REMEMBERED_ERASURES],
        )


@contextlib.contextmanager
def _open_database(path: Path) -> Iterator[sqlite3.Connection]:
    """Commit at the end of the block."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    path.touch(mode=0o600)
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute(_SCHEMA)
        yield database


@contextlib.contextmanager
def _log_file_error(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, TypeError, sqlite3.Error) as error:
        _logger.warning("erasure log is unusable", extra={"path": str(path), "error": str(error)})
