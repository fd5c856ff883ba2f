"""A forced `tool_choice` on llama-server.

Its grammar allows any text before the call, but no end. So a model that answers in words goes on
to the token limit. The agent discards such text, and continues from the marker of a call.
"""

import re
from collections.abc import Callable, Iterator

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.interfaces import JsonObject

MAX_PREAMBLE_TOKENS = 64

_MARKER = re.compile(r"\s*(<[^\s<>]+>|\[[A-Z_]+\]|\{)")
_TEXT_MARKER = re.compile(r"\s*+([^<{]{1,32}?)\s*(\{|\bf\b)")
_LIMIT_FIELDS = ("max_tokens", "n_predict")


def find_call_marker(prompt_with_call: str, prompt_with_text: str) -> str | None:
    """The prompts differ in one message of the assistant: a call of `f`, or the text `Yes`."""
    pairs = enumerate(zip(prompt_with_call, prompt_with_text, strict=False))
    offset = next((index for index, pair in pairs if pair[0] != pair[1]), len(prompt_with_call))
    match = _MARKER.match(prompt_with_call, offset)
    if not match and prompt_with_text.startswith("Yes", offset):
        match = _TEXT_MARKER.match(prompt_with_call, offset)
    return match[1] if match and "think" not in match[1].lower() else None


class ForcedCallFilter(ChunkFilter):
    def __init__(
        self,
        decoder: StreamDecoder,
        request: JsonObject,
        prefill: str,
        build_call: Callable[[JsonObject], tuple[JsonObject, StreamDecoder]],
    ) -> None:
        """`prefill` is that of `request`, if any, followed by the marker of a call.

        `build_call` returns the body and the decoder for a changed `request`.
        """
        super().__init__(decoder)
        self._request = request
        self._prefill = prefill
        self._build_call = build_call
        self._reasoning: list[str] = []
        self._held_chunks: list[JsonObject] = []
        self._has_call = self._is_interrupted = self._has_ended = False
        self._cached_tokens = 0
        self._prompt_tokens = 0
        """Of the original request. It is set once that has been interrupted."""

    def get_prompt_tokens(self) -> int:
        return self._prompt_tokens or super().get_prompt_tokens()

    def get_continuation(self) -> Callable[[], JsonObject] | None:
        return self._build_continuation if self._is_interrupted else None

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        if self._has_ended:
            return
        match chunk:
            case {"prompt_progress": {"cache": int(count)}} if not self._prompt_tokens:
                self._cached_tokens = count
            case {"usage": {"completion_tokens": int(count)}} if chunk and self._prompt_tokens:
                chunk["usage"] = self._build_usage(count)
        match chunk:
            case {"choices": [{"delta": dict(delta)} as choice]} if chunk and not self._has_call:
                yield from self._filter_preamble(chunk, delta, choice.get("finish_reason"))
            case _:
                yield from self._release_chunks()
                yield chunk

    def _filter_preamble(
        self, chunk: JsonObject, delta: JsonObject, finish_reason: object
    ) -> Iterator[JsonObject | None]:
        if (text := delta.get("reasoning_content")) and self._prompt_tokens:
            del delta["reasoning_content"]  # It is from the prefill.
        elif text:
            self._reasoning.append(str(text))
            yield from self._release_chunks()
        self._has_call = bool(delta.get("tool_calls"))
        if not (delta.get("content") or self._held_chunks):
            yield chunk
            return
        self._held_chunks.append(chunk)
        is_full = len(self._held_chunks) >= MAX_PREAMBLE_TOKENS
        may_continue = not self._prompt_tokens and self.get_prompt_tokens()
        if (is_full or finish_reason) and may_continue and not self._has_call:
            self._is_interrupted, self._prompt_tokens = True, self.get_prompt_tokens()
            self._held_chunks.clear()
            raise EngineError("the model writes text instead of the call that `tool_choice` forces")
        if self._has_call or finish_reason:
            yield from self._release_chunks()
        elif is_full:
            yield from self._end_answer()

    def _release_chunks(self) -> list[JsonObject]:
        chunks, self._held_chunks = self._held_chunks, []
        return chunks

    def _end_answer(self) -> Iterator[JsonObject | None]:
        """Even the marker has not started a call."""
        self._has_ended = True
        chunk: JsonObject = {"choices": [{"index": 0, "delta": {}, "finish_reason": "length"}]}
        if self._prompt_tokens:
            chunk["usage"] = self._build_usage(len(self._held_chunks))
        yield from (*self._release_chunks(), chunk, None)

    def _build_continuation(self) -> JsonObject:
        self._is_interrupted = False
        messages = list(self._request["messages"])
        prefill = messages.pop() if messages[-1]["role"] == "assistant" else {"role": "assistant"}
        prefill = prefill | {"content": self._prefill}
        if self._reasoning:
            prefill["reasoning_content"] = "".join(self._reasoning).strip()
        request = self._request | {"messages": [*messages, prefill]}
        for name in _LIMIT_FIELDS:
            if isinstance(limit := request.get(name), int) and limit > 0:
                request[name] = max(1, limit - len(self._reasoning))
        body, self._decoder = self._build_call(request)
        return body

    def _build_usage(self, token_count: int) -> JsonObject:
        """The continuation itself counts the reasoning as prompt, and the prompt as cached."""
        return {
            "prompt_tokens": self._prompt_tokens,
            "completion_tokens": len(self._reasoning) + token_count,
            "prompt_tokens_details": {"cached_tokens": self._cached_tokens},
        }
