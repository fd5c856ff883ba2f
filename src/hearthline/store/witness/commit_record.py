"""The latest commit that a router has seen, written before the router acts on it.

An fsync would delay each commit, so the record is current only while the kernel that buffered it
runs, or after the router has closed it. The record names that kernel by its boot ID.
"""

import contextlib
import os
import struct
from pathlib import Path

from hearthline.protocol.files import sync_directory

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_LAYOUT = struct.Struct("=36sQQ")
_CLOSED = b"closed".ljust(36)


class CommitRecord:
    """Errors are ignored: the witness's state is in the same directory, and reports them."""

    def __init__(self, path: Path) -> None:
        """Blocks."""
        self._boot_id = _BOOT_ID_PATH.read_bytes().strip()
        self._descriptor: int | None = None
        self.commit = 0, 0
        """The cluster ID and the revision."""
        self.is_current = True
        """False after a loss of power, until the next commit."""
        with contextlib.suppress(OSError):
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
            if len(content := os.read(self._descriptor, _LAYOUT.size)) == _LAYOUT.size:
                boot_id, cluster_id, revision = _LAYOUT.unpack(content)
                self.commit = cluster_id, revision
                self.is_current = boot_id in (self._boot_id, _CLOSED)
            if self.is_current:
                self._write(self._boot_id)
                os.fsync(self._descriptor)
                sync_directory(path.parent)

    def write_commit(self, cluster_id: int, revision: int) -> None:
        self.commit, self.is_current = (cluster_id, revision), True
        self._write(self._boot_id)

    def close(self) -> None:
        """Mark the record as closed, and sync it. Blocks. No commit may follow."""
        if self._descriptor is not None:
            if self.is_current:
                self._write(_CLOSED)
            with contextlib.suppress(OSError):
                os.fsync(self._descriptor)
            os.close(self._descriptor)
            self._descriptor = None

    def _write(self, boot_id: bytes) -> None:
        if self._descriptor is not None:
            with contextlib.suppress(OSError):
                os.pwrite(self._descriptor, _LAYOUT.pack(boot_id, *self.commit), 0)
