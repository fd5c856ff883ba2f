"""Integers in a prompt that llama.cpp's grammar would truncate if the model copied them."""

import re
from collections.abc import Iterator

from hearthline.node.interfaces import JsonObject

MAX_LONG_INTEGER = 2**63 - 2
"""The largest bound that the engine reads. Without bounds, its integers have at most 16 digits."""

_LONG_INTEGER = re.compile(r"(?<![0-9])(?<![0-9]\.)0*+([1-9][0-9]{15,}+)")


class LongIntegers:
    def __init__(self, messages: list[JsonObject]) -> None:
        texts = {match for text in _list_texts(messages) for match in _LONG_INTEGER.findall(text)}
        self.needs_bounds = any(len(text) > 16 for text in texts)
        too_large = (text for text in texts if int(text[:20]) > MAX_LONG_INTEGER)
        prefixes = {text[:length] for text in too_large for length in range(16, 20)}
        self.truncated_forms = frozenset(prefixes - texts)
        """What the grammar leaves of the integers that even bounds do not allow."""
        self.truncated_forms_without_bounds = frozenset({text[:16] for text in texts} - texts)


def _list_texts(messages: list[JsonObject]) -> Iterator[str]:
    for message in messages:
        content = message.get("content") or ""
        for part in content if isinstance(content, list) else [{"text": content}]:
            yield str(part.get("text", ""))
        for call in message.get("tool_calls") or ():
            yield str(call["function"]["arguments"])
