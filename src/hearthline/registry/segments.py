"""Copies of `SEGMENT_LENGTH` entries in one object, with which a new reader needs fewer calls.

Any router can write a segment, so a reader uses it only up to an entry that vouches for the earlier
ones: an operator's, whose chain hash matches and which equals the log's own object.
"""

import asyncio
import contextlib

import msgspec

from hearthline.objects.interface import ObjectStore
from hearthline.registry.entries import Position, is_operator, verify_entry
from hearthline.registry.state import Registry, RegistryError

SEGMENT_LENGTH = 1000
ENTRY_DIRECTORY = "registry/entries"

_MAX_SEGMENT_BYTES = 4 << 20
"""Larger entries gain little from a segment, so theirs is empty."""
_PARALLEL_READS = 20


def get_entry_path(number: int) -> str:
    return f"{ENTRY_DIRECTORY}/{number:012d}"


def get_segment_path(index: int) -> str:
    return f"registry/segments/{index:09d}"


async def write_segment(objects: ObjectStore, index: int) -> None:
    """Create the segment `index` unless it exists. The log must have all of its entries."""
    if await objects.get_range(get_segment_path(index), 0, 1) is not None:
        return
    entries: list[bytes] = []
    for start in range(index * SEGMENT_LENGTH, (index + 1) * SEGMENT_LENGTH, _PARALLEL_READS):
        paths = map(get_entry_path, range(start, start + _PARALLEL_READS))
        results = await asyncio.gather(*map(objects.get_object, paths))
        entries += (stored.data for stored in results if stored)
        if None in results or sum(map(len, entries)) > _MAX_SEGMENT_BYTES:
            entries = []
            break
    await objects.create_object(get_segment_path(index), msgspec.msgpack.encode(entries))


async def read_segment(objects: ObjectStore, registry: Registry, position: Position) -> list[bytes]:
    """Return the entries from `position` on that a segment proves, if there are any."""
    index, offset = divmod(position.number, SEGMENT_LENGTH)
    stored = await objects.get_object(get_segment_path(index))
    try:
        entries = msgspec.msgpack.decode(stored.data, type=list[bytes]) if stored else []
    except msgspec.DecodeError:
        return []
    entries, positions = entries[offset:SEGMENT_LENGTH], [position]
    for data in entries:
        positions.append(positions[-1].add_entry(data))
    for data, before in reversed(list(zip(entries, positions, strict=False))):
        with contextlib.suppress(RegistryError):
            entry, author = verify_entry(data, registry)
            if is_operator(author) and entry.chain_hash == before.chain_hash:
                original = await objects.get_object(get_entry_path(before.number))
                is_proven = original and original.data == data
                return entries[: before.number + 1 - position.number] if is_proven else []
        await asyncio.sleep(0)
    return []
