"""The streaming parser of a model's raw text, whose result does not depend on how that is split.

Text that is no call is content. Only whitespace beside a call or a reasoning tag is dropped.
"""

import bisect
import itertools
import json
import re
import secrets
import string
from collections.abc import Callable, Generator, Iterable
from typing import TypeAlias, TypeVar

import msgspec

from hearthline.node.engines.structured.plan import AnswerPlan, ArgumentTypes, Schema
from hearthline.node.engines.structured.syntaxes import (
    ARGUMENTS_FIRST,
    NAME_CHARACTERS,
    PYTHON_LITERALS,
    ArgumentTags,
    CallSyntax,
    Literals,
    ReasoningTags,
    format_last_name,
)
from hearthline.node.interfaces import JsonObject

_MAX_HELD_SPACE_LENGTH = 128
_CALL_ID_LENGTH = 9
"""Mistral's templates refuse any ID but one of 9 letters and digits."""
_MESSAGE_SEPARATOR = "\n\n"
_SPACE = " \t\r\n"
_JSON_DELIMITER = re.compile(r'[][{}"\\]')
_PYTHON_CONSTANTS = {"True": "true", "False": "false", "None": "null"}
_PYTHON_ESCAPE = re.compile(
    r"\\(?:u[0-9a-fA-F]{4}|x[0-9a-fA-F]{2}|U000[0-9a-fA-F]{5}|.)", re.DOTALL
)
_ESCAPED_CHARACTERS = dict(zip("\\'\"/bfnrt", "\\'\"/\b\f\n\r\t", strict=True))
_PYTHON_CALL = CallSyntax(("",), "NAME", ("",), literals=PYTHON_LITERALS)
_TYPES_BY_START = {"{": "object", "[": "array", "t": "boolean", "f": "boolean", "n": "null"}

_T = TypeVar("_T")
_Reader: TypeAlias = Generator[None, None, _T]
"""Yields whenever it needs more text."""


class _Texts:
    def __init__(self, texts: Iterable[str]) -> None:
        self.texts = frozenset(texts)
        self._sorted_texts = sorted(self.texts)
        self.first_characters = frozenset(text[0] for text in self.texts if text)
        first_characters = "".join(self.first_characters)
        self.start_pattern = re.compile(
            f"[{re.escape(first_characters)}]|\\Z" if first_characters else r"\Z"
        )

    def can_extend(self, prefix: str) -> bool:
        index = bisect.bisect_right(self._sorted_texts, prefix)
        return index < len(self._sorted_texts) and self._sorted_texts[index].startswith(prefix)


