"""A JSON Lines file of usage records to which an export can append exactly once.

A checkpoint beside the file holds its valid length and each metro's cursor. It is replaced
atomically before an append, to announce its length, and again once the records are on disk. The
next export truncates an interrupted append and fetches it again. It truncates no other record,
because the journal may have deleted it.

The files of one directory whose records were acknowledged form one series, in which a restore of
the journal repeats no record. A checkpoint of release 0.7.0 does not say whether they were, so
such a file joins the series only if its cursor shows it.
"""

import contextlib
import fcntl
import itertools
import os
import threading
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import asdict, replace

from hearthline.billing.usage import UsageRecord
from hearthline.cli._usage_repeats import remove_repeats
from hearthline.cli._usage_totals import read_rows
from hearthline.config import ConfigError
from hearthline.journal.usage_export import parse_cursor
from hearthline.protocol.files import write_private_file
from hearthline.router.admin.schema import UsagePage

_TAIL_BYTES = 4096


class _BilledRange(msgspec.Struct, frozen=True):
    """The records of `metro` in another file, which a restored journal must not add again."""

    file_name: str
    metro: str
    highest_id: str
    end_offset: int | None


class _Checkpoint(msgspec.Struct):
    size_bytes: int
    cursors: dict[str, int]
    repeatable_ids: dict[str, str] = {}
    """By restored metro: the highest request ID whose record its journal may yield again."""
    warnings: list[str] = []
    """Those that no run has reported yet."""
    journal_ids: dict[str, str] = {}
    """By metro: that of its cursor, or empty after `reset_cursor`."""
    highest_ids: dict[str, str] = {}
    """By metro: the highest request ID in the file."""
    acknowledged_ids: dict[str, str] = {}
    """Like `highest_ids`, as of the last run that acknowledges."""
    excesses: dict[str, UsageRecord] = {}
    """See `remove_repeats`."""
    pending_bytes: int = 0
    """The length of the append that is in progress."""
    tail_checksum: int | None = None
    """Of the last bytes before `size_bytes`, which any change of the file's layout moves."""
    has_legacy_records: bool = False
    """Whether release 0.7.0 wrote a part of the file before this release opened it."""
    legacy_ranges: list[_BilledRange] = []
    """Those that `_find_legacy_ranges` has returned, for this file or an earlier one."""

    @property
    def is_legacy(self) -> bool:
        return self.has_legacy_records or bool(self.size_bytes and not self.highest_ids)


