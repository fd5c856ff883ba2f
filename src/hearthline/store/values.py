"""The encoding of stored values.

A value is one version byte and a msgpack map, so a field with a default can be added without a
migration.
"""

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
import zstandard

from hearthline.storage_errors import DamagedDataError

_MAX_DECODED_BYTES = 1 << 30
_VERSION = 1
"""Migrated values that were moved unchanged can have 2, with the same encoding."""
_COMPRESSED_FLAG = 0x80
_MIN_COMPRESSED_BYTES = 512
"""The size from which values are compressed.

Without compression, one router's serial batches fall behind below 300 requests/s.
"""
_compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
_MAX_SMALL_BYTES = 32 << 10
_small_compressor = zstandard.ZstdCompressor(
    compression_params=zstandard.ZstdCompressionParameters(
        compression_level=1, write_checksum=1, hash_log=11
    )
)
"""A compressor whose hash table has 8 KiB instead of up to 128, for about 2% larger values."""
_decompressor = zstandard.ZstdDecompressor()
_get_decoder: Callable[[Any], msgspec.msgpack.Decoder[Any]] = functools.cache(
    msgspec.msgpack.Decoder
)
"""`msgspec.msgpack.decode` analyses a type such as `dict[str, T]` at each call, in about 35 us."""
_T = TypeVar("_T")


class CorruptValueError(DamagedDataError):
    """A value cannot be decoded."""


class Stored(msgspec.Struct, frozen=True, omit_defaults=True):
    """Base class of the journal's values."""


def encode_value(value: object, *, needs_checksum: bool = False) -> bytes:
    """The journal adds its own checksum. Elsewhere, only a compressed value has one."""
    payload = msgspec.msgpack.encode(value)
    if len(payload) < _MIN_COMPRESSED_BYTES and not needs_checksum:
        return bytes([_VERSION]) + payload
    compressor = _small_compressor if len(payload) <= _MAX_SMALL_BYTES else _compressor
    return bytes([_VERSION | _COMPRESSED_FLAG]) + compressor.compress(payload)


def decode_value(data: bytes, value_type: type[_T]) -> _T:
    version, payload = int.from_bytes(data[:1]) & ~_COMPRESSED_FLAG, data[1:]
    if version not in (1, 2):
        raise CorruptValueError(f"journal value has format version {version}, expected 1 or 2")
    try:
        if data[0] & _COMPRESSED_FLAG:
            if (size_bytes := zstandard.frame_content_size(payload)) > _MAX_DECODED_BYTES:
                raise ValueError(f"it has {size_bytes} bytes, limit {_MAX_DECODED_BYTES}")
            payload = _decompressor.decompress(payload)
        value: _T = _get_decoder(value_type).decode(payload)
        return value
    except (ValueError, RecursionError, zstandard.ZstdError) as error:
        raise CorruptValueError(f"journal value cannot be decoded: {error}") from error