class AnswerParser:
    """Splits a model's raw text, as it streams, into reasoning, content and tool calls."""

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
        self._filled_keys: set[str] = set()
        """The keys of the deltas so far."""
        self._plain_reader: tuple[frozenset[str], Callable[[str], None]] | None = None
        """The characters that a waiting `_read_until` must see, and the handler of its text."""
        self._first_calls: dict[str, str | None] = {}
        """The name of a call, by the text before its arguments. None if the name comes last."""
        self._next_calls: dict[str, str | None] = {}
        if plan.tools and (syntax := plan.call_syntax):
            heads: dict[str, str | None] = {
                syntax.format_name(name) + end: name
                for name in plan.tools
                for end in syntax.name_ends
            }
            heads |= {ARGUMENTS_FIRST: None} if syntax.allows_name_last else {}
            for head, name in heads.items():
                self._first_calls |= {opener.lstrip() + head: name for opener in syntax.openers}
                self._next_calls |= {syntax.separator + head: name} if syntax.separator else {}
        self._reader = self._read_answer()

    def parse_text(self, text: str, *, is_last: bool = False) -> JsonObject:
        """Return the Chat Completions delta that `text` completes, which may be empty."""
        if self._plain_reader and not is_last and self._plain_reader[0].isdisjoint(text):
            self._plain_reader[1](text)
        else:
            self._text, self._offset = self._text[self._offset :] + text, 0
            self._has_ended, self._plain_reader = is_last, None
            next(self._reader, None)
        delta, self._delta = self._delta, {}
        return delta

    def _read_answer(self) -> _Reader[None]:
        plan = self._plan
        if tags := plan.reasoning_tags:
            is_reasoning = plan.starts_in_reasoning
            if not is_reasoning:
                space = yield from self._read_space()
                if is_reasoning := bool((yield from self._match(_Texts([tags.start.lstrip()])))):
                    yield from self._read_space()
                elif plan.allows_text():
                    self._held_space = space
            if is_reasoning:
                yield from self._read_reasoning(tags)
                if not self.is_complete:
                    return
                # The indentation of the first line belongs to the text.
                space = yield from self._read_space()
                if plan.allows_text() and "\n" in space:
                    self._held_space = space.rpartition("\n")[2]
        if plan.framing.text_headers:
            yield from self._read_messages()
        elif self._first_calls:
            yield from self._read_text_and_calls()
        self._add_text("content", self._held_space)
        yield from self._read_until(_Texts([]), self._add_exact_content)

    def _read_reasoning(self, tags: ReasoningTags) -> _Reader[None]:
        self.is_complete, ends = False, _Texts([tags.end, f"\n{tags.end}"])
        self.is_complete = bool((yield from self._read_until(ends, self._add_reasoning)))

    def _read_messages(self) -> _Reader[None]:
        framing, self._held_space = self._plan.framing, ""
        tags = self._plan.reasoning_tags if framing.separator else None
        headers = [*map(str.lstrip, framing.text_headers), *([tags.start.lstrip()] if tags else [])]
        starts = _Texts([*self._first_calls, *headers])
        pairs = itertools.product(framing.end_markers, repeat=2)  # The grammar allows any two.
        endings = {*framing.end_markers, *map("".join, pairs)}
        ends = _Texts(filter(None, [framing.separator, *endings]))
        while self._offset < len(self._text) or not self._has_ended:
            if "" not in starts.texts:
                yield from self._read_space()
            start = yield from self._match(starts)
            if tags and start == tags.start.lstrip():
                self._add_reasoning(_MESSAGE_SEPARATOR * (self._reasoning_key in self._filled_keys))
                yield from self._read_reasoning(tags)
                continue
            if start in headers and "content" in self._filled_keys:
                self._add_exact_content(_MESSAGE_SEPARATOR)
            yield from self._read_calls(start)
            while (end := (yield from self._read_until(ends, self._add_exact_content))) in endings:
                if (yield from self._peek()):  # No token has ended the answer.
                    self._add_exact_content(end or "")

    def _read_text_and_calls(self) -> _Reader[None]:
        """Return at the end, or at the start of an answer to the `response_format`."""
        starts = _Texts(self._first_calls)
        while True:
            if self._plan.allows_text():
                start = yield from self._read_until(starts, self._add_content)
            else:
                yield from self._read_space()
                start = yield from self._match(starts)
            if start is None:
                break
            if start[-1] in NAME_CHARACTERS and (yield from self._peek()) in NAME_CHARACTERS:
                self._add_content(start)  # It begins the name of an unknown function.
                continue
            self._held_space = ""
            yield from self._read_calls(start)
        if self.call_count:
            self._held_space = ""

    def _read_calls(self, start: str | None) -> _Reader[None]:
        """Read the call that `start` has begun, if any, and those that a separator adds."""
        if not (start in self._first_calls and (syntax := self._plan.call_syntax)):
            return
        endings = _Texts([*syntax.closers, *self._next_calls])
        while start in self._first_calls or start in self._next_calls:
            if (name := self._first_calls.get(start, self._next_calls.get(start))) is None:
                yield from self._read_call_with_name_last(start)
            else:
                self._start_call(name)
                if syntax.argument_tags:
                    yield from self._read_tagged_arguments(name, syntax.argument_tags)
                elif syntax.literals:
                    yield from self._read_literal_arguments(syntax.literals)
                else:
                    yield from self._read_json_arguments(self._add_arguments)
            start = yield from self._match(endings)
        if self._has_ended and endings.can_extend(self._text[self._offset :]):
            self._offset = len(self._text)  # A token limit has ended the closer.

    def _read_call_with_name_last(self, start: str) -> _Reader[None]:
        """Read a call whose name follows its arguments.

        Without the name, which only a token limit prevents, the text is content.
        """
        names = {format_last_name(name): name for name in self._plan.tools}
        parts: list[str] = []
        self.is_complete, space = False, (yield from self._read_space())
        yield from self._read_json_arguments(parts.append)
        if ending := (yield from self._match(_Texts(names))):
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

    def _read_literal_arguments(self, literals: Literals) -> _Reader[None]:
        """Translate the arguments after their opening bracket to JSON. Numbers keep their text."""
        delimiters = _Texts([*literals.quotes, *"[]{}", *literals.brackets])
        assignment, depth = literals.assignment, 1
        word_pattern = re.compile(rf"([^\s,{assignment}][^,{assignment}]*){assignment}|\w+")

        def translate_word(match: re.Match[str]) -> str:
            if match[1]:
                return _encode_string(match[1].rstrip()) + ":"
            return _PYTHON_CONSTANTS.get(match[0], match[0])

        self._add_arguments("{")
        while depth:
            parts: list[str] = []
            if not (delimiter := (yield from self._read_until(delimiters, parts.append))):
                return
            text = word_pattern.sub(translate_word, "".join(parts))
            if delimiter in literals.quotes:
                self._add_arguments(text + '"')
                if not (yield from self._read_string(delimiter, literals.is_python)):
                    return
                self._add_arguments('"')
            elif delimiter in "[{(":
                depth += 1
                self._add_arguments(text + delimiter.replace("(", "["))
            else:
                depth -= 1
                closer = delimiter.replace(")", "]") if depth else "}"
                self._add_arguments(text.rstrip(_SPACE).removesuffix(",") + closer)
        self.is_complete = True

    def _read_string(self, quote: str, has_escapes: bool) -> _Reader[bool]:
        """Add the content of a string. Return whether `quote` has ended it."""
        if not has_escapes:
            return bool((yield from self._read_until(_Texts([quote]), self._add_string_content)))
        parts: list[str] = []
        ends = _Texts([quote, "\\\\", "\\" + quote[0]])
        while (end := (yield from self._read_until(ends, parts.append))) and end != quote:
            parts.append(end)
        text = _PYTHON_ESCAPE.sub(_decode_escape, "".join(parts))
        # Two escapes may be a surrogate pair, as in JSON.
        self._add_string_content(text.encode("utf-16", "surrogatepass").decode("utf-16", "replace"))
        return bool(end)

    def _read_tagged_arguments(self, tool_name: str, tags: ArgumentTags) -> _Reader[None]:
        types_by_name = self._argument_types[tool_name]
        name_ends = _Texts(tags.name_ends)
        ends = [*tags.list_value_ends(tags.name_start), *tags.list_value_ends(tags.end)]
        value_ends = _Texts([*ends, *(tags.padding + end for end in ends)])
        self._add_arguments("{")
        separator = ""
        yield from self._read_space()
        end = yield from self._match(_Texts([tags.name_start, tags.end]))
        while end and not end.endswith(tags.end):
            name_parts: list[str] = []
            value_parts: list[str] = []
            if not (name_end := (yield from self._read_until(name_ends, name_parts.append))):
                return
            name = "".join(name_parts)
            self._add_arguments(f"{separator}{_encode_string(name)}: ")
            types = types_by_name.get(name, types_by_name.get("", []))
            if tags.json_name_end:
                types = [*_TYPES_BY_START.values(), "number"] * (name_end == tags.json_name_end)
            is_cdata = tags.has_cdata and (yield from self._match(_Texts(["<![CDATA["])))
            if types and not is_cdata:
                if end := (yield from self._read_until(value_ends, value_parts.append)):
                    self._add_arguments(_encode_raw_value("".join(value_parts), types))
            else:
                self._add_arguments('"')
                string_ends = _Texts(f"]]>{one}" for one in ends) if is_cdata else value_ends
                if end := (yield from self._read_until(string_ends, self._add_string_content)):
                    self._add_arguments('"')
            separator = ", "
        if end:
            self.is_complete = True
            self._add_arguments("}")

    def _peek(self) -> _Reader[str]:
        """Return the next character without consuming it, or "" at the end."""
        while self._offset == len(self._text) and not self._has_ended:
            yield
        return self._text[self._offset : self._offset + 1]

    def _match(self, literals: _Texts) -> _Reader[str | None]:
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
        self, literals: _Texts, handle_text: Callable[[str], None]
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
                self._plain_reader = literals.first_characters, handle_text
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
            self._filled_keys.add(key)
            self._delta[key] = self._delta.get(key, "") + text

    def _add_reasoning(self, text: str) -> None:
        self._add_text(self._reasoning_key, text)

    def _add_exact_content(self, text: str) -> None:
        self._add_text("content", text)

    def _add_content(self, text: str) -> None:
        """Add `text` to the content. Trailing whitespace waits, because a call may follow it."""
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