class UsageFile:
    """Each metro may have its own thread."""

    def __init__(self, file: BinaryIO, path: Path) -> None:
        self._file = file
        self._path = path
        self._lock = threading.Lock()
        self._checkpoint_path = checkpoint_path = path.with_name(f"{path.name}.checkpoint")
        size_bytes = os.fstat(file.fileno()).st_size
        self._siblings = _read_siblings(path)
        if not checkpoint_path.exists():
            if size_bytes:
                raise ConfigError(f"{path} is not empty, and has no {checkpoint_path.name}")
            self._save_checkpoint(_continue_series(self._siblings.values()))
        self._checkpoint = msgspec.json.decode(checkpoint_path.read_bytes(), type=_Checkpoint)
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
        if expected_bytes and not self._checkpoint.highest_ids:  # Release 0.7.0 wrote the file.
            self._checkpoint.has_legacy_records = True
            highest_ids = self._checkpoint.highest_ids
            for row in read_rows(path):
                highest_ids[row.metro] = max(highest_ids.get(row.metro, ""), row.request_id)

    def get_cursor(self, metro: str) -> int | None:
        return self._checkpoint.cursors.get(metro)

    def get_journal_id(self, metro: str) -> str | None:
        return self._checkpoint.journal_ids.get(metro)

    def reset_cursor(self, metro: str) -> None:
        """Start again at the oldest record of `metro`, and skip those that the series has."""
        self.skip_exported_records(metro)
        with self._lock:
            checkpoint = self._checkpoint
            cursors = {name: cursor for name, cursor in checkpoint.cursors.items() if name != metro}
            journal_ids = checkpoint.journal_ids | {metro: ""}
            self._save_checkpoint(replace(checkpoint, cursors=cursors, journal_ids=journal_ids))

    def skip_exported_records(self, metro: str) -> None:
        """Skip the records of `metro` that the series has, and warn of files it cannot check."""
        with self._lock:
            checkpoint = self._checkpoint
            legacy_ranges = [*checkpoint.legacy_ranges, *self._find_legacy_ranges(metro)]
            ranges = self._list_billed_ranges(metro, legacy_ranges)
            earlier_ids = (each.highest_id for each in ranges)
            highest_id = max([checkpoint.highest_ids.get(metro, ""), *earlier_ids])
            repeatable_ids = checkpoint.repeatable_ids | {metro: highest_id}
            self._save_checkpoint(
                replace(checkpoint, repeatable_ids=repeatable_ids, legacy_ranges=legacy_ranges)
            )
        for path, sibling in self._siblings.items():
            if metro not in sibling.acknowledged_ids and not sibling.is_legacy:
                continue
            end_offsets = {each.end_offset for each in ranges if each.file_name == path.name}
            if not _is_complete(path, sibling):
                cause = "which is missing or shorter than its checkpoint"
            elif not end_offsets and metro in sibling.cursors:
                cause = "whose checkpoint of release 0.7.0 does not say whether --keep was used"
            elif end_offsets and not end_offsets & {None, path.stat().st_size}:
                cause = "whose last append was not committed"
            else:
                continue
            self.add_warning(f"{metro}: this file may repeat records of {path.name}, {cause}")

    def append_page(self, page: UsagePage, *, is_acknowledging: bool = True) -> int:
        """Return the number of new records. They are then durable, and may be acknowledged."""
        with self._lock:
            checkpoint = self._checkpoint
            self._file.truncate(checkpoint.size_bytes)  # Another thread's append may have failed.
            excesses = dict(checkpoint.excesses)
            records = self._drop_repeats(page, excesses)
            # `asdict` includes the fields that have their default value.
            rows = [{"metro": page.metro, **asdict(each)} for each in records]
            content = msgspec.json.Encoder().encode_lines(rows)
            if content:
                self._save_checkpoint(replace(checkpoint, pending_bytes=len(content)))
            self._file.write(content)
            self._file.flush()
            os.fsync(self._file.fileno())
            journal_ids = dict(checkpoint.journal_ids)
            earlier_id = journal_ids.pop(page.metro, "")
            if journal_id := page.journal_id or earlier_id:
                journal_ids[page.metro] = journal_id
            request_ids = (each.request_id for each in records)
            highest = {page.metro: max([checkpoint.highest_ids.get(page.metro, ""), *request_ids])}
            size_bytes = checkpoint.size_bytes + len(content)
            self._save_checkpoint(
                replace(
                    checkpoint,
                    size_bytes=size_bytes,
                    pending_bytes=0,
                    tail_checksum=self._compute_checksum(size_bytes),
                    cursors=checkpoint.cursors | {page.metro: page.next_cursor},
                    journal_ids=journal_ids,
                    highest_ids=checkpoint.highest_ids | highest,
                    acknowledged_ids=checkpoint.acknowledged_ids
                    | (highest if is_acknowledging else {}),
                    excesses=excesses,
                )
            )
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

    def _drop_repeats(self, page: UsagePage, excesses: dict[str, UsageRecord]) -> list[UsageRecord]:
        bound = self._checkpoint.repeatable_ids.get(page.metro, "")
        if not (candidates := {r.request_id for r in page.records if r.request_id <= bound}):
            return page.records
        lowest_id = min(candidates)
        earlier_rows = (
            read_rows(self._path.with_name(each.file_name), each.end_offset)
            for each in self._list_billed_ranges(page.metro, self._checkpoint.legacy_ranges)
            if each.highest_id >= lowest_id
        )
        rows = itertools.chain(*earlier_rows, read_rows(self._path))
        exported = (row for row in rows if row.request_id in candidates)
        return remove_repeats(page.records, exported, excesses)

    def _list_billed_ranges(
        self, metro: str, legacy_ranges: Iterable[_BilledRange]
    ) -> list[_BilledRange]:
        ranges = []
        for path, sibling in self._siblings.items():
            if not _is_complete(path, sibling):
                continue
            if (highest_id := sibling.acknowledged_ids.get(metro)) is not None:
                end_offset = sibling.size_bytes if sibling.pending_bytes else None
                ranges.append(_BilledRange(path.name, metro, highest_id, end_offset))
            else:
                ranges += (r for r in legacy_ranges if (r.file_name, r.metro) == (path.name, metro))
        return ranges

    def _find_legacy_ranges(self, metro: str) -> Iterator[_BilledRange]:
        """Yield the files of release 0.7.0 whose cursor is not after this file's.

        Each record before this file's cursor is in this file or was acknowledged, whichever file
        also has it. Cursors are comparable only within one history, so not after another restore.
        """
        own = self._checkpoint
        series = [
            each for each in self._siblings.values() if each.is_legacy or each.acknowledged_ids
        ]
        if not own.journal_ids.get(metro) or any(metro in c.repeatable_ids for c in (own, *series)):
            return
        end_number = parse_cursor(own.cursors[metro]).number
        for path, sibling in self._siblings.items():
            if (
                sibling.is_legacy
                and metro in sibling.cursors.keys() - sibling.acknowledged_ids.keys()
                and parse_cursor(sibling.cursors[metro]).number <= end_number
                and _is_complete(path, sibling)
            ):
                rows = read_rows(path, sibling.size_bytes)
                highest_id = max((row.request_id for row in rows if row.metro == metro), default="")
                yield _BilledRange(path.name, metro, highest_id, sibling.size_bytes)

    def _compute_checksum(self, end_offset: int) -> int:
        size_bytes = min(_TAIL_BYTES, end_offset)
        return zlib.crc32(os.pread(self._file.fileno(), size_bytes, end_offset - size_bytes))

    def _save_checkpoint(self, checkpoint: _Checkpoint) -> None:
        """A run as root leaves the checkpoint to the user who owns the file."""
        status = os.fstat(self._file.fileno())
        owner = (status.st_uid, status.st_gid) if os.geteuid() == 0 else None
        write_private_file(self._checkpoint_path, msgspec.json.encode(checkpoint), owner)
        self._checkpoint = checkpoint


