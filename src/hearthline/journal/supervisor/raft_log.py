"""The end of etcd's write-ahead log, read without starting etcd, which could vote.

The format is the same from etcd 3.4 to 3.6. A segment is a series of frames: a 64-bit length, a
protobuf record (type, running CRC-32C, payload) and padding to 8 bytes.
"""

import os
from dataclasses import dataclass
from pathlib import Path

import google_crc32c

from hearthline.journal.supervisor.decisions import LogPosition

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_LENGTH_BYTES = 8
_LENGTH_BITS = 56
_HAS_PADDING = 0x80
_SEGMENT_COUNT = 2
"""The newest segment may have no entries yet."""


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


def read_log_tail(etcd_directory: Path, marker: bytes = b"") -> LogTail | None:
    """Return None if there is no log. It is safe to read the log of a running member."""
    paths = sorted((etcd_directory / "member" / "wal").glob("*.wal"))[-_SEGMENT_COUNT:]
    if not paths:
        return None
    tail = LogTail(paths[-1])
    for path in paths:
        _read_segment(path.read_bytes(), marker, tail)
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
    record = _encode_integers(_STATE_RECORD, google_crc32c.extend(tail.checksum, state))
    record += bytes([3 << 3 | 2, len(state)]) + state
    padding = -len(record) % 8
    length = len(record) | ((_HAS_PADDING | padding) << _LENGTH_BITS if padding else 0)
    with tail.segment_path.open("r+b") as file:
        file.truncate(tail.end_offset)
        file.seek(tail.end_offset)
        file.write(length.to_bytes(_LENGTH_BYTES, "little") + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _read_segment(data: bytes, marker: bytes, tail: LogTail) -> None:
    tail.end_offset = 0
    snapshot: LogPosition | None = None
    while record := _read_record(data, tail):
        record_type, payload = record
        if record_type == _ENTRY_RECORD:
            (_, term, entry_index), _ = _decode_integers(payload, 3)
            tail.position = LogPosition(term, entry_index)
        elif record_type == _METADATA_RECORD:
            (tail.member_id,), _ = _decode_integers(payload, 1)
        elif record_type == _SNAPSHOT_RECORD:
            (entry_index, term), _ = _decode_integers(payload, 2)
            snapshot = LogPosition(term, entry_index)
        elif record_type == _STATE_RECORD:
            (tail.term, tail.vote, commit_index), _ = _decode_integers(payload, 3)
            # A snapshot from the leader replaces the log once the commit index reaches it.
            if snapshot and snapshot.entry_index <= commit_index:
                tail.position = max(tail.position or snapshot, snapshot)
                snapshot = None
    if marker and data.rfind(marker, 0, tail.end_offset) >= 0:
        tail.has_marker = True


def _read_record(data: bytes, tail: LogTail) -> tuple[int, bytes] | None:
    """Return the type and payload of the next record and advance `tail`, if the record is valid."""
    start = tail.end_offset + _LENGTH_BYTES
    length = int.from_bytes(data[tail.end_offset : start], "little")
    flags, size = divmod(length, 1 << _LENGTH_BITS)
    record = data[start : start + size]
    if not size or len(record) < size:
        return None
    try:
        (record_type, checksum), offset = _decode_integers(record, 2)
        payload = record[_decode_varint(record, offset + 1)[1] :] if offset < size else b""
    except IndexError:
        return None
    if record_type != _CHECKSUM_RECORD and checksum != google_crc32c.extend(tail.checksum, payload):
        return None
    tail.checksum = checksum
    tail.end_offset = start + size + (flags & 7)
    return record_type, payload


def _decode_integers(message: bytes, count: int) -> tuple[list[int], int]:
    """Return fields 1 to `count`, which etcd always writes and in order, and the next offset."""
    values, offset = [], 0
    for _ in range(count):
        value, offset = _decode_varint(message, offset + 1)
        values.append(value)
    return values, offset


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
    message = bytearray()
    for field_number, value in enumerate(values, start=1):
        message.append(field_number << 3)
        while value >= 0x80:
            message.append(value & 0x7F | 0x80)
            value >>= 7
        message.append(value)
    return bytes(message)
