"""The numbers of tools and of earlier calls, which an engine parses and then prints differently."""

import contextlib
import decimal
import hashlib
import re
from collections.abc import Callable

import msgspec

from hearthline.node.interfaces import JsonObject
from hearthline.protocol.control_tokens import JSON_STRING

_STRING_OR_NUMBER = re.compile(rf"{JSON_STRING}|(-?\d[\d.eE+-]*)")
_LONG_OR_FRACTIONAL = re.compile(r"\d[.eE]|\d{19}")
"""Every engine prints any other number exactly."""
_INDEX_DIGIT_COUNT = 7


class NumberPlaceholders:
    """Integers that stand for numbers while the engine renders the prompt."""

    def __init__(self, request: JsonObject) -> None:
        # A request cannot contain its own hash.
        digest = hashlib.sha256(msgspec.json.encode((request["messages"], request.get("tools"))))
        self._prefix = str(10**10 + int.from_bytes(digest.digest()) % 10**10)
        self._texts: list[str] = []

    def add_number(self, text: str) -> str:
        self._texts.append(text)
        return f"{self._prefix}{len(self._texts) - 1:0{_INDEX_DIGIT_COUNT}}"

    def restore_numbers(self, prompt: str) -> str:
        pattern = rf"{self._prefix}(\d{{{_INDEX_DIGIT_COUNT}}})"
        return re.sub(pattern, lambda match: self._texts[int(match[1])], prompt)


def replace_numbers(request: JsonObject, replace_number: Callable[[str], str]) -> JsonObject:
    """Return `messages` and `tools` with the JSON text of each long or fractional number replaced.

    `request` does not change.
    """

    def replace_match(match: re.Match[str]) -> str:
        is_number = match[1] and _LONG_OR_FRACTIONAL.search(match[1])
        return replace_number(match[1]) if is_number else match[0]

    def replace_json(text: str) -> str:
        is_exact = not _LONG_OR_FRACTIONAL.search(text)
        return text if is_exact else _STRING_OR_NUMBER.sub(replace_match, text)

    def replace_call(call: JsonObject) -> JsonObject:
        function = call["function"]
        return call | {"function": function | {"arguments": replace_json(function["arguments"])}}

    messages = [
        one | {"tool_calls": list(map(replace_call, one["tool_calls"]))}
        if "tool_calls" in one
        else one
        for one in request["messages"]
    ]
    if "tools" not in request:
        return {"messages": messages}
    text = replace_json(msgspec.json.encode(request["tools"]).decode())
    return {"messages": messages, "tools": msgspec.json.decode(text)}


def quote_changed_number(text: str, printed_text: str) -> str:
    """Return `text`, as a string if the engine would print another value."""
    with contextlib.suppress(decimal.InvalidOperation):
        if decimal.Decimal(text) == decimal.Decimal(printed_text):
            return text
    return f'"{text}"'
