"""The `usage` object of a finished attempt."""

import contextlib

import msgspec

from hearthline.node.interfaces import JsonObject
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import TokenCounts, decode_usage, encode_usage


class Usage(msgspec.Struct, frozen=True):
    counts: TokenCounts
    cached_share: float | None
    """The share of the prompt that the engine found in its cache, if it said so."""

    def encode_report(self, own_share: float) -> bytes:
        """Return the JSON for the router. The tenant had sent `own_share` of the prompt before.

        An engine that ignores `cache_salt` also counts what other tenants' prompts began with.
        """
        counts = self.counts
        cached_tokens = min(counts.cached_tokens, int(own_share * counts.prompt_tokens))
        return encode_usage(msgspec.structs.replace(counts, cached_tokens=cached_tokens))


def build_usage(reported: JsonObject | None, prompt_tokens: int, completion_tokens: int) -> Usage:
    """Return the engine's report or, if it is absent or unusable, the node's own counts."""
    with contextlib.suppress(ProtocolError):
        counts = decode_usage(msgspec.json.encode(reported))
        if reported and reported.keys() >= {"prompt_tokens", "completion_tokens"}:
            details = reported.get("prompt_tokens_details") or {}
            if details.get("cached_tokens") is None or not counts.prompt_tokens:
                return Usage(counts, None)
            return Usage(counts, counts.cached_tokens / counts.prompt_tokens)
    return Usage(TokenCounts(prompt_tokens, completion_tokens), None)
