"""The SQLite files in which a router of release 0.8.0 kept what had to outlast a restore."""

import contextlib
import functools
import logging
import sqlite3
import zlib
from collections.abc import Sequence
from pathlib import Path

from hearthline.archive.markers import create_marker
from hearthline.config import ConfigError
from hearthline.migrations.migration import Migration, call_concurrently

_ERASURE_LOGS = ("erasures", "copied-erasures")
_DAMAGE_CODES = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)

_logger = logging.getLogger(__name__)


def get_log_path(migration: Migration, name: str) -> Path:
    return migration.state_directory / f"{name}-{migration.router_id}.db"


def read_intact_rows(path: Path, table: str, columns: Sequence[str]) -> list[list[bytes]]:
    """Return `columns` of each row whose checksum matches. A damaged file gives its first rows."""
    selection = ", ".join(f"CAST(ifnull({column}, '') AS BLOB)" for column in columns)
    rows: list[list[bytes]] = []
    if not path.exists():
        return rows
    try:
        with contextlib.closing(sqlite3.connect(path)) as database:
            query = f"SELECT {selection}, CAST(checksum AS INTEGER) FROM {table} ORDER BY rowid"
            for *values, checksum in database.execute(query):
                if checksum == zlib.crc32(b"\0".join(values)):
                    rows.append(values)
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode not in _DAMAGE_CODES:
            raise ConfigError(f"cannot read {path}: {error}") from error
        # As in release 0.8.0, the other routers' files have the same entries.
        _logger.warning("old log is damaged", extra={"path": str(path), "error": str(error)})
    return rows


def read_erased_ids(migration: Migration) -> list[str]:
    paths = (get_log_path(migration, name) for name in _ERASURE_LOGS)
    columns = "request_id", "tenant", "cluster"
    return [
        row[0].decode() for each in paths for row in read_intact_rows(each, "erasures", columns)
    ]


async def upload_erasures(migration: Migration) -> None:
    """Create a marker for each logged delete, and then remove the logs.

    The log of deliveries is not needed: a recovery now drops every `store: false` text.
    """
    await call_concurrently(
        functools.partial(create_marker, migration.objects, request_id)
        for request_id in read_erased_ids(migration)
    )
    for name in (*_ERASURE_LOGS, "deliveries"):
        if (path := get_log_path(migration, name)).exists():
            path.unlink()
