"""llama.cpp's `llama-server`."""

import json
import re
from collections.abc import Callable, Iterator
from functools import partial
from typing import Annotated

import msgspec

from hearthline.node.config import EngineConfig
from hearthline.node.engines.generic import (
    ChunkFilter,
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    OpenAiStreamDecoder,
    StreamDecoder,
    create_refusal,
    move_names_to_content,
    normalize_messages,
    normalize_seed,
    rename_field,
    take_stop_sequences,
)
from hearthline.node.engines.llama.forced_calls import ForcedCallFilter, find_call_marker
from hearthline.node.engines.llama.indentation import IndentationRestorer
from hearthline.node.engines.llama.json_mode import JSON_OBJECT_GRAMMAR
from hearthline.node.engines.llama.raw_arguments import add_argument_filter
from hearthline.node.engines.llama.slots import SlotAssignment, SlotTable
from hearthline.node.engines.llama.tokens import TokenFilter
from hearthline.node.engines.reasoning_check import ReasoningCheck
from hearthline.node.engines.schemas.structured_output import OutputSchemas
from hearthline.node.engines.stop_sequences import StopFilter
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.messages import MAX_COUNT

_REASONING_START = re.compile(r"<(\w+:)?think(ing)?>|\[THINK\]")
_REASONING_END = re.compile(r"(</(\w+:)?think(ing)?>|\[/THINK\])\s*\Z")
_DANGLING_REFERENCE: JsonObject = {"$ref": "#/$defs/missing"}
_UNANCHORED_ITEMS: JsonObject = {"type": "array", "items": {"type": "string", "pattern": "a"}}
_QUOTED_ARGUMENT = 'first"second'
_RAW_ARGUMENT = re.compile(rf"[^|]>(\s*){_QUOTED_ARGUMENT}")
_TOOL_PROBE_FIELDS: JsonObject = {
    "tools": [{"type": "function", "function": {"name": "f", "parameters": {"type": "object"}}}],
    "messages": [
        {"role": "user", "content": "Hi"},
        {
            "role": "assistant",
            "content": "",
            "tool_calls": [
                {
                    "id": "call00001",
                    "type": "function",
                    "function": {"name": "f", "arguments": json.dumps({"a": _QUOTED_ARGUMENT})},
                }
            ],
        },
        {"role": "tool", "tool_call_id": "call00001", "name": "f", "content": "Done"},
    ],
}


class _SlotSettings(msgspec.Struct):
    n_ctx: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)]


class _TemplateCapabilities(msgspec.Struct, frozen=True):
    supports_tools: bool = True
    supports_tool_calls: bool = True


class _Properties(msgspec.Struct):
    total_slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    default_generation_settings: _SlotSettings
    endpoint_metrics: bool = True
    chat_template: str | None = None
    chat_template_caps: _TemplateCapabilities = _TemplateCapabilities()


class _RenderedPrompt(msgspec.Struct):
    prompt: str


class _Decoder(OpenAiStreamDecoder):
    def __init__(self, slot: SlotAssignment) -> None:
        super().__init__()
        self._slot = slot
        self._prompt_tokens = 0

    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | None]:
        for chunk in super().decode_chunks(received):
            match chunk:
                case {"usage": {"prompt_tokens": 0}}:
                    # It has run nothing, and reports the count of the slot's previous request.
                    raise create_refusal("the model's chat template renders `messages` as no token")
                case {"prompt_progress": {"processed": int(token_count)} as progress} if (
                    token_count > 0
                ):
                    self._slot.record_start()
                    if token_count == progress.get("total"):
                        self._prompt_tokens = token_count
            yield chunk

    def get_prompt_tokens(self) -> int:
        return self._prompt_tokens

    def close(self) -> None:
        self._slot.release()


class _TopLogprobsFilter(ChunkFilter):
    """Empties `top_logprobs`, of which llama-server must compute one to send any logprobs."""

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [{"logprobs": {"content": list(entries)}}]}:
                for entry in entries:
                    if isinstance(entry, dict):
                        entry["top_logprobs"] = []
        yield chunk


