"""Prompts as chains of block hashes, and a bounded LRU cache of them."""

import bisect
import zlib
from array import array
from collections import OrderedDict
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

BYTES_PER_TOKEN = 4
BLOCK_TOKENS = 16
_BLOCK_BYTES = BLOCK_TOKENS * BYTES_PER_TOKEN

_SegmentKey: TypeAlias = tuple[int, int]
"""The index and the hash of a segment's first block."""


class Prompt(NamedTuple):
    token_count: int
    block_hashes: Sequence[int] = ()
    """One for each whole block. Equal hashes at an index imply equal text up to that block."""

    def truncate(self, token_count: int) -> "Prompt":
        return Prompt(token_count, self.block_hashes[: token_count // BLOCK_TOKENS])


def build_prompt(content: bytes, cache_salt: bytes = b"") -> Prompt:
    """Describe UTF-8 `content`. Prompts share a prefix only if `cache_salt` is equal too."""
    block_hashes = array("I")
    checksum = zlib.crc32(cache_salt)
    for end in range(_BLOCK_BYTES, len(content) + 1, _BLOCK_BYTES):
        checksum = zlib.crc32(content[end - _BLOCK_BYTES : end], checksum)
        block_hashes.append(checksum)
    return Prompt(max(1, len(content) // BYTES_PER_TOKEN), block_hashes)


class PrefixCache:
    """A prefix tree that, like vLLM, stores shared blocks once and evicts a prompt's end first.

    The unit of eviction is a segment, which holds the blocks that one prompt added.
    """

    def __init__(self, capacity_tokens: int) -> None:
        self._capacity_blocks = capacity_tokens // BLOCK_TOKENS
        self._block_count = 0
        self._segments: OrderedDict[_SegmentKey, Sequence[int]] = OrderedDict()
        """Least recently used first, so each precedes the segment that it continues."""

    def get_cached_tokens(self, prompt: Prompt) -> int:
        """Return the tokens that need no prefill. The last token always needs it."""
        shared_blocks, _ = self._find_path(prompt.block_hashes)
        return min(shared_blocks * BLOCK_TOKENS, prompt.token_count - 1)

    def insert_prompt(self, prompt: Prompt) -> None:
        hashes, segments = prompt.block_hashes[: self._capacity_blocks], self._segments
        shared_blocks, path = self._find_path(hashes)
        if shared_blocks < len(hashes):
            if path:
                self._split_segment(path[-1], shared_blocks)
            segments[shared_blocks, hashes[shared_blocks]] = hashes[shared_blocks:]
            self._block_count += len(hashes) - shared_blocks
        for key in reversed(path):
            segments.move_to_end(key)
        while self._block_count > self._capacity_blocks:
            self._block_count -= len(segments.popitem(last=False)[1])

    def _find_path(self, hashes: Sequence[int]) -> tuple[int, list[_SegmentKey]]:
        """Return the number of cached blocks, and the segments that hold them."""
        index, path = 0, []
        while index < len(hashes) and (
            segment := self._segments.get(key := (index, hashes[index]))
        ):
            path.append(key)
            index += _count_shared_blocks(segment, hashes[index : index + len(segment)])
        return index, path

    def _split_segment(self, key: _SegmentKey, block_index: int) -> None:
        """End the segment `key` before `block_index`. Its remainder becomes a segment."""
        segment, length = self._segments[key], block_index - key[0]
        if length < len(segment):
            self._segments[key] = segment[:length]
            self._segments[block_index, segment[length]] = segment[length:]


class IdleSlots:
    """The last prompt of each idle slot. A request that shares half of one gets its slot."""

    def __init__(self) -> None:
        self._entries: list[tuple[Prompt, int]] = []  # With output tokens, in order of release.

    def release_slot(self, prompt: Prompt, output_tokens: int) -> None:
        self._entries.append((prompt, output_tokens))

    def acquire_slot(self, prompt: Prompt, free_slot_count: int) -> tuple[int, int]:
        """Return the tokens of `prompt` that its slot holds, and the tokens that it displaces."""
        matches = [
            (count, index)
            for index, ((_, hashes), _) in enumerate(self._entries)
            if 2 * (count := _count_shared_blocks(hashes, prompt.block_hashes)) >= len(hashes) > 0
        ]
        if matches:
            block_count, index = max(matches)
            del self._entries[index]
            return min(block_count * BLOCK_TOKENS, prompt.token_count - 1), 0
        if len(self._entries) < free_slot_count:
            return 0, 0
        displaced, output_tokens = self._entries.pop(0)
        return 0, displaced.token_count + output_tokens


def _count_shared_blocks(left: Sequence[int], right: Sequence[int]) -> int:
    indexes = range(min(len(left), len(right)))
    return bisect.bisect_left(indexes, True, key=lambda index: left[index] != right[index])
