"""vLLM's OpenAI-compatible server."""

import math

from hearthline.node.gauge import fetch_samples
from hearthline.node.interfaces import JsonObject
from hearthline.node.kinds.generic import (
    QUERY_TIMEOUT_S,
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    StreamDecoder,
    rename_field,
)


class VllmAdapter(EngineAdapter):
    default_metric = "vllm:num_requests_running"
    hides_prefills = True  # It updates the gauge only after a step.
    _engine_context_tokens: float = math.inf

    def build_command(self, host_cache_mib: int) -> EngineCommand:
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
        rename_field(request, "repeat_penalty", "repetition_penalty")
        rename_field(request, "max_completion_tokens", "max_tokens")
        if request.get("max_tokens", 0) >= self._engine_context_tokens:
            del request["max_tokens"]  # vLLM refuses it, although it limits nothing.
        return super().adapt_request(request)

    async def _fetch_cache_tokens(self) -> int:
        """Return the capacity of the KV cache, or 0 if the engine does not publish it."""
        for sample in await fetch_samples(
            self._root_url, "vllm:cache_config_info", QUERY_TIMEOUT_S
        ):
            sizes = {key: int(value) for key, value in sample.labels.items() if value.isdecimal()}
            block_tokens = sizes.get("num_gpu_blocks", 0) * sizes.get("block_size", 0)
            return sizes.get("kv_cache_size_tokens", block_tokens)
        return 0
