"""Stop sequences, which the agent matches itself, in the content alone.

Engines also match them in the reasoning. If a token limit ends a stream,
llama-server never sends text that begins a stop sequence.
"""

from collections import deque
from collections.abc import Callable, Iterator

from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.interfaces import JsonObject

_MAX_HELD_CHUNK_COUNT = 2048


class StopFilter(ChunkFilter):
    def __init__(
        self,
        decoder: StreamDecoder,
        sequences: list[str],
        build_usage: Callable[[JsonObject], JsonObject | None],
    ) -> None:
        """`build_usage` gets the last chunk of a call that ends early, and so has no usage."""
        super().__init__(decoder)
        self._build_usage = build_usage
        self._sequences = sequences
        self._held_chunks: deque[JsonObject] = deque()
        self._tail = ""
        """The end of the held chunks' content, which begins a sequence."""
        self.has_stopped = self._has_call = False

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        if self.has_stopped:
            return
        match chunk:
            case {"choices": [{"delta": {"tool_calls": [_, *_]}}]}:
                self._has_call = True
        match chunk:
            case {"choices": [{"delta": {"content": str(text)}} as choice]} if chunk:
                yield from self._filter_content(chunk, text)
                if not choice.get("finish_reason") or self.has_stopped:
                    return
                yield from self._release_chunks(0)
            case {"choices": [{"delta": dict(delta), "finish_reason": None}]} if (
                chunk
                and self._tail
                and not delta
                and len(self._held_chunks) < _MAX_HELD_CHUNK_COUNT
            ):
                delta["content"] = ""  # The engine's parser withholds this token's text.
                self._held_chunks.append(chunk)
            case _:
                yield from self._release_chunks(0)
                self._tail = ""
                yield chunk

    def _filter_content(self, chunk: JsonObject, text: str) -> Iterator[JsonObject | None]:
        self._held_chunks.append(chunk)
        tail = self._tail + text
        if offsets := [offset for offset in map(tail.find, self._sequences) if offset >= 0]:
            self.has_stopped = True
            yield from self._end_answer(len(tail) - min(offsets), self._build_usage(chunk))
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

    def _end_answer(
        self, dropped_length: int, usage: JsonObject | None
    ) -> Iterator[JsonObject | None]:
        yield from self._release_chunks(dropped_length)
        chunk = self._held_chunks[0]
        chunk_length = len(_get_delta(chunk)["content"])
        held_text = "".join(_get_delta(chunk)["content"] for chunk in self._held_chunks)
        if (text := held_text[:-dropped_length]) or _get_delta(chunk).get("tool_calls"):
            _get_delta(chunk)["content"], chunk["choices"][0]["finish_reason"] = text, None
            _trim_logprobs(chunk["choices"][0], chunk_length - len(text))
            yield chunk
        reason = "tool_calls" if self._has_call else "stop"
        last_chunk: JsonObject = {"choices": [{"index": 0, "delta": {}, "finish_reason": reason}]}
        yield last_chunk | {"usage": usage} if usage else last_chunk
        yield None


def _trim_logprobs(choice: JsonObject, dropped_length: int) -> None:
    """Remove the entries of the tokens that lie wholly within the end of the content."""
    entries = (choice.get("logprobs") or {}).get("content")
    while entries and (dropped_length := dropped_length - len(entries[-1]["token"])) >= 0:
        entries.pop()


def _get_delta(chunk: JsonObject) -> JsonObject:
    delta: JsonObject = chunk["choices"][0]["delta"]
    return delta
