"""The `usage` object of a finished attempt."""

import msgspec

from hearthline.node.interfaces import JsonObject
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import sanitize_usage


class _PromptDetails(msgspec.Struct):
    cached_tokens: int | None = None


class _Usage(msgspec.Struct):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: _PromptDetails | None = None


class Usage(msgspec.Struct, frozen=True):
    json: bytes
    prompt_tokens: int
    completion_tokens: int
    cached_share: float | None
    """The share of the prompt that the engine found in its cache, if it said so."""


def limit_cached_tokens(usage: Usage, max_cached_share: float) -> bytes:
    """Return `usage.json` with at most `max_cached_share` of the prompt reported as cached."""
    if usage.cached_share is None or usage.cached_share <= max_cached_share:
        return usage.json
    fields = msgspec.json.decode(usage.json)
    fields["prompt_tokens_details"]["cached_tokens"] = int(max_cached_share * usage.prompt_tokens)
    return msgspec.json.encode(fields)


def build_usage(reported: JsonObject | None, prompt_tokens: int, completion_tokens: int) -> Usage:
    """Return the engine's report or, if it is absent or unusable, the node's own counts."""
    try:
        counts = msgspec.convert(reported, _Usage)
        encoded, _ = sanitize_usage(msgspec.json.encode(reported))
    except (msgspec.ValidationError, ProtocolError):
        own_counts = {
            "prompt_tokens": prompt_tokens,
            "completion_tokens": completion_tokens,
            "total_tokens": prompt_tokens + completion_tokens,
        }
        return Usage(msgspec.json.encode(own_counts), prompt_tokens, completion_tokens, None)
    details = counts.prompt_tokens_details
    if details is None or details.cached_tokens is None or not counts.prompt_tokens:
        return Usage(encoded, counts.prompt_tokens, counts.completion_tokens, None)
    cached_tokens = min(max(details.cached_tokens, 0), counts.prompt_tokens)
    return Usage(
        encoded,
        counts.prompt_tokens,
        counts.completion_tokens,
        cached_tokens / counts.prompt_tokens,
    )
