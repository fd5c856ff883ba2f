"""A lower bound on a prompt's token count. The placement's estimate can be 2.6 times too high."""

import msgspec


class _Part(msgspec.Struct):
    text: str = ""


class _Message(msgspec.Struct):
    role: str
    content: str | list[_Part] | None = None


class _Request(msgspec.Struct):
    messages: list[_Message]


def count_min_tokens(body: bytes) -> int:
    """Count the words, since no token spans two. A word's length bounds nothing for certain.

    Only text that every chat template keeps is counted: no tools, media or assistant messages.
    """
    texts = []
    for message in msgspec.json.decode(body, type=_Request).messages:
        if message.role != "assistant" and (content := message.content):
            texts += [content] if isinstance(content, str) else [part.text for part in content]
    return len(" ".join(texts).encode().split())
