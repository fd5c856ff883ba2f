"""Translation of a Responses request into a Chat Completions request."""

from typing import Annotated, Literal

import msgspec

from hearthline.protocol.engine_request import (
    MAX_MESSAGE_COUNT,
    MAX_TOOL_COUNT,
    ReasoningEffort,
    TokenLimit,
)
from hearthline.protocol.normalization import DEFAULT_SAMPLING, Sampling
from hearthline.protocol.validation import (
    create_invalid_request_error,
    create_unsupported_error,
    validate_fields,
)
from hearthline.router.api.parsing import Label, Metadata, ParsedRequest, RouterOptions
from hearthline.router.api.prompt_notes import Verbosity
from hearthline.router.api.responses.input_items import merge_messages, translate_item
from hearthline.router.api.responses.tools import (
    JsonObject,
    ToolAlias,
    ToolList,
    translate_tool_choice,
)

MAX_ECHO_BYTES = 2048
"""A longer setting is not repeated in `response` objects, which last for the retention period."""
SAMPLING_SETTINGS = ("temperature", "top_p", "frequency_penalty", "presence_penalty")
"""A `response` has their effective values."""

_UNSUPPORTED_FIELDS = {
    "prompt": "Send the text in `instructions` and `input`.",
    "messages": "Send the messages in `input`.",
    "context_management": "Shorten `input` in the client.",
    "logprobs": "Use /v1/chat/completions for log probabilities.",
    "top_logprobs": "Use /v1/chat/completions for log probabilities.",
    "max_tool_calls": "It applies only to hosted tools, of which there are none.",
    "image": "No model compresses images.",
    "storage_routing": "Only this service stores responses. `store: false` avoids that.",
    "moderation": "There is no moderation model.",
}
_LOGPROBS_INCLUDE = "message.output_text.logprobs"
"""The other values of `include` add nothing: there are no hosted tools or encrypted reasoning."""


class Settings(msgspec.Struct, kw_only=True, omit_defaults=True):
    """The request fields that every `response` object repeats."""

    instructions: str | None = None
    max_output_tokens: TokenLimit | None = None
    metadata: Metadata | None = None
    parallel_tool_calls: bool | None = None
    reasoning: JsonObject | None = None
    temperature: float | None = None
    text: JsonObject | None = None
    tool_choice: Literal["auto", "none", "required"] | JsonObject | None = None
    tools: Annotated[list[JsonObject], msgspec.Meta(max_length=MAX_TOOL_COUNT)] | None = None
    top_p: float | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    user: Label | None = None
    safety_identifier: Label | None = None
    prompt_cache_key: Label | None = None
    service_tier: str | None = None
    store: bool | None = None
    truncation: str | None = None
    previous_response_id: Label | None = None


class Context(Settings, kw_only=True):
    """The stored format of `RequestInfo.api_context`, as JSON.

    It redeclares each field that has a request limit, which may be newer than the stored value.
    """

    max_output_tokens: int | None = None
    metadata: dict[str, str] | None = None
    tools: list[JsonObject] | None = None
    user: str | None = None
    safety_identifier: str | None = None
    prompt_cache_key: str | None = None
    previous_response_id: str | None = None
    tool_aliases: dict[str, ToolAlias] | None = None
    is_prewarm: bool = False
    is_continuation: bool = False
    """The answer continues the last message of the input."""
    conversation_id: str | None = None


class _ConversationReference(msgspec.Struct):
    id: Label


class ResponsesOptions(RouterOptions, kw_only=True):
    input: str | Annotated[list[JsonObject], msgspec.Meta(max_length=MAX_MESSAGE_COUNT)] | None = (
        None
    )
    previous_response_id: Label | None = None
    conversation: Label | _ConversationReference | None = None
    background: bool | None = None
    include: list[str] | None = None
    truncation: Literal["auto", "disabled"] | None = None

    @property
    def conversation_id(self) -> str | None:
        reference = self.conversation
        return reference.id if isinstance(reference, _ConversationReference) else reference

    def list_items(self) -> list[JsonObject]:
        if isinstance(self.input, str):
            return [{"role": "user", "content": self.input}]
        return self.input or []


_FORWARDED_FIELDS = frozenset({"parallel_tool_calls", "model", *SAMPLING_SETTINGS})
_CONSUMED_FIELDS = frozenset(
    {*ResponsesOptions.__struct_fields__, *Settings.__struct_fields__, *_UNSUPPORTED_FIELDS}
    | {"access_programs", "background_options"}
).difference(_FORWARDED_FIELDS)


class _JsonSchemaFormat(msgspec.Struct):
    name: str
    schema: JsonObject


class _TextOptions(msgspec.Struct, forbid_unknown_fields=True):
    format: JsonObject | None = None
    verbosity: Verbosity | None = None


class _ReasoningOptions(msgspec.Struct, forbid_unknown_fields=True):
    effort: ReasoningEffort | None = None
    context: Literal["auto", "current_turn", "all_turns"] | None = None
    mode: str | None = None
    experimental: JsonObject | None = None
    summary: str | None = None
    generate_summary: str | None = None
    """Like `summary`, it is a hint: a response has the whole reasoning."""


