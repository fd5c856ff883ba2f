"""The files that make up a copy of a running member's data.

A member without a leader applies nothing, so its database does not change, and its log only grows.
Files that are read between two equal database versions are therefore what a crash would leave.
"""

import hashlib
from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.raft_log import TAIL_SEGMENT_COUNT, list_segments

FILE_PATTERN = r"member/(?:snap/db|snap/[0-9a-f-]+\.snap(?:\.db)?|wal/[0-9a-f-]+\.wal)"
_DATABASE_HEADER_BYTES = 128 << 10
"""Covers bbolt's two meta pages at any page size. Every transaction rewrites one of them."""


class Manifest(msgspec.Struct, frozen=True):
    database_version: bytes
    file_sizes: dict[Annotated[str, msgspec.Meta(pattern=rf"^{FILE_PATTERN}\Z")], int]
    """How many bytes to copy, by path below etcd's data directory."""


def read_manifest(disk: ReplicaDisk, marker: bytes = b"") -> Manifest:
    """Raise `FileNotFoundError` if there is no voter's data, or if etcd removes a file meanwhile.

    With the `marker` of the last disk report, the log is not parsed again.
    """
    database_path = disk.etcd_directory / "member/snap/db"
    with database_path.open("rb") as database:
        database_version = hashlib.sha256(database.read(_DATABASE_HEADER_BYTES)).digest()
    snapshots = sorted(database_path.parent.glob("*.snap"))
    if not (tail := disk.read_voter_log(marker)):
        raise FileNotFoundError(f"{disk.etcd_directory} has no voter's log")
    segments = [path for path in list_segments(disk.etcd_directory) if path <= tail.segment_path]
    # etcd replays the log from a snapshot on, and the marker is in the last segments.
    first_index = min(map(_parse_entry_index, snapshots), default=0)
    while len(segments) > TAIL_SEGMENT_COUNT and _parse_entry_index(segments[1]) <= first_index:
        del segments[0]
    paths = [database_path, *database_path.parent.glob("*.snap.db"), *snapshots, *segments]
    sizes = {path: path.stat().st_size for path in paths}
    sizes[tail.segment_path] = tail.end_offset  # The rest is preallocated space.
    file_sizes = {
        str(path.relative_to(disk.etcd_directory)): size for path, size in sizes.items() if size
    }
    return Manifest(database_version, file_sizes)


def _parse_entry_index(path: Path) -> int:
    """Return the last entry of a snapshot, or the first of a segment, from its file name."""
    return int(path.stem.partition("-")[2], 16)
