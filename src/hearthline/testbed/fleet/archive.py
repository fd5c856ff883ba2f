"""The files that are copied between machines: one msgpack value, compressed with zstd."""

from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard

from hearthline.config import ConfigError

_T = TypeVar("_T")
_COMPRESSION_LEVEL = 9


def write_archive(path: Path, value: object) -> None:
    compressor = zstandard.ZstdCompressor(_COMPRESSION_LEVEL, write_checksum=True)
    try:
        path.write_bytes(compressor.compress(msgspec.msgpack.encode(value)))
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error.strerror}") from error


def read_archive(path: Path, value_type: type[_T]) -> _T:
    try:
        return msgspec.msgpack.decode(zstandard.decompress(path.read_bytes()), type=value_type)
    except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
        raise ConfigError(f"{path}: {error}") from error
