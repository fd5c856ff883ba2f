"""Verifies the file of an etcd database, which needs neither etcd nor another replica.

The file is a bbolt B+ tree, version 2. Its bucket `key` maps each revision to a protobuf
`KeyValue`. The format has no checksums, but it states much twice, so that damage shows:

| Damage                | Contradicts                                          |
|-----------------------|------------------------------------------------------|
| A key or a value      | The checksum that the router has appended            |
| A revision            | The revision under which the tree has the entry      |
| A missing entry       | The offset of its page's data, which follows a table |
| A misplaced page      | The page's own ID, or the order of the revisions     |
| An outdated page      | The sequence of the revisions since the compaction   |
| The key of a deletion | The keys that exist before it, and `keys.REVISION`   |
"""

import os
import re
import struct
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

from hearthline.replica.varint import VARINT_PATTERN, decode_varint, encode_varint
from hearthline.store import keys
from hearthline.store.checksums import compute_key_checksum, remove_checksum
from hearthline.store.interface import Entry

_PAGE_HEADER = struct.Struct("=QHHI")
"""The page's ID, type, element count and overflow page count."""
_BRANCH_ELEMENT = struct.Struct("=IIQ")
_LEAF_ELEMENT = struct.Struct("=4xIII")
_META = struct.Struct("=16xIII4xQ8x8xQQQ")
_BUCKET_HEADER = struct.Struct("=Q8x")
_MAGIC_AND_VERSION = 0xED0CDAED, 2
_BRANCH_TYPE, _LEAF_TYPE = 1, 2
_MAX_TREE_DEPTH = 16
_REVISION = struct.Struct(">QxQ")
"""The transaction, and the write's index in it. The key of a deletion has one more byte."""
_KEY_HEADER = re.compile(rb"\x0a(%b)" % VARINT_PATTERN)
_VALUE_HEADER = re.compile(rb"\x10%b\x18(%b)\x20%b(?:\x2a(%b))?" % ((VARINT_PATTERN,) * 4))
_UNMIGRATED_KEY = re.compile(rb"[\0a-z][a-z]")
"""Values have no checksum until `hearthline.migrations` has moved them from such keys. No single
flipped bit and no run of zeros turns `keys.PREFIX` into this."""


@dataclass(slots=True)
class Damage:
    entries: dict[bytes, Entry] = field(default_factory=dict)
    """The current entries that are damaged, by key, as etcd returns them."""
    first_key: bytes | None = None
    """The key of any damaged version.

    One that was replaced harms no read, but changes etcd's hash.
    """
    structure_error: str = ""
    """Why entries may be missing, or have returned after their deletion."""

    def __bool__(self) -> bool:
        return self.first_key is not None or bool(self.structure_error)

    def __str__(self) -> str:
        return self.structure_error or f"the entry {self.first_key!r} is damaged"


class StructureError(Exception):
    pass


def find_damage(file: BinaryIO, meta_page: bytes = b"") -> Damage:
    """Return the damage in a database file, including any failed read. Blocks.

    A process may write `file` meanwhile only if `meta_page` is that of an open read transaction.
    """
    damage = Damage()
    try:
        tree = _Tree(file.fileno(), meta_page)
        buckets = dict(tree.list_items(tree.read_page(tree.root_id)))
        metadata = dict(tree.list_bucket(buckets[b"meta"]))
        compacted_revision = int.from_bytes(metadata.get(b"scheduledCompactRev", b"\1")[:8])
        _check_entries(tree.list_bucket(buckets[b"key"]), compacted_revision, damage)
    except (StructureError, struct.error, KeyError, OSError) as error:
        damage.structure_error = f"its structure is damaged: {error}"
    return damage


def compute_hash(path: Path, meta_page: bytes, revision: int) -> tuple[int, int] | None:
    """Return a CRC-32 of all entries up to `revision`, and the compacted revision. Blocks.

    Return None during a compaction, and raise `ValueError` for a damaged structure. A leaf's keys
    and values have no gaps, so the result does not depend on how they are divided into pages.
    """
    end_key, checksum = _REVISION.pack(revision + 1, 0)[:8], 0
    try:
        with path.open("rb") as file:
            tree = _Tree(file.fileno(), meta_page)
            buckets = dict(tree.list_items(tree.read_page(tree.root_id)))
            metadata = dict(tree.list_bucket(buckets[b"meta"]))
            compacted = metadata.get(b"scheduledCompactRev", b"")
            if compacted != metadata.get(b"finishedCompactRev", b""):
                return None
            for data in tree.list_leaf_data(buckets[b"key"], end_key):
                checksum = zlib.crc32(data, checksum)
    except (StructureError, struct.error, KeyError) as error:
        raise ValueError(f"its structure is damaged: {error}") from error
    return checksum, int.from_bytes(compacted[:8])


