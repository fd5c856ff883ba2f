"""Reads the lines of a validated input file."""

import asyncio
import collections
import functools
import weakref
import zlib
from collections.abc import Awaitable, Callable, Hashable, Iterator, Sequence
from typing import TypeAlias

from hearthline.protocol.errors import RequestError
from hearthline.router.batches.lines import Line, LineSplitter, parse_line
from hearthline.router.batches.records import PART_BYTES, Block

MAX_CACHED_BYTES = 32 << 20

_LINE_OVERHEAD_BYTES = 150
_Key: TypeAlias = tuple[Hashable, int]
"""A batch, and the `first_index` of one of its blocks."""


class BlockCache:
    """The latest blocks that one router has read. No batch can hold one."""

    def __init__(self) -> None:
        self._blocks = collections.OrderedDict[_Key, list[Line]]()
        self._size_bytes = 0
        self._locks = weakref.WeakValueDictionary[_Key, asyncio.Lock]()

    async def load_block(
        self, key: _Key, read_block: Callable[[], Awaitable[list[Line]]]
    ) -> list[Line]:
        """Concurrent calls with one `key` share a read."""
        async with self._locks.setdefault(key, asyncio.Lock()):
            if key not in self._blocks:
                self._blocks[key] = await read_block()
                self._size_bytes += _measure_block(self._blocks[key])
            self._blocks.move_to_end(key)
            while self._size_bytes > MAX_CACHED_BYTES:
                self._size_bytes -= _measure_block(self._blocks.popitem(last=False)[1])
            return self._blocks[key]

    def remove_blocks(self, batch: Hashable) -> None:
        for key in [each for each in self._blocks if each[0] == batch]:
            self._size_bytes -= _measure_block(self._blocks.pop(key))


def split_block(block: Block, data: bytes, checksum: int | None) -> list[Line] | None:
    """Return the lines in `data`, or None if they are not those that were validated.

    A block that release 0.9.0 has validated has no `checksum`.
    """
    lines = list(LineSplitter(block.first_line_number).split_lines(data, is_last=True))
    if len(lines) != block.request_count:
        return None
    if checksum is not None:
        actual = functools.reduce(lambda value, line: zlib.crc32(line.data, value), lines, 0)
        return lines if actual == checksum else None
    try:
        for line in lines:
            parse_line(line.data)
    except RequestError:
        return None
    return lines


def list_lost_lines(block: Block) -> list[Line]:
    """Return stand-ins without data. Their numbers are too low after an empty line."""
    return [Line(block.first_line_number + i, 0, b"") for i in range(block.request_count)]


def group_blocks(blocks: Sequence[Block]) -> Iterator[list[Block]]:
    """Yield groups of `blocks` that one read of about `PART_BYTES` covers."""
    group: list[Block] = []
    for block in blocks:
        if group and block.end_offset - group[0].start_offset > PART_BYTES:
            yield group
            group = []
        group.append(block)
    if group:
        yield group


def _measure_block(lines: list[Line]) -> int:
    return sum(len(line.data) + _LINE_OVERHEAD_BYTES for line in lines)
