"""A checksum of each stored key and value, because neither etcd nor SQLite verifies its pages."""

import zlib

from msgspec.structs import replace

from hearthline.store.interface import Entry, Result

UNVERIFIED_PREFIX = b"\0"
"""Precedes the stored bytes of a value without a valid checksum. `decode_value` refuses it."""

_CHECKSUM_BYTES = 4


def add_checksum(key: bytes, value: bytes) -> bytes:
    """Return the bytes to store for `value` under `key`."""
    return value + _compute_checksum(key, value)


def remove_checksum(key: bytes, stored: bytes) -> bytes | None:
    """Return the original value, or None if `key` or `stored` is damaged."""
    value = stored[:-_CHECKSUM_BYTES]
    return value if stored[-_CHECKSUM_BYTES:] == _compute_checksum(key, value) else None


def has_checksum(key: bytes, stored: bytes) -> bool:
    return remove_checksum(key, stored) is not None


def compute_key_checksum(key: bytes) -> bytes:
    """Return the checksum of a deletion, which has no value. See `keys.REVISION`."""
    return _compute_checksum(key, b"")


def verify_result(result: Result) -> tuple[Result, list[Entry]]:
    """Return `result` with its original values, and its damaged entries as they are stored."""
    if not result.entries:
        return result, []
    entries, damaged_entries = [], []
    for entry in result.entries:
        if (value := remove_checksum(entry.key, entry.value)) is None:
            value = UNVERIFIED_PREFIX + entry.value
            damaged_entries.append(entry)
        entries.append(Entry(entry.key, value, entry.revision))
    return replace(result, entries=entries), damaged_entries


def _compute_checksum(key: bytes, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(key, len(key))).to_bytes(_CHECKSUM_BYTES)