def parse_options(fields: JsonObject) -> ResponsesOptions:
    for name, advice in _UNSUPPORTED_FIELDS.items():
        if fields.get(name):
            raise create_unsupported_error(name, advice)
    options = validate_fields(fields, ResponsesOptions)
    if options.conversation is not None and options.previous_response_id:
        message = "`conversation` and `previous_response_id` exclude each other."
        raise create_invalid_request_error(message, "conversation")
    if not (options.list_items() or options.previous_response_id or options.conversation):
        raise create_invalid_request_error("`input` is missing or empty.", "input")
    if _LOGPROBS_INCLUDE in (options.include or ()):
        raise create_unsupported_error("include", _UNSUPPORTED_FIELDS["top_logprobs"])
    return options


def translate_request(
    fields: JsonObject, options: ResponsesOptions, items: list[JsonObject], sampling: Sampling
) -> ParsedRequest:
    """Translate `fields`, whose input is the end of `items`. Others are checked as in chat."""
    settings = validate_fields(fields, Settings)
    tools = ToolList(settings.tools or [])
    reasoning = _parse_reasoning(settings.reasoning or {})
    instructions = filter(None, [settings.instructions, *tools.namespace_notes])
    messages = [{"role": "system", "content": text} for text in instructions]
    earlier_path = "conversation" if options.conversation else "previous_response_id"
    for index, item in enumerate(items, len(options.list_items()) - len(items)):
        path = f"input[{index}]" if index >= 0 else earlier_path
        messages.append(translate_item(item, path))
    chat_fields = {key: value for key, value in fields.items() if key not in _CONSUMED_FIELDS}
    chat_fields |= _translate_settings(settings, tools)
    if fields.get("continue_final_message") is None:  # OpenAI's API starts a new answer.
        chat_fields["continue_final_message"] = fields.get("add_generation_prompt") is False
    if reasoning.effort:
        chat_fields["reasoning_effort"] = reasoning.effort
    is_current_only = reasoning.context == "current_turn"
    chat_fields["messages"] = merge_messages(
        _remove_earlier_reasoning(messages) if is_current_only else messages
    )
    if not chat_fields["messages"]:
        raise create_invalid_request_error("`input` contains no message.", "input")
    settings.tools = settings.tools or None
    for name in SAMPLING_SETTINGS:
        if getattr(settings, name) is None and sampling != DEFAULT_SAMPLING:
            setattr(settings, name, getattr(sampling, name))
    context = Context(
        **msgspec.structs.asdict(settings),
        tool_aliases=tools.aliases or None,
        is_prewarm=options.is_prewarm,
        is_continuation=chat_fields["continue_final_message"] is True,
        conversation_id=options.conversation_id,
    )
    return ParsedRequest(
        options,
        chat_fields,
        bool(options.background),
        api_context=_encode_context(context),
        sent_messages=messages,
    )


def _parse_reasoning(fields: JsonObject) -> _ReasoningOptions:
    reasoning = validate_fields(fields, _ReasoningOptions, path="reasoning")
    if reasoning.context == "all_turns":
        advice = "A chat template may drop the reasoning of earlier turns. Use `auto`."
        raise create_unsupported_error("reasoning.context", advice)
    if reasoning.mode not in (None, "standard"):
        raise create_unsupported_error("reasoning.mode", "Only `standard` is available.")
    if reasoning.experimental:
        raise create_unsupported_error("reasoning.experimental", "Use `reasoning.effort`.")
    return reasoning


def _remove_earlier_reasoning(messages: list[JsonObject]) -> list[JsonObject]:
    """Remove the reasoning items that precede the user's last message."""
    start = max((i for i, each in enumerate(messages) if each["role"] == "user"), default=0)
    return [each for i, each in enumerate(messages) if i > start or "reasoning" not in each]


def _encode_context(context: Context) -> bytes:
    encoded = msgspec.json.encode(context)
    if len(encoded) <= MAX_ECHO_BYTES:
        return encoded
    text = context.text or {}
    if "schema" in (text.get("format") or ()) and len(msgspec.json.encode(text)) > MAX_ECHO_BYTES:
        # A client parses the answer by the format's type.
        kept = {k: v for k, v in text["format"].items() if k in ("type", "name", "strict")}
        context.text = text | {"format": kept | {"schema": {}}}
    for name in ("instructions", "reasoning", "text", "tool_choice", "tools"):
        if len(msgspec.json.encode(getattr(context, name))) > MAX_ECHO_BYTES:
            setattr(context, name, None)
    return msgspec.json.encode(context)


def _translate_settings(settings: Settings, tools: ToolList) -> JsonObject:
    translated: JsonObject = {}
    if settings.max_output_tokens is not None:
        translated["max_tokens"] = settings.max_output_tokens
    if tools.functions:
        translated["tools"] = tools.functions
    if isinstance(settings.tool_choice, dict):
        translated["tool_choice"] = translate_tool_choice(settings.tool_choice)
    elif settings.tool_choice and (tools.functions or settings.tool_choice == "required"):
        translated["tool_choice"] = settings.tool_choice
    text = validate_fields(settings.text or {}, _TextOptions, path="text")
    if text.format and text.format.get("type") != "text":
        translated["response_format"] = _translate_format(text.format)
    if text.verbosity:
        translated["verbosity"] = text.verbosity
    return translated


def _translate_format(text_format: JsonObject) -> JsonObject:
    match text_format.get("type"):
        case "json_object":
            return {"type": "json_object"}
        case "json_schema":
            validate_fields(text_format, _JsonSchemaFormat, path="text.format")
            return {"type": "json_schema", "json_schema": text_format}
    advice = "Use `text`, `json_object` or `json_schema`."
    raise create_unsupported_error("text.format.type", advice)
