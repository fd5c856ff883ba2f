"""One durable value that changes several times a second."""

import contextlib
import sqlite3
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

_T = TypeVar("_T")
_SETUP_SCRIPT = """
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 64;
CREATE TABLE IF NOT EXISTS state (id INTEGER PRIMARY KEY, value BLOB NOT NULL);
"""


class CorruptStateError(OSError):
    """The file exists, but holds no value of the expected type."""


class StateFile(Generic[_T]):
    """Stores one value in an SQLite file.

    Every method blocks, and raises `OSError` on failure. Unlike replacing a file, a commit to
    SQLite's log takes one fsync and reuses its disk blocks.
    """

    def __init__(self, path: Path, value_type: type[_T]) -> None:
        self.path = path
        self._value_type = value_type
        self._connection: sqlite3.Connection | None = None
        self._lock = threading.RLock()
        """A cancelled caller can close the file while its write continues in another thread."""

    def read_value(self) -> _T | None:
        with self._lock, self._connect() as connection:
            row = connection.execute("SELECT value FROM state").fetchone()
            return msgspec.json.decode(row[0], type=self._value_type) if row else None

    def write_value(self, value: _T) -> None:
        with self._lock, self._connect() as connection:
            connection.execute("REPLACE INTO state VALUES (0, ?)", (msgspec.json.encode(value),))

    def delete(self) -> None:
        self.close()
        for suffix in ("-wal", ""):
            self.path.with_name(self.path.name + suffix).unlink(missing_ok=True)

    def close(self) -> None:
        with self._lock:
            if connection := self._connection:
                self._connection = None
                connection.close()

    @contextlib.contextmanager
    def _connect(self) -> Iterator[sqlite3.Connection]:
        try:
            if not self._connection:
                self.path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                self.path.touch(mode=0o600)
                self._connection = sqlite3.connect(
                    self.path, timeout=0, isolation_level=None, check_same_thread=False
                )
                self._connection.executescript(_SETUP_SCRIPT)
            yield self._connection
        except (sqlite3.Error, msgspec.DecodeError) as error:
            self.close()
            error_type = OSError if type(error) is sqlite3.OperationalError else CorruptStateError
            raise error_type(f"{self.path}: {error}") from error
