"""Files of JSON lines that keep every appended record when the writer is killed."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from hearthline.config import ConfigError


@contextlib.contextmanager
def open_record_writer(path: Path | None) -> Iterator[Callable[[Any], object]]:
    """Yield a function that appends a record in one system call. None discards the records."""
    if path is None:
        yield lambda record: None
        return
    try:
        file = path.open("ab", buffering=0)
    except OSError as error:
        raise ConfigError(f"cannot open {path}: {error}") from error
    with file:
        yield lambda record: file.write(msgspec.json.encode(record) + b"\n")


def read_records(path: Path, record_type: Any) -> list[Any]:
    """Decode the lines of `path`, except a last line that is still being written."""
    complete_lines, _, _ = path.read_bytes().rpartition(b"\n")
    return msgspec.json.Decoder(record_type).decode_lines(complete_lines)
