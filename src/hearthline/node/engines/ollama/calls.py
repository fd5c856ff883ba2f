"""Restores from the tokens in `logprobs` what Ollama's parsers of tool calls have changed.

They round each number of a JSON call to a float64. The parser for a model's `TEMPLATE` also takes
any tool's name in the text for the call's name, and drops the text that it cannot parse.
"""

import contextlib
import itertools
import json
import re
from typing import Any

import msgspec

from hearthline.node.interfaces import JsonObject
from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.events import MAX_OUTPUT_BYTES

_MAX_CANDIDATE_COUNT = 16
"""Of the objects that are parsed to find one call."""
_MAX_TOKEN_LENGTH = 256
_MARKER = re.compile(r"<[^\s<>]{1,64}>|\[/?[A-Z_]{1,64}\]|```\w{0,16}")
_CLOSING_MARKERS = re.compile(r"\A(\s*+(<[^\w\s<>][^\s<>]{1,64}>|\[/[A-Z_]{1,64}\]|```|[\]}]))*+")
_PROSE = re.compile(r"\s++\w|.*\w \w", re.DOTALL)
_STRING = re.compile(r'"(?:[^"\\]++|\\.)*+"?')
_RAW_DECODER = json.JSONDecoder(parse_int=msgspec.Raw, parse_float=msgspec.Raw)


class CallRestorer:
    def __init__(
        self, has_template_parser: bool, stop_sequences: list[str], content_stops: list[str]
    ) -> None:
        """Ollama matches `stop_sequences`, and the agent matches `content_stops`."""
        self.has_lost_text = False
        self._content_stops = content_stops
        self._has_template_parser = has_template_parser
        self._stop_sequences = stop_sequences
        self._has_call = False
        self._buffer = bytearray()
        """The generated text that Ollama has not delivered in any form."""

    def record_tokens(self, tokens: str, content: str) -> None:
        """`tokens` and `content` are from one line."""
        self._buffer += tokens.encode()
        if len(self._buffer) > MAX_OUTPUT_BYTES:
            raise OutputTooLargeError(f"a call exceeds the limit of {MAX_OUTPUT_BYTES} bytes")
        if content:
            self._buffer = self._buffer.partition(content.encode())[2]

    def restore_call(self, name: str, arguments: JsonObject) -> tuple[str, str, JsonObject]:
        """Return the dropped text before the call, and its generated name and arguments."""
        text, self._has_call = self._buffer.decode(), True
        self._buffer.clear()
        for brace in itertools.islice(re.finditer("{", text), _MAX_CANDIDATE_COUNT):
            with contextlib.suppress(ValueError, RecursionError):
                value, end = _RAW_DECODER.raw_decode(text, brace.start())
                raw_name, raw_arguments = _split_call(value, name, arguments)
                arguments = _restore_numbers(arguments, raw_arguments)
                self._buffer += text[end:].encode()
                if not self._has_template_parser:
                    break
                prefix = self._remove_markers(text[: brace.start()])
                if name in prefix:  # The template writes the name outside the object.
                    break
                prefix = self._truncate_at_lost_character(prefix)
                # A template's own syntax can have a word, but no phrase.
                return prefix if re.search(r"\w \w", prefix) else "", raw_name, arguments
        return "", name, arguments

    def take_stopped_text(self) -> str:
        """Return the text that Ollama withholds after a call, if it reaches a stop sequence."""
        matches = [
            (offset, sequence)
            for sequence in self._content_stops
            if self._has_call
            and (offset := self._find_sequence(sequence)) >= 0
            and not self._is_inside_call(offset)
        ]
        if not matches:
            return ""
        offset, sequence = min(matches)
        del self._buffer[offset:]
        return self.take_dropped_text(may_have_stop_sequence=False) + sequence

    def take_dropped_text(self, may_have_stop_sequence: bool) -> str:
        """At the end of the answer, return the text that is no part of a call."""
        text = self._buffer.decode() if self._has_template_parser else ""
        self._buffer.clear()
        # The last token can reach into the stop sequence.
        for sequence in self._stop_sequences if may_have_stop_sequence else ():
            offsets = range(max(0, len(text) - _MAX_TOKEN_LENGTH), len(text) + 1)
            text = text[
                : next(
                    offset
                    for offset in offsets
                    if sequence.startswith(text[offset : offset + len(sequence)])
                )
            ]
        text = self._truncate_at_lost_character(text)
        if not self._has_call:
            return text
        return _CLOSING_MARKERS.sub("", text) if re.search(r"\w", _MARKER.sub("", text)) else ""

    def _remove_markers(self, text: str) -> str:
        """The whitespace on both sides of a marker must not join into a stop sequence."""
        joined = _MARKER.sub("", text)
        if any(sequence in joined and sequence not in text for sequence in self._content_stops):
            return "".join(map(str.lstrip, _MARKER.split(text)))
        return joined

    def _find_sequence(self, sequence: str) -> int:
        """Return its offset in `_buffer`, or -1. Whitespace may only separate two calls."""
        if sequence.strip() or (self._has_template_parser and len(sequence) > 1):
            return self._buffer.find(sequence.encode())
        prefix = self._buffer.partition(b"{")[0] if self._has_template_parser else b""
        text = _CLOSING_MARKERS.sub("", prefix.decode())
        if not _PROSE.match(text):
            return -1
        return self._buffer.find(sequence.encode(), len(prefix) - len(text.encode()))

    def _is_inside_call(self, offset: int) -> bool:
        """A built-in parser withholds only calls, and a template's calls are JSON objects."""
        text = _CLOSING_MARKERS.sub("", self._buffer[:offset].decode())
        if not self._has_template_parser:
            return bool(text.strip())
        structure = _STRING.sub("", "".join(text.partition("{")[1:]))
        return structure.count("{") > structure.count("}")

    def _truncate_at_lost_character(self, text: str) -> str:
        """In `logprobs`, each byte of a character that spans several tokens is U+FFFD."""
        self.has_lost_text |= "\ufffd" in text
        return text.partition("\ufffd")[0]


def _split_call(value: JsonObject, name: str, arguments: JsonObject) -> tuple[str, JsonObject]:
    """Return the name and arguments in `value`, or raise `ValueError` if it is another call."""
    match value:
        case {"name": str(raw_name), "arguments": raw} | {"name": str(raw_name), "parameters": raw}:
            with contextlib.suppress(ValueError):
                raw = _RAW_DECODER.decode(raw) if isinstance(raw, str) else raw
            if isinstance(raw, dict) and raw.keys() == arguments.keys():
                # A model may write the namespace that its template shows, as in `functions.f`.
                is_same = "\ufffd" in raw_name or raw_name.endswith(f".{name}")
                return name if is_same else raw_name, raw
    if value.keys() != arguments.keys():
        raise ValueError("the object has other keys than the call's arguments")
    return name, value


def _restore_numbers(value: Any, raw: Any) -> Any:
    """Only numbers are taken from `raw`, whose strings can have lost partial characters."""
    match value, raw:
        case dict(), dict():
            return {key: _restore_numbers(member, raw.get(key)) for key, member in value.items()}
        case list(), list() if len(value) == len(raw):
            return list(map(_restore_numbers, value, raw))
        case int() | float(), msgspec.Raw() if float(str(value)) == float(bytes(raw)):
            return raw
    return value
