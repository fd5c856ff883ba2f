"""The token count of output for which the node has reported none. It errs low."""

import re
from collections.abc import Iterable

from hearthline.protocol.events import Event
from hearthline.router.requests.prompt_tokens import UNSPACED_CHARACTERS, UNSPACED_PIECE_PATTERN

_PIECE_PATTERN = re.compile(rf"{UNSPACED_PIECE_PATTERN}|[^\s{UNSPACED_CHARACTERS}]+")
_ASCII_CLASSES = b"".join(b" " if chr(byte).isspace() else b"x" for byte in range(256))


def estimate_output_tokens(events: Iterable[Event]) -> int:
    """Every event holds at least one token, and so does every word."""
    return sum(max(1, _count_words(event)) if isinstance(event, str) else 1 for event in events)


def _count_words(text: str) -> int:
    if not text.isascii():
        return len(_PIECE_PATTERN.findall(text))
    # It equals `len(text.split())`, and creates no string for each word.
    return (b" " + text.encode()).translate(_ASCII_CLASSES).count(b" x")
