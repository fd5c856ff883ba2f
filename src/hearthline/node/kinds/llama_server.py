"""llama.cpp's `llama-server`."""

import hashlib
from collections import OrderedDict
from collections.abc import Callable, Iterator
from functools import partial
from typing import Annotated

import msgspec

from hearthline.node.config import EngineConfig
from hearthline.node.interfaces import JsonObject
from hearthline.node.kinds.generic import (
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    OpenAiStreamDecoder,
    StreamDecoder,
    create_refusal,
    rename_field,
)
from hearthline.protocol.messages import MAX_COUNT

_CACHE_KEY_CHARACTERS = 512
_MAX_CACHE_KEY_COUNT = 4096


class _SlotSettings(msgspec.Struct):
    n_ctx: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)]


class _TemplateCapabilities(msgspec.Struct, frozen=True):
    supports_tools: bool = True


class _Properties(msgspec.Struct):
    total_slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    default_generation_settings: _SlotSettings
    endpoint_metrics: bool = True
    chat_template_caps: _TemplateCapabilities = _TemplateCapabilities()


class _Decoder(OpenAiStreamDecoder):
    """Can empty `top_logprobs`, of which llama-server must compute one to send any logprobs."""

    def __init__(self, handle_start: Callable[[], None], omits_top_logprobs: bool) -> None:
        super().__init__()
        self._handle_start: Callable[[], None] | None = handle_start
        self._omits_top_logprobs = omits_top_logprobs

    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | None]:
        for chunk in super().decode_chunks(received):
            if self._handle_start and chunk and "choices" in chunk:
                self._handle_start()
                self._handle_start = None
            match self._omits_top_logprobs and chunk:
                case {"choices": [{"logprobs": {"content": list(entries)}}]}:
                    for entry in entries:
                        if isinstance(entry, dict):
                            entry["top_logprobs"] = []
            yield chunk


class LlamaServerAdapter(EngineAdapter):
    default_metric = "llamacpp:requests_processing"
    may_preempt = False

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self._supports_tools = True
        self._cache_keys: OrderedDict[bytes, None] = OrderedDict()

    def build_command(self, host_cache_mib: int) -> EngineCommand:
        config, (slots, context_tokens) = self._config, self.configured_limits
        arguments = [
            config.program or "llama-server",
            *("--model", str(config.model_path), "--alias", config.model),
            *("--host", self.chat_endpoint.host, "--port", str(self.chat_endpoint.port)),
            # Each slot gets its own share of the KV cache. A shared one fails every call when full.
            *("--parallel", str(slots), "--ctx-size", str(slots * context_tokens)),
            *("--metrics", "--no-webui", "--no-slots", "--offline"),
        ]
        # `config.arguments` can override a variable, whereas repeating a flag is deprecated.
        environment = {
            "LLAMA_ARG_BATCH": "512",  # A cancel takes effect between two batches.
            "LLAMA_ARG_UBATCH": "512",
            "LLAMA_ARG_FLASH_ATTN": "on",
            "LLAMA_ARG_CACHE_TYPE_K": "q8_0",
            "LLAMA_ARG_CACHE_TYPE_V": "q8_0",
            "LLAMA_ARG_CACHE_RAM": str(host_cache_mib),
            # Huge pages shorten the copies to the host cache, which block all slots.
            "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
        }
        return EngineCommand(arguments, environment)

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("llamacpp")

    async def fetch_limits(self) -> EngineLimits:
        config, properties = self._config, await self._fetch_json("/props", _Properties)
        if config.kind:
            names = [model.id for model in await self._fetch_models()]
            if config.model not in names:
                raise ValueError(f"it serves {names}; start it with `--alias {config.model}`")
            if not properties.endpoint_metrics:
                raise ValueError("it has no /metrics; start it with `--metrics`")
        self._supports_tools = properties.chat_template_caps.supports_tools
        slots, context_tokens = properties.total_slots, properties.default_generation_settings.n_ctx
        return EngineLimits(
            min(slots, config.slots or slots),
            min(context_tokens, config.context_tokens or context_tokens),
        )

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        self._adapt_tools(request)
        if request.get("min_tokens"):
            raise create_refusal("llama-server does not support `min_tokens`")
        rename_field(request, "max_completion_tokens", "max_tokens")
        rename_field(request, "repetition_penalty", "repeat_penalty")
        omits_top_logprobs = bool(request.get("logprobs") and not request.get("top_logprobs"))
        if omits_top_logprobs:
            request["top_logprobs"] = 1  # Its default is 20.
        # Only a write shows it that the connection has closed, so a prefill needs progress chunks.
        request["return_progress"] = True
        cache_key = _compute_cache_key(request)
        request["cache_prompt"] = cache_key in self._cache_keys
        body, _ = super().adapt_request(request)
        return body, _Decoder(partial(self._record_prompt, cache_key), omits_top_logprobs)

    def _adapt_tools(self, request: JsonObject) -> None:
        """llama-server ignores a named `tool_choice`, and tools that the template cannot render."""
        choice = request.get("tool_choice")
        if request.get("tools") and choice != "none" and not self._supports_tools:
            raise create_refusal("the model's chat template does not support `tools`")
        if isinstance(choice, dict):
            name = choice["function"]["name"]
            tools = [tool for tool in request.get("tools", ()) if tool["function"]["name"] == name]
            if not tools:
                raise create_refusal(f"`tool_choice` names {name!r}, which is not in `tools`")
            request |= {"tools": tools, "tool_choice": "required"}

    def _record_prompt(self, cache_key: bytes) -> None:
        self._cache_keys[cache_key] = None
        self._cache_keys.move_to_end(cache_key)
        if len(self._cache_keys) > _MAX_CACHE_KEY_COUNT:
            self._cache_keys.popitem(last=False)


def _compute_cache_key(request: JsonObject) -> bytes:
    """Return a hash of the tenant's `cache_salt` and of the start of the prompt.

    llama-server ignores `cache_salt`. A prompt whose key it has not computed could hit only another
    tenant's cache. Tools and whitespace, which a template may omit, do not count toward the length.
    """
    start, character_count = [request.get("cache_salt"), request.get("tools")], 0
    for message in request["messages"]:
        if character_count == _CACHE_KEY_CHARACTERS:
            break
        content = message.get("content") or ""
        if not isinstance(content, str):
            content = "\n".join(part.get("text") or "" for part in content)
        text = content.strip()[: _CACHE_KEY_CHARACTERS - character_count]
        start.append(message | {"content": text})  # A template also renders `tool_calls`.
        character_count += len(text)
    return hashlib.blake2s(msgspec.json.encode(start), digest_size=16).digest()
