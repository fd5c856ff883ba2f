"""Keeps the text of a request from being tokenized as the model's control tokens.

An escape character after a token's first character prevents the match. The agent then removes the
escape's tokens from the tokenized prompt, so the model reads the text unchanged
(journal/exact-prompts.md).
"""

import contextlib
import re
import unicodedata
from collections.abc import Callable, Collection, Iterable
from typing import Any, TypeAlias

import msgspec

from hearthline.protocol.history import JsonObject, PromptError

ESCAPE = "\U0010ffff"
"""A noncharacter, which Unicode reserves for internal use. No tokenizer merges its bytes."""
JSON_STRING = r'"[^"\\]*(?:\\.[^"\\]*)*"'

_BRACKETED_TOKEN = re.compile(r"<[^][<>\n]{1,100}>|\[[^][<>\n]{1,100}\]")
_VOCABULARY_LINE = re.compile(r"(?m)^ ?([^\w\s].*?[^\W_].*[^\w\s]|<\|.+\|>)$")
_HTML_TAG = re.compile(
    r"</?(a|b|i|u|em|strong|su[bp]|code|blockquote|h[1-6]|html|body|div|span|img|iframe|footer"
    r"|ul|li|table|caption|thead|tbody|tfoot|t[rhd])>"
)
"""Gemma has a token for each, which stands for that text."""
_JSON_STRING = re.compile(JSON_STRING)

TextReplacer: TypeAlias = Callable[[str, str, bool], str]
"""Takes a text, its field in the request, and whether it is an answer of the model."""


class ControlTokens:
    """A set of tokens, which can be found in a text."""

    def __init__(self, texts: Iterable[str] = ()) -> None:
        self.texts = frozenset(texts)
        self._irregular_texts = [t for t in sorted(self.texts) if not _BRACKETED_TOKEN.fullmatch(t)]

    def find_tokens(self, text: str) -> set[str]:
        """Also find a token that lacks only its last bracket, which a template may write."""
        tokens = self.texts.intersection(_BRACKETED_TOKEN.findall(text + ">"))
        return {*tokens, *(token for token in self._irregular_texts if token in text)}

    def escape_text(self, text: str, kept_tokens: Collection[str] = ()) -> str:
        if not (tokens := self.find_tokens(text).difference(kept_tokens)):
            return text
        text = _BRACKETED_TOKEN.sub(
            lambda match: _escape_token(match[0]) if match[0] in tokens else match[0], text + ">"
        )[:-1]
        for token in tokens.intersection(self._irregular_texts):
            text = text.replace(token, _escape_token(token))
        return text

    def refuse_tokens(self, request: JsonObject, condition: str) -> None:
        """Raise `PromptError` if `request` has one of the tokens. `condition` ends its message."""

        def check_text(text: str, field: str, is_answer: bool) -> str:
            if tokens := self.find_tokens(text):
                raise PromptError(
                    f"`{field}` has the model's control token {min(tokens)!r}, "
                    f"which cannot be sent as text {condition}"
                )
            return text

        if self.texts:
            replace_texts(request, check_text)


def list_control_tokens(vocabulary_text: str) -> list[str]:
    """Return the control tokens of a text that has one token on each line.

    An ordinary token never has punctuation on both sides of a letter or a digit.
    """
    return [
        token
        for token in _VOCABULARY_LINE.findall(vocabulary_text)
        if all(unicodedata.category(end)[0] in "PS" for end in (token[0], token[-1]))
        and not ("\ufffd" in token or _HTML_TAG.fullmatch(token))
    ]


def replace_texts(request: JsonObject, replace_text: TextReplacer) -> JsonObject:
    """Return `messages` and `tools` with each text replaced. `request` does not change."""
    fields = {
        "messages": [
            _replace_message_texts(message, f"messages[{index}]", replace_text)
            for index, message in enumerate(request["messages"])
        ]
    }
    if "tools" in request:
        fields["tools"] = _map_strings(request["tools"], lambda t: replace_text(t, "tools", False))
    return fields


def remove_escapes(tokens: list[int], escape_tokens: tuple[int, ...]) -> list[int]:
    result: list[int] = []
    for token in tokens:
        result.append(token)
        if token == escape_tokens[-1] and tuple(result[-len(escape_tokens) :]) == escape_tokens:
            del result[-len(escape_tokens) :]
    return result


def _escape_token(token: str) -> str:
    return token[0] + ESCAPE + token[1:]


def _replace_message_texts(
    message: JsonObject, field: str, replace_text: TextReplacer
) -> JsonObject:
    def replace_other(text: str) -> str:
        return replace_text(text, field, False)

    def replace_literal(match: re.Match[str]) -> str:
        """Replace a string of the arguments, whose numbers must keep their text."""
        with contextlib.suppress(ValueError):  # Engines refuse a lone surrogate.
            if (new_text := replace_other(text := msgspec.json.decode(match[0]))) != text:
                return msgspec.json.encode(new_text).decode()
        return match[0]

    result = dict(message)
    for key, value in message.items():
        if isinstance(value, str) and key != "role":
            is_answer = key == "content" and message["role"] == "assistant"
            result[key] = replace_text(value, field, is_answer)
    if isinstance(message["content"], list):
        result["content"] = [
            part | {"text": replace_other(part["text"])} if "text" in part else part
            for part in message["content"]
        ]
    if calls := message.get("tool_calls"):
        result["tool_calls"] = []
        for call in calls:
            name, arguments = call["function"]["name"], call["function"]["arguments"]
            function = {
                "name": replace_other(name),
                "arguments": _JSON_STRING.sub(replace_literal, arguments),
            }
            result["tool_calls"].append(
                _map_strings(call | {"function": None}, replace_other) | {"function": function}
            )
    return result


def _map_strings(value: Any, replace_text: Callable[[str], str]) -> Any:
    if isinstance(value, str):
        return replace_text(value)
    if isinstance(value, list):
        return [_map_strings(item, replace_text) for item in value]
    if isinstance(value, dict):
        return {replace_text(key): _map_strings(value[key], replace_text) for key in value}
    return value
