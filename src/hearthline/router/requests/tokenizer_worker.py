"""A child of the router that counts tokens. Loading a tokenizer would block the router's loop.

Each line of standard input is a JSON array of a tokenizer's path and a list of texts. Each line of
standard output is the list of their token counts, or an error message. It exits with its input.
"""

import functools
import os
import sys

import msgspec
from tokenizers import CompiledTokenizer, Tokenizer


@functools.lru_cache(maxsize=8)
def _load_tokenizer(path: str) -> CompiledTokenizer:
    tokenizer = Tokenizer.from_file(path)
    tokenizer.truncation = tokenizer.padding = None
    return tokenizer.compile()


def _serve_requests() -> None:
    os.nice(10)
    for line in sys.stdin.buffer:
        path, texts = msgspec.json.decode(line, type=tuple[str, list[str]])
        reply: list[int] | str
        try:
            tokenizer = _load_tokenizer(path)
            reply = [len(tokenizer.encode(text, add_special_tokens=False)) for text in texts]
        except (OSError, ValueError) as error:
            reply = f"{path}: {error}"
        sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    _serve_requests()
