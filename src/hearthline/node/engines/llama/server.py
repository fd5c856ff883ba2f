"""llama.cpp's `llama-server`."""

import asyncio
from typing import Annotated

import msgspec

from hearthline.node.config import EngineConfig
from hearthline.node.engines.chunks import decode_chunk
from hearthline.node.engines.generic import (
    DEFAULT_CACHE,
    STREAM_FIELDS,
    CacheSettings,
    EngineCommand,
    EngineLimits,
    OpenAiStreamDecoder,
    PreparedCall,
    StreamDecoder,
    create_refusal,
    normalize_seed,
)
from hearthline.node.engines.llama.slots import SlotAssignment, SlotTable
from hearthline.node.engines.llama.tokens import LogprobsFilter
from hearthline.node.engines.structured.adapter import (
    PROMPT_FIELDS,
    RawPrompt,
    RenderedPrompt,
    TemplateAdapter,
    Tokens,
    get_prefill,
    list_media_parts,
)
from hearthline.node.engines.structured.numbers import NumberPlaceholders, replace_numbers
from hearthline.node.engines.structured.plan import AnswerPlan
from hearthline.node.engines.structured.syntaxes import BARE_JSON, SILENT_MARKERS
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.control_tokens import replace_texts
from hearthline.protocol.image_sizes import is_webp
from hearthline.protocol.messages import MAX_COUNT

_SAMPLERS = ("penalties", "dry", "temperature", "min_p", "top_k", "typ_p", "top_p", "xtc")
"""The samplers in vLLM's order. By default, llama-server applies the temperature last."""
_MODALITIES = {"vision": Capability.IMAGE, "audio": Capability.AUDIO, "video": Capability.VIDEO}
_LAST_CHUNK_FIELDS = ("content", "stop", "stop_type", "timings")


class _SlotSettings(msgspec.Struct):
    n_ctx: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)]


class _Properties(msgspec.Struct):
    total_slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    default_generation_settings: _SlotSettings
    endpoint_metrics: bool = True
    chat_template: str = ""
    modalities: dict[str, bool] = {}


class _Decoder(OpenAiStreamDecoder):
    def __init__(self, slot: SlotAssignment) -> None:
        super().__init__()
        self._slot = slot
        self._prompt_tokens = 0

    def decode_payload(self, payload: bytes) -> JsonObject:
        match chunk := _translate_completion(decode_chunk(payload)):
            case {"usage": {"prompt_tokens": 0}}:
                # It has run nothing, and reports the count of the slot's previous request.
                raise create_refusal("the model's chat template renders `messages` as no token")
            case {"prompt_progress": {"processed": int(count)} as progress} if count > 0:
                self._slot.record_start()
                if count == progress.get("total"):
                    self._prompt_tokens = count
        return chunk

    def get_prompt_tokens(self) -> int:
        return self._prompt_tokens

    def close(self) -> None:
        self._slot.release()


