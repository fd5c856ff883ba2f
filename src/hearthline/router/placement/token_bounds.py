"""A lower bound on a prompt's token count. The placement's estimate can be 2.6 times too high."""

import string

import msgspec

_MAX_LETTERS_PER_TOKEN = 12
_MAX_NON_ASCII_BYTES_PER_TOKEN = 32
"""These two are averages over a whole context, and over twice those of prose in any script."""
_LETTERS = string.ascii_letters.encode()
_ASCII = bytes(range(0x80))


class _Part(msgspec.Struct):
    text: str = ""


class _Message(msgspec.Struct):
    role: str
    content: str | list[_Part] | None = None


class _Request(msgspec.Struct):
    messages: list[_Message]


def count_min_tokens(body: bytes) -> int:
    """Count only text that every chat template keeps: no tools, media or assistant messages."""
    texts = []
    for message in msgspec.json.decode(body, type=_Request).messages:
        if message.role != "assistant" and (content := message.content):
            texts += [content] if isinstance(content, str) else [part.text for part in content]
    text = " ".join(texts).encode()
    letter_count = len(text) - len(text.translate(None, _LETTERS))
    non_ascii_count = len(text.translate(None, _ASCII))
    return max(
        len(text.split()),  # No token spans two words.
        letter_count // _MAX_LETTERS_PER_TOKEN + non_ascii_count // _MAX_NON_ASCII_BYTES_PER_TOKEN,
    )
