"""Numbers in an answer that llama.cpp's grammar may have ended before the model did."""

import functools
import re
from collections.abc import Iterator

from hearthline.node.interfaces import JsonObject

MAX_SHORT_INTEGER = 10**16 - 1
"""The largest that the grammar of a schema without bounds allows."""
MAX_LONG_INTEGER = 2**63 - 2
"""The largest bound that the engine reads."""

_LONG_INTEGER = re.compile(r"(?<![0-9])0*+([1-9][0-9]{15,}+)")
_GROUP_SEPARATOR = re.compile(r"(?<=[0-9])[ ,._'-](?=[0-9])")
_STRING = r'"(?:[^"\\]++|\\.)*+"?'
_STRING_OR_NUMBER = re.compile(rf"{_STRING}|([0-9]++)(?:\.[0-9]++)?")
_STRING_OR_EXPONENT = re.compile(rf"{_STRING}|[0-9][eE][+-]?([0-9]++)")


class LongIntegers:
    def __init__(self, request: JsonObject) -> None:
        self.limits: set[int] = set()
        """The largest integers that the parts of the request's grammar allow."""
        self._has_long_bound = False
        self._request = dict(request)

    def set_limits(self, limits: set[int], has_long_bound: bool) -> None:
        """With `has_long_bound`, a schema's own bound can also truncate a copied integer."""
        self.limits, self._has_long_bound = limits, has_long_bound

    def has_truncated_integer(self, json_text: str) -> bool:
        return any(
            len(digits) >= 16 and self._may_be_truncated(digits)
            for digits in _STRING_OR_NUMBER.findall(json_text)
        )

    def has_truncated_exponent(self, json_text: str) -> bool:
        """A grammar, which sets `limits`, ends an exponent at a leading zero, as in `1e-05`."""
        return bool(self.limits) and "0" in _STRING_OR_EXPONENT.findall(json_text)

    def _may_be_truncated(self, digits: str) -> bool:
        """At a limit, only an integer of the request can show that the magnitude is intended."""
        is_at_limit = any(limit // 10 <= int(digits[:20]) <= limit for limit in self.limits)
        if not (is_at_limit or self._has_long_bound) or digits in self._request_integers:
            return False
        is_unknown = is_at_limit and _get_magnitude(digits) not in self._request_magnitudes
        return is_unknown or digits in self._request_prefixes

    @functools.cached_property
    def _request_integers(self) -> set[str]:
        text = "\n".join(_list_texts(self._request))
        return {*_LONG_INTEGER.findall(f"{text}\n{_GROUP_SEPARATOR.sub('', text)}")}

    @functools.cached_property
    def _request_magnitudes(self) -> set[tuple[int, str]]:
        return set(map(_get_magnitude, self._request_integers))

    @functools.cached_property
    def _request_prefixes(self) -> set[str]:
        return {digits[:length] for digits in self._request_integers for length in range(16, 20)}


def _get_magnitude(digits: str) -> tuple[int, str]:
    """Return the length and the first digits, which consecutive IDs and timestamps share."""
    return len(digits), digits[:4]


def _list_texts(request: JsonObject) -> Iterator[str]:
    yield str((request.get("tools"), request.get("response_format")))
    for message in request.get("messages", ()):
        content = message.get("content") or ""
        for part in content if isinstance(content, list) else [{"text": content}]:
            yield str(part.get("text", ""))
        for call in message.get("tool_calls") or ():
            yield str(call["function"]["arguments"])
