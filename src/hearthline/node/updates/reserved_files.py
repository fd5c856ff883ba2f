"""Files that can be replaced on a full disk, because a spare file holds the next version's blocks.

Their content is JSON, which spaces pad to the reserved size.
"""

import contextlib
import os
from pathlib import Path

from hearthline.protocol.files import sync_directory

_MIN_SIZE_BYTES = 64 << 10


def replace_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably. Its previous version becomes the spare."""
    spare_path, previous_path = path.with_suffix(".spare"), path.with_suffix(".previous")
    path.parent.mkdir(parents=True, exist_ok=True)
    _overwrite_file(spare_path, content)
    previous_path.unlink(missing_ok=True)
    with contextlib.suppress(OSError):  # The first version has no predecessor.
        previous_path.hardlink_to(path)
    spare_path.replace(path)
    sync_directory(path.parent)
    with contextlib.suppress(OSError):
        previous_path.replace(spare_path)
    reserve_space(path)


def reserve_space(path: Path) -> None:
    """Extend the spare of `path` to twice its content, as far as the disk has space."""
    with contextlib.suppress(OSError):
        size_bytes = 2 * len(path.read_bytes().rstrip()) if path.exists() else 0
        with open(path.with_suffix(".spare"), "ab", opener=_open_private_file) as file:
            file.write(b" " * (max(size_bytes, _MIN_SIZE_BYTES) - file.tell()))


def _overwrite_file(path: Path, content: bytes) -> None:
    with os.fdopen(_open_private_file(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(content.ljust(os.fstat(file.fileno()).st_size))
        file.flush()
        os.fsync(file.fileno())


def _open_private_file(path: str | Path, flags: int) -> int:
    return os.open(path, flags, 0o600)