def _read_siblings(own_path: Path) -> dict[Path, _Checkpoint]:
    """Return the checkpoints of the other files in the directory of `own_path`."""
    siblings = {}
    for checkpoint_path in sorted(own_path.parent.glob("*.checkpoint")):
        path = checkpoint_path.with_suffix("")
        with contextlib.suppress(OSError, msgspec.DecodeError):  # It may be another program's.
            if not (path.exists() and path.samefile(own_path)):
                siblings[path] = msgspec.json.decode(checkpoint_path.read_bytes(), type=_Checkpoint)
    return siblings


def _is_complete(path: Path, checkpoint: _Checkpoint) -> bool:
    return path.exists() and path.stat().st_size >= checkpoint.size_bytes


def _continue_series(earlier: Iterable[_Checkpoint]) -> _Checkpoint:
    """Return a new file's checkpoint. A restore can repeat records long after it was reported."""
    checkpoint = _Checkpoint(0, {})
    for each in earlier:
        if not each.acknowledged_ids:
            continue
        checkpoint.excesses |= each.excesses
        checkpoint.legacy_ranges = list(
            dict.fromkeys(checkpoint.legacy_ranges + each.legacy_ranges)
        )
        for metro, request_id in each.repeatable_ids.items():
            known_id = checkpoint.repeatable_ids.get(metro, "")
            checkpoint.repeatable_ids[metro] = max(known_id, request_id)
    return checkpoint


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
