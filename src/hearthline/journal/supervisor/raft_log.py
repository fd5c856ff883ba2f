"""Reads the state of a member's Raft log without starting etcd, which could vote."""

from dataclasses import dataclass
from pathlib import Path

from hearthline.journal.supervisor.decisions import LogPosition
from hearthline.journal.supervisor.wal_codec import (
    ENTRY_RECORD,
    METADATA_RECORD,
    SNAPSHOT_RECORD,
    STATE_RECORD,
    RecordCursor,
    decode_integers,
    read_records,
)

LOG_DIRECTORY = "member/wal"
TAIL_SEGMENT_COUNT = 2
"""The newest segment may have no entries yet."""


@dataclass(slots=True)
class LogTail(RecordCursor):
    """The state after the last valid record. Like etcd, reading stops at a torn one."""

    segment_path: Path
    position: LogPosition | None = None
    has_marker: bool = False
    member_id: int = 0
    term: int = 0
    vote: int = 0
    commit_index: int = 0


def read_log_tail(etcd_directory: Path, marker: bytes = b"") -> LogTail | None:
    """Return None if there is no log. It is safe to read the log of a running member."""
    paths = list_segments(etcd_directory)[-TAIL_SEGMENT_COUNT:]
    if not paths:
        return None
    tail = LogTail(paths[-1])
    for path in paths:
        _read_segment(path, marker, tail)
    return tail


def list_segments(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / LOG_DIRECTORY).glob("*.wal"))


def decode_position(entry: bytes) -> LogPosition:
    _, term, entry_index = decode_integers(entry, 3)
    return LogPosition(term, entry_index)


def _read_segment(path: Path, marker: bytes, tail: LogTail) -> None:
    """A segment can have 600,000 records, so only the last entry and state are decoded."""
    snapshot: LogPosition | None = None
    last_entry = last_state = b""

    def decode_last_records() -> None:
        if last_entry:
            tail.position = decode_position(last_entry)
        if last_state:
            tail.term, tail.vote, tail.commit_index = decode_integers(last_state, 3)

    for record_type, payload in read_records(path, tail):
        if record_type == ENTRY_RECORD:
            last_entry = payload
            if marker and marker in payload:
                tail.has_marker = True
        elif record_type == STATE_RECORD:
            last_state = payload
            if snapshot:
                decode_last_records()
                # A snapshot from the leader replaces the log once the commit index reaches it.
                if snapshot.entry_index <= tail.commit_index:
                    tail.position = max(tail.position or snapshot, snapshot)
                    snapshot, last_entry = None, b""
        elif record_type == METADATA_RECORD:
            (tail.member_id,) = decode_integers(payload, 1)
        elif record_type == SNAPSHOT_RECORD:
            entry_index, term = decode_integers(payload, 2)
            snapshot = LogPosition(term, entry_index)
    decode_last_records()
