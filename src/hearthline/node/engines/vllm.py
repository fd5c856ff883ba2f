"""vLLM's OpenAI-compatible server."""

import contextlib
import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from hearthline.node.config import EngineConfig
from hearthline.node.engines.chunks import EngineError, TextDelta, decode_chunk
from hearthline.node.engines.gauge import fetch_samples
from hearthline.node.engines.generic import (
    DEFAULT_CACHE,
    QUERY_TIMEOUT_S,
    CacheSettings,
    ChunkFilter,
    EngineAdapter,
    EngineCommand,
    EngineLimits,
    OpenAiStreamDecoder,
    PreparedCall,
    StreamDecoder,
    normalize_seed,
)
from hearthline.node.engines.structured.adapter import (
    PROMPT_FIELDS,
    RawPrompt,
    RenderedPrompt,
    TemplateAdapter,
    Tokens,
    list_media_parts,
)
from hearthline.node.engines.structured.filters import create_violation
from hearthline.node.engines.structured.plan import AnswerPlan
from hearthline.node.engines.structured.syntaxes import HARMONY, list_markers
from hearthline.node.engines.vllm_media import (
    MAX_UNCOUNTED_IMAGES,
    ImageTokens,
    add_media_ids,
    list_images,
)
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.capabilities import Capability

_DERIVED_SLOT_TOKENS = 6144
"""The tokens of a 16-bit KV cache that count as one slot.

Memory stands for the GPU's speed, so 8 bits give no further slots.
"""
_MAX_DERIVED_SLOTS = 24
"""More would gain little, and slow each stream (journal/engine-sizing.md)."""
_SLOTS_ARGUMENT = re.compile(r"--(max[-_]num[-_]seqs|config)\b")
_ENDING_TOKEN_COUNT = 8
_FIRST_TOKEN_COUNT = 64
_MAX_VOCABULARY_SIZE = 1 << 19
"""vLLM does not publish the size, and decodes a higher ID as no text."""
_SPECIAL_TOKEN = re.compile(r"<[^<>]+>|\[[^][]+\]")
_TEMPLATE_FIELDS = (
    *("messages", "tools", "chat_template_kwargs"),
    *("continue_final_message", "add_generation_prompt"),
)


class _ModelSettings(msgspec.Struct):
    max_position_embeddings: int | None = None
    rope_scaling: object = None
    text_config: "_ModelSettings | None" = None
    """The language model's settings, in a model with media."""


class _TextChoice(msgspec.Struct, gc=False):
    text: Annotated[str, msgspec.Meta(min_length=1)]
    index: Literal[0] = 0
    finish_reason: None = None
    logprobs: None = None


class _TextChunk(msgspec.Struct, gc=False):
    choices: tuple[_TextChoice]
    usage: None = None


_decode_text_chunk = msgspec.json.Decoder(_TextChunk).decode


class _CompletionDecoder(OpenAiStreamDecoder):
    """Gives the chunks of `/v1/completions` the form of a chat's."""

    def __init__(self, top_count: int) -> None:
        super().__init__()
        self._top_count = top_count

    def decode_payload(self, payload: bytes) -> JsonObject | TextDelta:
        try:
            return TextDelta("content", _decode_text_chunk(payload).choices[0].text)
        except (ValueError, RecursionError):
            chunk = decode_chunk(payload)
        match chunk:
            case {"choices": [{"text": str()} as choice]}:
                choice["delta"] = {"content": choice.pop("text")}
                match choice.pop("logprobs", None):
                    case {"tokens": tokens, "token_logprobs": values, "top_logprobs": tops}:
                        entries = map(self._build_entry, tokens, values, tops)
                        choice["logprobs"] = {"content": list(entries)}
        return chunk

    def _build_entry(self, token: str, logprob: float, top: dict[str, float] | None) -> JsonObject:
        """Return a token's `logprobs` entry.

        `top` also has the sampled token, whatever its rank.
        """
        ranked = sorted((top or {}).items(), key=lambda item: -item[1])[: self._top_count]
        entry, *others = (
            {"token": text, "logprob": value, "bytes": list(text.encode(errors="replace"))}
            for text, value in ((token, logprob), *ranked)
        )
        return entry | {"top_logprobs": others}


