"""The steps from a request to a validated answer, which vLLM and llama-server share."""

import contextlib
import re
from typing import ClassVar, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.node.config import EngineConfig
from hearthline.node.engines.chunks import EngineError, classify_error
from hearthline.node.engines.generic import (
    EngineAdapter,
    PreparedCall,
    StreamDecoder,
    create_refusal,
    move_names_to_content,
)
from hearthline.node.engines.reasoning_check import ReasoningCheck
from hearthline.node.engines.stop_sequences import StopFilter
from hearthline.node.engines.structured.filters import AnswerRecorder, ParsingFilter
from hearthline.node.engines.structured.jobs import run_job
from hearthline.node.engines.structured.numbers import quote_changed_number, replace_numbers
from hearthline.node.engines.structured.plan import (
    AnswerPlan,
    CompiledPlan,
    CompileJob,
    Notation,
    create_plan,
)
from hearthline.node.engines.structured.syntaxes import (
    BARE_JSON,
    PROMPTED_SYNTAXES,
    REASONING_TAGS,
    SILENT_MARKERS,
    Framing,
    list_markers,
)
from hearthline.node.engines.structured.template import TemplateProfile, inspect_template
from hearthline.node.http import StatusError, fetch_body, parse_endpoint
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.control_tokens import (
    ESCAPE,
    ControlTokens,
    list_control_tokens,
    remove_escapes,
    replace_texts,
)
from hearthline.protocol.history import rewrite_history

PROMPT_FIELDS = (
    *("messages", "tools", "tool_choice", "parallel_tool_calls", "response_format"),
    *("chat_template_kwargs", "reasoning_effort"),
    *("continue_final_message", "add_generation_prompt"),
)
"""A rendered prompt and a grammar replace them."""

_RENDER_TIMEOUT_S = 10.0
_MAX_PROMPT_BYTES = 16 << 20
_VOCABULARY_BATCH_SIZE = 16_384
_OPENING_FENCE = re.compile(r"\A\s*(```(json)?\s*)?")
_HINTING_MARKERS = list_markers((REASONING_TAGS, PROMPTED_SYNTAXES, SILENT_MARKERS))
_T = TypeVar("_T")


class Tokens(msgspec.Struct):
    tokens: list[int]


class RenderedPrompt(msgspec.Struct):
    prompt: str


class RawPrompt(NamedTuple):
    value: object
    """The `prompt` of a request to `completion_path`, or None if that cannot take it."""
    ending: str
    """The last text of the prompt. It may be empty for a model without reasoning."""


