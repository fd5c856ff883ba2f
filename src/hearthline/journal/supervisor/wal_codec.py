"""The encoding of etcd's write-ahead log, which is the same from etcd 3.4 to 3.6.

A segment is a series of frames: a 64-bit length, a protobuf record (type, running CRC-32C, payload)
and padding to 8 bytes.
"""

import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import google_crc32c

METADATA_RECORD, ENTRY_RECORD, STATE_RECORD, CHECKSUM_RECORD, SNAPSHOT_RECORD = range(1, 6)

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


@dataclass(slots=True, kw_only=True)
class RecordCursor:
    """The end of the last valid record that was read."""

    end_offset: int = 0
    checksum: int = 0
    """The running checksum, which continues in the next segment."""


def read_whole_segment(path: Path, cursor: RecordCursor) -> Iterator[tuple[int, bytes]]:
    """Raise `OSError` for a damaged copy, because new checksums would hide the damage from etcd."""
    yield from read_records(path, cursor)
    if cursor.end_offset != path.stat().st_size:
        raise OSError(f"{path.name} has an invalid record at offset {cursor.end_offset}")


def read_records(path: Path, cursor: RecordCursor) -> Iterator[tuple[int, bytes]]:
    """Yield the type and payload of each valid record, and advance `cursor` past it."""
    cursor.end_offset = 0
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
            is_intact = checksum == google_crc32c.extend(cursor.checksum, payload)
            if not (is_intact or record_type == CHECKSUM_RECORD):
                return
            cursor.checksum = checksum
            cursor.end_offset += _LENGTH_BYTES + padded_size
            yield record_type, payload


def write_record(file: BinaryIO, record_type: int, payload: bytes, checksum: int) -> int:
    """Write one frame after a record with the running `checksum`, and return the new checksum."""
    checksum = google_crc32c.extend(checksum, payload)
    record = encode_integers(record_type, checksum)
    if payload:
        record += _PAYLOAD_TAG + _encode_varint(len(payload)) + payload
    padding = -len(record) % 8
    length = len(record) | ((_HAS_PADDING | padding) << _LENGTH_BITS if padding else 0)
    file.write(length.to_bytes(_LENGTH_BYTES, "little") + record + bytes(padding))
    return checksum


def decode_integers(message: bytes, count: int) -> list[int]:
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


def encode_integers(*values: int) -> bytes:
    fields = enumerate(values, start=1)
    return b"".join(bytes([number << 3]) + _encode_varint(value) for number, value in fields)


def _encode_varint(value: int) -> bytes:
    message = bytearray()
    while value >= 0x80:
        message.append(value & 0x7F | 0x80)
        value >>= 7
    message.append(value)
    return bytes(message)
