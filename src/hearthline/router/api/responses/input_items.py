"""Translation of Responses items into Chat Completions messages."""

import itertools
from collections.abc import Iterator
from typing import Literal

import msgspec

from hearthline.protocol.engine_request import check_media_url
from hearthline.protocol.validation import create_unsupported_error, validate_fields
from hearthline.router.api.responses.tools import CustomArguments, JsonObject, qualify_name


class _MessageExtension(msgspec.Struct):
    is_continuation: bool = False


class _Message(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[JsonObject]
    hearthline: _MessageExtension | None = None


class _Call(msgspec.Struct, kw_only=True):
    call_id: str
    name: str
    namespace: str | None = None


class _FunctionCall(_Call):
    arguments: str


class _CustomCall(_Call):
    input: str


class _CallOutput(msgspec.Struct):
    call_id: str
    output: str | list[JsonObject]


class _TextPart(msgspec.Struct):
    text: str


class _Reasoning(msgspec.Struct):
    content: list[_TextPart] | None = None
    summary: list[_TextPart] | None = None


class _RefusalPart(msgspec.Struct):
    refusal: str


class _ImagePart(msgspec.Struct):
    image_url: str
    detail: str | None = "auto"

    def __post_init__(self) -> None:
        check_media_url(self.image_url)


def translate_item(item: JsonObject, path: str) -> JsonObject:
    """Return the item as a message of its own. `path` names it in errors."""
    match item.get("type") or "message":
        case "message":
            message = validate_fields(item, _Message, path=path)
            # Most chat templates of open models have no `developer` role.
            role = "system" if message.role == "developer" else message.role
            content = _translate_content(message.content, f"{path}.content")
            if role == "assistant" and message.hearthline and message.hearthline.is_continuation:
                return {"role": role, "content": content, "is_continuation": True}
            return {"role": role, "content": content}
        case "function_call":
            call = validate_fields(item, _FunctionCall, path=path)
            return _translate_call(call, call.arguments)
        case "custom_tool_call":
            custom = validate_fields(item, _CustomCall, path=path)
            arguments = msgspec.json.encode(CustomArguments(custom.input))
            return _translate_call(custom, arguments.decode())
        case "function_call_output" | "custom_tool_call_output":
            result = validate_fields(item, _CallOutput, path=path)
            content = _translate_content(result.output, f"{path}.output")
            return {"role": "tool", "tool_call_id": result.call_id, "content": content}
        case "reasoning":
            reasoning = validate_fields(item, _Reasoning, path=path)
            parts = reasoning.content or reasoning.summary or ()
            return {"role": "assistant", "reasoning": "\n\n".join(part.text for part in parts)}
    advice = "Use messages, reasoning, item references, and function or custom calls and outputs."
    raise create_unsupported_error(f"{path}.type", advice)


def merge_messages(messages: list[JsonObject]) -> list[JsonObject]:
    """Return one system message, first, and one message for each run of the assistant's items.

    Many chat templates refuse anything else.
    """
    messages = list(_convert_system_turns(messages))
    instructions = [message["content"] for message in messages if message["role"] == "system"]
    merged = [{"role": "system", "content": _join_contents(instructions)}] if instructions else []
    others = (message for message in messages if message["role"] != "system")
    for role, group in itertools.groupby(others, lambda message: message["role"]):
        run = list(group)
        merged += _merge_assistant_messages(run) if role == "assistant" else run
    return merged


def _convert_system_turns(messages: list[JsonObject]) -> Iterator[JsonObject]:
    """Give a turn of only system messages to the user. Moving it would merge two answers."""
    runs = [(role, list(run)) for role, run in itertools.groupby(messages, lambda m: m["role"])]
    for index, (role, run) in enumerate(runs):
        previous = runs[index - 1][1][-1] if index else {}
        follows_answer = previous.get("role") == "assistant" and "tool_calls" not in previous
        precedes_answer = index + 1 == len(runs) or runs[index + 1][0] == "assistant"
        if role == "system" and follows_answer and precedes_answer:
            yield {"role": "user", "content": _join_contents([each["content"] for each in run])}
        else:
            yield from run


def _merge_assistant_messages(messages: list[JsonObject]) -> list[JsonObject]:
    contents: list[str | list[JsonObject]] = []
    for message in messages:
        if "is_continuation" in message and contents:
            contents.append(_join_contents([contents.pop(), message["content"]], separator=""))
        elif "content" in message:
            contents.append(message["content"])
    calls = [call for message in messages for call in message.get("tool_calls", ())]
    reasoning = "".join(message.get("reasoning", "") for message in messages)
    if not (contents or calls or reasoning):
        return []
    merged: JsonObject = {"role": "assistant", "content": _join_contents(contents)}
    if calls:
        merged |= {"content": merged["content"] or None, "tool_calls": calls}
    if reasoning:  # vLLM reads the first name, and llama-server and SGLang the second.
        merged |= {"reasoning": reasoning, "reasoning_content": reasoning}
    return [merged]


def _join_contents(
    contents: list[str | list[JsonObject]], separator: str = "\n\n"
) -> str | list[JsonObject]:
    parts = [
        part
        for content in contents
        for part in ([{"type": "text", "text": content}] if isinstance(content, str) else content)
    ]
    if all(part["type"] == "text" for part in parts):
        return separator.join(part["text"] for part in parts)
    return parts


def _translate_call(call: _Call, arguments: str) -> JsonObject:
    function = {"name": qualify_name(call.name, call.namespace), "arguments": arguments}
    calls = [{"id": call.call_id, "type": "function", "function": function}]
    return {"role": "assistant", "tool_calls": calls}


def _translate_content(content: str | list[JsonObject], path: str) -> str | list[JsonObject]:
    if isinstance(content, str):
        return content
    parts = [_translate_part(part, f"{path}[{index}]") for index, part in enumerate(content)]
    if len(parts) == 1 and parts[0]["type"] == "text":
        return str(parts[0]["text"])
    return parts


def _translate_part(part: JsonObject, path: str) -> JsonObject:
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
