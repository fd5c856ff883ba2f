"""The usage of a call for which Ollama reports none, or a wrong one."""

from collections.abc import Iterator

from hearthline.node.engines.generic import ChunkFilter, StreamDecoder
from hearthline.node.engines.ollama.chat import OllamaStreamDecoder, build_usage_report
from hearthline.node.interfaces import JsonObject


class UsageCounter(ChunkFilter):
    def __init__(self, decoder: OllamaStreamDecoder, probe_request: bytes) -> None:
        """`probe_request` generates one token for the same prompt, to report the prompt's size."""
        super().__init__(decoder)
        self._answer_decoder = decoder
        self._probe_decoder = OllamaStreamDecoder(allows_parallel_calls=False)
        self._probe_request = probe_request

    def get_prompt_probe(self) -> tuple[bytes, StreamDecoder]:
        return self._probe_request, self._probe_decoder

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        yield chunk

    def build_usage(self) -> JsonObject:
        return build_usage_report(
            self._probe_decoder.prompt_tokens, self._answer_decoder.token_count
        )
