"""The SQLite files in which a router keeps what must outlast a restore of the journal."""

import contextlib
import logging
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def open_database(path: Path, schema: str) -> Iterator[sqlite3.Connection]:
    """Execute `schema` first, and commit at the end of the block."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    path.touch(mode=0o600)
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute(schema)
        yield database


def append_checksum(*values: str | bytes) -> tuple[str | bytes | int, ...]:
    """Return a row for `read_intact_rows`. SQLite does not verify its pages."""
    encoded_values = (each.encode() if isinstance(each, str) else each for each in values)
    return *values, _compute_checksum(*encoded_values)


def read_intact_rows(
    database: sqlite3.Connection, table: str, columns: Sequence[str]
) -> Iterator[list[bytes]]:
    """Yield `columns` of each row whose `checksum` column matches them, oldest first."""
    selection = ", ".join(f"CAST(ifnull({column}, '') AS BLOB)" for column in columns)
    if len(database.execute(f"PRAGMA table_info({table})").fetchall()) == len(columns):
        # The file predates checksums.
        database.create_function("compute_checksum", len(columns), _compute_checksum)
        database.execute("BEGIN")
        database.execute(f"ALTER TABLE {table} ADD COLUMN checksum INTEGER")
        database.execute(f"UPDATE {table} SET checksum = compute_checksum({selection})")
    query = f"SELECT {selection}, CAST(checksum AS INTEGER) FROM {table} ORDER BY rowid"
    for *values, checksum in database.execute(query):
        if checksum == _compute_checksum(*values):
            yield values
        else:
            _logger.warning("skipped a row with a wrong checksum", extra={"table": table})


def is_damage_error(error: Exception) -> bool:
    """A lock, a full disk and a failed system call leave the content intact."""
    if isinstance(error, sqlite3.OperationalError):
        # A damaged schema or header gives the generic code.
        return getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) == sqlite3.SQLITE_ERROR
    return not isinstance(error, OSError)


def _compute_checksum(*values: bytes) -> int:
    return zlib.crc32(b"\0".join(values))
