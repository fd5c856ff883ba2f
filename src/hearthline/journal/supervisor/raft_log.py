"""etcd's write-ahead log, read and edited without starting etcd, which could vote.

The format is the same from etcd 3.4 to 3.6. A segment is a series of frames: a 64-bit length, a
protobuf record (type, running CRC-32C, payload) and padding to 8 bytes.
"""

import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import google_crc32c

from hearthline.journal.supervisor.decisions import LogPosition

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_LENGTH_BYTES = 8
_LENGTH_BITS = 56
_HAS_PADDING = 0x80
_PAYLOAD_TAG = bytes([3 << 3 | 2])
_READ_BUFFER_BYTES = 1 << 20
_SEGMENT_COUNT = 2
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
    paths = _list_segments(etcd_directory)[-_SEGMENT_COUNT:]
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
        file.seek(tail.end_offset)
        _write_record(file, _STATE_RECORD, state, tail.checksum)
        file.flush()
        os.fsync(file.fileno())


def reassign_log(etcd_directory: Path, member_id: int) -> None:
    """Turn a copy of another member's log into the log of `member_id`. The caller syncs it."""
    paths = _list_segments(etcd_directory)
    if not (tail := read_log_tail(etcd_directory)) or not tail.position:
        raise FileNotFoundError(f"{etcd_directory} has no Raft log")
    cursor, checksum = LogTail(tail.segment_path), 0
    for path in paths:
        output_path = path.with_suffix(".tmp")
        with output_path.open("wb") as file:
            for record_type, payload in _read_records(path, cursor):
                if record_type == _METADATA_RECORD:
                    (_, cluster_id), _ = _decode_integers(payload, 2)
                    payload = _encode_integers(member_id, cluster_id)
                checksum = _write_record(file, record_type, payload, checksum)
            if path == tail.segment_path:
                term = max(tail.term, tail.position.term) + _TERM_INCREMENT
                state = _encode_integers(term, 0, tail.commit_index)
                _write_record(file, _STATE_RECORD, state, checksum)
        # New checksums would hide the damage from etcd.
        if cursor.end_offset != path.stat().st_size:
            raise OSError(f"{path.name} has an invalid record at offset {cursor.end_offset}")
        output_path.replace(path)


def _list_segments(etcd_directory: Path) -> list[Path]:
    return sorted((etcd_directory / "member" / "wal").glob("*.wal"))


def _read_segment(path: Path, marker: bytes, tail: LogTail) -> None:
    snapshot: LogPosition | None = None
    for record_type, payload in _read_records(path, tail):
        if record_type == _ENTRY_RECORD:
            (_, term, entry_index), _ = _decode_integers(payload, 3)
            tail.position = LogPosition(term, entry_index)
            if marker and marker in payload:
                tail.has_marker = True
        elif record_type == _METADATA_RECORD:
            (tail.member_id,), _ = _decode_integers(payload, 1)
        elif record_type == _SNAPSHOT_RECORD:
            (entry_index, term), _ = _decode_integers(payload, 2)
            snapshot = LogPosition(term, entry_index)
        elif record_type == _STATE_RECORD:
            (tail.term, tail.vote, tail.commit_index), _ = _decode_integers(payload, 3)
            # A snapshot from the leader replaces the log once the commit index reaches it.
            if snapshot and snapshot.entry_index <= tail.commit_index:
                tail.position = max(tail.position or snapshot, snapshot)
                snapshot = None


def _read_records(path: Path, tail: LogTail) -> Iterator[tuple[int, bytes]]:
    """Yield the type and payload of each valid record, and advance `tail` past it."""
    tail.end_offset = 0
    with path.open("rb", buffering=_READ_BUFFER_BYTES) as file:
        file_size = os.fstat(file.fileno()).st_size
        while True:
            length = int.from_bytes(file.read(_LENGTH_BYTES), "little")
            flags, size = divmod(length, 1 << _LENGTH_BITS)
            if not 0 < size < file_size or len(record := file.read(size)) < size:
                return
            try:
                (record_type, checksum), offset = _decode_integers(record, 2)
                payload = record[_decode_varint(record, offset + 1)[1] :] if offset < size else b""
            except IndexError:
                return
            is_intact = checksum == google_crc32c.extend(tail.checksum, payload)
            if not (is_intact or record_type == _CHECKSUM_RECORD):
                return
            if len(file.read(flags & 7)) < flags & 7:
                return
            tail.checksum = checksum
            tail.end_offset += _LENGTH_BYTES + size + (flags & 7)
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
    fields = enumerate(values, start=1)
    return b"".join(bytes([number << 3]) + _encode_varint(value) for number, value in fields)


def _encode_varint(value: int) -> bytes:
    message = bytearray()
    while value >= 0x80:
        message.append(value & 0x7F | 0x80)
        value >>= 7
    message.append(value)
    return bytes(message)
