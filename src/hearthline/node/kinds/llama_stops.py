"""Stop sequences for llama-server, which the agent matches itself.

The engine withholds text that begins a stop sequence. If a token limit then ends a stream, it never
sends that text.
"""

from collections import deque
from collections.abc import Iterator

from hearthline.node.interfaces import JsonObject
from hearthline.node.kinds.generic import ChunkFilter, StreamDecoder


class StopFilter(ChunkFilter):
    """Needs `timings_per_token`, because the engine sends no usage to a call that ends early."""

    def __init__(self, decoder: StreamDecoder, sequences: list[str]) -> None:
        super().__init__(decoder)
        self._sequences = sequences
        self._held_chunks: deque[JsonObject] = deque()
        self._tail = ""
        """The end of the held chunks' content, which begins a sequence."""
        self._has_stopped = False

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        if self._has_stopped:
            return
        match chunk:
            case {"choices": [{"delta": {"content": str(text)}} as choice]} if chunk:
                yield from self._filter_content(chunk, text)
                if not choice.get("finish_reason") or self._has_stopped:
                    return
                yield from self._release_chunks(0)
            case _:
                yield from self._release_chunks(0)
                self._tail = ""
                yield chunk

    def _filter_content(self, chunk: JsonObject, text: str) -> Iterator[JsonObject | None]:
        self._held_chunks.append(chunk)
        tail = self._tail + text
        if offsets := [offset for offset in map(tail.find, self._sequences) if offset >= 0]:
            self._has_stopped = True
            yield from self._end_answer(len(tail) - min(offsets), chunk.get("timings"))
            return
        offset = 0
        while not any(sequence.startswith(tail[offset:]) for sequence in self._sequences):
            offset += 1
        self._tail = tail[offset:]
        yield from self._release_chunks(len(self._tail))

    def _release_chunks(self, held_length: int) -> Iterator[JsonObject]:
        """Yield the chunks that end before the last `held_length` characters."""
        chunks = self._held_chunks
        length = sum(len(_get_delta(chunk)["content"]) for chunk in chunks)
        while chunks and (length := length - len(_get_delta(chunks[0])["content"])) >= held_length:
            yield chunks.popleft()

    def _end_answer(self, dropped_length: int, timings: object) -> Iterator[JsonObject | None]:
        yield from self._release_chunks(dropped_length)
        chunk = self._held_chunks[0]
        held_text = "".join(_get_delta(chunk)["content"] for chunk in self._held_chunks)
        if text := held_text[:-dropped_length]:
            _get_delta(chunk)["content"], chunk["choices"][0]["finish_reason"] = text, None
            yield chunk
        last_chunk: JsonObject = {"choices": [{"index": 0, "delta": {}, "finish_reason": "stop"}]}
        match timings:
            case {"cache_n": int(cached), "prompt_n": int(computed), "predicted_n": int(generated)}:
                last_chunk["usage"] = {
                    "prompt_tokens": cached + computed,
                    "completion_tokens": generated,
                    "prompt_tokens_details": {"cached_tokens": cached},
                }
        yield last_chunk
        yield None


def _get_delta(chunk: JsonObject) -> JsonObject:
    delta: JsonObject = chunk["choices"][0]["delta"]
    return delta
