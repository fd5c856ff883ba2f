"""The numbered events of one attempt. An event never changes once it has a number."""

import msgspec

from hearthline.node.interfaces import JsonObject
from hearthline.protocol.events import MAX_OUTPUT_BYTES, Chunk, Event, get_event_size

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
