"""Ollama's `logprobs`, in which each byte of a partial character has become U+FFFD."""

from hearthline.node.interfaces import JsonObject

_REPLACEMENT_CHARACTER = "\ufffd"
_ESCAPE_REPLACEMENTS = dict.fromkeys(range(0xDC80, 0xDD00), _REPLACEMENT_CHARACTER)
"""`surrogateescape`, like Ollama, gives one character for each invalid byte."""


def restore_token_bytes(entries: list[JsonObject], text: str) -> None:
    """Take the lost `bytes` from `text`, or set them to null if `entries` do not spell it."""
    tokens = [str(entry.get("token", "")) for entry in entries]
    if "".join(tokens) != text:
        pieces = _split_bytes(text.encode(), tokens) or [None] * len(tokens)
        for entry, token, piece in zip(entries, tokens, pieces, strict=True):
            if _REPLACEMENT_CHARACTER in token:
                entry["bytes"] = piece
    for entry in entries:
        match entry:
            case {"top_logprobs": list(alternatives)}:
                for alternative in alternatives:
                    match alternative:
                        case {"token": str(token)} if _REPLACEMENT_CHARACTER in token:
                            alternative["bytes"] = None


def _split_bytes(data: bytes, tokens: list[str]) -> list[list[int] | None] | None:
    pieces: list[list[int] | None] = []
    offset = 0
    for token in tokens:
        byte_count = len(token.replace(_REPLACEMENT_CHARACTER, "?").encode())
        piece = data[offset : offset + byte_count]
        offset += byte_count
        if piece.decode(errors="surrogateescape").translate(_ESCAPE_REPLACEMENTS) != token:
            return None
        pieces.append(list(piece))
    return pieces if offset == len(data) else None