class LlamaServerAdapter(TemplateAdapter):
    """Starts and recognizes `llama-server`, and translates requests and answers for it."""

    default_capabilities = frozenset(Capability) - {Capability.MIN_TOKENS, Capability.PENALTIES}
    """Its penalties always count the prompt's tokens too."""
    default_metric = "llamacpp:requests_processing"
    step_metric = "llamacpp:n_decode_total"
    completion_path = "/completion"  # With a projector, `/v1/completions` takes no media.
    notation = "gbnf"
    text_field = "content"
    reasoning_key = "reasoning_content"

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self._slots = SlotTable(self.configured_limits.slots)
        self._default_switches: JsonObject = {}
        self._has_projector = False

    def build_command(self, cache: CacheSettings = DEFAULT_CACHE) -> EngineCommand:
        config, (slots, context_tokens) = self._config, self.configured_limits
        cache_type = "q8_0"
        if cache.bit_count == 16:  # The memory that `slots` have with 8 bits holds half as many.
            cache_type, slots = "f16", max(1, slots // 2)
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
            "LLAMA_ARG_CACHE_TYPE_K": cache_type,
            "LLAMA_ARG_CACHE_TYPE_V": cache_type,
            "LLAMA_ARG_CACHE_RAM": "0",  # The host cache would mix the tenants' prompts.
        }
        return EngineCommand(arguments, environment)

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("llamacpp")

    async def fetch_limits(self) -> EngineLimits:
        config, properties = self._config, await self._fetch_json("/props", _Properties)
        models = await self._fetch_models()
        if config.kind:
            names = [model.id for model in models]
            if config.model not in names:
                raise ValueError(f"it serves {names}; start it with `--alias {config.model}`")
            if not properties.endpoint_metrics:
                raise ValueError("it has no /metrics; start it with `--metrics`")
        self._default_switches = {}
        if "enable_thinking" in (template_text := properties.chat_template):
            # Imported here, so that the watchdog and most agents do not hold Jinja in memory.
            from hearthline.node.engines.llama.reasoning_default import find_default_switches

            self._default_switches = await asyncio.to_thread(find_default_switches, template_text)
        vocabulary_size = max((model.meta.n_vocab for model in models if model.meta), default=0)
        missing = await self._inspect_template(vocabulary_size, template_text)
        missing |= {
            _MODALITIES[name] for name in _MODALITIES if not properties.modalities.get(name)
        }
        self.capabilities = self.default_capabilities - missing
        self._has_projector = any(properties.modalities.values())
        slots, context_tokens = properties.total_slots, properties.default_generation_settings.n_ctx
        if slots != self._slots.slot_count:
            self._slots = SlotTable(slots)
        return EngineLimits(
            min(slots, config.slots or slots),
            min(context_tokens, config.context_tokens or context_tokens),
        )

    def _needs_own_parser(self, request: JsonObject) -> bool:
        """The engine's parser takes the reasoning that continues a prefill for content."""
        has_prefill = self._has_reasoning_in_text() and bool(get_prefill(request))
        return has_prefill or super()._needs_own_parser(request)

    def _needs_exact_prompt(self, request: JsonObject) -> bool:
        messages, tools = request["messages"], request.get("tools")
        printed = replace_numbers(request, lambda t: t if self._print_number(t) == t else "null")
        has_changed_number = (printed["messages"], printed.get("tools")) != (messages, tools)
        is_changed = has_changed_number or self._find_truncated_field(request)
        return bool(is_changed) or super()._needs_exact_prompt(request)

    def _find_truncated_field(self, request: JsonObject) -> str | None:
        """Return the first field with a NUL, at which a projector's tokenizer ends the prompt.

        It reads every chat, and a raw prompt only if that has media.
        """
        fields = []

        def check_text(text: str, field: str, is_answer: bool) -> str:
            if "\0" in text:
                fields.append(field)
            return text

        if self._has_projector:
            replace_texts(request, check_text)
        return next(iter(fields), None)

    def _check_projector_input(self, request: JsonObject, *, may_have_nul: bool = True) -> None:
        if may_have_nul and (field := self._find_truncated_field(request)):
            raise create_refusal(
                f"`{field}` has a NUL character, which llama-server cannot read in this request"
            )
        for part in list_media_parts(request):
            if part["type"] == "image_url" and is_webp(part["image_url"]["url"]):
                raise create_refusal("llama-server reads no WebP; send a PNG, JPEG, GIF or BMP")

    def _print_number(self, text: str) -> str:
        return f"{float(text):g}"

    async def _render_probe(self, fields: JsonObject) -> str:
        body = self._build_template_body(fields)
        return (await self._fetch_json("/apply-template", RenderedPrompt, body)).prompt

    def _build_template_body(self, request: JsonObject) -> JsonObject:
        """Return the request for rendering the prompt.

        Only the template gets the tools' schemas, which could crash the engine's compiler.
        """
        body = request | self._config.extra_request_fields
        for name in ("response_format", "continue_final_message", "add_generation_prompt"):
            body.pop(name, None)  # It continues any last message of the assistant.
        if self._default_switches:
            body.setdefault("chat_template_kwargs", self._default_switches)
        if tools := body.get("tools"):
            defaults: JsonObject = {"name": "", "description": "", "parameters": {}}
            functions = [defaults | tool["function"] for tool in tools]
            variable = [_build_tool({key: each[key] for key in defaults}) for each in functions]
            body["chat_template_kwargs"] = body.get("chat_template_kwargs", {}) | {
                "tools": variable
            }
            body["tools"] = [_build_tool({"name": f["name"], "parameters": {}}) for f in functions]
            body["tool_choice"] = "none"
        return body

    async def _fetch_prompt(
        self, request: JsonObject, *, has_grammar: bool, has_escapes: bool
    ) -> RawPrompt:
        numbers = NumberPlaceholders(request)
        body = self._build_template_body(request | replace_numbers(request, numbers.add_number))
        text = (await self._query_engine("/apply-template", RenderedPrompt, body)).prompt
        text = numbers.restore_numbers(text)
        if has_escapes:
            body = {"content": text, "add_special": True}
            tokens = (await self._query_engine("/tokenize", Tokens, body)).tokens
            return RawPrompt(self._remove_escapes(tokens), text)
        if media := list(map(_get_base64_data, list_media_parts(request))):
            self._check_projector_input(request, may_have_nul="\0" in text)
            return RawPrompt({"prompt_string": text, "multimodal_data": media}, text)
        return RawPrompt(text, text)

    def _build_chat_call(
        self, request: JsonObject, needs_usage: bool
    ) -> tuple[JsonObject, StreamDecoder]:
        self._check_projector_input(request)
        return self._build_call(request, self._build_template_body(request), needs_usage)

    def _build_raw_call(
        self, request: JsonObject, prompt: RawPrompt, plan: AnswerPlan, needs_usage: bool
    ) -> PreparedCall:
        fields = request | self._config.extra_request_fields
        body = {name: value for name, value in fields.items() if name not in PROMPT_FIELDS}
        silent_markers = SILENT_MARKERS + (plan.call_syntax or BARE_JSON).end_markers
        silent_markers += () if plan.framing.text_headers else plan.framing.end_markers
        markers = [marker for marker in self._profile.marker_ids if marker not in silent_markers]
        body |= {"prompt": prompt.value, "preserved_tokens": markers}
        body["response_fields"] = (
            _LAST_CHUNK_FIELDS  # The others repeat the prompt and the grammar.
        )
        return PreparedCall(*self._build_call(request, body, needs_usage))

    def _add_grammar(self, body: JsonObject, grammar: str, prefill: str) -> bool:
        body["grammar"] = grammar
        if prefill:  # It feeds the prefill only to a grammar of this type.
            body |= {"grammar_type": "tool_calls", "generation_prompt": prefill}
        return True

    def _build_call(
        self, request: JsonObject, body: JsonObject, needs_usage: bool
    ) -> tuple[JsonObject, StreamDecoder]:
        slot = self._slots.assign_slot(request)
        # Only a write shows it that the connection has closed, so a prefill needs progress chunks.
        body |= {
            "id_slot": slot.slot_id,
            "cache_prompt": slot.may_use_cache,
            "return_progress": True,
        }
        body |= STREAM_FIELDS
        body.setdefault("samplers", _SAMPLERS)
        body.setdefault("repeat_penalty", body.pop("repetition_penalty", 1))
        has_other_penalty = body.get("frequency_penalty") or body.get("presence_penalty")
        if body["repeat_penalty"] != 1 and not has_other_penalty:  # They share one window.
            body.setdefault("repeat_last_n", -1)  # The whole text, as on vLLM. Its default is 64.
        normalize_seed(body)
        decoder: StreamDecoder = _Decoder(slot)
        top_count = body.pop("top_logprobs", 0)
        if body.pop("logprobs", False):  # With tools, it accepts only its own name for them.
            body["n_probs"], decoder = max(1, top_count), LogprobsFilter(decoder, top_count)
        if needs_usage or "n_probs" in body:
            body["timings_per_token"] = True
        return body, decoder

    def _get_usage(self, chunk: JsonObject) -> JsonObject | None:
        return _build_usage(chunk)


