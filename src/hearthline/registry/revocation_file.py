"""A `RevocationLog` that outlasts the router's process, in a local SQLite file."""

import asyncio
import contextlib
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from hearthline.registry.entries import RegistryEntry
from hearthline.registry.revocation_log import RevocationLog
from hearthline.store.local_database import (
    append_checksum,
    is_damage_error,
    open_database,
    read_intact_rows,
)

_SCHEMA = (
    "CREATE TABLE IF NOT EXISTS revocations "
    "(entry_id TEXT PRIMARY KEY, entry BLOB, checksum INTEGER)"
)


class FileRevocationLog(RevocationLog):
    """A damaged file is deleted, so the caller must write every entry again after an error."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def read_entries(self) -> list[RegistryEntry]:
        decode_entry = msgspec.msgpack.Decoder(RegistryEntry).decode
        with self._open_file() as database:
            rows = read_intact_rows(database, "revocations", ("entry_id", "entry"))
            return [decode_entry(entry) for _, entry in rows]

    async def write_entries(self, entries: Sequence[RegistryEntry]) -> None:
        rows = [append_checksum(each.entry_id, msgspec.msgpack.encode(each)) for each in entries]
        await asyncio.to_thread(self._write_rows, rows)

    def _write_rows(self, rows: Sequence[Sequence[object]]) -> None:
        with self._open_file() as database:
            database.executemany("INSERT OR REPLACE INTO revocations VALUES (?, ?, ?)", rows)

    @contextlib.contextmanager
    def _open_file(self) -> Iterator[sqlite3.Connection]:
        try:
            with open_database(self._path, _SCHEMA) as database:
                yield database
        except (sqlite3.Error, ValueError, TypeError) as error:
            if is_damage_error(error):
                self._path.unlink(missing_ok=True)
            raise OSError(f"{self._path}: {error}") from error
