"""Backups of a running journal, and the restore of an SQLite journal."""

import contextlib
import secrets
import sqlite3
import tempfile
from collections.abc import Iterator
from pathlib import Path

from hearthline.config import ConfigError
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.programs import find_tool, format_client_flags, run_program
from hearthline.protocol.files import sync_directory


async def back_up_etcd(config: SupervisorConfig, output_path: Path) -> None:
    """Save a snapshot with every write that was acknowledged before this call."""
    etcdctl = find_tool("etcdctl", config.etcd_command)
    async with Group(config) as group:
        statuses = await group.probe_members(replica.name for replica in config.replicas)
        if not statuses:
            raise ConfigError("the journal has no leader, so no replica is known to be current")
        source_name = min(
            statuses, key=lambda name: (statuses[name].is_leader, name != config.name)
        )
        url = group.get_endpoint(source_name).url
    with _create_atomically(output_path) as path:
        flags = format_client_flags(url, config.credentials_directory)
        await run_program(etcdctl, *flags, "snapshot", "save", str(path))


def back_up_sqlite(sqlite_path: Path, output_path: Path) -> None:
    if output_path.exists() and sqlite_path.exists() and output_path.samefile(sqlite_path):
        raise ConfigError(f"{output_path} is the journal itself")
    with _create_atomically(output_path) as path:
        _copy_sqlite_journal(sqlite_path, path)


def restore_sqlite(backup_path: Path, sqlite_path: Path, may_replace: bool) -> None:
    """Replace the journal in one transaction, which routers that have it open then see."""
    if sqlite_path.exists() and not may_replace:
        raise ConfigError(
            f"{sqlite_path} exists; pass --accept-data-loss to discard every write since the backup"
        )
    with tempfile.TemporaryDirectory(dir=sqlite_path.parent, prefix=".restore-") as directory:
        path = Path(directory) / "journal"
        _copy_sqlite_journal(backup_path, path)
        with _open_database(path) as copy:
            copy.execute("DROP TABLE IF EXISTS identity")
            copy.execute(f"CREATE TABLE identity AS SELECT {secrets.randbits(63)} AS cluster_id")
            if not sqlite_path.exists():
                sqlite_path.touch(mode=0o600)
            with _open_database(sqlite_path) as journal:
                copy.backup(journal)


def _copy_sqlite_journal(source_path: Path, output_path: Path) -> None:
    with _open_database(source_path, "rw") as source:
        source.execute("SELECT counter.revision, key, value FROM counter, entries LIMIT 0")
        with contextlib.closing(sqlite3.connect(output_path)) as copy:
            source.backup(copy)
            copy.execute("PRAGMA journal_mode = DELETE")
            if (result := copy.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
                raise sqlite3.DatabaseError(result)


@contextlib.contextmanager
def _open_database(path: Path, mode: str = "rwc") -> Iterator[sqlite3.Connection]:
    uri = f"{path.absolute().as_uri()}?mode={mode}"
    try:
        with contextlib.closing(sqlite3.connect(uri, isolation_level=None, uri=True)) as connection:
            yield connection
    except sqlite3.Error as error:
        raise ConfigError(f"{path} is not a usable SQLite journal: {error}") from error


@contextlib.contextmanager
def _create_atomically(output_path: Path) -> Iterator[Path]:
    """Yield a path in a private directory, whose file then durably replaces `output_path`."""
    with tempfile.TemporaryDirectory(dir=output_path.parent, prefix=".backup-") as directory:
        path = Path(directory) / "backup"
        yield path
        path.chmod(0o600)
        sync_directory(path)  # It syncs a regular file too.
        path.replace(output_path)
        sync_directory(output_path.parent)
