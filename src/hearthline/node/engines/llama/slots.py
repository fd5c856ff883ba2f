"""The choice of a llama-server slot, which keeps each tenant away from the others' cached prompts.

llama-server ignores `cache_salt`, and by itself picks the cached prompt with the longest common
prefix. So every request names its slot, and reuses the slot's cache only if the same tenant filled
it. No decision depends on another tenant's text, since the timing would show that too.
"""

import itertools
from dataclasses import dataclass, field

import msgspec

from hearthline.node.interfaces import JsonObject

_BLOCK_BYTES = 64


@dataclass(slots=True)
class _Slot:
    slot_id: int
    call_count: int = 0
    cache_salt: str | None = None
    """The salt of the prompt in the slot's cache. None if that may be anyone's."""
    block_hashes: list[int] = field(default_factory=list)

    def count_reusable_blocks(self, cache_salt: str | None, block_hashes: list[int]) -> int:
        """Return 0 unless the request would keep most of the cached prompt."""
        if cache_salt != self.cache_salt:
            return 0
        pairs = zip(self.block_hashes, block_hashes, strict=False)
        count = sum(1 for _ in itertools.takewhile(lambda pair: pair[0] == pair[1], pairs))
        return count if 2 * count >= len(self.block_hashes) else 0


class SlotAssignment:
    def __init__(self, slot: _Slot, cache_salt: str | None) -> None:
        self.slot_id = slot.slot_id
        self.may_use_cache = bool(cache_salt) and cache_salt == slot.cache_salt
        self._slot = slot
        self._cache_salt = cache_salt
        slot.call_count += 1
        if not self.may_use_cache:
            slot.cache_salt = None

    def record_start(self) -> None:
        """Record that the engine has begun this prompt, and dropped the slot's previous one."""
        if self._slot.call_count == 1:
            self._slot.cache_salt = self._cache_salt

    def release(self) -> None:
        self._slot.call_count -= 1


class SlotTable:
    def __init__(self, slot_count: int) -> None:
        self.slot_count = slot_count
        self._slots = [_Slot(slot_id) for slot_id in range(slot_count)]
        """The least recently assigned comes first."""

    def assign_slot(self, request: JsonObject) -> SlotAssignment:
        cache_salt = request.get("cache_salt")
        prompt = msgspec.json.encode((request.get("tools"), request["messages"]))
        offsets = range(0, len(prompt) - _BLOCK_BYTES + 1, _BLOCK_BYTES)
        block_hashes = [hash(prompt[offset : offset + _BLOCK_BYTES]) for offset in offsets]
        slot = min(
            self._slots,
            key=lambda slot: (
                slot.call_count,
                -slot.count_reusable_blocks(cache_salt, block_hashes),
            ),
        )
        self._slots.remove(slot)
        self._slots.append(slot)
        slot.block_hashes = block_hashes
        return SlotAssignment(slot, cache_salt)
