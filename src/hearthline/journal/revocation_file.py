"""A `RevocationLog` that outlasts the router's process, in a local SQLite file."""

import asyncio
import contextlib
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from hearthline.journal.local_database import open_database
from hearthline.journal.registry_entries import RegistryEntry
from hearthline.journal.revocation_log import RevocationLog

_SCHEMA = "CREATE TABLE IF NOT EXISTS revocations (entry_id TEXT PRIMARY KEY, entry BLOB)"


class FileRevocationLog(RevocationLog):
    """A damaged file is deleted, so the caller must write every entry again after an error."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def read_entries(self) -> list[RegistryEntry]:
        decode_entry = msgspec.msgpack.Decoder(RegistryEntry).decode
        with self._open_file() as database:
            return [
                decode_entry(row[0]) for row in database.execute("SELECT entry FROM revocations")
            ]

    async def write_entries(self, entries: Sequence[RegistryEntry]) -> None:
        rows = [(each.entry_id, msgspec.msgpack.encode(each)) for each in entries]
        await asyncio.to_thread(self._write_rows, rows)

    def _write_rows(self, rows: list[tuple[str, bytes]]) -> None:
        with self._open_file() as database:
            database.executemany("INSERT OR IGNORE INTO revocations VALUES (?, ?)", rows)

    @contextlib.contextmanager
    def _open_file(self) -> Iterator[sqlite3.Connection]:
        try:
            with open_database(self._path, _SCHEMA) as database:
                yield database
        except (sqlite3.Error, ValueError, TypeError) as error:
            # A lock, a full disk and a failed system call leave the content intact.
            if not isinstance(error, sqlite3.OperationalError):
                self._path.unlink(missing_ok=True)
            raise OSError(f"{self._path}: {error}") from error
