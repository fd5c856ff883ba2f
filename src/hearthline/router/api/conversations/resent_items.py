"""The beginning of a turn's input that its conversation already has.

The Vercel AI SDK sends its system message with every turn, and in a tool loop all earlier input.
Appended again, they would change the cached prefix, or separate a call from its result.
"""

from collections.abc import Sequence
from typing import Any

import msgspec

_RESULT_TYPES = ("function_call_output", "custom_tool_call_output")
_SYSTEM_ROLES = ("system", "developer")


class _ItemHead(msgspec.Struct):
    type: Any = None
    role: Any = None


_decode_head = msgspec.json.Decoder(_ItemHead).decode


def count_resent_items(stored_items: Sequence[bytes], input_items: Sequence[bytes]) -> int:
    """Count stored items before a new result, or else the latest system messages before others."""
    known_items = set(stored_items)
    known_count = next((i for i, e in enumerate(input_items) if e not in known_items), None)
    if known_count == 0:
        return 0
    if known_count and _decode_head(input_items[known_count]).type in _RESULT_TYPES:
        return known_count
    system_count = next((i for i, each in enumerate(input_items) if not _is_system(each)), 0)
    if not system_count:
        return 0
    latest_items = list(filter(_is_system, stored_items))[-system_count:]
    return system_count if latest_items == list(input_items[:system_count]) else 0


def _is_system(item: bytes) -> bool:
    return _decode_head(item).role in _SYSTEM_ROLES
