"""Rebuilds an SQLite journal that has damaged pages, under running routers.

SQLite can neither read nor delete the rows of a damaged page. The rebuild gives each of them an
empty value, which the journal treats like any other corrupt value and deletes at its expiry.
"""

import contextlib
import sqlite3
from collections.abc import Iterator

from hearthline.store.sqlite.file import ENTRY_COLUMNS, SqliteFile


def is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_CORRUPT


def rebuild_entries(file: SqliteFile) -> None:
    """Raises `sqlite3.Error` without a change if both the table and its index are damaged."""
    connection = file.connection
    connection.execute(f"PRAGMA max_page_count = {file.compute_max_pages()}")
    # A transaction that has read a damaged page cannot write, so another connection reads.
    uri = f"{file.path.as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as reader, connection:
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("UPDATE counter SET revision = revision + 1")
        (revision,) = connection.execute("SELECT revision FROM counter").fetchone()
        connection.execute("ALTER TABLE entries RENAME TO damaged")
        connection.execute(f"CREATE TABLE entries {ENTRY_COLUMNS}")
        connection.executemany(
            "REPLACE INTO entries VALUES (?, ?, ?)", _read_rows(reader, revision)
        )
        # `DROP TABLE` would read the damaged pages. `VACUUM` copies only what the schema names.
        connection.execute("PRAGMA writable_schema = ON")
        connection.execute("DELETE FROM sqlite_master WHERE tbl_name = 'damaged'")
        connection.execute("PRAGMA writable_schema = RESET")
    connection.execute("VACUUM")


def _read_rows(reader: sqlite3.Connection, revision: int) -> Iterator[tuple[bytes, int, bytes]]:
    """Scan the table, and if that fails, read each row that its index lists."""
    query = "SELECT key, revision, value FROM entries NOT INDEXED"
    try:
        yield from reader.execute(query)
        return
    except sqlite3.DatabaseError as error:
        if not is_damage(error):
            raise
    for key, row_id in reader.execute("SELECT key, rowid FROM entries ORDER BY key"):
        try:
            row = reader.execute(f"{query} WHERE rowid = ?", (row_id,)).fetchone()
        except sqlite3.DatabaseError as error:
            if not is_damage(error):
                raise
            row = None
        yield row or (key, revision, b"")