def find_value(file: BinaryIO, key: bytes) -> bytes | None:
    """Return the stored bytes of `key` in a database file that has no damage. Blocks."""
    tree, prefix, value = _Tree(file.fileno()), b"\x0a" + encode_varint(len(key)) + key, None
    buckets = dict(tree.list_items(tree.read_page(tree.root_id)))
    for _, record in tree.list_bucket(buckets[b"key"]):
        if record.startswith(prefix):
            header = _VALUE_HEADER.match(record, len(prefix))
            value = record[header.end() :] if header else None
    return value


def _check_entries(
    items: Iterator[tuple[bytes, bytes]], compacted_revision: int, output_damage: Damage
) -> None:
    """Add each damaged entry to `output_damage`.

    `items` are oldest first, so a later version of a key replaces a damaged one.
    """
    damaged_entries, key_hashes = output_damage.entries, set[int]()
    previous_main, previous_sub, expected_varint = 0, 0, b""
    deleted_keys: list[bytes] = []
    for revision, record in items:
        main, sub = _REVISION.unpack_from(revision)
        expected = (
            (previous_main, previous_sub + 1),
            (max(previous_main, compacted_revision) + 1, 0),
        )
        if main > compacted_revision and (main, sub) not in expected:
            raise StructureError(f"the revision before {revision.hex()} is missing")
        if main != previous_main:
            expected_varint, deleted_keys = encode_varint(main), []
        previous_main, previous_sub = main, sub
        if not (header := _KEY_HEADER.match(record)):
            raise StructureError(f"revision {revision.hex()} has no key")
        key_end = header.end() + decode_varint(header[1])
        key = record[header.end() : key_end]
        if damaged_entries:
            damaged_entries.pop(key, None)
        if len(revision) > _REVISION.size:
            # An unfinished compaction has removed the versions before a deletion first.
            is_orphan = hash(key) not in key_hashes and main > compacted_revision
            if is_orphan or key_end != len(record):
                raise StructureError(f"revision {revision.hex()} deletes no existing key")
            key_hashes.discard(hash(key))
            deleted_keys.append(key)
            continue
        key_hashes.add(hash(key))
        if not (header := _VALUE_HEADER.match(record, key_end)):
            raise StructureError(f"revision {revision.hex()} is not a key and a value")
        value = record[header.end() :]
        if (
            header[1] != expected_varint
            or decode_varint(header[2] or b"\0") != len(value)
            or (remove_checksum(key, value) is None and not _UNMIGRATED_KEY.match(key))
        ):
            if output_damage.first_key is None:
                output_damage.first_key = key
            damaged_entries[key] = Entry(key, value, decode_varint(header[1]))
        elif key == keys.REVISION and not _are_listed(deleted_keys, value):
            raise StructureError(f"revision {main} deletes a key that its batch does not list")


def _are_listed(deleted_keys: list[bytes], checksums: bytes) -> bool:
    listed = {checksums[start : start + 4] for start in range(0, len(checksums), 4)}
    return listed.issuperset(map(compute_key_checksum, deleted_keys))


