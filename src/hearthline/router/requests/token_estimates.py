"""Lower bounds on the token counts of a prompt and an output, if no engine has counted them.

Tokenizers split text at white space and after at most three digits, and never merge across those
points. The template and media are not counted, nor what a template may drop: the text beside a
tool call, replayed reasoning, and some system messages. Only a GPU whose template renders tools
and their results gets a request with them.
"""

import re
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

from hearthline.journal.records import Prompt
from hearthline.protocol.events import Event

_THAI_AND_LAO = r"\u0e00-\u0eff"
_CHINESE_AND_JAPANESE = r"\u3040-\u9fff"
_UNSPACED_CHARACTERS = _THAI_AND_LAO + _CHINESE_AND_JAPANESE
# These scripts have no spaces. The lengths exceed their mean token lengths in large vocabularies.
_UNSPACED_PIECE_PATTERN = rf"[{_THAI_AND_LAO}]{{1,8}}|[{_CHINESE_AND_JAPANESE}]{{1,4}}"
# Only a token that repeats one symbol, as in a horizontal rule, commonly exceeds 24 characters.
_PIECE_PATTERN = re.compile(
    rf"[0-9]{{1,3}}|{_UNSPACED_PIECE_PATTERN}|([-=*#/_.~+%])\1{{23,127}}"
    rf"|[^\s0-9{_UNSPACED_CHARACTERS}]{{1,24}}"
)
_MAX_MATCHED_CHARACTERS = 32 << 10
"""The pattern takes up to 2 ms of the event loop for these. Beyond them, only words are counted."""
_SYMBOL_LEAD_BYTES = b"\xc2\xe2\xe3"
"""Bytes that also start the spaces outside ASCII in UTF-8, so they start no word."""
_BYTE_CLASSES = b"".join(
    b" " if byte <= ord(" ") else b"-" if byte in _SYMBOL_LEAD_BYTES else b"x"
    for byte in range(256)
)
_WORD_PATTERN = re.compile(rf"{_UNSPACED_PIECE_PATTERN}|[^\s{_UNSPACED_CHARACTERS}]+")
_ASCII_CLASSES = b"".join(b" " if chr(byte).isspace() else b"x" for byte in range(256))


class _Message(msgspec.Struct, gc=False):
    role: str
    content: str | list[dict[str, Any]] | None = None
    tool_calls: Any = None


class _Request(msgspec.Struct, gc=False):
    messages: list[_Message]
    tools: list[dict[str, Any]] | None = None
    tool_choice: Any = None


_decode_request = msgspec.json.Decoder(_Request).decode


def estimate_billed_tokens(prompt: Prompt) -> int:
    text = extract_rendered_text(prompt)
    token_count = len(_PIECE_PATTERN.findall(text[:_MAX_MATCHED_CHARACTERS]))
    token_count += text[_MAX_MATCHED_CHARACTERS:].encode().translate(_BYTE_CLASSES).count(b" x")
    return max(1, min(token_count, prompt.token_count))


def extract_rendered_text(prompt: Prompt) -> str:
    """Return the texts of `prompt` that every chat template renders."""
    return " ".join(_list_rendered_texts(_decode_request(prompt.body)))


def _list_rendered_texts(request: _Request) -> Iterator[str]:
    for tool in (request.tools or ()) if request.tool_choice != "none" else ():
        yield tool["function"].get("description") or ""
    for index, message in enumerate(request.messages):
        is_rendered = message.role in ("user", "assistant", "tool") and not message.tool_calls
        if message.role in ("system", "developer"):
            # Some templates render only the first, and inside a final message of the user.
            is_rendered = index == 0 and request.messages[-1].role == "user"
        if not is_rendered:
            continue
        content = message.content or ""
        if isinstance(content, list):
            content = " ".join(part["text"] for part in content if part["type"] == "text")
        if message.role == "assistant":  # A template may drop the reasoning at its start.
            content = content.rpartition("</think>")[2]
        yield content


def estimate_output_tokens(events: Iterable[Event]) -> int:
    """Return a lower bound: every event holds at least one token, and so does every word."""
    return sum(max(1, _count_words(event)) if isinstance(event, str) else 1 for event in events)


def _count_words(text: str) -> int:
    if not text.isascii():
        return len(_WORD_PATTERN.findall(text))
    # It equals `len(text.split())`, and creates no string for each word.
    return (b" " + text.encode()).translate(_ASCII_CLASSES).count(b" x")
