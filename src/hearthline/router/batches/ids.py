"""The names of files and batches. An ID is a prefix, the metro that stores the object, and a key.

| Key   | Hexadecimal fields                        |
|-------|-------------------------------------------|
| Batch | Creation time, token                      |
| Data  | Token, `FileKind`                         |
| File  | Creation time, data key, size in bytes    |

So keys sort by age, and a listing alone gives a tenant's stored bytes. A batch shares its token
with its result files.
"""

import enum
import re
from typing import Annotated, NamedTuple, TypeAlias

import msgspec

TOKEN_BYTES = 8
BATCH_KEY_LENGTH = 27
FILE_KEY_LENGTH = 38
KEY_HASH_LENGTH = 64

_TIME_DIGITS = 11
_SIZE_DIGITS = 10
_BATCH_KEY = f"[0-9a-f]{{{BATCH_KEY_LENGTH}}}"
_FILE_KEY = f"[0-9a-f]{{{FILE_KEY_LENGTH}}}"

BatchKey: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"^{_BATCH_KEY}\Z")]
KeyHash: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"^[0-9a-f]{{{KEY_HASH_LENGTH}}}\Z")]
FileKey: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"^{_FILE_KEY}\Z")]


class FileKind(enum.StrEnum):
    INPUT = "0"
    OUTPUT = "1"
    ERRORS = "2"

    @property
    def purpose(self) -> str:
        return "batch" if self is FileKind.INPUT else "batch_output"


class Location(NamedTuple):
    key: str
    metro: str


class IdFormat(NamedTuple):
    prefix: str
    key_pattern: str

    def format_id(self, key: str, metro: str) -> str:
        return f"{self.prefix}{metro}_{key}"

    def parse_id(self, text: str) -> Location | None:
        pattern = rf"{self.prefix}([A-Za-z0-9][\w.-]{{0,62}})_({self.key_pattern})"
        match = re.fullmatch(pattern, text, re.ASCII)
        return Location(match[2], match[1]) if match else None


FILE_IDS = IdFormat("file-", _FILE_KEY)
BATCH_IDS = IdFormat("batch_", _BATCH_KEY)


def format_batch_key(created_at: float, token: str) -> str:
    return f"{int(1000 * created_at):0{_TIME_DIGITS}x}{token}"


def format_file_key(created_at: float, data_key: str, size_bytes: int) -> str:
    return f"{format_batch_key(created_at, data_key)}{size_bytes:0{_SIZE_DIGITS}x}"


def format_result_data_key(batch_key: str, kind: FileKind) -> str:
    return batch_key[_TIME_DIGITS:] + kind


def parse_created_at(key: str) -> int:
    """Return the wall time of a file's or a batch's creation, in whole seconds."""
    return int(key[:_TIME_DIGITS], 16) // 1000


def parse_data_key(file_key: str) -> str:
    return file_key[_TIME_DIGITS:-_SIZE_DIGITS]


def parse_file_kind(file_key: str) -> FileKind:
    return FileKind(parse_data_key(file_key)[-1])


def parse_size_bytes(file_key: str) -> int:
    return int(file_key[-_SIZE_DIGITS:], 16)
