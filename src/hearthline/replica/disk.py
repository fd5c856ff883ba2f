"""A replica's data directory. Only etcd's own programs change the files of a database.

state.db    the `ReplicaState`
etcd/       etcd's data
replaced/   a stale `etcd/`, until the replica votes again
archived/   each earlier `etcd/` that may hold commits which the group lacks, for one day
restore/    the input and output of an unfinished restore
scratch/    a temporary etcd's data, to test a failed start or to verify a copy of the database
peer-tls/   the credential of the epoch in which etcd last started
private/    the credential that etcd presents until it has passed its checks
revoked.crl the revoked credentials, for etcd
lock        held by the supervisor
"""

import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from hearthline.config import ConfigError
from hearthline.protocol.files import sync_directory
from hearthline.replica.state import ReplicaState
from hearthline.store.witness.state_file import CorruptStateError, StateFile

ARCHIVE_RETENTION_S = 24 * 3600
"""An archived copy holds text that has been erased since. Only time as a voter counts, because
the copy may be needed until the journal serves."""


class ReplicaDisk:
    """Reads, moves and installs the data in a replica's directory. Every method blocks."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self.etcd_directory = data_directory / "etcd"
        self.database_path = self.etcd_directory / "member/snap/db"
        """etcd's guide to disaster recovery names this file as an input for a restore."""
        self.log_directory = self.etcd_directory / "member/wal"
        self.restore_directory = data_directory / "restore"
        self.scratch_directory = data_directory / "scratch"
        self.peer_tls_directory = data_directory / "peer-tls"
        self.private_tls_directory = data_directory / "private"
        self.lock_path = data_directory / "lock"
        self.crl_path = data_directory / "revoked.crl"
        self._replaced_directory = data_directory / "replaced"
        self._archive_directory = data_directory / "archived"
        self.state_file = StateFile(data_directory / "state.db", ReplicaState)

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Create the directory if needed, and keep other supervisors out of it."""
        with contextlib.ExitStack() as stack:
            try:
                self._data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                lock_file = stack.enter_context(self.lock_path.open("w"))
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:
                cause = "in use by another supervisor" if type(error) is BlockingIOError else error
                raise ConfigError(f"data_directory {self._data_directory}: {cause}") from error
            stack.callback(self.state_file.close)
            yield

    def read_state(self, initial: ReplicaState) -> ReplicaState:
        """Return the stored state, or `initial` if there is none."""
        try:
            state = self.state_file.read_value() or initial
        except CorruptStateError as error:
            self.state_file.delete()
            state = initial.mark_stale(f"its history is unreadable: {error}")
            self.state_file.write_value(state)
        except OSError as error:
            raise ConfigError(f"data_directory: {error}") from error
        if state.name != initial.name:
            raise ConfigError(
                f"data_directory {self._data_directory} belongs to the replica {state.name}, "
                f"but `name` is {initial.name}"
            )
        return state

    def has_data(self) -> bool:
        return self.etcd_directory.exists()

    def read_log_version(self) -> tuple[str, int] | None:
        """Return a value that changes when etcd writes its log. This reads only cached metadata."""
        try:
            with os.scandir(self.log_directory) as entries:
                logs = (each for each in entries if each.name.endswith(".wal"))
                latest = max(logs, key=lambda each: each.name)
            return latest.name, latest.stat().st_mtime_ns
        except (OSError, ValueError):
            return None

    def is_empty(self) -> bool:
        return not (self.has_data() or self._replaced_directory.exists())

    def has_archived_data(self) -> bool:
        return self._archive_directory.is_dir() and any(self._archive_directory.iterdir())

    def age_archived_data(self, elapsed_s: int) -> None:
        """Add `elapsed_s` to the age of each archived copy, and delete those past the retention."""
        for directory in self._archive_directory.glob("*/"):
            age_s, age_path = elapsed_s, directory / "age-s"
            with contextlib.suppress(FileNotFoundError, ValueError):
                age_s += int(age_path.read_text())
            age_path.write_text(str(age_s))
            if age_s >= ARCHIVE_RETENTION_S:
                shutil.rmtree(directory)

    def move_data_aside(self, should_archive: bool) -> None:
        """Free `etcd/`. The durable state must already be stale."""
        if not self.has_data():
            return
        if should_archive:
            self._archive_directory.mkdir(mode=0o700, exist_ok=True)
            prefix = time.strftime("%Y%m%dT%H%M%SZ-", time.gmtime())
            self.etcd_directory.rename(tempfile.mkdtemp(prefix=prefix, dir=self._archive_directory))
            sync_directory(self._archive_directory)
        elif self._replaced_directory.exists():  # `etcd/` is from an unfinished rejoin.
            shutil.rmtree(self.etcd_directory)
        else:
            self.etcd_directory.rename(self._replaced_directory)
        sync_directory(self._data_directory)

    def install_data(self, directory: Path) -> None:
        """Make `directory` the new `etcd/`, and archive the previous one."""
        self.move_data_aside(should_archive=True)
        directory.rename(self.etcd_directory)
        sync_directory(self._data_directory)

    def delete_replaced_data(self) -> None:
        shutil.rmtree(self._replaced_directory, ignore_errors=True)
