"""An attempt's output: its numbered events, which never change, and its final `usage` object."""

import contextlib

import msgspec

from hearthline.node.interfaces import JsonObject
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import (
    MAX_OUTPUT_BYTES,
    Chunk,
    Event,
    TokenCounts,
    decode_usage,
    encode_usage,
    get_event_size,
)

_OBJECT_OVERHEAD_BYTES = 100
"""What Python spends on an event beyond its content."""


class OutputTooLargeError(Exception):
    """The events would exceed `MAX_OUTPUT_BYTES`."""


class Output:
    """Joins consecutive text into one event until `seal_text` is called."""

    __slots__ = ("_open_texts", "_size_bytes", "events")

    def __init__(self) -> None:
        self.events: list[Event] = []
        self._open_texts: list[str] = []
        self._size_bytes = 0

    def add_text(self, text: str) -> None:
        if self.events:
            self._open_texts.append(text)
        else:
            choice = {"index": 0, "delta": {"content": text}, "finish_reason": None}
            self.add_chunk({"choices": [choice]})

    def add_chunk(self, chunk: JsonObject) -> None:
        """Append `chunk`, whose `choices[0].delta` receives the role if it is the first event."""
        self.seal_text()
        if not self.events:
            choice = chunk["choices"][0]
            delta = {"role": "assistant", **choice["delta"]}
            chunk = {**chunk, "choices": [{**choice, "delta": delta}]}
        self._append_event(Chunk(msgspec.json.encode(chunk)))

    def seal_text(self) -> None:
        if self._open_texts:
            text = "".join(self._open_texts)
            self._open_texts.clear()
            self._append_event(text)

    def estimate_memory_bytes(self) -> int:
        return self._size_bytes + _OBJECT_OVERHEAD_BYTES * len(self.events)

    def _append_event(self, event: Event) -> None:
        self._size_bytes += get_event_size(event)
        if self._size_bytes > MAX_OUTPUT_BYTES:
            raise OutputTooLargeError(f"the output exceeds the limit of {MAX_OUTPUT_BYTES} bytes")
        self.events.append(event)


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
