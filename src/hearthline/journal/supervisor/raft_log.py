"""etcd's write-ahead log, read and edited without starting etcd, which could vote.

The format is the same from etcd 3.4 to 3.6. A segment is a series of frames: a 64-bit length, a
protobuf record (type, running CRC-32C, payload) and padding to 8 bytes.
"""

import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import google_crc32c

from hearthline.journal.supervisor.decisions import EMPTY_LOG, LogPosition
from hearthline.protocol.files import sync_directory

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_LOG_DIRECTORY = "member/wal"
_SEGMENT_BYTES = 64_000_000
"""etcd preallocates a segment, so that syncing an entry does not also sync the file's size."""
_LENGTH_BYTES = 8
_LENGTH_BITS = 56
_HAS_PADDING = 0x80
_RECORD_HEADER = re.compile(
    rb"\x08([\x01-\x05])\x10[\x80-\xff]*+.(?:\x1a[\x80-\xff]*+.)?", re.DOTALL
)
"""The type, the checksum and the payload's length, each as a tag and a varint."""
_CHECKSUM_OFFSET = 3
_PAYLOAD_TAG = bytes([3 << 3 | 2])
_READ_BUFFER_BYTES = 1 << 20
TAIL_SEGMENT_COUNT = 2
"""The newest segment may have no entries yet."""
_TERM_INCREMENT = 1000
"""A copied log skips this many terms, so that its new owner cannot vote twice in a term that its
lost disk voted in. With pre-vote, only an election that reaches a majority starts a term."""


@dataclass(slots=True)
class LogTail:
    """The state after the last valid record. Like etcd, reading stops at a torn one."""

    segment_path: Path
    end_offset: int = 0
    checksum: int = 0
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


def commit_whole_log(etcd_directory: Path) -> None:
    """Mark every entry of a stopped member as committed.

    `--force-new-cluster` discards the entries after the stored commit index. That index lags, so
    they can include acknowledged writes.
    """
    tail = read_log_tail(etcd_directory)
    if not (tail and tail.position):
        raise FileNotFoundError(f"{etcd_directory} has no Raft log")
    term = max(tail.term, tail.position.term)
    state = _encode_integers(term, tail.vote, tail.position.entry_index)
    with tail.segment_path.open("r+b") as file:
        file.truncate(tail.end_offset)
        _append_records(file, tail, [], state)


def create_empty_log(etcd_directory: Path, member_id: int, cluster_id: int) -> None:
    """Write what etcd writes when it joins a group. The caller syncs it.

    Without a log, etcd asks the other members for these IDs. A paused one then delays it by up to
    20 s, and a lagging one reports an outdated membership.
    """
    path = etcd_directory / _LOG_DIRECTORY / f"{0:016x}-{0:016x}.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("xb") as file:
        os.posix_fallocate(file.fileno(), 0, _SEGMENT_BYTES)
        checksum = 0
        for record_type, payload in (
            (_CHECKSUM_RECORD, b""),
            (_METADATA_RECORD, _encode_integers(member_id, cluster_id)),
            (_SNAPSHOT_RECORD, _encode_integers(0, 0)),
        ):
            checksum = _write_record(file, record_type, payload, checksum)


def reassign_log(etcd_directory: Path, member_id: int, marker: bytes = b"") -> LogTail:
    """Turn a copy of another member's log into the log of `member_id`, and return its tail."""
    cursor, checksum = LogTail(etcd_directory), 0
    for path in list_segments(etcd_directory):
        output_path = path.with_suffix(".tmp")
        with output_path.open("wb") as file:
            for record_type, payload in _read_whole_segment(path, cursor):
                if record_type == _METADATA_RECORD:
                    _, cluster_id = _decode_integers(payload, 2)
                    payload = _encode_integers(member_id, cluster_id)
                checksum = _write_record(file, record_type, payload, checksum)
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
    cursor, position, last_state = LogTail(source_directory), tail.position, b""
    entries: list[bytes] | None = None
    for path in list_segments(source_directory):
        for record_type, payload in _read_whole_segment(path, cursor):
            if record_type == _STATE_RECORD:
                last_state = payload
            elif record_type == _ENTRY_RECORD:
                position = _decode_position(payload)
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
    source_term, _, commit_index = _decode_integers(last_state, 3)
    commit_index = max(tail.commit_index, min(commit_index, position.entry_index))
    _append_in_new_term(tail, entries, max(position.term, source_term), commit_index)
    return True


def list_segments(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / _LOG_DIRECTORY).glob("*.wal"))


def _append_in_new_term(
    tail: LogTail, entries: Sequence[bytes], source_term: int, commit_index: int
) -> None:
    """Replace the last segment atomically, so that no crash leaves `entries` without the state."""
    term = max(source_term, tail.term, (tail.position or EMPTY_LOG).term) + _TERM_INCREMENT
    output_path = tail.segment_path.with_suffix(".tmp")
    with tail.segment_path.open("rb") as segment, output_path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, _SEGMENT_BYTES)
        file.write(segment.read(tail.end_offset))
        _append_records(file, tail, entries, _encode_integers(term, 0, commit_index))
    output_path.replace(tail.segment_path)
    sync_directory(output_path.parent)


