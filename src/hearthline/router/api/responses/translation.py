"""Translation of a Responses request into a Chat Completions request."""

from typing import Annotated, Any, Literal

import msgspec

from hearthline.protocol.engine_request import (
    MAX_MESSAGE_COUNT,
    MAX_TOOL_COUNT,
    TokenLimit,
    check_media_url,
)
from hearthline.protocol.validation import (
    create_invalid_request_error,
    create_unsupported_error,
    validate_fields,
)
from hearthline.router.api.parsing import Label, Metadata, ParsedRequest, RouterOptions

MAX_ECHO_BYTES = 2048
"""A longer setting is not repeated in `response` objects, which last for the retention period."""

_Object = dict[str, Any]

_UNSUPPORTED_FIELDS = {
    "previous_response_id": "Send the earlier turns in `input`.",
    "conversation": "Send the earlier turns in `input`.",
    "prompt": "Send the text in `instructions` and `input`.",
    "messages": "Send the messages in `input`.",
    "context_management": "Shorten `input` in the client.",
    "top_logprobs": "Use /v1/chat/completions for log probabilities.",
    "max_tool_calls": "It applies only to hosted tools, of which there are none.",
    "image": "Only text output is available.",
    "moderation": "There is no moderation model.",
}
_IGNORED_INCLUDE = "reasoning.encrypted_content"
"""Agent frameworks always ask for it. Reasoning is returned as plain text instead."""


class Settings(msgspec.Struct, kw_only=True, omit_defaults=True):
    """The request fields that every `response` object repeats."""

    instructions: str | None = None
    max_output_tokens: TokenLimit | None = None
    metadata: Metadata | None = None
    parallel_tool_calls: bool | None = None
    reasoning: _Object | None = None
    temperature: float | None = None
    text: _Object | None = None
    tool_choice: Literal["auto", "none", "required"] | _Object | None = None
    tools: Annotated[list[_Object], msgspec.Meta(max_length=MAX_TOOL_COUNT)] | None = None
    top_p: float | None = None
    user: Label | None = None
    safety_identifier: Label | None = None
    prompt_cache_key: Label | None = None
    service_tier: str | None = None
    store: bool | None = None


class _Request(RouterOptions, kw_only=True):
    input: str | Annotated[list[_Object], msgspec.Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]
    background: bool | None = None
    include: list[str] | None = None
    truncation: Literal["auto", "disabled"] | None = None


_FORWARDED_FIELDS = frozenset({"parallel_tool_calls", "temperature", "top_p", "model"})
_CONSUMED_FIELDS = frozenset(
    {*_Request.__struct_fields__, *Settings.__struct_fields__, *_UNSUPPORTED_FIELDS}
    | {"access_programs", "background_options", "storage_routing"}
).difference(_FORWARDED_FIELDS)