class _TokenTextFilter(ChunkFilter):
    """Replaces the parsed deltas of a chat by the text of their tokens, from their logprobs."""

    def __init__(self, decoder: StreamDecoder, keeps_logprobs: bool, reasoning_end: str) -> None:
        """`reasoning_end` starts the text if the engine has no reasoning parser."""
        super().__init__(decoder)
        self.token_ids: list[int] = []
        self.texts: list[str] = []
        self._keeps_logprobs = keeps_logprobs
        self._reasoning_end = reasoning_end

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {"choices": [dict(choice)]} if chunk:
                logprobs = (
                    choice.get("logprobs") if self._keeps_logprobs else choice.pop("logprobs", None)
                )
                texts = [entry["token"] for entry in (logprobs or {}).get("content") or ()]
                self.token_ids += (choice.pop("token_ids", None) or [])[: len(texts)]
                self.texts += texts
                has_parser = (chunk.get("usage") or {}).get("completion_tokens_details")
                start, self._reasoning_end = "" if has_parser else self._reasoning_end, ""
                choice["delta"] = {"content": start + "".join(texts)}
                if choice.get("finish_reason") == "tool_calls":
                    choice["finish_reason"] = "stop"
                chunk.pop("prompt_token_ids", None)
        yield chunk


class _EndTokenFilter(ChunkFilter):
    """Removes the log probability of the end token, which is no part of the text."""

    def filter_chunk(self, chunk: JsonObject | None) -> Iterator[JsonObject | None]:
        match chunk:
            case {
                "choices": [
                    {"finish_reason": "stop" | "tool_calls", "logprobs": {"content": list(entries)}}
                ]
            }:
                del entries[-1:]
        yield chunk