class LlamaServerAdapter(EngineAdapter):
    default_metric = "llamacpp:requests_processing"
    step_metric = "llamacpp:n_decode_total"

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self._supports_tools = True
        self._has_json_arguments = True
        """Whether the template writes a tool's arguments as JSON. No grammar limits raw ones."""
        self._argument_separator: str | None = None
        """The whitespace between a tag and its raw argument. None without such a tag."""
        self._has_nested_grammar = False
        """Whether a grammar limits the arrays and objects among raw arguments."""
        self._has_format_grammar = True
        """The handlers of some templates ignore `response_format`."""
        self._has_plain_answers = False
        """Whether the template puts neither reasoning nor a marker before an answer's text."""
        self._has_tools_variable = False
        """Whether `chat_template_kwargs` can replace `tools` in the prompt."""
        self._call_marker: str | None = None
        """The text with which the template starts a tool call."""
        self._fixed_reasoning: bool | None = None
        """Whether the model always or never reasons. None if its template may have a switch."""
        self._may_reason_unprompted = False
        """Whether the template has a reasoning tag, but no switch and no tag in its prompt."""
        self._renders_names = False
        self._slots = SlotTable(self.configured_limits.slots)

    def build_command(self) -> EngineCommand:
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
            "LLAMA_ARG_CACHE_RAM": "0",  # The host cache would mix the tenants' prompts.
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
        capabilities = properties.chat_template_caps
        self._supports_tools = capabilities.supports_tools and (
            capabilities.supports_tool_calls or await self._detect_grammar(_build_tool_probe)
        )
        slots, context_tokens = properties.total_slots, properties.default_generation_settings.n_ctx
        self._fixed_reasoning = await self._fetch_fixed_reasoning(properties.chat_template)
        self._renders_names = (
            "name" in (properties.chat_template or "") and await self._detect_names()
        )
        if properties.chat_template:
            self._has_format_grammar = await self._detect_grammar(_build_format_probe)
            self._has_plain_answers = await self._detect_plain_answers()
        if properties.chat_template and self._supports_tools:
            prompt = await self._render_call()
            self._has_json_arguments = json.dumps(_QUOTED_ARGUMENT) in prompt
            self._argument_separator = match[1] if (match := _RAW_ARGUMENT.search(prompt)) else None
            self._has_tools_variable = await self._detect_tools_variable()
            self._call_marker = await self._fetch_call_marker()
            self._has_nested_grammar = not self._has_json_arguments and await self._detect_grammar(
                _build_tool_probe, _UNANCHORED_ITEMS
            )
        if slots != self._slots.slot_count:
            self._slots = SlotTable(slots)
        return EngineLimits(
            min(slots, config.slots or slots),
            min(context_tokens, config.context_tokens or context_tokens),
        )

    async def _render_prompt(self, fields: JsonObject) -> str:
        body = {"messages": [{"role": "user", "content": "Hi"}]} | fields
        return (await self._fetch_json("/apply-template", _RenderedPrompt, body)).prompt

    async def _detect_grammar(
        self,
        build_fields: Callable[[JsonObject], JsonObject],
        invalid_member: JsonObject = _DANGLING_REFERENCE,
    ) -> bool:
        """llama-server refuses `invalid_member` only if it builds a grammar from it."""
        is_rendered = []
        for member in ({"type": "string"}, invalid_member):
            schema = {"type": "object", "properties": {"a": member}, "required": ["a"]}
            try:
                await self._render_prompt(build_fields(schema))
            except ValueError:
                is_rendered.append(False)
            else:
                is_rendered.append(True)
        return is_rendered == [True, False]

    async def _detect_plain_answers(self) -> bool:
        if self._fixed_reasoning is not False or not self._has_format_grammar:
            return False
        question = {"role": "user", "content": "Hi"}
        messages = [question, {"role": "assistant", "content": "{}"}, question]
        try:
            prompt = await self._render_prompt({"messages": [question]})
            conversation = await self._render_prompt({"messages": messages})
        except ValueError:  # The template refuses this conversation.
            return False
        return conversation.startswith(prompt + "{}")

    async def _render_call(self) -> str:
        try:
            return await self._render_prompt(_TOOL_PROBE_FIELDS)
        except ValueError:  # The template refuses this conversation.
            return ""

    async def _detect_names(self) -> bool:
        message = {"role": "user", "name": "probe_name", "content": "Hi"}
        try:
            return message["name"] in await self._render_prompt({"messages": [message]})
        except ValueError:  # The template refuses this conversation.
            return False

    async def _detect_tools_variable(self) -> bool:
        tools = _build_tool_probe({"type": "object", "properties": {"a": {"type": "string"}}})
        variables = {"tools": _build_tools_variable(tools["tools"])}
        try:
            original, expected, actual = [
                await self._render_prompt(_TOOL_PROBE_FIELDS | fields)
                for fields in ({}, {"tools": tools["tools"]}, {"chat_template_kwargs": variables})
            ]
        except ValueError:  # The template refuses this conversation.
            return False
        return original != expected == actual

    async def _fetch_call_marker(self) -> str | None:
        question = _TOOL_PROBE_FIELDS["messages"][0]
        messages = [question, {"role": "assistant", "content": "Yes"}, question]
        try:
            return find_call_marker(
                await self._render_prompt(
                    _TOOL_PROBE_FIELDS
                    | {"messages": [*_TOOL_PROBE_FIELDS["messages"], *messages[1:]]}
                ),
                await self._render_prompt(_TOOL_PROBE_FIELDS | {"messages": messages}),
            )
        except ValueError:  # The template refuses a conversation.
            return None

    async def _fetch_fixed_reasoning(self, template: str | None) -> bool | None:
        self._may_reason_unprompted = False
        if not template or "reasoning_effort" in template:
            return None
        if "thinking" not in template and not _REASONING_START.search(template):
            return False
        # Either word may serve only replayed turns, so render prompts that have none.
        try:
            prompt, other_prompt = [
                await self._render_prompt({"chat_template_kwargs": _build_switches(is_enabled)})
                for is_enabled in (True, False)
            ]
        except ValueError:  # The template itself refuses a setting.
            return None
        if prompt != other_prompt:
            return None
        has_tag = _REASONING_START.search(prompt) or _REASONING_END.search(prompt)
        if _REASONING_START.search(template) and not has_tag:
            self._may_reason_unprompted = True
            return None
        return bool(_REASONING_START.search(prompt)) and not _REASONING_END.search(prompt)

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        self._adapt_tools(request)
        if request.get("min_tokens"):
            raise create_refusal("llama-server does not support `min_tokens`")
        original_tools = request.get("tools", [])
        schemas = self._adapt_schemas(request)
        self._adapt_reasoning(request)
        normalize_messages(request)
        if not self._renders_names:
            move_names_to_content(request)
        _remove_empty_prefill(request)
        if _get_prefill(request) and request.get("tool_choice") != "required":
            schemas.require_checkable_tools()  # A call that starts in it triggers no grammar.
        elif not self._has_json_arguments:
            schemas.require_checkable_tools(has_nested_grammar=self._has_nested_grammar)
        normalize_seed(request)
        rename_field(request, "max_completion_tokens", "max_tokens")
        rename_field(request, "repetition_penalty", "repeat_penalty")
        omits_top_logprobs = bool(request.get("logprobs") and not request.get("top_logprobs"))
        if omits_top_logprobs:
            request["top_logprobs"] = 1  # Its default is 20.
        if request.get("tools") and request.pop("logprobs", False):
            # In a stream with tools, it accepts only its native name for them.
            rename_field(request, "top_logprobs", "n_probs")
        # Only a write shows it that the connection has closed, so a prefill needs progress chunks.
        request["return_progress"] = True
        stop_sequences = take_stop_sequences(request)
        if stop_sequences:
            request["timings_per_token"] = True
        build_call = partial(self._build_call, omits_top_logprobs=omits_top_logprobs)
        body, decoder = build_call(request)
        is_forced = request.get("tools") and request.get("tool_choice") == "required"
        has_prefill = request["messages"][-1]["role"] == "assistant"
        # No call fits into one token, and a probe has no continuation.
        if is_forced and self._call_marker and request.get("max_tokens") != 1:
            decoder = ForcedCallFilter(
                decoder, request, _get_prefill(request) + self._call_marker, build_call
            )
        is_enabled = request.get("chat_template_kwargs", {}).get("enable_thinking")
        # The engine repeats the reasoning of a prefill.
        if self._may_reason_unprompted and (
            is_enabled or (is_enabled is False and not has_prefill)
        ):
            decoder = ReasoningCheck(decoder, is_enabled)
        if stop_sequences:
            decoder = StopFilter(decoder, stop_sequences, _build_usage)
        if not self._has_json_arguments:
            decoder = add_argument_filter(decoder, request.get("tools", []), original_tools)
        return body, schemas.add_checker(decoder, _get_prefill(request))

    def _build_call(
        self, request: JsonObject, omits_top_logprobs: bool
    ) -> tuple[JsonObject, StreamDecoder]:
        body, _ = super().adapt_request(request)
        if prompt_tools := request.get("chat_template_kwargs", {}).get("tools"):
            # `extra_request_fields` may have replaced the variables.
            body["chat_template_kwargs"] = body["chat_template_kwargs"] | {"tools": prompt_tools}
        slot = self._slots.assign_slot(request)
        body |= {"id_slot": slot.slot_id, "cache_prompt": slot.may_use_cache}
        decoder: StreamDecoder = _Decoder(slot)
        has_logprobs = body.get("logprobs") or body.get("n_probs")
        if has_logprobs or body.get("tools"):
            body["timings_per_token"] = True
            if not has_logprobs:  # This reports the tokens without sorting the whole vocabulary.
                body |= {"n_probs": 1, "post_sampling_probs": True}
            separator = self._argument_separator
            restorer = None if separator is None else IndentationRestorer(separator)
            marker = (body.get("tools") and self._call_marker) or ""
            decoder = TokenFilter(decoder, not has_logprobs, marker, restorer)
        return body, _TopLogprobsFilter(decoder) if omits_top_logprobs else decoder

    def _adapt_schemas(self, request: JsonObject) -> OutputSchemas:
        """llama-server ignores `json_object`, an empty schema, and any that it cannot compile."""
        schemas = OutputSchemas(request, has_format_grammar=self._has_format_grammar)
        if schemas.format_schema and self._can_use_json_grammar(request):
            del request["response_format"]
            request["grammar"] = JSON_OBJECT_GRAMMAR
        elif schemas.format_schema:
            settings = {"schema": schemas.rewrite_format()[0]}
            request["response_format"] = {"type": "json_schema", "json_schema": settings}
        if request.get("tools") and self._has_tools_variable:
            prompt_tools, request["tools"] = schemas.split_tools(not self._has_json_arguments)
            if prompt_tools != request["tools"]:
                variables = request.setdefault("chat_template_kwargs", {})
                variables["tools"] = _build_tools_variable(prompt_tools)
        elif request.get("tools"):
            request["tools"] = schemas.rewrite_tools()
        return schemas

    def _can_use_json_grammar(self, request: JsonObject) -> bool:
        """Only the template's grammar covers its markers, tools and a prefill."""
        return (
            self._has_plain_answers
            and request["response_format"]["type"] == "json_object"
            and not request.get("tools")
            and request["messages"][-1]["role"] != "assistant"
        )

    def _adapt_reasoning(self, request: JsonObject) -> None:
        """llama-server ignores `reasoning_effort`, except as a variable of the chat template."""
        variables = request.get("chat_template_kwargs", {})
        if effort := request.pop("reasoning_effort", variables.get("reasoning_effort")):
            variables["reasoning_effort"] = effort
        default = effort != "none" if effort else None
        is_enabled = variables.get("enable_thinking", variables.get("thinking", default))
        if is_enabled is None:
            return
        if self._fixed_reasoning not in (None, is_enabled):
            raise create_refusal(
                "the model's chat template supports neither `reasoning_effort` nor "
                "`enable_thinking`"
            )
        request["chat_template_kwargs"] = variables | _build_switches(is_enabled)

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
            request.setdefault("parallel_tool_calls", False)  # For OpenAI, it means one call.