class _Message(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[_Object]


class _FunctionCall(msgspec.Struct):
    call_id: str
    name: str
    arguments: str


class _FunctionCallOutput(msgspec.Struct):
    call_id: str
    output: str | list[_Object]


class _TextPart(msgspec.Struct):
    text: str


class _RefusalPart(msgspec.Struct):
    refusal: str


class _ImagePart(msgspec.Struct):
    image_url: str
    detail: str | None = "auto"

    def __post_init__(self) -> None:
        check_media_url(self.image_url)


class _Named(msgspec.Struct):
    name: str


class _JsonSchemaFormat(_Named):
    schema: _Object


class _TextOptions(msgspec.Struct):
    format: _Object | None = None


def translate_request(fields: _Object) -> ParsedRequest:
    """Validate and translate `fields`. Fields that it does not define are checked as in chat."""
    _reject_unsupported_fields(fields)
    request = validate_fields(fields, _Request)
    settings = validate_fields(fields, Settings)
    if request.truncation == "auto":
        raise create_unsupported_error("truncation", "Only `disabled` is available.")
    if any(name != _IGNORED_INCLUDE for name in request.include or ()):
        raise create_unsupported_error("include", "Responses have no optional fields.")
    chat_fields = {key: value for key, value in fields.items() if key not in _CONSUMED_FIELDS}
    chat_fields |= _translate_settings(settings)
    chat_fields["messages"] = _translate_input(settings.instructions, request.input)
    api_context = _encode_settings(settings)
    return ParsedRequest(request, chat_fields, bool(request.background), api_context=api_context)


def _encode_settings(settings: Settings) -> bytes:
    encoded = msgspec.json.encode(settings)
    if len(encoded) <= MAX_ECHO_BYTES:
        return encoded
    for name in ("instructions", "reasoning", "text", "tool_choice", "tools"):
        if len(msgspec.json.encode(getattr(settings, name))) > MAX_ECHO_BYTES:
            setattr(settings, name, None)
    return msgspec.json.encode(settings)


def _reject_unsupported_fields(fields: _Object) -> None:
    for name, advice in _UNSUPPORTED_FIELDS.items():
        if fields.get(name):
            raise create_unsupported_error(name, advice)


def _translate_settings(settings: Settings) -> _Object:
    translated: _Object = {}
    if settings.max_output_tokens is not None:
        translated["max_tokens"] = settings.max_output_tokens
    if settings.reasoning and settings.reasoning.get("effort"):
        translated["reasoning_effort"] = settings.reasoning["effort"]
    if settings.tools:
        translated["tools"] = [
            _translate_function(tool, f"tools[{index}]")
            for index, tool in enumerate(settings.tools)
        ]
    if isinstance(settings.tool_choice, dict):
        translated["tool_choice"] = _translate_function(settings.tool_choice, "tool_choice")
    elif settings.tool_choice and settings.tools:
        translated["tool_choice"] = settings.tool_choice
    text_format = validate_fields(settings.text or {}, _TextOptions, path="text").format
    if text_format and text_format.get("type") != "text":
        translated["response_format"] = _translate_format(text_format)
    return translated


def _nest_fields(value: _Object) -> _Object:
    """Turn `{"type": T, **fields}` into Chat Completions' `{"type": T, T: fields}`."""
    fields = {key: field for key, field in value.items() if key != "type" and field is not None}
    return {"type": value["type"], value["type"]: fields}


def _translate_function(tool: _Object, path: str) -> _Object:
    if tool.get("type") != "function":
        raise create_unsupported_error(f"{path}.type", "Only `function` is available.")
    validate_fields(tool, _Named, path=path)
    return _nest_fields(tool)


def _translate_format(text_format: _Object) -> _Object:
    match text_format.get("type"):
        case "json_object":
            return {"type": "json_object"}
        case "json_schema":
            validate_fields(text_format, _JsonSchemaFormat, path="text.format")
            return _nest_fields(text_format)
    advice = "Use `text`, `json_object` or `json_schema`."
    raise create_unsupported_error("text.format.type", advice)


def _translate_input(instructions: str | None, items: str | list[_Object]) -> list[_Object]:
    messages: list[_Object] = [{"role": "system", "content": instructions}] if instructions else []
    if isinstance(items, str):
        return [*messages, {"role": "user", "content": items}]
    for index, item in enumerate(items):
        _append_item(messages, item, f"input[{index}]")
    if not messages:
        raise create_invalid_request_error("`input` contains no message.", "input")
    return messages


def _append_item(messages: list[_Object], item: _Object, path: str) -> None:
    match item.get("type") or "message":
        case "message":
            message = validate_fields(item, _Message, path=path)
            # Most chat templates of open models have no `developer` role.
            role = "system" if message.role == "developer" else message.role
            content = _translate_content(message.content, f"{path}.content")
            messages.append({"role": role, "content": content})
        case "function_call":
            call = validate_fields(item, _FunctionCall, path=path)
            if not messages or messages[-1]["role"] != "assistant":
                messages.append({"role": "assistant", "content": None})
            function = {"name": call.name, "arguments": call.arguments}
            messages[-1].setdefault("tool_calls", []).append(
                {"id": call.call_id, "type": "function", "function": function}
            )
        case "function_call_output":
            result = validate_fields(item, _FunctionCallOutput, path=path)
            content = _translate_content(result.output, f"{path}.output")
            messages.append({"role": "tool", "tool_call_id": result.call_id, "content": content})
        case "reasoning":
            pass  # Clients send earlier output back whole, but engines take no past reasoning.
        case _:
            advice = "Use `message`, `function_call`, `function_call_output` or `reasoning`."
            raise create_unsupported_error(f"{path}.type", advice)


def _translate_content(content: str | list[_Object], path: str) -> str | list[_Object]:
    if isinstance(content, str):
        return content
    parts = [_translate_part(part, f"{path}[{index}]") for index, part in enumerate(content)]
    if len(parts) == 1 and parts[0]["type"] == "text":
        return str(parts[0]["text"])
    return parts


def _translate_part(part: _Object, path: str) -> _Object:
    match part.get("type"):
        case "input_text" | "output_text":
            return {"type": "text", "text": validate_fields(part, _TextPart, path=path).text}
        case "refusal":
            return {"type": "text", "text": validate_fields(part, _RefusalPart, path=path).refusal}
        case "input_image":
            image = validate_fields(part, _ImagePart, path=path)
            image_url = {"url": image.image_url, "detail": image.detail}
            return {"type": "image_url", "image_url": image_url}
    advice = "Use `input_text`, `output_text` or `input_image`."
    raise create_unsupported_error(f"{path}.type", advice)
