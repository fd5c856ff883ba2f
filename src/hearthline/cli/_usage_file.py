"""A JSON Lines file of usage records to which an export can append exactly once.

A checkpoint beside the file holds its valid length and each metro's cursor. It is replaced
atomically after the records are on disk, so whatever follows that length is an interrupted append,
which the next export truncates and fetches again.
"""

import contextlib
import fcntl
import os
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import asdict, replace

from hearthline.cli._usage_totals import read_rows
from hearthline.config import ConfigError
from hearthline.journal.records import UsageRecord
from hearthline.protocol.files import write_private_file
from hearthline.router.admin.schema import UsagePage


class _Checkpoint(msgspec.Struct):
    size_bytes: int
    cursors: dict[str, int]
    repeatable_ids: dict[str, str] = {}
    """By restored metro: the highest request ID whose record its journal may yield again."""
    warnings: list[str] = []
    """Those that no run has reported yet."""


class UsageFile:
    """Each metro may have its own thread."""

    def __init__(self, file: BinaryIO, path: Path) -> None:
        self._file = file
        self._path = path
        self._lock = threading.Lock()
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

    def reset_cursor(self, metro: str) -> None:
        """Start again at the oldest record of `metro`, and skip those that the file has."""
        with self._lock:
            checkpoint = self._checkpoint
            self._file.truncate(checkpoint.size_bytes)
            request_ids = (row.request_id for row in read_rows(self._path) if row.metro == metro)
            repeatable_ids = checkpoint.repeatable_ids | {metro: max(request_ids, default="")}
            cursors = {name: cursor for name, cursor in checkpoint.cursors.items() if name != metro}
            self._save_checkpoint(
                replace(checkpoint, cursors=cursors, repeatable_ids=repeatable_ids)
            )

    def append_page(self, page: UsagePage) -> int:
        """Return the number of new records. They are then durable, and may be acknowledged."""
        with self._lock:
            checkpoint = self._checkpoint
            self._file.truncate(checkpoint.size_bytes)  # Another thread's append may have failed.
            # `asdict` includes the fields that have their default value.
            rows = [{"metro": page.metro, **asdict(each)} for each in self._drop_repeats(page)]
            content = msgspec.json.Encoder().encode_lines(rows)
            self._file.write(content)
            self._file.flush()
            os.fsync(self._file.fileno())
            size_bytes = checkpoint.size_bytes + len(content)
            cursors = checkpoint.cursors | {page.metro: page.next_cursor}
            self._save_checkpoint(replace(checkpoint, size_bytes=size_bytes, cursors=cursors))
        return len(rows)

    def add_warning(self, warning: str) -> None:
        """Keep `warning` until `take_warnings`, also if this run is interrupted."""
        with self._lock:
            if warning not in (warnings := self._checkpoint.warnings):
                self._save_checkpoint(replace(self._checkpoint, warnings=[*warnings, warning]))

    def take_warnings(self) -> list[str]:
        if warnings := self._checkpoint.warnings:
            self._save_checkpoint(replace(self._checkpoint, warnings=[]))
        return list(warnings)

    def _drop_repeats(self, page: UsagePage) -> list[UsageRecord]:
        bound = self._checkpoint.repeatable_ids.get(page.metro, "")
        if not (candidates := {r.request_id for r in page.records if r.request_id <= bound}):
            return page.records
        rows = read_rows(self._path)
        repeats = {(r.request_id, r.is_adjustment) for r in rows if r.request_id in candidates}
        return [r for r in page.records if (r.request_id, r.is_adjustment) not in repeats]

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
