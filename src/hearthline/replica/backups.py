"""Backups of a running journal, and their restore.

With an embedded object store, an etcd backup is an SQLite file with the tables `snapshot` and
`objects`, and a digest. Otherwise it is etcd's snapshot.
"""

import asyncio
import contextlib
import functools
import hashlib
import os
import secrets
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO

from hearthline.config import ConfigError
from hearthline.objects.config import DEFAULT_SQLITE_NAME
from hearthline.protocol.files import sync_directory
from hearthline.replica import backup_origin, operations
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.data_check import DataCheck
from hearthline.replica.database_file import find_value
from hearthline.replica.database_scan import scan_file
from hearthline.replica.group import Group
from hearthline.replica.object_backups import (
    add_objects,
    has_table,
    read_store_location,
    restore_objects,
)
from hearthline.replica.programs import find_tool
from hearthline.replica.restore_marker import encode_restore_marker
from hearthline.replica.scratch import create_scratch_directory
from hearthline.replica.snapshots import defragment_database, save_snapshot
from hearthline.store import keys
from hearthline.store.checksums import has_checksum, remove_checksum
from hearthline.store.interface import StoreUnavailableError, select_prefix
from hearthline.store.sqlite.file import replace_journal
from hearthline.store.values import decode_value

_BACKUP_APPLICATION_ID = int.from_bytes(b"HLBK")
"""A mark in the database header.

It tells a backup that has lost its digest from one that had none.
"""
_SQLITE_HEADER = b"SQLite format 3\0"
_DIGEST_BYTES = 32
_READ_BYTES = 1 << 20

_EntryCheck = Callable[[bytes, bytes], bool]


async def back_up_etcd(config: SupervisorConfig, output_path: Path) -> bool:
    """Copy the journal, and then the embedded object store. Return whether there was one."""
    store_path = config.embedded_store_path
    if not (store_path and store_path.exists()):
        await _save_current_snapshot(config, output_path)
        return False
    with create_scratch_directory(output_path.parent, ".backup-") as directory:
        await _save_current_snapshot(config, snapshot_path := Path(directory, "snapshot"))
        _pack_snapshot(snapshot_path, store_path, output_path)
    return True


def add_store_to_backup(backup_path: Path, store_path: Path) -> None:
    """Add the embedded store to a finished etcd backup, so that the store is the later copy."""
    if _is_sqlite_file(backup_path):
        raise ConfigError(f"{backup_path} is no plain etcd snapshot, and may have a store already")
    if not store_path.exists():
        raise ConfigError(f"there is no object store {store_path}")
    with backup_path.open("rb") as file:
        if _compute_digest(file, backup_path.stat().st_size - _DIGEST_BYTES) != file.read():
            raise ConfigError(f"{backup_path} is truncated, or is no backup of etcd")
    _pack_snapshot(backup_path, store_path, backup_path)


def restore_store(backup_path: Path, store_path: Path) -> bool:
    """Restore only the embedded store of a backup. Return False if a later one exists."""
    _verify_backup(backup_path, has_checksum)
    with _open_database(backup_path, "rw") as backup:
        if not has_table(backup, "objects"):
            raise ConfigError(f"{backup_path} has no object store")
        return restore_objects(backup, store_path)


def _pack_snapshot(snapshot_path: Path, store_path: Path, output_path: Path) -> None:
    if output_path.exists() and output_path.samefile(store_path):
        raise ConfigError(f"{output_path} is the object store itself")
    with _create_atomically(output_path) as path:
        with _open_database(path) as backup, snapshot_path.open("rb") as snapshot:
            backup.execute(f"PRAGMA application_id = {_BACKUP_APPLICATION_ID}")
            backup.execute("CREATE TABLE snapshot (number INTEGER PRIMARY KEY, data BLOB)")
            chunks = iter(functools.partial(snapshot.read, _READ_BYTES), b"")
            backup.execute("BEGIN")
            backup.executemany("INSERT INTO snapshot VALUES (?, ?)", enumerate(chunks))
            backup.execute("COMMIT")
        with snapshot_path.open("rb") as snapshot:
            identity = _decode_identity(find_value(snapshot, keys.OBJECT_STORE))
        add_objects(store_path, path, identity)
        _append_digest(path)


def _decode_identity(stored: bytes | None) -> bytes | None:
    """Return the object store's identity from the journal's stored bytes, if they are intact."""
    value = remove_checksum(keys.OBJECT_STORE, stored) if stored else None
    return decode_value(value, bytes) if value else None


def _is_sqlite_file(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(_SQLITE_HEADER)) == _SQLITE_HEADER


