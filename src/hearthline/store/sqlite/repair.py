"""Rebuilds an SQLite journal that has damaged pages, under running routers.

The table and its two indexes each list every key, so one of the three can be lost. SQLite can
neither read nor delete the rows of a damaged page. The rebuild gives each of them an empty value,
which the journal treats like any other corrupt value and deletes at its expiry.
"""

import contextlib
import sqlite3
from collections import defaultdict
from collections.abc import Iterator

from hearthline.store.checksums import remove_checksum
from hearthline.store.sqlite.file import (
    BY_KEY_INDEX,
    BY_REVISION_INDEX,
    CREATE_REVISION_INDEX,
    ENTRY_COLUMNS,
    SqliteFile,
)

_KEY = "CAST(ifnull(key, '') AS BLOB)"
_LISTING_QUERIES = (
    f"SELECT rowid, {_KEY}, NULL FROM {BY_KEY_INDEX} ORDER BY key",
    f"SELECT rowid, {_KEY}, revision FROM {BY_REVISION_INDEX} ORDER BY key",
    f"SELECT rowid, {_KEY}, revision FROM entries NOT INDEXED",
)
_VALUE_QUERY = "SELECT CAST(ifnull(value, '') AS BLOB) FROM entries NOT INDEXED WHERE rowid = ?"


class IndexMismatchError(sqlite3.DatabaseError):
    """The two indexes give different keys or revisions, which SQLite itself does not check."""

    sqlite_errorcode = sqlite3.SQLITE_CORRUPT


def is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_CORRUPT


def rebuild_entries(file: SqliteFile) -> None:
    """Rebuild the table from what is still readable.

    Raises `sqlite3.Error` without a change if the table and both indexes are unreadable.
    """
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
            "INSERT OR IGNORE INTO entries VALUES (?, ?, ?)", _read_rows(reader, revision)
        )
        # `DROP TABLE` would read the damaged pages. `VACUUM` copies only what the schema names.
        connection.execute("PRAGMA writable_schema = ON")
        connection.execute("DELETE FROM sqlite_master WHERE tbl_name = 'damaged'")
        connection.execute("PRAGMA writable_schema = RESET")
        connection.execute(CREATE_REVISION_INDEX)
    connection.execute("VACUUM")


def _read_rows(reader: sqlite3.Connection, new_revision: int) -> Iterator[tuple[bytes, int, bytes]]:
    """Yield the intact rows first. One whose two revisions differ counts as rewritten."""
    damaged_rows = []
    for row_id, copies in _list_rows(reader).items():
        try:
            (value,) = reader.execute(_VALUE_QUERY, (row_id,)).fetchone() or (b"",)
        except sqlite3.DatabaseError as error:
            if not is_damage(error):
                raise
            value = b""
        keys = [key for key, _ in copies]
        intact_keys = [key for key in set(keys) if remove_checksum(key, value) is not None]
        key = max(intact_keys or keys, key=keys.count)
        revisions = [each for other_key, each in copies if other_key == key and each is not None]
        revision = revisions[0] if value and len(set(revisions)) == 1 else new_revision
        if intact_keys:
            yield key, revision, value
        else:
            damaged_rows.append((key, revision, value))
    yield from damaged_rows


def _list_rows(reader: sqlite3.Connection) -> dict[int, list[tuple[bytes, int | None]]]:
    """Return by row ID the key and revision that the table and each index have for the row."""
    rows, errors = defaultdict(list), []
    for query in _LISTING_QUERIES:
        try:
            for row_id, key, revision in reader.execute(query):
                rows[row_id].append((key, revision))
        except sqlite3.DatabaseError as error:
            errors.append(error)
            if not is_damage(error) or len(errors) == len(_LISTING_QUERIES):
                raise
    return rows
