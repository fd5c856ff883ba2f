"""The streaming parser of a model's raw text, whose result does not depend on how that is split.

Text that is no call is content. Only whitespace beside a call or a reasoning tag is dropped.
"""

import bisect
import json
import re
import secrets
import string
from collections.abc import Callable, Generator, Iterable
from typing import TypeAlias, TypeVar

import msgspec

from hearthline.node.engines.structured.plan import AnswerPlan, ArgumentTypes
from hearthline.node.engines.structured.syntaxes import (
    ARGUMENTS_FIRST,
    ArgumentTags,
    CallSyntax,
    format_last_name,
)
from hearthline.node.interfaces import JsonObject

_MAX_HELD_SPACE_LENGTH = 128
_CALL_ID_LENGTH = 9
"""Mistral's templates refuse any ID but one of 9 letters and digits."""
_SPACE = " \t\r\n"
_JSON_DELIMITER = re.compile(r'[][{}"\\]')
_PYTHON_CONSTANTS = {"True": "true", "False": "false", "None": "null"}
_TYPES_BY_START = {"{": "object", "[": "array", "t": "boolean", "f": "boolean", "n": "null"}

_T = TypeVar("_T")
_Reader: TypeAlias = Generator[None, None, _T]
"""Yields whenever it needs more text."""


class _Literals:
    def __init__(self, texts: Iterable[str]) -> None:
        self.texts = frozenset(texts)
        self._sorted_texts = sorted(self.texts)
        first_characters = "".join({text[:1] for text in self.texts})
        self.start_pattern = re.compile(
            f"[{re.escape(first_characters)}]|\\Z" if first_characters else r"\Z"
        )

    def can_extend(self, prefix: str) -> bool:
        index = bisect.bisect_right(self._sorted_texts, prefix)
        return index < len(self._sorted_texts) and self._sorted_texts[index].startswith(prefix)


