"""A JSON Lines file of usage records to which an export can append exactly once.

A checkpoint beside the file holds its valid length and each metro's cursor. It is replaced
atomically after the records are on disk, so whatever follows that length is an interrupted append,
which the next export truncates and fetches again.
"""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from hearthline.config import ConfigError
from hearthline.protocol.files import write_private_file
from hearthline.router.admin.schema import UsagePage


class _Checkpoint(msgspec.Struct):
    size_bytes: int
    cursors: dict[str, int]


class UsageFile:
    def __init__(self, file: BinaryIO, path: Path) -> None:
        self._file = file
        self._checkpoint_path = checkpoint_path = path.with_name(f"{path.name}.checkpoint")
        size_bytes = os.fstat(file.fileno()).st_size
        if not checkpoint_path.exists():
            if size_bytes:
                raise ConfigError(f"{path} is not empty, and has no {checkpoint_path.name}")
            self._save_checkpoint(_Checkpoint(0, {}))
        self._checkpoint = msgspec.json.decode(checkpoint_path.read_bytes(), type=_Checkpoint)
        if size_bytes < self._checkpoint.size_bytes:
            raise ConfigError(
                f"{path} has {size_bytes} bytes, expected {self._checkpoint.size_bytes}; "
                "restore it, or export to a new file"
            )
        file.truncate(self._checkpoint.size_bytes)

    def get_cursor(self, metro: str) -> int | None:
        return self._checkpoint.cursors.get(metro)

    def append_page(self, page: UsagePage) -> None:
        """After the return, the page is durable and may be acknowledged."""
        # `asdict` includes the fields that have their default value.
        rows = [{"metro": page.metro, **msgspec.structs.asdict(record)} for record in page.records]
        content = msgspec.json.Encoder().encode_lines(rows)
        self._file.write(content)
        self._file.flush()
        os.fsync(self._file.fileno())
        cursors = self._checkpoint.cursors | {page.metro: page.next_cursor}
        self._save_checkpoint(_Checkpoint(self._checkpoint.size_bytes + len(content), cursors))

    def _save_checkpoint(self, checkpoint: _Checkpoint) -> None:
        write_private_file(self._checkpoint_path, msgspec.json.encode(checkpoint))
        self._checkpoint = checkpoint


@contextlib.contextmanager
def open_usage_file(path: Path) -> Iterator[UsageFile]:
    try:
        with path.open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield UsageFile(file, path)
    except BlockingIOError as error:
        raise ConfigError(f"another export is writing to {path}") from error
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot export to {path}: {error}") from error
