"""vLLM's OpenAI-compatible server."""

import math
from collections.abc import Iterator

from hearthline.node.engines.gauge import fetch_samples
from hearthline.node.engines.generic import (
    QUERY_TIMEOUT_S,
    ChunkFilter,
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    StreamDecoder,
    create_refusal,
    move_names_to_content,
    normalize_messages,
    rename_field,
)
from hearthline.node.interfaces import JsonObject


class _TruncatedCallFilter(ChunkFilter):
    """In a stream, vLLM ends every tool call with `tool_calls`, even one that a limit truncated."""

    def __init__(self, decoder: StreamDecoder, max_tokens: float, context_tokens: float) -> None:
        super().__init__(decoder)
        self._max_tokens = max_tokens
        self._context_tokens = context_tokens
        self._has_call = False
        self._last_chunk: JsonObject | None = None
        """Has the finish reason, and waits for the usage."""

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        if last_chunk := self._last_chunk:
            self._last_chunk = None
            yield self._correct_finish_reason(last_chunk, (chunk or {}).get("usage"))
        match chunk:
            case {"choices": [{"delta": {"tool_calls": [_, *_]}}]}:
                self._has_call = True
        match chunk:
            case {"choices": [{"finish_reason": "tool_calls" | "stop"}]} if self._has_call:
                self._last_chunk = chunk
            case _:
                yield chunk

    def _correct_finish_reason(self, chunk: JsonObject, usage: object) -> JsonObject:
        match usage or chunk.get("usage"):
            case {"prompt_tokens": int(prompt_tokens), "completion_tokens": int(token_count)}:
                if token_count >= min(self._max_tokens, self._context_tokens - prompt_tokens):
                    chunk["choices"][0]["finish_reason"] = "length"
        return chunk


class VllmAdapter(EngineAdapter):
    default_metric = "vllm:num_requests_running"
    step_metric = "vllm:generation_tokens_total"
    hides_prefills = True  # It updates the gauge only after a step.
    _engine_context_tokens: float = math.inf

    def build_command(self) -> EngineCommand:
        config, (slots, context_tokens) = self._config, self.configured_limits
        arguments = [
            *(config.program or "vllm", "serve", str(config.model_path)),
            *("--served-model-name", config.model),
            *("--host", self.chat_endpoint.host, "--port", str(self.chat_endpoint.port)),
            *("--max-num-seqs", str(slots), "--max-model-len", str(context_tokens)),
            # A cancel takes effect between two steps.
            *("--max-num-batched-tokens", "1024", "--long-prefill-token-threshold", "512"),
            *("--allowed-media-domains", "none.invalid"),
            "--enable-prompt-tokens-details",
        ]
        if any(argument.startswith("--tool-call-parser") for argument in config.arguments):
            arguments.append("--enable-auto-tool-choice")
        return EngineCommand(arguments, {"VLLM_NO_USAGE_STATS": "1", "HF_HUB_OFFLINE": "1"})

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("vllm")

    async def fetch_limits(self) -> EngineLimits:
        """Offer only as many slots as the KV cache holds in full, so that no call is preempted."""
        models = {model.id: model for model in await self._fetch_models()}
        if (model := models.get(self._config.model)) is None:
            raise ValueError(f"it serves {list(models)}, not `model` {self._config.model!r}")
        slots, context_tokens = self.configured_limits
        context_tokens = min(context_tokens, model.max_model_len or context_tokens)
        self._engine_context_tokens = model.max_model_len or math.inf
        if cache_tokens := await self._fetch_cache_tokens():
            slots = min(slots, max(1, cache_tokens // context_tokens))
        return EngineLimits(slots, context_tokens)

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        if request.get("typical_p", 1) != 1:
            raise create_refusal("vLLM does not support `typical_p`")
        normalize_messages(request)
        move_names_to_content(request)
        rename_field(request, "repeat_penalty", "repetition_penalty")
        rename_field(request, "max_completion_tokens", "max_tokens")
        if request.get("max_tokens", 0) >= self._engine_context_tokens:
            del request["max_tokens"]  # vLLM refuses it, although it limits nothing.
        body, decoder = super().adapt_request(request)
        if body.get("tools"):
            max_tokens = body.get("max_tokens", math.inf)
            decoder = _TruncatedCallFilter(decoder, max_tokens, self._engine_context_tokens)
        return body, decoder

    async def _fetch_cache_tokens(self) -> int:
        """Return the capacity of the KV cache, or 0 if the engine does not publish it."""
        for sample in await fetch_samples(
            self._root_url, "vllm:cache_config_info", QUERY_TIMEOUT_S
        ):
            sizes = {key: int(value) for key, value in sample.labels.items() if value.isdecimal()}
            block_tokens = sizes.get("num_gpu_blocks", 0) * sizes.get("block_size", 0)
            return sizes.get("kv_cache_size_tokens", block_tokens)
        return 0
