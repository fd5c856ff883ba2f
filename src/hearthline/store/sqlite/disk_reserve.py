"""A file that holds disk space for the deletes of an SQLite journal, against other programs."""

import contextlib
import os
import shutil
from pathlib import Path

_MIN_FREE_MULTIPLE = 3
"""The file is allocated only with this multiple of its size free, so it stays deleted meanwhile."""


class DiskReserve:
    """The processes of one journal share the file. Any of them allocates or deletes it."""

    def __init__(self, path: Path, size_bytes: int) -> None:
        self._path = path
        self._size_bytes = size_bytes

    def allocate_file(self) -> int:
        """Return the bytes that the file holds. It is optional, so no error fails a write."""
        with contextlib.suppress(FileNotFoundError):
            if self._path.stat().st_size >= self._size_bytes:
                return self._size_bytes
        if self._read_free_bytes() >= _MIN_FREE_MULTIPLE * self._size_bytes:
            with contextlib.suppress(OSError), self._path.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, self._size_bytes)
                return self._size_bytes
        return 0

    def release_if_disk_full(self) -> None:
        if self._read_free_bytes() < self._size_bytes:
            self.delete_file()

    def delete_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()

    def _read_free_bytes(self) -> int:
        return shutil.disk_usage(self._path.parent).free