def _build_usage(chunk: JsonObject) -> JsonObject | None:
    """Needs `timings_per_token`."""
    match chunk.get("timings"):
        case {"cache_n": int(cached), "prompt_n": int(computed), "predicted_n": int(generated)}:
            return {
                "prompt_tokens": cached + computed,
                "completion_tokens": generated,
                "prompt_tokens_details": {"cached_tokens": cached},
            }
    return None


def _build_format_probe(schema: JsonObject) -> JsonObject:
    return {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}


def _build_tool_probe(schema: JsonObject) -> JsonObject:
    tool = {"type": "function", "function": {"name": "f", "parameters": schema}}
    return {"tools": [tool], "tool_choice": "required"}


def _build_tools_variable(tools: list[JsonObject]) -> list[JsonObject]:
    """Return `tools` in the form in which llama-server passes them to the template."""
    defaults: JsonObject = {"name": "", "description": "", "parameters": {}}
    functions = (defaults | tool["function"] for tool in tools)
    return [
        {"type": "function", "function": {key: function[key] for key in defaults}}
        for function in functions
    ]


def _build_switches(is_enabled: bool) -> JsonObject:
    return {"enable_thinking": is_enabled, "thinking": is_enabled}


def _remove_empty_prefill(request: JsonObject) -> None:
    """For an empty last message of the assistant, llama-server omits the generation prompt."""
    *others, last = request["messages"]
    is_empty = not any(map(last.get, ("content", "reasoning_content", "tool_calls")))
    if last["role"] != "assistant" or not is_empty:
        return
    if not others:
        raise create_refusal("`messages` has only an empty message of the assistant")
    if others[-1]["role"] != "assistant":  # It refuses two, and would continue the earlier one.
        request["messages"] = others


def _get_prefill(request: JsonObject) -> str:
    """llama-server continues a last message of the assistant, and sends only the continuation."""
    match request["messages"]:
        case [*_, {"role": "assistant", "content": str(text)}]:
            return text
        case [*_, {"role": "assistant", "content": list(parts)}]:
            return "".join(part.get("text", "") for part in parts)
    return ""
