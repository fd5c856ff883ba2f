"""The SQLite files in which a router keeps what must outlast a restore of the journal."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def open_database(path: Path, schema: str) -> Iterator[sqlite3.Connection]:
    """Execute `schema` first, and commit at the end of the block."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    path.touch(mode=0o600)
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("PRAGMA synchronous = EXTRA")
        database.execute(schema)
        yield database
