"""Translation between Chat Completions and Ollama's `/api/chat`."""

from collections.abc import Iterator

import msgspec

from hearthline.node.engines.chunks import EngineError, Suspect, decode_chunk
from hearthline.node.engines.generic import (
    StreamDecoder,
    create_refusal,
    move_names_to_content,
    normalize_seed,
)
from hearthline.node.interfaces import JsonObject
from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.engine_request import list_extra_fields
from hearthline.protocol.events import MAX_OUTPUT_BYTES

_OPTION_NAMES = {"max_tokens": "num_predict", "repetition_penalty": "repeat_penalty"} | {
    name: name
    for name in (
        *("temperature", "top_p", "top_k", "min_p", "seed", "stop"),
        *("frequency_penalty", "presence_penalty", "num_predict"),
    )
}
_THINKING_LEVELS = {"none": False, "minimal": "low", "xhigh": "high", "max": "high"}


class _Message(msgspec.Struct, frozen=True):
    content: str = ""
    thinking: str = ""


class _Reply(msgspec.Struct):
    message: _Message = _Message()
    done: bool = False
    done_reason: str = ""
    prompt_eval_count: int = 0
    eval_count: int = 0


def translate_request(request: JsonObject) -> JsonObject:
    """Raise `EngineError` for an engine-specific field, which Ollama would ignore."""
    for name in list_extra_fields(request):
        if name not in _OPTION_NAMES and request[name] is not None:
            raise create_refusal(f"Ollama does not support `{name}`")
    normalize_seed(request)
    move_names_to_content(request)
    options = {option: request[name] for name, option in _OPTION_NAMES.items() if name in request}
    body = {"messages": list(map(_translate_message, request["messages"])), "options": options}
    if effort := request.get("reasoning_effort"):
        return body | {"think": _THINKING_LEVELS.get(effort, effort)}
    if variables := request.get("chat_template_kwargs"):
        return body | {"think": variables["enable_thinking"]}
    return body


def _translate_message(message: JsonObject) -> JsonObject:
    translated = {"role": message["role"], "content": message.get("content") or ""}
    return translated | ({"thinking": message["reasoning"]} if message.get("reasoning") else {})


class OllamaStreamDecoder(StreamDecoder):
    """Decodes one JSON object from each line."""

    def __init__(self) -> None:
        self._partial_line = bytearray()

    def decode_chunks(self, received: bytes) -> Iterator[JsonObject | None]:
        *lines, tail = received.split(b"\n")
        if lines:
            lines[0] = bytes(self._partial_line) + lines[0]
            self._partial_line.clear()
        self._partial_line += tail
        if len(self._partial_line) > MAX_OUTPUT_BYTES:
            raise OutputTooLargeError(f"a line exceeds the limit of {MAX_OUTPUT_BYTES} bytes")
        for line in filter(bytes.strip, lines):
            fields = decode_chunk(line)
            yield fields if "error" in fields else _translate_reply(fields)
            if fields.get("done"):
                yield None

    def check_end(self) -> None:
        """Raise `EngineError` for a response without an end.

        Only Ollama's limit on repeated tokens ends a response without `done` or `error`.
        """
        message = "Ollama aborted the answer, as it does when one token repeats more than 30 times"
        raise EngineError(message, suspect=Suspect.CRASH_OR_TRUNCATION)


def _translate_reply(fields: JsonObject) -> JsonObject:
    try:
        reply = msgspec.convert(fields, _Reply)
    except msgspec.ValidationError as error:
        raise EngineError(f"the engine sent an invalid chunk: {error}") from error
    texts = {"content": reply.message.content, "reasoning": reply.message.thinking}
    delta = {key: text for key, text in texts.items() if text}
    choice: JsonObject = {"index": 0, "delta": delta, "finish_reason": None}
    if not reply.done:
        return {"choices": [choice]}
    if reply.done_reason not in ("stop", "length"):
        raise EngineError(f"the engine's done_reason is {reply.done_reason!r}")
    usage = {"prompt_tokens": reply.prompt_eval_count, "completion_tokens": reply.eval_count}
    usage["total_tokens"] = reply.prompt_eval_count + reply.eval_count
    return {"choices": [choice | {"finish_reason": reply.done_reason}], "usage": usage}