def restore_etcd(
    config: SupervisorConfig, backup_path: Path, may_replace: bool, metro: str = ""
) -> bool:
    """Start a new journal from a backup. Return whether the object store was restored too.

    That happens only if `config` names an embedded store, and its file is absent.
    `metro` is the name that the backup must have, if not that of the replica's credential.
    """
    own_names = {metro} if metro else backup_origin.read_credential_names(config)
    if not _is_sqlite_file(backup_path):
        backup_origin.check_origin(backup_origin.read_snapshot_names(backup_path), own_names)
        asyncio.run(operations.restore_group(config, backup_path, may_replace))
        return False
    if not may_replace:
        asyncio.run(operations.check_group_is_empty(config))
    _verify_backup(backup_path, has_checksum)
    store_path = config.embedded_store_path
    parent = (store_path or config.data_directory).parent
    with create_scratch_directory(parent, ".restore-") as directory:
        snapshot_path = Path(directory, "snapshot")
        with _open_database(backup_path, "rw") as backup, snapshot_path.open("wb") as snapshot:
            if not has_table(backup, "snapshot"):
                raise ConfigError(f"{backup_path} is no backup of etcd; pass --sqlite-path")
            rows = backup.execute("SELECT data FROM snapshot ORDER BY number")
            snapshot.writelines(data for (data,) in rows)
            snapshot.flush()
            backup_origin.check_origin(backup_origin.read_snapshot_names(snapshot_path), own_names)
            is_restored = bool(store_path and restore_objects(backup, store_path))
        asyncio.run(operations.restore_group(config, snapshot_path, may_replace))
    return is_restored


async def _save_current_snapshot(config: SupervisorConfig, output_path: Path) -> None:
    """Save a snapshot with every write that was acknowledged before this call."""
    find_tool("etcdctl", config.etcd_command)
    all_names, errors = [replica.name for replica in config.replicas], []
    async with Group(config) as group:
        if not (statuses := await group.probe_members(all_names)):
            raise ConfigError("the journal has no leader, so no replica is known to be current")
        for name in sorted(
            statuses, key=lambda name: (statuses[name].is_leader, name != config.name)
        ):
            try:
                await DataCheck(config, group).check_source(name, all_names)
                with _create_atomically(output_path) as path:
                    await save_snapshot(config, group.get_endpoint(name).url, path)
                    if damage := await scan_file(path):
                        raise StoreUnavailableError(f"the database of {name} is refused: {damage}")
                    await _remove_free_pages(config, path)
                return
            except StoreUnavailableError as error:
                errors.append(str(error))
    raise ConfigError("; ".join(errors))


async def _remove_free_pages(config: SupervisorConfig, snapshot_path: Path) -> None:
    """Rewrite a snapshot in a scratch directory, because its free pages hold erased text."""
    data_directory = snapshot_path.with_name("snapshot-data")
    (database_path := data_directory / "member" / "snap" / "db").parent.mkdir(parents=True)
    snapshot_path.replace(database_path)
    os.truncate(database_path, database_path.stat().st_size - _DIGEST_BYTES)
    await defragment_database(config, data_directory)
    _append_digest(database_path)
    database_path.replace(snapshot_path)


def back_up_sqlite(sqlite_path: Path, output_path: Path, location: str | None = None) -> None:
    """Copy the journal and its embedded object store. Append a digest, which SQLite ignores.

    `location` replaces the result of `read_store_location`.
    """
    location = read_store_location(sqlite_path) if location is None else location
    store_path = sqlite_path.parent / location
    for path, name in (sqlite_path, "journal"), (store_path, "object store"):
        if output_path.exists() and path.exists() and output_path.samefile(path):
            raise ConfigError(f"{output_path} is the {name} itself")
    with _create_atomically(output_path) as path:
        _copy_sqlite_journal(sqlite_path, path, _BACKUP_APPLICATION_ID)
        with _open_database(path) as copy:
            query = "SELECT value FROM entries WHERE key = ?"
            (stored,) = copy.execute(query, [keys.OBJECT_STORE]).fetchone() or (None,)
            copy.execute("DROP TABLE IF EXISTS store_location")  # A restore by 0.9.0 keeps it.
            copy.execute("CREATE TABLE store_location AS SELECT ? AS path", [location])
        if store_path.is_file():
            add_objects(store_path, path, _decode_identity(stored))
        elif location and stored:
            raise ConfigError(
                f"the journal's object store is not at {store_path}; pass --store-path, or --s3"
            )
        _append_digest(path)


