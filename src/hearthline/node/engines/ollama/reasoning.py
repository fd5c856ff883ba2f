"""`response_format` for a reasoning model on Ollama.

Its `/api/chat` starts without the grammar. Only if content follows some reasoning does it start a
second generation, with the grammar, the reasoning in the prompt, and `num_predict` anew. It reports
the usage of the last generation alone.
"""

from collections.abc import Callable, Iterator

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder, build_usage_report
from hearthline.node.engines.ollama.usage import UsageCounter
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.messages import MAX_COUNT

_MAX_HELD_CHUNK_COUNT = 16


def build_generate_body(chat_body: JsonObject) -> JsonObject | None:
    """`/api/generate` applies the grammar at once. Return None unless the chat has one turn."""
    body = dict(chat_body)
    match body.pop("messages"):
        case [{"role": "system", "content": system} as first, last] if (
            system and "images" not in first
        ):
            body["system"] = system
        case [last]:
            pass
        case _:
            return None
    if last["role"] != "user" or not last["content"]:
        return None
    return body | {"prompt": last["content"], "images": last.get("images"), "think": False}


class ReasoningFormatFilter(UsageCounter):
    """Gives both generations one token limit and one usage, and detects a missing grammar."""

    def __init__(
        self,
        decoder: OllamaStreamDecoder,
        max_tokens: object,
        probe_request: bytes,
        generate_body: JsonObject | None,
        *,
        has_parser: bool,
    ) -> None:
        """`generate_body` replaces an answer that starts without reasoning."""
        super().__init__(decoder, probe_request)
        self._generate_body = generate_body
        self._has_parser = has_parser
        self._follows_reasoning = False
        self._is_interrupted = False
        self._max_tokens = (
            max_tokens if isinstance(max_tokens, int) and max_tokens > 0 else MAX_COUNT
        )
        self._has_output = self._has_grammar = self._has_ended = False
        self._held_chunks: list[JsonObject] = []
        """Logprobs before the first text. The first output must know whether it is provisional."""

    def get_continuation(self) -> Callable[[], JsonObject] | None:
        return self._restart_with_grammar if self._is_interrupted else None

    def _restart_with_grammar(self) -> JsonObject:
        assert self._generate_body is not None
        self._is_interrupted, self._has_grammar, self._held_chunks = False, True, []
        self._decoder = self._answer_decoder = OllamaStreamDecoder(allows_parallel_calls=False)
        return self._generate_body

    def is_provisional(self) -> bool:
        return not self._has_grammar

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        if self._has_ended:
            return
        if chunk is None or "error" in chunk:
            yield chunk
            return
        token_count = self._answer_decoder.token_count
        if token_count > self._max_tokens:
            self._has_ended = True
            chunk = {"choices": [{"index": 0, "delta": {}, "finish_reason": "length"}]}
        choice = chunk["choices"][0]
        if choice["finish_reason"]:
            prompt_tokens = self._probe_decoder.prompt_tokens
            chunk["usage"] = build_usage_report(prompt_tokens, min(token_count, self._max_tokens))
        elif self._follows_reasoning and not (choice["delta"] or self._has_parser):
            choice.pop("logprobs", None)  # Of the first generation's discarded content.
        self._follows_reasoning = "reasoning" in choice["delta"]
        self._held_chunks.append(chunk)
        if not self._has_output:
            is_full = len(self._held_chunks) == _MAX_HELD_CHUNK_COUNT
            if not (choice["delta"] or choice["finish_reason"] or is_full):
                return
            self._has_output, self._has_grammar = True, "reasoning" in choice["delta"]
            if self._generate_body and choice["delta"] and not self._has_grammar:
                self._is_interrupted = True
                raise EngineError("the answer has started without the grammar")
        chunks, self._held_chunks = self._held_chunks, []
        yield from chunks
        if self._has_ended:
            yield None