class AnswerParser:
    def __init__(self, plan: AnswerPlan, argument_types: ArgumentTypes, reasoning_key: str) -> None:
        self.call_count = 0
        self.is_complete = True
        """False within the reasoning or a call's arguments."""
        self._plan = plan
        self._reasoning_key = reasoning_key
        self._argument_types = argument_types
        self._text, self._offset, self._has_ended = "", 0, False
        self._held_space = ""
        self._delta: JsonObject = {}
        self._reader = self._read_answer()

    def parse_text(self, text: str, *, is_last: bool = False) -> JsonObject:
        """Return the Chat Completions delta that `text` completes, which may be empty."""
        self._text, self._offset, self._has_ended = self._text[self._offset :] + text, 0, is_last
        next(self._reader, None)
        delta, self._delta = self._delta, {}
        return delta

    def _read_answer(self) -> _Reader[None]:
        plan = self._plan
        if tags := plan.reasoning_tags:
            is_reasoning = plan.starts_in_reasoning
            if not is_reasoning:
                space = yield from self._read_space()
                if is_reasoning := bool((yield from self._match(_Literals([tags.start])))):
                    yield from self._read_space()
                elif plan.allows_text():
                    self._held_space = space
            if is_reasoning:
                self.is_complete = False
                ends = _Literals([tags.end, f"\n{tags.end}"])
                if not (yield from self._read_until(ends, self._add_reasoning)):
                    return
                self.is_complete = True
                yield from self._read_space()
        if plan.tools and plan.call_syntax:
            yield from self._read_calls(plan.call_syntax)
        self._add_text("content", self._held_space)
        yield from self._read_until(_Literals([]), lambda text: self._add_text("content", text))

    def _read_calls(self, syntax: CallSyntax) -> _Reader[None]:
        """Return at the end, or at the start of an answer to the `response_format`."""
        heads: dict[str, str | None] = {syntax.format_name(n): n for n in self._plan.tools}
        heads |= {ARGUMENTS_FIRST: None} if syntax.allows_name_last else {}
        first_calls = {one + head: name for one in syntax.openers for head, name in heads.items()}
        next_calls = {syntax.separator + head: name for head, name in heads.items()}
        next_calls = next_calls if syntax.separator else {}
        starts, endings = _Literals(first_calls), _Literals([*syntax.closers, *next_calls])
        while True:
            if self._plan.allows_text():
                start = yield from self._read_until(starts, self._add_content)
            else:
                yield from self._read_space()
                start = yield from self._match(starts)
            if start is None:
                break
            self._held_space = ""
            while start in first_calls or start in next_calls:
                if (name := first_calls.get(start, next_calls.get(start))) is None:
                    yield from self._read_call_with_name_last(start)
                elif syntax.argument_tags:
                    self._start_call(name)
                    yield from self._read_tagged_arguments(name, syntax.argument_tags)
                else:
                    self._start_call(name)
                    yield from self._read_json_arguments(self._add_arguments)
                start = (yield from self._match(endings)) or ""
            if self._has_ended and endings.can_extend(self._text[self._offset :]):
                self._offset = len(self._text)  # A token limit has ended the closer.
        if self.call_count:
            self._held_space = ""

    def _read_call_with_name_last(self, start: str) -> _Reader[None]:
        """Without the name, which only a token limit prevents, the text is content."""
        names = {format_last_name(name): name for name in self._plan.tools}
        parts: list[str] = []
        self.is_complete, space = False, (yield from self._read_space())
        yield from self._read_json_arguments(parts.append)
        if ending := (yield from self._match(_Literals(names))):
            self._start_call(names[ending])
            self._add_arguments("".join(parts))
        else:
            self._add_content("".join([start, space, *parts]))
        self.is_complete = bool(ending)

    def _read_json_arguments(self, handle_text: Callable[[str], None]) -> _Reader[None]:
        yield from self._read_space()
        depth, is_in_string, escaped_length = 0, False, 0
        while not self.is_complete:
            start, position = self._offset, self._offset + escaped_length
            while not self.is_complete and (match := _JSON_DELIMITER.search(self._text, position)):
                position = match.end() + (match[0] == "\\")
                is_in_string ^= match[0] == '"'
                if not is_in_string and match[0] in "[]{}":
                    depth += 1 if match[0] in "[{" else -1
                    self.is_complete = depth <= 0
            escaped_length = max(0, position - len(self._text))
            self._offset = position if self.is_complete else len(self._text)
            handle_text(self._text[start : self._offset])
            if not self.is_complete:
                if self._has_ended:
                    return
                yield

    def _read_tagged_arguments(self, tool_name: str, tags: ArgumentTags) -> _Reader[None]:
        types_by_name = self._argument_types[tool_name]
        starts, name_ends = _Literals([tags.name_start, tags.end]), _Literals(tags.name_ends)
        value_ends = _Literals([tags.value_end, tags.padding + tags.value_end])
        self._add_arguments("{")
        separator = ""
        yield from self._read_space()
        while (tag := (yield from self._match(starts))) == tags.name_start:
            name_parts: list[str] = []
            value_parts: list[str] = []
            if not (yield from self._read_until(name_ends, name_parts.append)):
                return
            name = "".join(name_parts)
            self._add_arguments(f"{separator}{_encode_string(name)}: ")
            if types := types_by_name.get(name, types_by_name.get("", [])):
                if not (yield from self._read_until(value_ends, value_parts.append)):
                    return
                self._add_arguments(_encode_raw_value("".join(value_parts), types))
            else:
                self._add_arguments('"')
                if not (yield from self._read_until(value_ends, self._add_string_content)):
                    return
                self._add_arguments('"')
            separator = ", "
            yield from self._read_space()
        if tag:
            self.is_complete = True
            self._add_arguments("}")

    def _match(self, literals: _Literals) -> _Reader[str | None]:
        """Consume and return the longest of `literals` at the current position, if any."""
        prefix, longest = "", "" if "" in literals.texts else None
        while literals.can_extend(prefix):
            end = self._offset + len(prefix) + 1
            if end <= len(self._text):
                prefix = self._text[self._offset : end]
                longest = prefix if prefix in literals.texts else longest
            elif self._has_ended:
                break
            else:
                yield
        self._offset += len(longest or "")
        return longest

    def _read_until(
        self, literals: _Literals, handle_text: Callable[[str], None]
    ) -> _Reader[str | None]:
        """Pass on the text before the first of `literals`. Return that, or None at the end."""
        skipped_length = 0
        while True:
            match = literals.start_pattern.search(self._text, self._offset + skipped_length)
            assert match
            start, self._offset, skipped_length = self._offset, match.start(), 0
            handle_text(self._text[start : self._offset])
            if match[0]:
                if literal := (yield from self._match(literals)):
                    return literal
                skipped_length = 1
            elif self._has_ended:
                return None
            else:
                yield

    def _read_space(self) -> _Reader[str]:
        space = ""
        while len(space) < _MAX_HELD_SPACE_LENGTH:
            if self._offset < len(self._text):
                if self._text[self._offset] not in _SPACE:
                    break
                space += self._text[self._offset]
                self._offset += 1
            elif self._has_ended:
                break
            else:
                yield
        return space

    def _add_text(self, key: str, text: str) -> None:
        if text:
            self._delta[key] = self._delta.get(key, "") + text

    def _add_reasoning(self, text: str) -> None:
        self._add_text(self._reasoning_key, text)

    def _add_content(self, text: str) -> None:
        """Trailing whitespace waits, because a call may follow it."""
        text = self._held_space + text
        length = max(len(text.rstrip(_SPACE)), len(text) - _MAX_HELD_SPACE_LENGTH)
        self._held_space = text[length:]
        self._add_text("content", text[:length])

    def _start_call(self, name: str) -> None:
        characters = string.ascii_letters + string.digits
        call_id = "".join(secrets.choice(characters) for _ in range(_CALL_ID_LENGTH))
        function = {"name": name, "arguments": ""}
        call = {"index": self.call_count, "id": call_id, "type": "function", "function": function}
        self._delta.setdefault("tool_calls", []).append(call)
        self.call_count, self.is_complete = self.call_count + 1, False

    def _add_arguments(self, text: str) -> None:
        if text:
            fragment = {"index": self.call_count - 1, "function": {"arguments": ""}}
            self._delta.setdefault("tool_calls", [fragment])[-1]["function"]["arguments"] += text

    def _add_string_content(self, text: str) -> None:
        self._add_arguments(_encode_string(text)[1:-1])


def _encode_string(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)


def _encode_raw_value(text: str, types: list[str]) -> str:
    """Return `text` if it is the JSON of a value of one of `types`, and otherwise a string."""
    encoded = _PYTHON_CONSTANTS.get(text.strip(), text.strip())
    try:
        msgspec.json.decode(encoded, type=msgspec.Raw)
    except (ValueError, RecursionError):
        return _encode_string(text)
    is_allowed = encoded[0] != '"' and _TYPES_BY_START.get(encoded[0], "number") in types
    return encoded if is_allowed else _encode_string(text)
