"""Refuses the restore of another metro's backup, before it replaces anything."""

import contextlib
import sqlite3
import struct
from collections.abc import Set
from pathlib import Path
from typing import TypeVar

from hearthline.config import ConfigError
from hearthline.journal.archive_position import ArchivePosition
from hearthline.journal.generation import Generation
from hearthline.protocol.pki.authority import read_certificate
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.database_file import StructureError, find_value
from hearthline.store import keys
from hearthline.store.checksums import remove_checksum
from hearthline.store.values import CorruptValueError, decode_value

_LOCALITY_ATTRIBUTE = "L"
_T = TypeVar("_T")


def check_origin(backup_names: Set[str], own_names: Set[str]) -> None:
    """Raise `ConfigError` if both have names, and share none."""
    if backup_names and own_names and backup_names.isdisjoint(own_names):
        name = min(backup_names)
        raise ConfigError(
            f"the backup is of the metro {name}, and this journal is of {min(own_names)}; "
            f"if that is one metro that was renamed, pass --metro {name}"
        )


def read_sqlite_names(path: Path) -> set[str]:
    """Return the metro's present name, or none for an absent or damaged file."""
    uri, query = f"{path.absolute().as_uri()}?mode=rw", "SELECT value FROM entries WHERE key = ?"
    with (
        contextlib.suppress(sqlite3.Error),
        contextlib.closing(sqlite3.connect(uri, uri=True)) as database,
    ):
        (stored,) = database.execute(query, [keys.GENERATION]).fetchone() or (None,)
        if generation := _decode_entry(keys.GENERATION, stored, Generation):
            return {generation.metro} - {""}
    return set()


def read_snapshot_names(path: Path) -> set[str]:
    """Return the metro's present and first names, because a credential can have either."""
    names = set()
    with contextlib.suppress(StructureError, struct.error, KeyError), path.open("rb") as file:
        key = keys.GENERATION
        if generation := _decode_entry(key, find_value(file, key), Generation):
            names.add(generation.metro)
        key = keys.ARCHIVE_POSITION
        if position := _decode_entry(key, find_value(file, key), ArchivePosition):
            names.add(position.archive_name)
    return names - {""}


def read_credential_names(config: SupervisorConfig) -> set[str]:
    """Return the metro of the replica's credential, which is known also on an empty disk."""
    if not config.credentials_directory:
        return set()
    subject = read_certificate(config.credentials_directory).subject
    return {str(e.value) for e in subject if e.rfc4514_attribute_name == _LOCALITY_ATTRIBUTE}


def _decode_entry(key: bytes, stored: bytes | None, value_type: type[_T]) -> _T | None:
    with contextlib.suppress(CorruptValueError):
        if value := stored and remove_checksum(key, stored):
            return decode_value(value, value_type)
    return None
