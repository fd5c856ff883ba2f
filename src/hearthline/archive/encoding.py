"""The encoding of the archive's structured objects: msgpack in a zstd frame with a checksum."""

import logging
from collections.abc import Iterator
from typing import TypeVar

import msgspec
import zstandard

from hearthline.storage_errors import DamagedDataError

_MAX_DECODED_BYTES = 256 << 20
_compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
_decompressor = zstandard.ZstdDecompressor()

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class DamagedObjectError(DamagedDataError):
    """An object that must exist is absent, or cannot be decoded."""


def encode_object(value: object) -> bytes:
    return _compressor.compress(msgspec.msgpack.encode(value))


def decode_object(path: str, data: bytes | None, value_type: type[_T]) -> _T:
    """Decode `data`, which is all or a part of the object `path`, or None if that is absent."""
    try:
        if data is None:
            raise ValueError("it is absent")
        if (size_bytes := zstandard.frame_content_size(data)) > _MAX_DECODED_BYTES:
            raise ValueError(f"it has {size_bytes} bytes, limit {_MAX_DECODED_BYTES}")
        return msgspec.msgpack.decode(_decompressor.decompress(data), type=value_type)
    except (ValueError, zstandard.ZstdError) as error:
        raise report_damage(path, str(error)) from error


def split_frames(data: bytes) -> Iterator[bytes]:
    """Yield the results of `encode_object` that were joined into the undamaged `data`."""
    while data:
        (decompressor := _decompressor.decompressobj()).decompress(data)
        yield data[: len(data) - len(decompressor.unused_data)]
        data = decompressor.unused_data


def report_damage(path: str, cause: str) -> DamagedObjectError:
    _logger.warning("archived object is damaged", extra={"path": path, "error": cause})
    return DamagedObjectError(f"the object {path} is damaged: {cause}")
