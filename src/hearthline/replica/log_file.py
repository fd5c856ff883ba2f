"""Reads where a stopped etcd's Raft log ends. etcd itself shows only what it knows to be committed.

A segment is a series of frames: a length, and a protobuf record with a type, a CRC and data.
"""

import re
import struct
from pathlib import Path

from hearthline.replica.varint import VARINT_PATTERN, decode_varint

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_MASK = (1 << 56) - 1
_MAX_PREFIX_BYTES = 64
_ENTRY = re.compile(
    (rb"\x08\x02\x10~\x1a~\x08~\x10(?P<term>~)\x18(?P<index>~)").replace(b"~", VARINT_PATTERN)
)
_SNAPSHOT = re.compile(
    (rb"\x08\x05\x10~\x1a~\x08(?P<index>~)\x10(?P<term>~)").replace(b"~", VARINT_PATTERN)
)


def read_log_end(log_directory: Path) -> tuple[int, int]:
    """Return the term and index by which Raft compares this log in an election. Blocks.

    etcd must have opened the log since its last crash, because that removes a torn record.
    """
    snapshot_end = 0, 0
    for path in sorted(log_directory.glob("*.wal"), reverse=True):
        last_entry = None
        with path.open("rb") as file:
            while len(header := file.read(_FRAME_HEADER.size)) == _FRAME_HEADER.size:
                if not (length_bytes := _FRAME_HEADER.unpack(header)[0] & _LENGTH_MASK):
                    break
                prefix = file.read(min(length_bytes, _MAX_PREFIX_BYTES))
                file.seek(length_bytes - len(prefix) + -length_bytes % 8, 1)
                last_entry = _ENTRY.match(prefix) or last_entry  # It replaces any later index.
                if snapshot := _SNAPSHOT.match(prefix):
                    snapshot_end = max(snapshot_end, _get_position(snapshot))
        if last_entry:
            return max(snapshot_end, _get_position(last_entry))
    return snapshot_end


def _get_position(record: re.Match[bytes]) -> tuple[int, int]:
    return decode_varint(record["term"]), decode_varint(record["index"])