def _decode_escape(match: re.Match[str]) -> str:
    escape = match[0]
    if len(escape) > len("\\n"):
        return chr(int(escape[2:], 16))
    return _ESCAPED_CHARACTERS.get(escape[1], escape)


def _encode_raw_value(text: str, types: list[str]) -> str:
    """Return the JSON of `text` if it is a literal of one of `types`, and otherwise a string."""
    encoded = _PYTHON_CONSTANTS.get(text.strip(), text.strip())
    if encoded[:1] + encoded[-1:] in ("[]", "{}") and not _is_json(encoded):
        plan = AnswerPlan({"f": Schema({}, False)}, True, False, None, _PYTHON_CALL)
        delta = AnswerParser(plan, {}, "").parse_text(f"f(v={encoded})", is_last=True)
        arguments = "" if "content" in delta else delta["tool_calls"][0]["function"]["arguments"]
        encoded = arguments.removeprefix('{"v":').removesuffix("}")
    if not _is_json(encoded) or encoded[0] == '"':
        return _encode_string(text)
    return encoded if _TYPES_BY_START.get(encoded[0], "number") in types else _encode_string(text)


def _is_json(text: str) -> bool:
    try:
        return bool(msgspec.json.decode(text, type=msgspec.Raw))
    except (ValueError, RecursionError):
        return False