def restore_sqlite(
    backup_path: Path,
    sqlite_path: Path,
    may_replace: bool,
    is_entry_intact: _EntryCheck = has_checksum,
    store_path: Path | None = None,
    metro: str = "",
) -> bool:
    """Replace the journal's file, also a damaged one. Running routers then open the new one.

    A file without a digest, such as a copy of a closed journal, must pass `is_entry_intact`.
    Return whether the object store was absent, and was restored too. `store_path` defaults to the
    store's location at the time of the backup. `metro` is the name that the backup must have, if
    not one of the replaced journal's.
    """
    if sqlite_path.exists() and not may_replace:
        raise ConfigError(
            f"{sqlite_path} exists; pass --accept-data-loss to discard every write since the backup"
        )
    _verify_backup(backup_path, is_entry_intact)
    own_names = {metro} if metro else backup_origin.read_sqlite_names(sqlite_path)
    backup_origin.check_origin(backup_origin.read_sqlite_names(backup_path), own_names)
    with create_scratch_directory(sqlite_path.parent, ".restore-") as directory:
        path = Path(directory) / "journal"
        _copy_sqlite_journal(backup_path, path, application_id=0)
        with _open_database(path) as copy:
            location, is_store_restored = DEFAULT_SQLITE_NAME, False
            if has_table(copy, "store_location"):
                (location,) = copy.execute("SELECT path FROM store_location").fetchone()
                copy.execute("DROP TABLE store_location")
            if has_table(copy, "objects"):
                # The copy shrinks first, so that the disk never holds the objects twice.
                copy.executescript(
                    "PRAGMA journal_mode = OFF; PRAGMA secure_delete = OFF; "
                    "DROP TABLE objects; VACUUM"
                )
                with _open_database(backup_path, "rw") as backup:
                    store_path = store_path or sqlite_path.parent / location
                    is_store_restored = restore_objects(backup, store_path)
            copy.execute("DROP TABLE IF EXISTS identity")
            copy.execute(f"CREATE TABLE identity AS SELECT {secrets.randbits(63)} AS cluster_id")
            _record_restore(copy)
            sessions = select_prefix(keys.SESSION, 1)
            query = "DELETE FROM entries WHERE key >= ? AND key < ?"
            copy.execute(query, (sessions.start, sessions.end))
        replace_journal(path, sqlite_path)
    return is_store_restored


def _record_restore(copy: sqlite3.Connection) -> None:
    query = "SELECT revision, cluster_id FROM counter, identity"
    revision, cluster_id = copy.execute(query).fetchone()
    row = copy.execute("SELECT value FROM entries WHERE key = ?", [keys.GENERATION]).fetchone()
    value = encode_restore_marker(row[0] if row else b"", cluster_id, revision)
    copy.execute("REPLACE INTO entries VALUES (?, ?, ?)", (keys.GENERATION, revision, value))


def _verify_backup(path: Path, is_entry_intact: _EntryCheck) -> None:
    size_bytes = path.stat().st_size
    with _open_database(path, "rw") as backup:
        application_id, page_bytes = (
            backup.execute(f"PRAGMA {name}").fetchone()[0]
            for name in ("application_id", "page_size")
        )
        if application_id == _BACKUP_APPLICATION_ID or size_bytes % page_bytes:
            with path.open("rb") as file:
                if _compute_digest(file, size_bytes - _DIGEST_BYTES) != file.read():
                    raise sqlite3.DatabaseError("it is truncated, or differs from its checksum")
            return
        for key, value in backup.execute(
            "SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM entries"
        ):
            if not (key and value and is_entry_intact(key, value)):
                raise sqlite3.DatabaseError(f"key {key!r} of table entries is damaged")


def _append_digest(path: Path) -> None:
    with path.open("r+b") as file:
        file.write(_compute_digest(file, path.stat().st_size))


def _compute_digest(file: BinaryIO, size_bytes: int) -> bytes:
    digest = hashlib.sha256()
    for offset in range(0, size_bytes, _READ_BYTES):
        digest.update(file.read(min(_READ_BYTES, size_bytes - offset)))
    return digest.digest()


def _copy_sqlite_journal(source_path: Path, output_path: Path, application_id: int) -> None:
    with _open_database(source_path, "rw") as source:
        source.execute("SELECT counter.revision, key, value FROM counter, entries LIMIT 0")
        with contextlib.closing(sqlite3.connect(output_path)) as copy:
            source.backup(copy)
            copy.execute("PRAGMA journal_mode = DELETE")
            copy.execute(f"PRAGMA application_id = {application_id}")
            if (result := copy.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(result)


@contextlib.contextmanager
def _open_database(path: Path, mode: str = "rwc") -> Iterator[sqlite3.Connection]:
    uri = f"{path.absolute().as_uri()}?mode={mode}"
    try:
        with contextlib.closing(sqlite3.connect(uri, isolation_level=None, uri=True)) as connection:
            yield connection
    except (sqlite3.Error, UnicodeDecodeError) as error:
        raise ConfigError(f"{path} is not a usable SQLite journal: {error}") from error


@contextlib.contextmanager
def _create_atomically(output_path: Path) -> Iterator[Path]:
    """Yield a path in a private directory, whose file then durably replaces `output_path`."""
    with create_scratch_directory(output_path.parent, ".backup-") as directory:
        path = Path(directory) / "backup"
        yield path
        path.chmod(0o600)
        sync_directory(path)  # It syncs a regular file too.
        path.replace(output_path)
        sync_directory(output_path.parent)