class _Tree:
    def __init__(self, descriptor: int, meta_page: bytes = b"") -> None:
        """Without `meta_page`, use the later of the file's two that are valid, like bbolt."""
        self._descriptor = descriptor
        first = _parse_meta(meta_page[: _META.size] or os.pread(descriptor, _META.size, 0))
        offset = first[1] if first else os.sysconf("SC_PAGE_SIZE")
        second = None if meta_page else _parse_meta(os.pread(descriptor, _META.size, offset))
        if not (metas := [each for each in (first, second) if each]):
            raise StructureError("both meta pages are invalid")
        _, self._page_bytes, self.root_id, self._page_count = max(metas)

    def read_page(self, page_id: int) -> bytes:
        if not 1 < page_id < self._page_count:
            raise StructureError(f"page {page_id} is not among its {self._page_count} pages")
        offset = page_id * self._page_bytes
        page = os.pread(self._descriptor, self._page_bytes, offset)
        stored_id, _, _, overflow_count = _PAGE_HEADER.unpack_from(page)
        if stored_id != page_id or page_id + overflow_count >= self._page_count:
            raise StructureError(f"page {page_id} has an invalid header")
        if overflow_count:
            return os.pread(self._descriptor, (1 + overflow_count) * self._page_bytes, offset)
        return page

    def list_bucket(self, bucket: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Yield a bucket's keys and values."""
        return self.list_items(self._read_root_page(bucket))

    def list_leaf_data(self, bucket: bytes, end_key: bytes) -> Iterator[bytes]:
        """Yield the keys and values before `end_key`, concatenated for each leaf."""
        for page, _ in self._list_leaves(self._read_root_page(bucket), b"", depth=0):
            element_count = _PAGE_HEADER.unpack_from(page)[2]
            for index in reversed(range(element_count)):
                offset = _PAGE_HEADER.size + index * _LEAF_ELEMENT.size
                position, key_bytes, value_bytes = _LEAF_ELEMENT.unpack_from(page, offset)
                if page[offset + position : offset + position + key_bytes] < end_key:
                    start = _PAGE_HEADER.size + element_count * _LEAF_ELEMENT.size
                    yield page[start : offset + position + key_bytes + value_bytes]
                    break

    def _read_root_page(self, bucket: bytes) -> bytes:
        """A small bucket has its page in its own value."""
        (root_id,) = _BUCKET_HEADER.unpack_from(bucket)
        return self.read_page(root_id) if root_id else bucket[_BUCKET_HEADER.size :]

    def list_items(self, root_page: bytes) -> Iterator[tuple[bytes, bytes]]:
        previous_key = b""
        for page, min_key in self._list_leaves(root_page, b"", depth=0):
            # A search finds a key only if its page's branch key follows every earlier key.
            if min_key and min_key <= previous_key:
                raise StructureError(f"the branch key {min_key.hex()} is out of order")
            for start, (_, key_bytes, value_bytes) in _list_elements(page, _LEAF_ELEMENT):
                key = page[start : start + key_bytes]
                if key <= previous_key or key < min_key:
                    raise StructureError(f"the key {key.hex()} is out of order")
                yield key, page[start + key_bytes : start + key_bytes + value_bytes]
                previous_key = key

    def _list_leaves(
        self, page: bytes, min_key: bytes, depth: int
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yield each leaf below `page`, and the key by which a search reaches it."""
        page_id, page_type, element_count, _ = _PAGE_HEADER.unpack_from(page)
        if page_type == _LEAF_TYPE and (element_count or not depth):
            yield page, min_key
        elif page_type == _BRANCH_TYPE and element_count and depth < _MAX_TREE_DEPTH:
            for start, (_, key_bytes, child_id) in _list_elements(page, _BRANCH_ELEMENT):
                key = max(page[start : start + key_bytes], min_key)
                yield from self._list_leaves(self.read_page(child_id), key, depth + 1)
        else:
            raise StructureError(f"page {page_id} has type {page_type}, {element_count} elements")


def _list_elements(page: bytes, layout: struct.Struct) -> list[tuple[int, tuple[int, ...]]]:
    """Return the offset of each element's data, and its fields. The data have no gaps."""
    page_id, _, element_count, _ = _PAGE_HEADER.unpack_from(page)
    offset, elements = _PAGE_HEADER.size, []
    data_offset = offset + element_count * layout.size
    for fields in layout.iter_unpack(page[offset:data_offset]):
        if offset + fields[0] != data_offset:
            raise StructureError(f"page {page_id} has a gap among its {element_count} elements")
        elements.append((data_offset, fields))
        offset += layout.size
        data_offset += fields[1] + (fields[2] if layout is _LEAF_ELEMENT else 0)
    if data_offset > len(page):
        raise StructureError(f"the elements of page {page_id} exceed its size")
    return elements


def _parse_meta(data: bytes) -> tuple[int, int, int, int] | None:
    """Return the transaction ID, the page size, the root's ID and the page count, if valid."""
    magic, version, page_bytes, root_id, page_count, transaction_id, checksum = _META.unpack(data)
    fnv_hash = 0xCBF29CE484222325
    for byte in data[_PAGE_HEADER.size : -8]:
        fnv_hash = (fnv_hash ^ byte) * 0x100000001B3 % (1 << 64)
    is_valid = (magic, version) == _MAGIC_AND_VERSION and checksum == fnv_hash
    return (transaction_id, page_bytes, root_id, page_count) if is_valid else None