class TemplateAdapter(EngineAdapter):
    """The adapter of an engine that can render its chat template, and generate under a grammar."""

    buffers_calls = False
    completion_path: ClassVar[str] = "/v1/completions"
    notation: ClassVar[Notation]
    text_field: ClassVar[str]
    """The name of the text's field in a request to `/tokenize`."""
    reasoning_key: ClassVar[str]
    """The field in which the engine itself sends reasoning."""

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        self._profile = TemplateProfile()
        self._control_tokens = ControlTokens()
        self._escape_tokens: tuple[int, ...] = ()
        """The token IDs of `ESCAPE`."""
        self._completion_endpoint = parse_endpoint(self._root_url + self.completion_path)

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        self._adapt_messages(request)
        self._quote_changed_numbers(request)
        stop_sequences = self._take_stop_sequences(request)
        body, decoder = self._build_chat_call(request, bool(stop_sequences))
        decoder = self._add_reasoning_check(decoder, request)
        if stop_sequences:
            decoder = StopFilter(decoder, stop_sequences, self._get_usage)
        return body, decoder

    def needs_preparation(self, request: JsonObject) -> bool:
        return self._needs_own_parser(request) or self._needs_exact_prompt(request)

    async def prepare_call(self, request: JsonObject) -> PreparedCall:
        plan, prefill = create_plan(request), get_prefill(request)
        if not self._needs_own_parser(request) and self._has_unknown_reasoning(plan, request):
            self._profile.turn_tokens.refuse_tokens(request, "while this model reasons")
            return PreparedCall(*self.adapt_request(request))
        self._check_plan(plan, request)
        has_escapes = self._escape_control_tokens(request)
        self._adapt_messages(request)
        stop_sequences = request.pop("stop", [])
        has_grammar = bool(plan.tools or plan.format)
        prompt = await self._fetch_prompt(request, has_grammar=has_grammar, has_escapes=has_escapes)
        prefill = self._complete_plan(plan, prompt, prefill)
        grammar_plan = self._adapt_plan(plan, prompt)
        compiled = await self._compile_plan(grammar_plan)
        call = self._build_raw_call(request, prompt, plan, bool(stop_sequences))
        if grammar_plan is not plan and plan.allows_text():
            compiled.is_exact = False  # The reasoning could start a call in the grammar.
        elif plan.tools or plan.format:
            compiled.is_exact &= self._add_grammar(call.body, compiled.grammar, prefill)
        decoder: StreamDecoder = ParsingFilter(
            call.decoder, plan, compiled.argument_types, self.reasoning_key
        )
        decoder = self._add_reasoning_check(decoder, request)
        if stop_sequences:
            decoder = stop_filter = StopFilter(decoder, stop_sequences, self._get_usage)
        if not (plan.tools or plan.format):
            return call._replace(decoder=decoder)
        validated_plan = replace(
            plan,
            tools={name: one for name, one in plan.tools.items() if one.is_strict is not False},
            format=plan.format if compiled.is_format_validated else None,
        )
        recorder = AnswerRecorder(decoder, validated_plan, prefill, compiled.is_exact)
        if stop_sequences:
            recorder.is_stopped = lambda: stop_filter.has_stopped
        can_fail = validated_plan.tools or validated_plan.format or plan.is_call_required
        is_provisional = bool(can_fail and not compiled.is_exact)

        async def validate_answer() -> None:
            if call.validate_answer:
                await call.validate_answer()
            await recorder.validate_answer()

        return PreparedCall(call.body, recorder, validate_answer, is_provisional)

    def encode_request(self, body: JsonObject) -> bytes:
        endpoint = self.chat_endpoint if "messages" in body else self._completion_endpoint
        return endpoint.encode_post(body)

    def _needs_own_parser(self, request: JsonObject) -> bool:
        return "response_format" in request or request.get("tool_choice", "none") != "none"

    def _needs_exact_prompt(self, request: JsonObject) -> bool:
        """Return whether the engine's chat endpoint would change the prompt."""
        return bool(self._build_escaped_fields(request))

    def _build_escaped_fields(self, request: JsonObject) -> JsonObject:
        """Return `messages` and `tools` with their control tokens escaped, or {} without any."""
        has_escapes = False

        def escape_text(text: str, field: str, is_answer: bool) -> str:
            nonlocal has_escapes
            kept_tokens = self._list_answer_tokens(text) if is_answer else ()
            escaped_text = self._control_tokens.escape_text(text, kept_tokens)
            has_escapes |= escaped_text is not text
            return escaped_text

        fields = replace_texts(request, escape_text) if self._control_tokens.texts else {}
        return fields if has_escapes else {}

    def _list_answer_tokens(self, text: str) -> set[str]:
        """Return the tokens that keep their meaning in an answer, where they create no turn."""
        profile, tags = self._profile, self._profile.reasoning_tags
        separator = profile.framing.separator if profile.framing else ""
        if profile.turn_tokens.find_tokens(separator):
            return set()  # Its messages are turns.
        tokens = profile.marker_ids.keys() - profile.turn_tokens.texts - {*SILENT_MARKERS}
        if tags and not (separator or text.lstrip().startswith(tags.start)):
            tokens -= {tags.start, tags.end}  # A template would drop the text before them.
        return tokens

    def _escape_control_tokens(self, request: JsonObject) -> bool:
        """Return whether `request` now has escapes, which its prompt's tokens must lose."""
        if list_media_parts(request):  # Engines take such a prompt only as text.
            self._profile.turn_tokens.refuse_tokens(request, "beside images, audio or video")
        elif fields := self._build_escaped_fields(request):
            ControlTokens([ESCAPE]).refuse_tokens(request, "beside other control tokens")
            request |= fields
            return True
        return False

    def _remove_escapes(self, tokens: list[int]) -> list[int]:
        return remove_escapes(tokens, self._escape_tokens)

    def _quote_changed_numbers(self, request: JsonObject) -> None:
        request |= replace_numbers(
            request, lambda t: quote_changed_number(t, self._print_number(t))
        )

    async def _inspect_template(
        self, vocabulary_size: int, template_text: str = ""
    ) -> frozenset[Capability]:
        """Return the capabilities that the template lacks. `vocabulary_size` is an upper bound."""
        control_tokens = await self._fetch_control_tokens(vocabulary_size)
        marker_ids = await self._fetch_marker_ids(_HINTING_MARKERS)
        profile = await inspect_template(
            self._render_probe, marker_ids, template_text, control_tokens
        )
        tables = (profile.call_syntax, profile.framing, profile.reasoning_tags)
        marker_ids = await self._fetch_marker_ids(list_markers((*tables, SILENT_MARKERS)))
        self._profile = profile = replace(profile, marker_ids=marker_ids)
        self._control_tokens = control_tokens
        support = {
            Capability.TOOLS: profile.renders_tools,
            Capability.TOOL_HISTORY: profile.renders_results,
            Capability.TOOLS_WITH_FORMAT: profile.renders_tools and profile.call_syntax,
            Capability.REASONING: profile.can_reason(),
        }
        return frozenset(capability for capability, value in support.items() if not value)

    async def _fetch_marker_ids(self, markers: list[str]) -> dict[str, int]:
        """Return the token ID of each of `markers` that is a single token."""
        marker_ids = {}
        for marker in markers:
            with contextlib.suppress(ValueError):
                (marker_ids[marker],) = await self._fetch_tokens(marker)
        return marker_ids

    async def _fetch_tokens(self, text: str) -> list[int]:
        body = {self.text_field: text, "add_special_tokens": False}
        return (await self._fetch_json("/tokenize", Tokens, body)).tokens

    async def _fetch_control_tokens(self, vocabulary_size: int) -> ControlTokens:
        """Decode the whole vocabulary, because no engine lists its control tokens."""
        texts: list[str] = []
        with contextlib.suppress(ValueError):
            _, *escape_tokens, _ = await self._fetch_tokens(f"<{ESCAPE}|")
            *_, line_break, _ = await self._fetch_tokens("0\n0")
            self._escape_tokens = tuple(escape_tokens)
            for start in range(0, vocabulary_size if escape_tokens else 0, _VOCABULARY_BATCH_SIZE):
                token_ids = range(start, min(start + _VOCABULARY_BATCH_SIZE, vocabulary_size))
                body = {"tokens": [one for token_id in token_ids for one in (token_id, line_break)]}
                text = (await self._fetch_json("/detokenize", dict[str, str], body))[
                    self.text_field
                ]
                if not text.strip():
                    break
                texts += list_control_tokens(text)
        return ControlTokens(texts)

    def _adapt_messages(self, request: JsonObject) -> None:
        if not self._profile.renders_names:
            move_names_to_content(request)
        request["messages"] = rewrite_history(request["messages"], self._profile.missing_shapes)
        if self._profile.always_reasons and _get_reasoning_switch(request) is False:
            raise create_refusal("the model reasons regardless of `reasoning_effort`")
        tags, prefill = self._profile.reasoning_tags, get_prefill(request).lstrip()
        if (
            prefill
            and _get_reasoning_switch(request)
            and not (tags and prefill.startswith(tags.start))
        ):
            raise create_refusal(
                "the model cannot reason before a prefill; leave out `reasoning_effort`"
            )
        if "reasoning_effort" in request:  # Only the chat template applies it.
            request["chat_template_kwargs"]["reasoning_effort"] = request["reasoning_effort"]

    def _add_reasoning_check(self, decoder: StreamDecoder, request: JsonObject) -> StreamDecoder:
        """Wrap `decoder` in a `ReasoningCheck`, if one is needed.

        Without a switch in the template, only the output shows whether the model reasons.
        """
        is_enabled, profile = _get_reasoning_switch(request), self._profile
        if is_enabled is None or profile.has_reasoning_switch or not profile.reasoning_tags:
            return decoder
        return decoder if get_prefill(request) else ReasoningCheck(decoder, is_enabled)

    def _check_plan(self, plan: AnswerPlan, request: JsonObject) -> None:
        """Refuse a plan that the node cannot parse exactly.

        An engine's own parser could change the answer unnoticed, so none is used.
        """
        profile = self._profile
        if plan.tools and not (plan.is_call_required or profile.call_syntax):
            raise create_refusal(
                "the model's chat template shows no syntax of calls that can be read exactly; "
                "force a call with `tool_choice`"
            )
        if self._has_unknown_reasoning(plan, request):
            raise create_refusal(
                "the model's chat template shows no syntax of reasoning; "
                "turn reasoning off for `tools` or a `response_format`"
            )

    def _has_unknown_reasoning(self, plan: AnswerPlan, request: JsonObject) -> bool:
        if (is_reasoning := _get_reasoning_switch(request)) is None:
            is_reasoning = self._profile.reasons_by_default and plan.allows_text()
        return is_reasoning and not self._profile.reasoning_tags

    def _has_reasoning_in_text(self) -> bool:
        """Return whether the model writes its reasoning between tags, before its text."""
        framing = self._profile.framing
        return bool(self._profile.reasoning_tags and framing and not framing.text_headers)

    def _complete_plan(self, plan: AnswerPlan, prompt: RawPrompt, prefill: str) -> str:
        """Add the model's syntax to `plan`. Return the part of `prefill` that starts its JSON."""
        syntax = plan.call_syntax = self._profile.call_syntax or BARE_JSON
        framing = plan.framing = self._profile.framing or Framing()
        if prefill and framing.text_headers:
            plan.framing = replace(framing, text_headers=("",))
        if tags := self._profile.reasoning_tags:
            start = prefill.lstrip() or prompt.ending.rstrip()[-len(tags.start) :]
            plan.starts_in_reasoning = start.startswith(tags.start) and tags.end not in start
            has_ended = prompt.ending.rstrip().endswith(tags.end) and not framing.separator
            if plan.starts_in_reasoning or not (prefill or has_ended):
                plan.reasoning_tags = tags
            if start.startswith(tags.start):
                prefill = prefill.partition(tags.end)[2].lstrip()
        if plan.tools and any(marker in prefill for marker in list_markers(syntax) or ['{"name"']):
            raise create_refusal("a prefill cannot have a tool call; use `tool_choice`")
        json_start = _OPENING_FENCE.sub("", prefill) if plan.format else ""
        if json_start:
            plan.tools = {}
        return json_start

    async def _compile_plan(self, plan: AnswerPlan) -> CompiledPlan:
        if not (plan.tools or plan.format):
            return CompiledPlan("", is_exact=True, is_format_validated=False, argument_types={})
        job = CompileJob(plan, self.notation, self._profile.marker_ids)
        compiled: CompiledPlan = await run_job(job, CompiledPlan)
        return compiled

    async def _query_engine(self, path: str, reply_type: type[_T], body: JsonObject) -> _T:
        """Post a tenant's `body` to `path`, and decode the reply.

        Raises `OSError` or `EngineError`.
        """
        url = self._root_url + path
        try:
            content = await fetch_body(url, _RENDER_TIMEOUT_S, body, _MAX_PROMPT_BYTES)
            return msgspec.json.decode(content, type=reply_type)
        except StatusError as error:
            raise classify_error(error.status, error.body) from error
        except ValueError as error:
            raise EngineError(f"unexpected reply from {path}: {error}") from error

    def _adapt_plan(self, plan: AnswerPlan, prompt: RawPrompt) -> AnswerPlan:
        """Return the plan of the grammar."""
        return plan

    def _take_stop_sequences(self, request: JsonObject) -> list[str]:
        """Remove and return those that the engine would apply wrongly to a chat."""
        stop_sequences: list[str] = request.pop("stop", [])
        return stop_sequences

    async def _render_probe(self, fields: JsonObject) -> str:
        raise NotImplementedError

    async def _fetch_prompt(
        self, request: JsonObject, *, has_grammar: bool, has_escapes: bool
    ) -> RawPrompt:
        raise NotImplementedError

    def _print_number(self, text: str) -> str:
        """Return how the engine's template prints the JSON number `text`."""
        raise NotImplementedError

    def _build_chat_call(
        self, request: JsonObject, needs_usage: bool
    ) -> tuple[JsonObject, StreamDecoder]:
        """Return a chat call's body and decoder.

        With `needs_usage`, `_get_usage` must work for each chunk.
        """
        raise NotImplementedError

    def _build_raw_call(
        self, request: JsonObject, prompt: RawPrompt, plan: AnswerPlan, needs_usage: bool
    ) -> PreparedCall:
        """Return a raw completion call, whose decoder yields the raw text as chat content."""
        raise NotImplementedError

    def _add_grammar(self, body: JsonObject, grammar: str, prefill: str) -> bool:
        """Return False if the engine cannot start the grammar with the text `prefill`."""
        raise NotImplementedError

    def _get_usage(self, chunk: JsonObject) -> JsonObject | None:
        raise NotImplementedError


def list_media_parts(request: JsonObject) -> list[JsonObject]:
    contents = (message.get("content") for message in request["messages"])
    parts = (part for content in contents if isinstance(content, list) for part in content)
    return [part for part in parts if part["type"] != "text"]


def _get_reasoning_switch(request: JsonObject) -> bool | None:
    is_enabled: bool | None = request.get("chat_template_kwargs", {}).get("enable_thinking")
    return is_enabled


def get_prefill(request: JsonObject) -> str:
    """Return the last message if it is the assistant's. The engine sends only its continuation."""
    match request["messages"][-1]:
        case {"role": "assistant", "content": str(text)}:
            return text
    return ""
