"""Halts etcd between the receipt of a leader's database and its installation.

A leader sends its whole database, damaged or not, to a member that is behind its log, and etcd has
no setting against that. The member stores it under a temporary name, and renames the file before
Raft learns of it. The kernel signals etcd from within that rename, however late the supervisor is.

Only SIGKILL halts every thread at once, so it protects a voter's data. SIGSTOP lets etcd continue
afterwards, but other threads run until one has received it. See journal/damaged-replicas.md.
"""

import asyncio
import contextlib
import ctypes
import fcntl
import os
import select
import signal
import struct
from collections.abc import Iterator
from pathlib import Path

_IN_MOVED_TO = 0x80
_EVENT_HEADER = struct.Struct("=4xI4xI")
"""The mask, and the length of the name that follows."""
_READ_BYTES = 1 << 16
_POLL_INTERVAL_S = 0.005


class SnapshotGate:
    def __init__(self, descriptor: int, directory: Path) -> None:
        self._descriptor, self._directory = descriptor, directory
        self._etcd_pid = 0
        self._is_holding = False
        self.held_paths: list[Path] = []
        """The files for which etcd is halted."""

    def attach_process(self, etcd_pid: int, *, may_resume: bool) -> None:
        self._etcd_pid = etcd_pid
        fcntl.fcntl(self._descriptor, fcntl.F_SETOWN, etcd_pid)
        self.choose_signal(may_resume=may_resume)
        fcntl.fcntl(self._descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)

    def choose_signal(self, *, may_resume: bool) -> None:
        """Choose whether the next rename suspends or kills etcd.

        A defragmentation ends with a rename too, so it is only suspended.
        """
        may_resume = may_resume or any(self._directory.glob("db.tmp*"))
        fcntl.fcntl(
            self._descriptor, fcntl.F_SETSIG, signal.SIGSTOP if may_resume else signal.SIGKILL
        )

    def is_closed(self) -> bool:
        """Return whether etcd is halted here. Nothing but `resume_process` may then resume it."""
        poll = select.poll()
        poll.register(self._descriptor, select.POLLIN)
        return self._is_holding or bool(poll.poll(0))

    async def wait_for_files(self) -> list[Path]:
        """Return the files that etcd has renamed, once it is suspended or has exited.

        It renames a received database again when it installs it, so a file can be gone.
        """
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self._descriptor, is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(self._descriptor)
        self._is_holding = True
        with contextlib.suppress(ChildProcessError, ProcessLookupError):
            while not self._read_stop():
                os.kill(self._etcd_pid, signal.SIGSTOP)  # Another process can have resumed it.
                await asyncio.sleep(_POLL_INTERVAL_S)
        events = os.read(self._descriptor, _READ_BYTES)
        while events:
            mask, name_bytes = _EVENT_HEADER.unpack_from(events)
            name = events[_EVENT_HEADER.size :][:name_bytes].rstrip(b"\0")
            if mask & _IN_MOVED_TO:
                self.held_paths.append(self._directory / name.decode())
            events = events[_EVENT_HEADER.size + name_bytes :]
        return self.held_paths

    def is_alive(self) -> bool:
        with contextlib.suppress(ChildProcessError):
            self._read_stop()
            return True
        return False

    def _read_stop(self) -> bool:
        """Return whether every thread is suspended, or raise `ChildProcessError` after an exit."""
        return bool(os.waitid(os.P_PID, self._etcd_pid, os.WSTOPPED | os.WNOHANG | os.WNOWAIT))

    def resume_process(self) -> None:
        self._is_holding, self.held_paths = False, []
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._etcd_pid, signal.SIGCONT)


@contextlib.contextmanager
def open_snapshot_gate(database_path: Path) -> Iterator[SnapshotGate]:
    """Enclose one run of etcd. Afterwards, delete a received file that it may not install."""
    libc, directory = ctypes.CDLL(None, use_errno=True), database_path.parent
    with contextlib.ExitStack() as stack:
        for path in (directory.parents[1], directory.parent, directory):
            if not path.exists():
                path.mkdir(mode=0o700)
                stack.callback(_remove_if_empty, path)  # etcd can fail before it has any data.
        if (descriptor := libc.inotify_init1(os.O_CLOEXEC)) >= 0:
            stack.callback(os.close, descriptor)
        if descriptor < 0 or libc.inotify_add_watch(descriptor, bytes(directory), _IN_MOVED_TO) < 0:
            error_number = ctypes.get_errno()
            raise OSError(error_number, f"inotify: {os.strerror(error_number)}", str(directory))
        gate = SnapshotGate(descriptor, directory)
        try:
            yield gate
        finally:
            for path in set(gate.held_paths) - {database_path}:
                path.unlink(missing_ok=True)


def _remove_if_empty(directory: Path) -> None:
    with contextlib.suppress(OSError):
        directory.rmdir()
