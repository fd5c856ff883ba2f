"""A checksum of each stored key and value, because neither etcd nor SQLite verifies its pages.

Releases up to 0.7.0 ignore the bytes after a value's first zstd frame. So a store puts an
uncompressed value into a frame, and appends the checksum as a skippable frame. Its readers get
the original bytes back.
"""

import struct
import zlib

import msgspec
import zstandard
from msgspec.structs import replace

from hearthline.store import keys
from hearthline.store.interface import Entry, Result
from hearthline.store.values import CorruptValueError, decode_value

_TRAILER = struct.Struct("<8sI")
_VERBATIM_HEADER = b"\x58\x2a\x4d\x18\x04\0\0\0"
_FRAMED_HEADER = b"\x57\x2a\x4d\x18\x04\0\0\0"
"""The value was put into a frame, which a reader removes."""
_HEADERS = (_VERBATIM_HEADER, _FRAMED_HEADER)
_COMPRESSED_VERSIONS = {b"\x01": b"\x81", b"\x02": b"\x82"}
_UNCOMPRESSED_VERSIONS = {value: key for key, value in _COMPRESSED_VERSIONS.items()}
_COMPRESSED_PREFIXES = tuple(each + zstandard.FRAME_HEADER for each in _UNCOMPRESSED_VERSIONS)
_ENCODED_KEY_PREFIXES = (
    *(keys.SESSION, keys.CLOCK, keys.RECORD, keys.WORK, keys.OUTCOME, keys.PACK, keys.TEXT),
    *(keys.TEXT_EXPIRY, keys.IDEMPOTENCY, keys.CLAIM_BUCKET, keys.PENDING_USAGE, keys.USAGE_BATCH),
    *(keys.EXPIRY_BATCH, keys.NEXT_BATCH, keys.FORMAT_1_REGISTRY, keys.FORMAT_1_DEFERRED_USAGE),
    *(keys.ROSTER, keys.GENERATION, keys.TAKEOVER, keys.EARLY_RECEIPT, keys.ABANDONED_OUTPUTS),
)
"""Of the keys whose values are results of `encode_value` in every release."""
_compressor = zstandard.ZstdCompressor(level=-1000, write_checksum=True)
"""At this level, zstd only copies a small value."""
_decompressor = zstandard.ZstdDecompressor()


def add_checksum(key: bytes, value: bytes) -> bytes:
    """Return the bytes to store for `value` under `key`."""
    version, header = value[:1], _VERBATIM_HEADER
    if key == keys.COMPACTION_DUE_TIME or (key, version) == (keys.FORMAT_1_REGISTRY, b"\x02"):
        return value  # Release 0.7.0 reads these two without `decode_value`.
    if version in _COMPRESSED_VERSIONS:
        value = _COMPRESSED_VERSIONS[version] + _compressor.compress(value[1:])
        header = _FRAMED_HEADER
    return value + _create_trailer(key, value, header)


def remove_checksum(key: bytes, stored: bytes) -> bytes | None:
    """Return the original value, or None if `key` or `stored` is damaged."""
    if (value := remove_valid_trailer(key, stored)) is not None:
        return value
    return stored if _is_legacy_value(key, stored) else None


def remove_valid_trailer(key: bytes, stored: bytes) -> bytes | None:
    """Return the original value if `stored` is a result of `add_checksum` with a trailer."""
    value, trailer = stored[: -_TRAILER.size], stored[-_TRAILER.size :]
    if (header := trailer[:-4]) not in _HEADERS or value[:1] in _COMPRESSED_VERSIONS:
        return None
    if trailer != _create_trailer(key, value, header):
        return None
    if header == _VERBATIM_HEADER:
        return value
    return _UNCOMPRESSED_VERSIONS[value[:1]] + _decompressor.decompress(value[1:])


def has_value_checksum(stored: bytes) -> bool:
    """Return whether `remove_checksum` verifies every byte of a value that it has accepted."""
    if stored[:1] in _COMPRESSED_VERSIONS:
        return False
    return stored.startswith(_COMPRESSED_PREFIXES) or stored[-_TRAILER.size : -4] in _HEADERS


def mark_undecodable(stored: bytes) -> bytes:
    """Prefix format version 0, which `decode_value` refuses. The bytes remain for the operator."""
    return b"\0" + stored


def verify_result(result: Result) -> tuple[Result, list[Entry]]:
    """Return `result` with its original values, and its damaged entries as they are stored."""
    if not result.entries:
        return result, []
    entries, damaged_entries = [], []
    for entry in result.entries:
        if (value := remove_checksum(entry.key, entry.value)) is None:
            value = mark_undecodable(entry.value)
            damaged_entries.append(entry)
        entries.append(Entry(entry.key, value, entry.revision))
    return replace(result, entries=entries), damaged_entries


def _create_trailer(key: bytes, value: bytes, header: bytes) -> bytes:
    # Release 0.7.0 copies a value to `keys.CORRUPT` together with its trailer.
    checksum = zlib.crc32(value, zlib.crc32(header + key.removeprefix(keys.CORRUPT)))
    return _TRAILER.pack(header, checksum)


def _is_legacy_value(key: bytes, stored: bytes) -> bool:
    """Return whether `stored` was written without a trailer, and has not lost one to damage.

    Its content can end like a trailer: release 0.7.0 copies an outcome into a pack with its own.
    """
    has_header = stored[-_TRAILER.size : -4] in _HEADERS
    is_compressed = stored.startswith(_COMPRESSED_PREFIXES)
    if not (has_header or is_compressed or key.startswith(_ENCODED_KEY_PREFIXES)):
        trailer = _create_trailer(key, stored[: -_TRAILER.size], _VERBATIM_HEADER)
        return stored[-4:] != trailer[-4:]
    try:
        decode_value(stored, msgspec.Raw)
        if is_compressed:
            _decompressor.decompress(stored[1:], allow_extra_data=False)
    except (CorruptValueError, zstandard.ZstdError):
        return False
    return True
