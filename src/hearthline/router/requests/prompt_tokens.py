"""A prompt's token count for a bill, where the engine has reported none. It errs low.

Tokenizers split text at white space and after at most three digits, and never merge across those
points. The template, tools, media and replayed reasoning are not counted.
"""

import re
from typing import Any

import msgspec

from hearthline.journal.records import Prompt

_THAI_AND_LAO = r"\u0e00-\u0eff"
_CHINESE_AND_JAPANESE = r"\u3040-\u9fff"
UNSPACED_CHARACTERS = _THAI_AND_LAO + _CHINESE_AND_JAPANESE
# These scripts have no spaces. The lengths exceed their mean token lengths in large vocabularies.
UNSPACED_PIECE_PATTERN = rf"[{_THAI_AND_LAO}]{{1,8}}|[{_CHINESE_AND_JAPANESE}]{{1,4}}"
_PIECE_PATTERN = re.compile(
    rf"[0-9]{{1,3}}|{UNSPACED_PIECE_PATTERN}|[^\s0-9{UNSPACED_CHARACTERS}]+"
)


class _Message(msgspec.Struct, gc=False):
    role: str
    content: str | list[dict[str, Any]] | None = None


class _Request(msgspec.Struct, gc=False):
    messages: list[_Message]


_decode_request = msgspec.json.Decoder(_Request).decode


def estimate_billed_tokens(prompt: Prompt) -> int:
    token_count = 0
    for message in _decode_request(prompt.body).messages:
        content = message.content or ""
        if isinstance(content, list):
            content = " ".join(part["text"] for part in content if part["type"] == "text")
        if message.role == "assistant":  # A template may drop the reasoning at its start.
            content = content.rpartition("</think>")[2]
        token_count += len(_PIECE_PATTERN.findall(content))
    return max(1, min(token_count, prompt.token_count))
