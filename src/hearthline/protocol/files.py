"""File operations that survive a power loss."""

import os
import tempfile
from pathlib import Path


def write_private_file(path: Path, content: bytes, owner: tuple[int, int] | None = None) -> None:
    """Replace `path` atomically and durably with a file that only its owner can read."""
    new_directories = [directory for directory in path.parents if not directory.exists()]
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=".")
    try:
        with os.fdopen(descriptor, "wb") as file:
            if owner:
                os.fchown(descriptor, *owner)
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        Path(temporary_name).replace(path)
    except BaseException:
        Path(temporary_name).unlink(missing_ok=True)
        raise
    for created in (path, *new_directories):
        sync_directory(created.parent)


def update_private_file(path: Path, content: bytes) -> None:
    """Act as `write_private_file`, but do not touch a file that already has `content`."""
    if not path.exists() or path.read_bytes() != content:
        write_private_file(path, content)


def sync_directory(directory: Path) -> None:
    """Make the creations, renames and deletions in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