class VllmAdapter(TemplateAdapter):
    """Starts and recognizes vLLM, reads its limits, and translates requests and answers for it."""

    default_capabilities = frozenset(Capability) - {Capability.TYPICAL_P}
    default_metric = "vllm:num_requests_running"
    hides_prefills = True  # It updates the gauge only after a step.
    notation = "lark"
    text_field = "prompt"
    reasoning_key = "reasoning"
    media_miss_message = "Internal server error"
    _engine_context_tokens: float = math.inf

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self._image_tokens = ImageTokens(self._count_part_tokens)

    def build_command(self, cache: CacheSettings = DEFAULT_CACHE) -> EngineCommand:
        config, (slots, context_tokens) = self._config, self.configured_limits
        slots = _MAX_DERIVED_SLOTS if self._derives_slots() else slots
        directory = Path(config.model_path or "")
        context_tokens = _limit_context(context_tokens, directory)
        arguments = [
            *(config.program or "vllm", "serve", str(config.model_path)),
            *("--served-model-name", config.model),
            *("--host", self.chat_endpoint.host, "--port", str(self.chat_endpoint.port)),
            *("--max-num-seqs", str(slots), "--max-model-len", str(context_tokens)),
            # A cancel takes effect between two steps.
            *("--max-num-batched-tokens", "1024", "--long-prefill-token-threshold", "512"),
            *("--allowed-media-domains", "none.invalid"),
            *("--structured-outputs-config.backend", "guidance"),
            "--enable-prompt-tokens-details",
        ]
        if any(directory.glob("tokenizer.model.v*")) and (directory / "tokenizer.json").exists():
            arguments += ["--tokenizer-mode", "hf"]  # llguidance lacks Mistral's older tokenizers.
        if cache.bit_count == 8:
            arguments += ["--kv-cache-dtype", "fp8"]
        if cache.ram_gib:
            arguments += ["--kv-offloading-size", str(cache.ram_gib)]
        return EngineCommand(arguments, {"VLLM_NO_USAGE_STATS": "1", "HF_HUB_OFFLINE": "1"})

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("vllm")

    async def fetch_limits(self) -> EngineLimits:
        models = {model.id: model for model in await self._fetch_models()}
        if (model := models.get(self._config.model)) is None:
            raise ValueError(f"it serves {list(models)}, not `model` {self._config.model!r}")
        slots, context_tokens = self.configured_limits
        context_tokens = min(context_tokens, model.max_model_len or context_tokens)
        self._engine_context_tokens = model.max_model_len or math.inf
        self.kv_cache_tokens, is_8_bit = await self._fetch_cache_size()
        if self.kv_cache_tokens and self._derives_slots():
            slot_tokens = _DERIVED_SLOT_TOKENS * (2 if is_8_bit else 1)
            slots = max(1, min(slots, self.kv_cache_tokens // context_tokens))
            slots = min(max(slots, self.kv_cache_tokens // slot_tokens), _MAX_DERIVED_SLOTS)
        self.capabilities = self.default_capabilities - await self._inspect_template(
            _MAX_VOCABULARY_SIZE
        )
        return EngineLimits(slots, context_tokens)

    def needs_preparation(self, request: JsonObject) -> bool:
        has_many_images = len(list_images(request)) > MAX_UNCOUNTED_IMAGES
        return has_many_images or super().needs_preparation(request)

    async def prepare_call(self, request: JsonObject) -> PreparedCall:
        add_media_ids(request)
        await self._image_tokens.check_images(request, self._get_context_tokens())
        if super().needs_preparation(request):
            return await super().prepare_call(request)
        return PreparedCall(*self.adapt_request(request))

    async def _count_part_tokens(self, parts: list[JsonObject]) -> int:
        body = self._build_template_body({"messages": [{"role": "user", "content": parts}]})
        return len((await self._query_engine("/tokenize", Tokens, body)).tokens)

    def _get_context_tokens(self) -> int:
        return int(min(self._engine_context_tokens, self.configured_limits.context_tokens))

    def _needs_own_parser(self, request: JsonObject) -> bool:
        """vLLM separates reasoning only if its owner has chosen a parser."""
        return self._has_reasoning_in_text() or super()._needs_own_parser(request)

    def _print_number(self, text: str) -> str:
        return text if text.lstrip("-").isdecimal() else repr(float(text))

    def _take_stop_sequences(self, request: JsonObject) -> list[str]:
        """Remove and return the stop sequences that the agent must match itself.

        vLLM would match them in the reasoning, and send their log probabilities.
        """
        is_exact = not (request.get("logprobs") or self._profile.can_reason())
        return [] if is_exact else super()._take_stop_sequences(request)

    async def _render_probe(self, fields: JsonObject) -> str:
        tokens = await self._fetch_json("/tokenize", Tokens, self._build_template_body(fields))
        return (
            await self._fetch_json("/detokenize", RenderedPrompt, {"tokens": tokens.tokens})
        ).prompt

    async def _fetch_marker_ids(self, markers: list[str]) -> dict[str, int]:
        """Return the token ID of each marker.

        Mistral's own tokenizer finds no special token in a text, but has them all first.
        """
        marker_ids = await super()._fetch_marker_ids(markers)
        with contextlib.suppress(ValueError):
            body = {"tokens": list(range(_FIRST_TOKEN_COUNT))}
            text = (await self._fetch_json("/detokenize", RenderedPrompt, body)).prompt
            if len(names := _SPECIAL_TOKEN.findall(text)) == _FIRST_TOKEN_COUNT:
                marker_ids |= {name: names.index(name) for name in markers if name in names}
        return marker_ids

    def _build_template_body(self, request: JsonObject) -> JsonObject:
        _remove_strict_flags(request)
        fields = request | self._config.extra_request_fields
        return {name: fields[name] for name in _TEMPLATE_FIELDS if name in fields}

    async def _fetch_prompt(
        self, request: JsonObject, *, has_grammar: bool, has_escapes: bool
    ) -> RawPrompt:
        self._quote_changed_numbers(request)
        body, profile = self._build_template_body(request), self._profile
        tokens = (await self._query_engine("/tokenize", Tokens, body)).tokens
        if has_escapes:
            tokens = self._remove_escapes(tokens)
        effort = request.get("reasoning_effort")
        if profile.call_syntax is HARMONY and effort:
            await self._set_harmony_effort(tokens, effort)
        value = None if list_media_parts(request) else tokens
        if not (tags := profile.reasoning_tags):
            return RawPrompt(value, "")
        last_tokens = tokens[-_ENDING_TOKEN_COUNT:]
        start_id, end_id = (
            profile.marker_ids.get(list_markers(t)[0]) for t in (tags.start, tags.end)
        )
        if start_id and end_id and not {start_id, end_id}.intersection(last_tokens):
            return RawPrompt(value, "")
        text = await self._fetch_text(last_tokens)
        if value and has_grammar and text.rstrip().endswith(tags.start) and start_id in last_tokens:
            # With a reasoning parser, vLLM starts the grammar only after the reasoning. So that
            # must be optional in the grammar, and the model must write the tag itself.
            return RawPrompt(tokens[: -1 - last_tokens[::-1].index(start_id)], "")
        return RawPrompt(value, text)

    async def _fetch_text(self, tokens: list[int]) -> str:
        return (await self._query_engine("/detokenize", RenderedPrompt, {"tokens": tokens})).prompt

    async def _set_harmony_effort(self, tokens: list[int], effort: str) -> None:
        """Write `effort` into the prompt's `tokens`.

        For gpt-oss, `/tokenize` ignores the effort, and writes the default in its preamble.
        """
        bodies = (
            {"prompt": f"Reasoning: {one}", "add_special_tokens": False}
            for one in ("medium", effort)
        )
        old, new = [(await self._query_engine("/tokenize", Tokens, one)).tokens for one in bodies]
        for index in range(_FIRST_TOKEN_COUNT):
            if tokens[index : index + len(old)] == old:
                tokens[index : index + len(old)] = new
                return

    def _adapt_plan(self, plan: AnswerPlan, prompt: RawPrompt) -> AnswerPlan:
        """Return `plan` as vLLM can enforce it for `prompt`.

        A chat's prompt keeps its opening tag, so a grammar cannot have optional reasoning.
        """
        if prompt.value is None and plan.starts_in_reasoning:
            return replace(plan, reasoning_tags=None, starts_in_reasoning=False)
        return plan

    def _build_chat_call(
        self, request: JsonObject, needs_usage: bool
    ) -> tuple[JsonObject, StreamDecoder]:
        _remove_strict_flags(request)
        if request.get("max_tokens", 0) >= self._engine_context_tokens:
            del request["max_tokens"]  # vLLM refuses it, although it limits nothing.
        body, decoder = self._build_call(request, needs_usage)
        return body, _EndTokenFilter(decoder) if body.get("logprobs") else decoder

    def _build_media_call(self, request: JsonObject, plan: AnswerPlan) -> PreparedCall:
        """Return the call for a request with media.

        Only the chat endpoint takes media. Its parsers run, but the agent reads the tokens.
        """
        keeps_logprobs, tags = bool(request.get("logprobs")), plan.reasoning_tags
        request.pop("response_format", None)
        request |= {"tool_choice": "none"} if "tools" in request else {}
        request |= {"logprobs": True, "return_token_ids": True}
        body, decoder = self._build_chat_call(request, needs_usage=True)
        skips_reasoning = plan.starts_in_reasoning and not plan.allows_text()
        token_filter = _TokenTextFilter(
            decoder, keeps_logprobs, tags.end if tags and skips_reasoning else ""
        )

        async def validate_text() -> None:
            """Check the streamed text against the engine's decoding of all tokens.

            The text of a single token may differ from its text in a sequence.
            """
            try:
                text = await self._fetch_text(token_filter.token_ids)
            except OSError as error:
                raise EngineError(f"the engine did not decode the answer: {error!r}") from error
            if text.lstrip(" ") != "".join(token_filter.texts).lstrip(" "):
                raise create_violation("the engine's tokens differ from the text of the answer")

        return PreparedCall(body, token_filter, validate_text)

    def _build_raw_call(
        self, request: JsonObject, prompt: RawPrompt, plan: AnswerPlan, needs_usage: bool
    ) -> PreparedCall:
        if not isinstance(prompt.value, list):
            return self._build_media_call(request, plan)
        body, _ = self._build_call(request, needs_usage)
        body = {name: value for name, value in body.items() if name not in PROMPT_FIELDS}
        free_tokens = self._get_context_tokens() - len(prompt.value)
        max_tokens = min(body.get("max_tokens", math.inf), free_tokens)
        markers = list_markers((plan.call_syntax, self._profile.reasoning_tags))
        body |= {
            "prompt": prompt.value,
            "max_tokens": max(1, max_tokens),  # The default is 16.
            "skip_special_tokens": not markers,
            "spaces_between_special_tokens": False,
        }
        top_count = body.pop("top_logprobs", 0)
        decoder: StreamDecoder = _CompletionDecoder(top_count)
        if body.pop("logprobs", False):
            body["logprobs"], decoder = top_count, _EndTokenFilter(decoder)
        return PreparedCall(body, decoder)

    def _add_grammar(self, body: JsonObject, grammar: str, prefill: str) -> bool:
        if not prefill:
            body["structured_outputs"] = {"grammar": grammar}
        return not prefill

    def _build_call(
        self, request: JsonObject, needs_usage: bool
    ) -> tuple[JsonObject, StreamDecoder]:
        add_media_ids(request)
        if request.get("seed") == -1:  # For vLLM, that is no seed.
            normalize_seed(request)
        body, decoder = EngineAdapter.adapt_request(self, request)
        if needs_usage:
            body["stream_options"] = body["stream_options"] | {"continuous_usage_stats": True}
        return body, decoder

    def _get_usage(self, chunk: JsonObject) -> JsonObject | None:
        return chunk.get("usage")

    def _derives_slots(self) -> bool:
        """Return whether the slot count is derived from the KV cache's size.

        vLLM does not publish its limit on running requests, so the node must have set that.
        """
        config = self._config
        has_limit = config.slots or any(map(_SLOTS_ARGUMENT.match, config.arguments))
        return config.is_managed and not has_limit

    async def _fetch_cache_size(self) -> tuple[int, bool]:
        """Return the KV cache's capacity in tokens or 0, and whether its values have 8 bits."""
        for sample in await fetch_samples(
            self._root_url, "vllm:cache_config_info", QUERY_TIMEOUT_S
        ):
            sizes = {key: int(value) for key, value in sample.labels.items() if value.isdecimal()}
            block_tokens = sizes.get("num_gpu_blocks", 0) * sizes.get("block_size", 0)
            is_8_bit = "8" in sample.labels.get("cache_dtype", "")
            return sizes.get("kv_cache_size_tokens", block_tokens), is_8_bit
        return 0, False


def _remove_strict_flags(request: JsonObject) -> None:
    """Remove `strict` from each tool, for which vLLM would otherwise build a grammar of its own."""
    for tool in request.get("tools", ()):
        tool["function"].pop("strict", None)


def _limit_context(context_tokens: int, model_directory: Path) -> int:
    """Limit `context_tokens` to the model's context, above which vLLM does not start."""
    with contextlib.suppress(OSError, ValueError):
        content = (model_directory / "config.json").read_bytes()
        settings = msgspec.json.decode(content, type=_ModelSettings)
        settings = settings.text_config or settings
        if settings.max_position_embeddings and not settings.rope_scaling:
            return min(context_tokens, settings.max_position_embeddings)
    return context_tokens
