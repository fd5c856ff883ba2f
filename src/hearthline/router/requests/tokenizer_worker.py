"""A child of the router that counts tokens. Loading a tokenizer would block the router's loop.

Each line of standard input is a JSON array of a tokenizer's path and a list of texts or requests.
Each line of standard output has the list of their token counts, or an error message, and the CPU
time in seconds. A request that the chat template cannot render has a message instead of its count.
It exits with its input.
"""

import functools
import os
import sys
import time
from pathlib import Path
from typing import Any

import msgspec
from tokenizers import CompiledTokenizer, Tokenizer

from hearthline.protocol.control_tokens import (
    ESCAPE,
    ControlTokens,
    list_control_tokens,
    replace_texts,
)
from hearthline.router.requests.chat_template import ChatTemplate, ChatTemplateError

_TEMPLATE_LENGTH = 64 << 10
_MAX_EXPANSION_RATIO = 16
_MAX_PROMPT_LENGTH = 4 << 20
"""A rendered prompt has at most this many characters, and that ratio to its request's bytes."""


@functools.lru_cache(maxsize=8)
def _load_tokenizer(path: str) -> CompiledTokenizer:
    tokenizer = Tokenizer.from_file(path)
    tokenizer.truncation = tokenizer.padding = None
    return tokenizer.compile()


@functools.lru_cache(maxsize=8)
def _load_control_tokens(path: str) -> ControlTokens:
    tokens = _load_tokenizer(path).get_added_tokens_decoder().values()
    return ControlTokens(list_control_tokens("\n".join(token.content for token in tokens)))


@functools.lru_cache(maxsize=8)
def _load_template(tokenizer_path: str) -> ChatTemplate:
    return ChatTemplate(Path(tokenizer_path).parent, _load_control_tokens(tokenizer_path))


def _render_prompt(path: str, request: dict[str, Any], max_length: int) -> str:
    template, tokens = _load_template(path), _load_control_tokens(path)

    def escape_text(text: str, field: str, is_answer: bool) -> str:
        return tokens.escape_text(text, template.answer_tokens if is_answer else ())

    return template.render_prompt(request | replace_texts(request, escape_text), max_length)


def _count_tokens(path: str, item: str | dict[str, Any], line_bytes: int) -> int | str:
    """Count a control token in a text as that text, which is how a home encodes it."""

    def count_text(text: str) -> int:
        return len(_load_tokenizer(path).encode(text, add_special_tokens=False))

    limit = min(_TEMPLATE_LENGTH + _MAX_EXPANSION_RATIO * line_bytes, _MAX_PROMPT_LENGTH)
    tokens = _load_control_tokens(path)
    try:
        text = (
            tokens.escape_text(item) if isinstance(item, str) else _render_prompt(path, item, limit)
        )
    except ChatTemplateError as error:
        return str(error)
    # A text's own escape characters are no escapes, and must not lower its count.
    if ESCAPE not in text or ESCAPE.encode() in msgspec.json.encode(item):
        return count_text(text)
    return count_text(text) - text.count(ESCAPE) * max(0, count_text(f"<{ESCAPE}|") - 2)


def _serve_requests() -> None:
    os.nice(10)
    for line in sys.stdin.buffer:
        path, items = msgspec.json.decode(line, type=tuple[str, list[str | dict[str, Any]]])
        reply: list[int | str] | str
        cpu_s = 0.0
        try:
            _load_control_tokens(path)
            started_cpu_s = time.thread_time()
            reply = [_count_tokens(path, item, len(line)) for item in items]
            cpu_s = time.thread_time() - started_cpu_s
        except (OSError, ValueError) as error:
            reply = f"{path}: {error}"
        sys.stdout.buffer.write(msgspec.json.encode((reply, cpu_s)) + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    _serve_requests()
