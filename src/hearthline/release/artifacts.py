"""An artifact's format: its files in a row, cut into chunks that are named by their SHA-256.

A download resumes at the first chunk that the disk lacks, and needs no space beyond the files.
"""

import bisect
import hashlib
import itertools
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from hearthline.protocol.files import sync_directory
from hearthline.release.plan import Artifact, Digest

CHUNK_BYTES = 1_000_000
"""A router holds one chunk in memory for each download."""


class Entry(msgspec.Struct, frozen=True, array_like=True):
    path: str
    size_bytes: int = 0
    is_executable: bool = False
    link_target: str = ""
    """The target of a symbolic link, relative to its directory."""


class Index(msgspec.Struct, frozen=True):
    entries: list[Entry]
    chunks: list[Digest]


def hash_chunk(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def pack_artifact(source: Path, store_chunk: Callable[[bytes], None]) -> Artifact:
    """Pass each chunk of the file or directory `source` to `store_chunk`."""
    root = source if source.is_dir() else source.parent
    entries = [*_list_entries(root, root)] if source is root else [_describe_file(source, root)]
    if not (size_bytes := sum(entry.size_bytes for entry in entries)):
        raise ValueError(f"{source} is empty")

    def store_data(data: bytes) -> str:
        store_chunk(data)
        return hash_chunk(data)

    tree = FileTree(root, entries)
    chunks = [store_data(tree.read_chunk(index)) for index in range(-(-size_bytes // CHUNK_BYTES))]
    content = msgspec.msgpack.encode(Index(entries, chunks))
    offsets = range(0, len(content), CHUNK_BYTES)
    return Artifact(tuple(store_data(content[i : i + CHUNK_BYTES]) for i in offsets), size_bytes)


class FileTree:
    """Reads and writes the files below `root` by the index of a chunk. Raises `OSError`."""

    def __init__(self, root: Path, entries: list[Entry]) -> None:
        self._root = root
        self._entries = entries
        self._offsets = [0, *itertools.accumulate(entry.size_bytes for entry in entries)]

    def create_files(self) -> None:
        """Create the artifact's empty files and its links. Existing files keep their content."""
        for entry in self._entries:
            path = self._root / entry.path
            path.parent.mkdir(parents=True, exist_ok=True)
            if not entry.link_target:
                path.touch(0o755 if entry.is_executable else 0o644)
            elif not path.is_symlink():
                path.symlink_to(entry.link_target)

    def read_chunk(self, index: int) -> bytes:
        """Return a chunk's bytes, or fewer where a file is incomplete."""
        parts = []
        for path, offset, size_bytes in self._locate_chunk(index):
            with path.open("rb") as file:
                parts.append(os.pread(file.fileno(), size_bytes, offset))
        return b"".join(parts)

    def write_chunk(self, index: int, data: bytes) -> None:
        start = 0
        for path, offset, size_bytes in self._locate_chunk(index):
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(data[start : start + size_bytes])
            start += size_bytes

    def sync_files(self) -> None:
        paths = {Path(entry.path) for entry in self._entries if not entry.link_target}
        for path in paths.union(*(Path(entry.path).parents for entry in self._entries)):
            sync_directory(self._root / path)

    def _locate_chunk(self, index: int) -> Iterator[tuple[Path, int, int]]:
        """Yield each file that the chunk covers, with the offset and the size of that part."""
        start, offsets = index * CHUNK_BYTES, self._offsets
        end, position = min(start + CHUNK_BYTES, offsets[-1]), bisect.bisect(offsets, start) - 1
        while start < end:
            if size_bytes := min(end, offsets[position + 1]) - start:
                path = self._root / self._entries[position].path
                yield path, start - offsets[position], size_bytes
            start, position = start + size_bytes, position + 1


def _list_entries(directory: Path, root: Path) -> Iterator[Entry]:
    """Yield the files and links below `directory`.

    A link that leaves `root`, as in a Hugging Face cache, becomes a copy of its target.
    """
    for path in sorted(directory.iterdir()):
        target = path.resolve(strict=True)
        if path.is_symlink() and target.is_relative_to(root.resolve()):
            link_target = os.path.relpath(target, directory.resolve())
            yield Entry(path.relative_to(root).as_posix(), link_target=link_target)
        elif path.is_symlink() and directory.resolve().is_relative_to(target):
            raise ValueError(f"{path} links to its own parent {target}")
        elif path.is_dir():
            yield from _list_entries(path, root)
        else:
            yield _describe_file(path, root)


def _describe_file(path: Path, root: Path) -> Entry:
    if not path.is_file():
        raise ValueError(f"{path} is not a regular file")
    status = path.stat()
    return Entry(path.relative_to(root).as_posix(), status.st_size, bool(status.st_mode & 0o100))