def _build_usage(chunk: JsonObject) -> JsonObject | None:
    match chunk.get("timings"):
        case {"cache_n": int(cached), "prompt_n": int(computed), "predicted_n": int(generated)}:
            return {
                "prompt_tokens": cached + computed,
                "completion_tokens": generated,
                "prompt_tokens_details": {"cached_tokens": cached},
            }
    return None


def _translate_completion(chunk: JsonObject) -> JsonObject:
    """Give a chunk of `/completion` the form of a chat's, and return any other unchanged."""
    if "stop" not in chunk:
        return chunk
    choice = {"index": 0, "delta": {"content": chunk.get("content")}, "finish_reason": None}
    result: JsonObject = {key: chunk[key] for key in ("timings", "prompt_progress") if key in chunk}
    if entries := chunk.get("completion_probabilities"):
        choice["logprobs"] = {"content": entries}
    if chunk["stop"]:
        choice["finish_reason"] = "length" if chunk.get("stop_type") == "limit" else "stop"
        result["usage"] = _build_usage(chunk)
    return result | {"choices": [choice]}


def _build_tool(function: JsonObject) -> JsonObject:
    return {"type": "function", "function": function}


def _get_base64_data(part: JsonObject) -> str:
    media = part[part["type"]]
    return str(media.get("data") or media["url"].partition(",")[2])
