"""The encoding of values in journal formats 1 and 2.

A value is a version byte and msgpack, which zstd may compress. Release 0.8.0 put each value into a
zstd frame, and appended a checksum of the key and the value as a skippable frame.
"""

import struct
import zlib
from typing import TypeVar

import msgspec
import zstandard

from hearthline.store.checksums import UNVERIFIED_PREFIX, has_checksum
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry
from hearthline.store.values import CorruptValueError, decode_value

_UNVERIFIED_PREFIX = b"\0"
"""What a store puts before a value that lacks the checksum of the current format."""
_TRAILER = struct.Struct("<8sI")
_VERBATIM_HEADER = b"\x58\x2a\x4d\x18\x04\0\0\0"
_FRAMED_HEADER = b"\x57\x2a\x4d\x18\x04\0\0\0"
_UNCOMPRESSED_VERSIONS = {b"\x81": b"\x01", b"\x82": b"\x02"}

_T = TypeVar("_T")


class OldValue(msgspec.Struct, frozen=True, omit_defaults=True):
    """Base class of the old formats' structs. Each has only the fields that a migration reads."""


def remove_old_checksum(key: bytes, stored: bytes) -> bytes:
    """Return the value that a router put, or bytes that cannot be decoded if it is damaged."""
    stored = stored.removeprefix(_UNVERIFIED_PREFIX)
    value, trailer = stored[: -_TRAILER.size], stored[-_TRAILER.size :]
    header = trailer[:-4]
    # An uncompressed pack of release 0.7.0 can end with the trailer of its last outcome.
    if header not in (_VERBATIM_HEADER, _FRAMED_HEADER) or value[:1] in (b"\x01", b"\x02"):
        return stored
    checksum = zlib.crc32(value, zlib.crc32(header + key.removeprefix(b"corrupt/")))
    if trailer != _TRAILER.pack(header, checksum):
        return _UNVERIFIED_PREFIX + stored
    if header == _VERBATIM_HEADER:
        return value
    return _UNCOMPRESSED_VERSIONS[value[:1]] + zstandard.decompress(value[1:])


def decode_old(entry: Entry | None, value_type: type[_T]) -> _T | None:
    """Return None if `entry` is None, or if its value is corrupt, which is reported."""
    return decode_entry(entry, value_type) if entry else None


def is_backup_entry_intact(key: bytes, stored: bytes) -> bool:
    """Verify an entry of an SQLite backup of release 0.6.0 or 0.7.0, which has no digest.

    A value without any checksum must at least be decodable.
    """
    if has_checksum(key, stored) or key.startswith(b"corrupt/"):
        return True
    if (value := remove_old_checksum(key, UNVERIFIED_PREFIX + stored)) != stored:
        return value != UNVERIFIED_PREFIX + stored
    try:
        decode_value(value, msgspec.Raw)
    except CorruptValueError:
        return False
    return True
