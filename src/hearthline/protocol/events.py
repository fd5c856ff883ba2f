"""The output of an attempt, as numbered events. One event becomes one SSE chunk."""

from typing import Any, TypeAlias

import msgspec

from hearthline.protocol.errors import ProtocolError

MAX_OUTPUT_BYTES = 4 << 20
"""Limit on the sum of `get_event_size` over one attempt."""

MAX_USAGE_BYTES = 4096

ENVELOPE_KEYS = frozenset({"id", "object", "created", "model", "usage", "error", "hearthline"})
"""Top-level keys that the router writes, and that a `Chunk` therefore never holds."""

_EVENT_OVERHEAD_BYTES = 8
_decode_object = msgspec.json.Decoder(dict[str, Any]).decode


class Chunk(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An engine's chunk as a JSON object, without `ENVELOPE_KEYS`.

    `choices` has at most one element. The first event of an attempt is the only one whose delta
    has `role`, and the last is the only one with a `finish_reason`.
    """

    json: bytes


Event: TypeAlias = str | Chunk
"""A `str` is the common case: a chunk whose only content is `choices[0].delta.content`."""


class _Choice(msgspec.Struct):
    delta: dict[str, Any] = {}
    finish_reason: str | None = None


class _Shape(msgspec.Struct):
    choices: list[_Choice]


class TokenCounts(msgspec.Struct, frozen=True):
    """The billable part of an engine's `usage` object."""

    prompt_tokens: int = 0
    completion_tokens: int = 0


def get_event_size(event: Event) -> int:
    """Return the bytes that `event` counts toward `MAX_OUTPUT_BYTES`."""
    return len(event.encode() if isinstance(event, str) else event.json) + _EVENT_OVERHEAD_BYTES


def sanitize_chunk(chunk: Chunk, *, is_last: bool) -> Chunk:
    """Validate a chunk from a node and re-encode it, so that it has no line break."""
    try:
        fields = _decode_object(chunk.json)
        choices = msgspec.convert(fields, _Shape).choices
        encoded = msgspec.json.encode(fields)
    except (ValueError, RecursionError) as error:
        raise ProtocolError(f"invalid chunk: {error}") from error
    if forbidden_keys := ENVELOPE_KEYS.intersection(fields):
        raise ProtocolError(f"chunk has the reserved keys {sorted(forbidden_keys)}")
    if len(choices) > 1:
        raise ProtocolError(f"chunk has {len(choices)} choices, expected at most 1")
    if bool(choices and choices[0].finish_reason) != is_last:
        raise ProtocolError("finish_reason must be on the last event and on no other")
    return Chunk(encoded)


def sanitize_usage(usage: bytes) -> tuple[bytes, TokenCounts]:
    """Validate a node's `usage` JSON object. Return it without line breaks, and its counts."""
    if len(usage) > MAX_USAGE_BYTES:
        raise ProtocolError(f"usage has {len(usage)} bytes, the limit is {MAX_USAGE_BYTES}")
    try:
        fields = _decode_object(usage)
        counts = msgspec.convert(fields, TokenCounts)
        encoded = msgspec.json.encode(fields)
    except (ValueError, RecursionError) as error:
        raise ProtocolError(f"invalid usage: {error}") from error
    if not all(0 <= count < 1 << 31 for count in msgspec.structs.astuple(counts)):
        raise ProtocolError("usage has a token count outside the range 0 to 2**31")
    return encoded, counts
