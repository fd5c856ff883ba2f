"""A replica's data directory. A crash between any two steps leaves a state that reads safely.

etcd/       etcd's data
learner     exists while `etcd/` cannot have counted towards a commit
replaced/   the previous `etcd/`, kept for the operator until the learner is promoted
incoming/   an unfinished copy of another replica's `etcd/`
lock        held by the supervisor
"""

import contextlib
import fcntl
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from hearthline.config import ConfigError
from hearthline.journal.supervisor.log_edits import create_empty_log
from hearthline.journal.supervisor.raft_log import LogTail, list_segments, read_log_tail
from hearthline.protocol.files import sync_directory

_TIMESTAMP_RESOLUTION_NS = 10**9
"""A file can change again within this time without getting a new change time."""


class ReplicaDisk:
    """Every method blocks."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self.etcd_directory = data_directory / "etcd"
        self.incoming_directory = data_directory / "incoming"
        self._learner_path = data_directory / "learner"
        self._replaced_directory = data_directory / "replaced"
        self._tail_lock = threading.Lock()
        self._cached_tail: tuple[object, LogTail | None] = (None, None)

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Create the directory if needed, and keep other supervisors out of it."""
        with contextlib.ExitStack() as stack:
            try:
                self._data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                lock_file = stack.enter_context((self._data_directory / "lock").open("w"))
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:
                cause = "in use by another supervisor" if type(error) is BlockingIOError else error
                raise ConfigError(f"data_directory {self._data_directory}: {cause}") from error
            yield

    def is_empty(self) -> bool:
        return not (self.etcd_directory.exists() or self._replaced_directory.exists())

    def read_voter_log(self, marker: bytes = b"") -> LogTail | None:
        """Return None for an empty disk and for a learner's."""
        try:
            tail = self._read_cached_tail(marker)
        except FileNotFoundError:  # A rejoin has just moved the directory.
            return None
        return None if self._learner_path.exists() else tail

    def read_modification_time_ns(self) -> int:
        """Return when etcd last wrote its log, its database or a snapshot that it receives."""
        times_ns = [0]
        for path in self.etcd_directory.glob("member/*/*"):
            with contextlib.suppress(FileNotFoundError):
                times_ns.append(path.stat().st_mtime_ns)
        return max(times_ns)

    def prepare_incoming_copy(self) -> None:
        """Delete all but one set of data, so that the disk never holds more than two."""
        self.delete_incoming_copy()
        self._delete_redundant_data()
        _create_etcd_directories(self.incoming_directory)

    def install_incoming_copy(self) -> None:
        """Make `incoming/` durable, and then this replica's voter data."""
        _sync_tree(self.incoming_directory)
        self._vacate_etcd_directory()
        self.incoming_directory.rename(self.etcd_directory)
        self.mark_as_voter()

    def delete_incoming_copy(self) -> None:
        if self.incoming_directory.exists():
            shutil.rmtree(self.incoming_directory)

    def prepare_learner(self) -> None:
        """Free the directory for a new copy. The group must no longer depend on the old data."""
        self.delete_incoming_copy()
        self._vacate_etcd_directory()

    def create_learner_log(self, member_id: int, cluster_id: int) -> None:
        """Call this after `prepare_learner`."""
        _create_etcd_directories(self.etcd_directory)
        create_empty_log(self.etcd_directory, member_id, cluster_id)
        _sync_tree(self.etcd_directory)

    def mark_as_voter(self) -> None:
        """Call this before requesting promotion, which may succeed without a response."""
        self._learner_path.unlink(missing_ok=True)
        sync_directory(self._data_directory)

    def delete_replaced_data(self) -> None:
        if self._replaced_directory.exists():
            shutil.rmtree(self._replaced_directory)

    def _read_cached_tail(self, marker: bytes) -> LogTail | None:
        """Parsing can take seconds, and every waiting replica polls the same unchanged log."""
        with self._tail_lock:
            started_at_ns = time.time_ns()
            times_ns = {
                path: path.stat().st_ctime_ns for path in list_segments(self.etcd_directory)
            }
            key, tail = self._cached_tail
            if key != (marker, times_ns):
                tail = read_log_tail(self.etcd_directory, marker)
                if started_at_ns - max(times_ns.values(), default=0) > _TIMESTAMP_RESOLUTION_NS:
                    self._cached_tail = (marker, times_ns), tail
            return tail

    def _vacate_etcd_directory(self) -> None:
        self._delete_redundant_data()
        if self.etcd_directory.exists():
            self.etcd_directory.rename(self._replaced_directory)
        self._learner_path.touch()
        sync_directory(self._data_directory)

    def _delete_redundant_data(self) -> None:
        """Of `etcd/` and `replaced/`, keep only the latest that a voter wrote."""
        if self.etcd_directory.exists():
            if self._learner_path.exists():
                shutil.rmtree(self.etcd_directory)
            else:
                self.delete_replaced_data()


def _create_etcd_directories(directory: Path) -> None:
    for name in ("", "member", "member/snap", "member/wal"):
        (directory / name).mkdir(mode=0o700)


def _sync_tree(directory: Path) -> None:
    for path in (*directory.rglob("*"), directory):
        sync_directory(path)  # It syncs a regular file too.
