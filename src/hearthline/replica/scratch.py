"""Temporary directories for copies of a journal, whose text must not outlast its command."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

_FILE_NAMES = ("backup", "journal", "objects", "snapshot")


@contextlib.contextmanager
def create_scratch_directory(parent: Path, prefix: str) -> Iterator[Path]:
    """Yield a new directory in `parent`, after removing those of commands that were killed."""
    for path in parent.glob(prefix + "?" * 8):
        with contextlib.suppress(OSError), _lock_directory(path):
            # An empty directory may be about to be locked.
            names = [each.name for each in path.iterdir()]
            if names and all(name.startswith(_FILE_NAMES) for name in names):
                shutil.rmtree(path)
    with tempfile.TemporaryDirectory(dir=parent, prefix=prefix) as name, _lock_directory(name, 0):
        yield Path(name)


@contextlib.contextmanager
def _lock_directory(path: Path | str, flags: int = fcntl.LOCK_NB) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
        yield
    finally:
        os.close(descriptor)
