"""A JSON Lines file of usage records to which an export can append exactly once.

A checkpoint beside the file holds its valid length and each metro's cursor. It is replaced
atomically before an append, to announce its length, and again once the records are on disk. The
next export truncates an interrupted append and fetches it again. It truncates no other record,
because it may have been acknowledged.
"""

import contextlib
import fcntl
import os
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import asdict, replace

from hearthline.config import ConfigError
from hearthline.protocol.files import write_private_file
from hearthline.router.admin.schema import UsagePage

_TAIL_BYTES = 4096


class _Checkpoint(msgspec.Struct):
    size_bytes: int
    cursors: dict[str, int]
    warnings: list[str] = []
    """The warnings that no run has reported yet."""
    journal_ids: dict[str, str] = {}
    """The journal ID of each metro's cursor."""
    pending_bytes: int = 0
    """The length of the append that is in progress."""
    tail_checksum: int | None = None
    """The checksum of the last bytes before `size_bytes`. Any change of the layout moves them."""
    is_finished: bool = False
    """Whether the last run that appended records has succeeded, so the file may be replaced."""
    acknowledgements: dict[str, tuple[str, int]] = {}
    """The journal ID and the cursor of each metro's last acknowledgement."""


class UsageFile:
    """An exported usage file with its checkpoint. Each metro may append from its own thread."""

    def __init__(self, file: BinaryIO, path: Path) -> None:
        self._file = file
        self._lock = threading.Lock()
        self._checkpoint_path = checkpoint_path = path.with_name(f"{path.name}.checkpoint")
        size_bytes = os.fstat(file.fileno()).st_size
        if not checkpoint_path.exists():
            if size_bytes:
                raise ConfigError(f"{path} is not empty, and has no {checkpoint_path.name}")
            self._save_checkpoint(_Checkpoint(0, {}))
        self._checkpoint = msgspec.json.decode(checkpoint_path.read_bytes(), type=_Checkpoint)
        if not size_bytes and self._checkpoint.is_finished:  # The file was moved away or emptied.
            self._save_checkpoint(replace(self._checkpoint, size_bytes=0, tail_checksum=None))
        expected_bytes = self._checkpoint.size_bytes
        excess_bytes = size_bytes - expected_bytes
        start = os.pread(file.fileno(), _TAIL_BYTES, expected_bytes)
        has_excess_record = b"\n" in start or excess_bytes > len(start)
        if excess_bytes < 0 or (
            has_excess_record and excess_bytes > self._checkpoint.pending_bytes
        ):
            raise ConfigError(
                f"{path} has {size_bytes} bytes, expected {expected_bytes}; "
                f"restore it and {checkpoint_path.name}, or export to a new file"
            )
        if self._checkpoint.tail_checksum not in (None, self._compute_checksum(expected_bytes)):
            raise ConfigError(f"{path} was edited; restore it, or export to a new file")
        file.truncate(expected_bytes)

    def get_cursor(self, metro: str) -> int | None:
        return self._checkpoint.cursors.get(metro)

    def get_journal_id(self, metro: str) -> str:
        return self._checkpoint.journal_ids.get(metro, "")

    def reset_cursor(self, metro: str) -> None:
        with self._lock:
            checkpoint = self._checkpoint
            cursors = {name: cursor for name, cursor in checkpoint.cursors.items() if name != metro}
            self._save_checkpoint(replace(checkpoint, cursors=cursors))

    def append_page(self, page: UsagePage) -> int:
        """Return the number of new records. They are then durable, and may be acknowledged."""
        with self._lock:
            checkpoint = self._checkpoint
            self._file.truncate(checkpoint.size_bytes)  # Another thread's append may have failed.
            # `asdict` includes the fields that have their default value.
            rows = [{"metro": page.metro, **asdict(each)} for each in page.records]
            content = msgspec.json.Encoder().encode_lines(rows)
            if content:
                self._save_checkpoint(
                    checkpoint := replace(checkpoint, pending_bytes=len(content), is_finished=False)
                )
            self._file.write(content)
            self._file.flush()
            os.fsync(self._file.fileno())
            size_bytes = checkpoint.size_bytes + len(content)
            self._save_checkpoint(
                replace(
                    checkpoint,
                    size_bytes=size_bytes,
                    pending_bytes=0,
                    tail_checksum=self._compute_checksum(size_bytes),
                    cursors=checkpoint.cursors | {page.metro: page.next_cursor},
                    journal_ids=checkpoint.journal_ids | {page.metro: page.journal_id},
                )
            )
        return len(rows)

    def record_acknowledgement(self, metro: str, journal_id: str, cursor: int) -> None:
        with self._lock:
            merged = self._checkpoint.acknowledgements | {metro: (journal_id, cursor)}
            self._save_checkpoint(replace(self._checkpoint, acknowledgements=merged))

    def list_acknowledgements(self, metro: str) -> dict[str, int]:
        """Return by journal ID the last acknowledged cursor of the exports to this directory."""
        cursors: dict[str, int] = {}
        for path in self._checkpoint_path.parent.glob("*.checkpoint"):
            with contextlib.suppress(OSError, msgspec.DecodeError, KeyError):
                checkpoint = msgspec.json.decode(path.read_bytes(), type=_Checkpoint)
                journal_id, cursor = checkpoint.acknowledgements[metro]
                cursors[journal_id] = max(cursor, cursors.get(journal_id, 0))
        return cursors

    def finish_export(self) -> None:
        self._save_checkpoint(replace(self._checkpoint, is_finished=True))

    def add_warning(self, warning: str) -> None:
        """Keep `warning` until `take_warnings`, also if this run is interrupted."""
        with self._lock:
            if warning not in (warnings := self._checkpoint.warnings):
                self._save_checkpoint(replace(self._checkpoint, warnings=[*warnings, warning]))

    def take_warnings(self) -> list[str]:
        if warnings := self._checkpoint.warnings:
            self._save_checkpoint(replace(self._checkpoint, warnings=[]))
        return list(warnings)

    def _compute_checksum(self, end_offset: int) -> int:
        size_bytes = min(_TAIL_BYTES, end_offset)
        return zlib.crc32(os.pread(self._file.fileno(), size_bytes, end_offset - size_bytes))

    def _save_checkpoint(self, checkpoint: _Checkpoint) -> None:
        """Write `checkpoint`. A run as root gives it to the user who owns the usage file."""
        status = os.fstat(self._file.fileno())
        owner = (status.st_uid, status.st_gid) if os.geteuid() == 0 else None
        write_private_file(self._checkpoint_path, msgspec.json.encode(checkpoint), owner)
        self._checkpoint = checkpoint


@contextlib.contextmanager
def open_usage_file(path: Path) -> Iterator[UsageFile]:
    try:
        with path.open("a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield UsageFile(file, path)
    except BlockingIOError as error:
        raise ConfigError(f"another export is writing to {path}") from error
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(f"cannot export to {path}: {error}") from error
