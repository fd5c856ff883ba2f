"""Creates and edits the Raft log of a stopped member."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import BinaryIO

from hearthline.journal.supervisor.decisions import EMPTY_LOG, LogPosition
from hearthline.journal.supervisor.raft_log import (
    LOG_DIRECTORY,
    LogTail,
    decode_position,
    list_segments,
    read_log_tail,
)
from hearthline.journal.supervisor.wal_codec import (
    CHECKSUM_RECORD,
    ENTRY_RECORD,
    METADATA_RECORD,
    SNAPSHOT_RECORD,
    STATE_RECORD,
    RecordCursor,
    decode_integers,
    encode_integers,
    read_whole_segment,
    write_record,
)
from hearthline.protocol.files import sync_directory

_SEGMENT_BYTES = 64_000_000
"""etcd preallocates a segment, so that syncing an entry does not also sync the file's size."""
_TERM_INCREMENT = 1000
"""A copied log skips this many terms, so that its new owner cannot vote twice in a term that its
lost disk voted in. With pre-vote, only an election that reaches a majority starts a term."""
_RESTART_TERM_INCREMENT = 10
"""The same for a member's own log, which may have been rolled back. It is much smaller, so that a
copy also skips the terms of restarts that its source never heard of."""


def commit_whole_log(etcd_directory: Path) -> None:
    """Mark every entry of a stopped member as committed.

    `--force-new-cluster` discards the entries after the stored commit index. That index lags, so
    they can include acknowledged writes.
    """
    tail = read_log_tail(etcd_directory)
    if not (tail and tail.position):
        raise FileNotFoundError(f"{etcd_directory} has no Raft log")
    state = encode_integers(_get_latest_term(tail), tail.vote, tail.position.entry_index)
    with tail.segment_path.open("r+b") as file:
        file.truncate(tail.end_offset)
        _append_records(file, tail, [], state)


def create_empty_log(etcd_directory: Path, member_id: int, cluster_id: int) -> None:
    """Write what etcd writes when it joins a group. The caller syncs it.

    Without a log, etcd asks the other members for these IDs. A paused one then delays it by up to
    20 s, and a lagging one reports an outdated membership.
    """
    path = etcd_directory / LOG_DIRECTORY / f"{0:016x}-{0:016x}.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("xb") as file:
        os.posix_fallocate(file.fileno(), 0, _SEGMENT_BYTES)
        checksum = 0
        for record_type, payload in (
            (CHECKSUM_RECORD, b""),
            (METADATA_RECORD, encode_integers(member_id, cluster_id)),
            (SNAPSHOT_RECORD, encode_integers(0, 0)),
        ):
            checksum = write_record(file, record_type, payload, checksum)


def reassign_log(etcd_directory: Path, member_id: int, marker: bytes = b"") -> LogTail:
    """Turn a copy of another member's log into the log of `member_id`, and return its tail."""
    cursor, checksum = RecordCursor(), 0
    for path in list_segments(etcd_directory):
        output_path = path.with_suffix(".tmp")
        with output_path.open("wb") as file:
            for record_type, payload in read_whole_segment(path, cursor):
                if record_type == METADATA_RECORD:
                    _, cluster_id = decode_integers(payload, 2)
                    payload = encode_integers(member_id, cluster_id)
                checksum = write_record(file, record_type, payload, checksum)
        output_path.replace(path)
    tail = read_log_tail(etcd_directory, marker)
    if not (tail and tail.position):
        raise FileNotFoundError(f"{etcd_directory} has no Raft log")
    _append_in_new_term(tail, [], tail.term, tail.commit_index)
    return tail


def extend_log(
    etcd_directory: Path, source_directory: Path, marker: bytes, min_position: LogPosition
) -> bool:
    """Append the entries that follow a stopped member's last one in another member's segments.

    As in Raft, two logs that share an entry's position share all earlier entries. Return False,
    and change nothing, unless the appended entries include `marker` and reach `min_position`.
    """
    if not (tail := read_log_tail(etcd_directory)) or not tail.position:
        return False
    cursor, position, last_state = RecordCursor(), tail.position, b""
    entries: list[bytes] | None = None
    for path in list_segments(source_directory):
        for record_type, payload in read_whole_segment(path, cursor):
            if record_type == STATE_RECORD:
                last_state = payload
            elif record_type == ENTRY_RECORD:
                position = decode_position(payload)
                # An entry replaces those from its index on, and is written after them.
                if position.entry_index <= tail.position.entry_index:
                    entries = [] if position == tail.position else None
                elif entries is not None:
                    offset = position.entry_index - tail.position.entry_index - 1
                    if offset > len(entries):  # The source skipped entries with a snapshot.
                        return False
                    entries[offset:] = [payload]
    if not (entries and last_state) or position < min_position:
        return False
    if not any(marker in entry for entry in entries):
        return False
    # With its own commit index, the member would run with a membership that is many changes old.
    source_term, _, commit_index = decode_integers(last_state, 3)
    commit_index = max(tail.commit_index, min(commit_index, position.entry_index))
    _append_in_new_term(tail, entries, max(position.term, source_term), commit_index)
    return True


def skip_terms(tail: LogTail) -> None:
    """Raise the term of the log that ends at `tail` above those that a rollback may have erased.

    A log with an invalid record stays unchanged, because overwriting it would hide it from etcd.
    """
    term = _get_latest_term(tail) + _RESTART_TERM_INCREMENT
    with tail.segment_path.open("r+b") as file:
        file.seek(tail.end_offset)
        remainder = file.read()
        if remainder == bytes(len(remainder)):
            _append_records(file, tail, [], encode_integers(term, 0, tail.commit_index))


def _get_latest_term(tail: LogTail) -> int:
    return max(tail.term, (tail.position or EMPTY_LOG).term)


def _append_in_new_term(
    tail: LogTail, entries: Sequence[bytes], source_term: int, commit_index: int
) -> None:
    """Replace the last segment atomically, so that no crash leaves `entries` without the state."""
    term = max(source_term, _get_latest_term(tail)) + _TERM_INCREMENT
    output_path = tail.segment_path.with_suffix(".tmp")
    with tail.segment_path.open("rb") as segment, output_path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, _SEGMENT_BYTES)
        file.write(segment.read(tail.end_offset))
        _append_records(file, tail, entries, encode_integers(term, 0, commit_index))
    output_path.replace(tail.segment_path)
    sync_directory(output_path.parent)


def _append_records(file: BinaryIO, tail: LogTail, entries: Sequence[bytes], state: bytes) -> None:
    file.seek(tail.end_offset)
    checksum = tail.checksum
    for entry in entries:
        checksum = write_record(file, ENTRY_RECORD, entry, checksum)
    write_record(file, STATE_RECORD, state, checksum)
    file.flush()
    os.fsync(file.fileno())
