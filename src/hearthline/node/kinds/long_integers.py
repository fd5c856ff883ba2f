"""Integers in an answer that llama.cpp's grammar may have ended before the model did."""

import functools
import re
from collections.abc import Iterator

from hearthline.node.interfaces import JsonObject

MAX_SHORT_INTEGER = 10**16 - 1
"""The largest that the grammar of a schema without bounds allows."""
MAX_LONG_INTEGER = 2**63 - 2
"""The largest bound that the engine reads."""

_LONG_INTEGER = re.compile(r"(?<![0-9])0*+([1-9][0-9]{15,18}+)(?![0-9])")
_GROUP_SEPARATOR = re.compile(r"(?<=[0-9])[ ,._'-](?=[0-9])")
_STRING_OR_NUMBER = re.compile(r'"(?:[^"\\]++|\\.)*+"?|([0-9]++)(?:\.[0-9]++)?')


class LongIntegers:
    def __init__(self, request: JsonObject) -> None:
        self.limits: set[int] = set()
        """The largest integers that the parts of the request's grammar allow."""
        self._request = dict(request)

    def has_truncated_integer(self, json_text: str) -> bool:
        """An integer that no further digit could follow is whole only if the request has it."""
        return any(
            len(digits) >= 16
            and any(limit // 10 <= int(digits[:20]) <= limit for limit in self.limits)
            and digits not in self._request_integers
            for digits in _STRING_OR_NUMBER.findall(json_text)
        )

    @functools.cached_property
    def _request_integers(self) -> set[str]:
        text = "\n".join(_list_texts(self._request))
        return {*_LONG_INTEGER.findall(f"{text}\n{_GROUP_SEPARATOR.sub('', text)}")}


def _list_texts(request: JsonObject) -> Iterator[str]:
    yield str((request.get("tools"), request.get("response_format")))
    for message in request.get("messages", ()):
        content = message.get("content") or ""
        for part in content if isinstance(content, list) else [{"text": content}]:
            yield str(part.get("text", ""))
        for call in message.get("tool_calls") or ():
            yield str(call["function"]["arguments"])
