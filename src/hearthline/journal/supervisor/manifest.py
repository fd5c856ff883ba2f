"""The files that make up a copy of a running member's data.

A member without a leader applies nothing, so its database does not change, and its log only grows.
Files that are read between two equal database versions are therefore what a crash would leave.
"""

import hashlib
import re
from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.journal.supervisor.raft_log import read_log_tail

FILE_PATTERN = r"member/(?:snap/db|snap/[0-9a-f-]+\.snap(?:\.db)?|wal/[0-9a-f-]+\.wal)"
_DATABASE_HEADER_BYTES = 128 << 10
"""Covers bbolt's two meta pages at any page size. Every transaction rewrites one of them."""


class Manifest(msgspec.Struct, frozen=True):
    database_version: bytes
    file_sizes: dict[Annotated[str, msgspec.Meta(pattern=rf"^{FILE_PATTERN}\Z")], int]
    """How many bytes to copy, by path below etcd's data directory."""


def read_manifest(etcd_directory: Path) -> Manifest:
    """Raise `FileNotFoundError` if there is no data, or if etcd removes a file meanwhile."""
    with (etcd_directory / "member/snap/db").open("rb") as database:
        database_version = hashlib.sha256(database.read(_DATABASE_HEADER_BYTES)).digest()
    names = (str(path.relative_to(etcd_directory)) for path in etcd_directory.glob("member/*/*"))
    file_sizes = {
        name: (etcd_directory / name).stat().st_size
        for name in names
        if re.fullmatch(FILE_PATTERN, name)
    }
    if not (tail := read_log_tail(etcd_directory)):
        raise FileNotFoundError(f"{etcd_directory} has no Raft log")
    # The rest of the last segment is preallocated space.
    file_sizes[str(tail.segment_path.relative_to(etcd_directory))] = tail.end_offset
    return Manifest(database_version, {name: size for name, size in file_sizes.items() if size})