def _append_records(file: BinaryIO, tail: LogTail, entries: Sequence[bytes], state: bytes) -> None:
    file.seek(tail.end_offset)
    checksum = tail.checksum
    for entry in entries:
        checksum = _write_record(file, _ENTRY_RECORD, entry, checksum)
    _write_record(file, _STATE_RECORD, state, checksum)
    file.flush()
    os.fsync(file.fileno())


def _read_segment(path: Path, marker: bytes, tail: LogTail) -> None:
    """A segment can have 600,000 records, so only the last entry and state are decoded."""
    snapshot: LogPosition | None = None
    last_entry = last_state = b""

    def decode_last_records() -> None:
        if last_entry:
            tail.position = _decode_position(last_entry)
        if last_state:
            tail.term, tail.vote, tail.commit_index = _decode_integers(last_state, 3)

    for record_type, payload in _read_records(path, tail):
        if record_type == _ENTRY_RECORD:
            last_entry = payload
            if marker and marker in payload:
                tail.has_marker = True
        elif record_type == _STATE_RECORD:
            last_state = payload
            if snapshot:
                decode_last_records()
                # A snapshot from the leader replaces the log once the commit index reaches it.
                if snapshot.entry_index <= tail.commit_index:
                    tail.position = max(tail.position or snapshot, snapshot)
                    snapshot, last_entry = None, b""
        elif record_type == _METADATA_RECORD:
            (tail.member_id,) = _decode_integers(payload, 1)
        elif record_type == _SNAPSHOT_RECORD:
            entry_index, term = _decode_integers(payload, 2)
            snapshot = LogPosition(term, entry_index)
    decode_last_records()


def _read_whole_segment(path: Path, cursor: LogTail) -> Iterator[tuple[int, bytes]]:
    """Raise `OSError` for a damaged copy, because new checksums would hide the damage from etcd."""
    yield from _read_records(path, cursor)
    if cursor.end_offset != path.stat().st_size:
        raise OSError(f"{path.name} has an invalid record at offset {cursor.end_offset}")


def _read_records(path: Path, tail: LogTail) -> Iterator[tuple[int, bytes]]:
    """Yield the type and payload of each valid record, and advance `tail` past it."""
    tail.end_offset = 0
    with path.open("rb", buffering=_READ_BUFFER_BYTES) as file:
        file_size = os.fstat(file.fileno()).st_size
        while True:
            length = int.from_bytes(file.read(_LENGTH_BYTES), "little")
            flags, size = divmod(length, 1 << _LENGTH_BITS)
            padded_size = size + (flags & 7)
            if size > file_size or len(record := file.read(padded_size)) < padded_size:
                return
            if not (header := _RECORD_HEADER.match(record, 0, size)):
                return
            record_type, payload = header[1][0], record[header.end() : size]
            checksum, _ = _decode_varint(record, _CHECKSUM_OFFSET)
            is_intact = checksum == google_crc32c.extend(tail.checksum, payload)
            if not (is_intact or record_type == _CHECKSUM_RECORD):
                return
            tail.checksum = checksum
            tail.end_offset += _LENGTH_BYTES + padded_size
            yield record_type, payload


def _write_record(file: BinaryIO, record_type: int, payload: bytes, checksum: int) -> int:
    """Write one frame after a record with the running `checksum`, and return the new checksum."""
    checksum = google_crc32c.extend(checksum, payload)
    record = _encode_integers(record_type, checksum)
    if payload:
        record += _PAYLOAD_TAG + _encode_varint(len(payload)) + payload
    padding = -len(record) % 8
    length = len(record) | ((_HAS_PADDING | padding) << _LENGTH_BITS if padding else 0)
    file.write(length.to_bytes(_LENGTH_BYTES, "little") + record + bytes(padding))
    return checksum


def _decode_position(entry: bytes) -> LogPosition:
    _, term, entry_index = _decode_integers(entry, 3)
    return LogPosition(term, entry_index)


def _decode_integers(message: bytes, count: int) -> list[int]:
    """Return fields 1 to `count`, which etcd always writes and in order."""
    values, offset = [], 0
    for _ in range(count):
        value, offset = _decode_varint(message, offset + 1)
        values.append(value)
    return values


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for shift in range(0, 70, 7):
        byte = message[offset]
        offset += 1
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    return value, offset


def _encode_integers(*values: int) -> bytes:
    fields = enumerate(values, start=1)
    return b"".join(bytes([number << 3]) + _encode_varint(value) for number, value in fields)


def _encode_varint(value: int) -> bytes:
    message = bytearray()
    while value >= 0x80:
        message.append(value & 0x7F | 0x80)
        value >>= 7
    message.append(value)
    return bytes(message)
