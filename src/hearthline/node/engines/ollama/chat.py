"""Translation between Chat Completions and Ollama's `/api/chat`."""

from collections.abc import Iterator

import msgspec

from hearthline.node.engines.chunks import EngineError, Suspect, decode_chunk
from hearthline.node.engines.generic import (
    StreamDecoder,
    create_refusal,
    move_names_to_content,
    normalize_arguments,
    normalize_seed,
    take_stop_sequences,
)
from hearthline.node.engines.ollama.calls import CallRestorer
from hearthline.node.engines.ollama.logprobs import restore_token_bytes
from hearthline.node.interfaces import JsonObject
from hearthline.node.output import OutputTooLargeError
from hearthline.protocol.engine_request import list_extra_fields
from hearthline.protocol.events import MAX_OUTPUT_BYTES

_OPTION_NAMES = {
    "max_tokens": "num_predict",
    "max_completion_tokens": "num_predict",
    "repetition_penalty": "repeat_penalty",
} | {
    name: name
    for name in (
        *("temperature", "top_p", "top_k", "min_p", "typical_p", "seed"),
        *("frequency_penalty", "presence_penalty", "repeat_penalty", "num_predict"),
    )
}
_UNSUPPORTED_FIELDS = ("logit_bias", "min_tokens", "ignore_eos")
_THINKING_LEVELS = {"none": False, "minimal": "low", "xhigh": "high", "max": "high"}


class _Function(msgspec.Struct):
    name: str
    arguments: JsonObject | None = None


class _ToolCall(msgspec.Struct):
    function: _Function
    id: str = ""


class _Message(msgspec.Struct, frozen=True):
    content: str = ""
    thinking: str = ""
    tool_calls: tuple[_ToolCall, ...] | None = None


class _Reply(msgspec.Struct):
    message: _Message = _Message()
    response: str = ""
    thinking: str = ""
    """Both are from `/api/generate`, whose grammar allows no reasoning."""
    logprobs: list[JsonObject] | None = None
    done: bool = False
    done_reason: str = ""
    prompt_eval_count: int = 0
    eval_count: int = 0


def translate_request(request: JsonObject, capabilities: frozenset[str]) -> JsonObject:
    """Raise `EngineError` for anything that Ollama would ignore without an error."""
    extra_names = [name for name in list_extra_fields(request) if request[name] is not None]
    for name in (*filter(request.get, _UNSUPPORTED_FIELDS), *extra_names):
        if name not in _OPTION_NAMES:
            raise create_refusal(f"Ollama does not support `{name}`")
    normalize_seed(request)
    move_names_to_content(request)
    options = {option: request[name] for name, option in _OPTION_NAMES.items() if name in request}
    options.setdefault("repeat_penalty", 1.0)  # Unlike other engines, Ollama defaults to 1.1.
    if stop_sequences := take_stop_sequences(request):
        options["stop"] = stop_sequences
    tool_names: dict[str | None, str] = {}
    messages = [_translate_message(message, tool_names) for message in request["messages"]]
    if "vision" not in capabilities and any("images" in message for message in messages):
        raise create_refusal("the model does not support image input")
    body: JsonObject = {
        name: request[name] for name in ("logprobs", "top_logprobs") if name in request
    }
    match request.get("tool_choice", "auto"):
        case "auto" if request.get("tools"):
            body["tools"] = request["tools"]
        case "auto" | "none":
            pass
        case _:
            raise create_refusal("Ollama supports only the `tool_choice` values auto and none")
    thinking = request.get("chat_template_kwargs", {}) | request
    if effort := thinking.get("reasoning_effort"):
        body["think"] = _THINKING_LEVELS.get(effort, effort)
    elif (is_enabled := thinking.get("enable_thinking", thinking.get("thinking"))) is not None:
        body["think"] = is_enabled
    return body | {"messages": messages, "options": options}


def _translate_message(message: JsonObject, tool_names: dict[str | None, str]) -> JsonObject:
    """`tool_names` collects the function of each call ID, by which Ollama labels a result."""
    role = {"developer": "system", "function": "tool"}.get(message["role"], message["role"])
    content = message.get("content") or message.get("refusal") or ""
    translated: JsonObject = {"role": role, "content": content}
    if isinstance(content, list):
        translated |= _translate_parts(content)
    if thinking := message.get("reasoning") or message.get("reasoning_content"):
        translated["thinking"] = thinking
    for call in message.get("tool_calls", ()):
        function = call["function"]
        tool_names[call.get("id")] = function["name"]
        arguments = _decode_arguments(normalize_arguments(function["arguments"]))
        function = function | {"arguments": _quote_large_integers(arguments)}
        translated.setdefault("tool_calls", []).append({"id": call.get("id"), "function": function})
    if role == "tool":
        call_id = translated["tool_call_id"] = message.get("tool_call_id")
        translated["tool_name"] = message.get("name") or tool_names.get(call_id)
    return translated


def _translate_parts(parts: list[JsonObject]) -> JsonObject:
    texts, images = [], []
    for part in parts:
        match part:
            case {"text": text} | {"refusal": text}:
                texts.append(text)
            case {"image_url": {"url": url}}:
                images.append(url.partition(",")[2])
            case _:
                raise create_refusal(f"Ollama does not support content of type `{part['type']}`")
    return {"content": "\n".join(texts)} | ({"images": images} if images else {})


def _decode_arguments(arguments: str | JsonObject) -> JsonObject:
    if not isinstance(arguments, str):
        return arguments
    try:
        return msgspec.json.decode(arguments, type=JsonObject)
    except (ValueError, RecursionError) as error:
        raise create_refusal(f"a tool call's `arguments` is no JSON object: {error}") from error


def _quote_large_integers(value: object) -> object:
    """Ollama rounds a number to a float64, so only a string shows the model all its digits."""
    if isinstance(value, dict):
        return {key: _quote_large_integers(member) for key, member in value.items()}
    if isinstance(value, list):
        return list(map(_quote_large_integers, value))
    return str(value) if isinstance(value, int) and abs(value) > 2**53 else value


def build_usage_report(prompt_tokens: int, completion_tokens: int) -> JsonObject:
    return {
        "prompt_tokens": prompt_tokens,
        "completion_tokens": completion_tokens,
        "total_tokens": prompt_tokens + completion_tokens,
    }


def _restore_output(reply: _Reply, restorer: CallRestorer) -> str:
    """Correct the calls in `reply`, and return the text that Ollama has dropped."""
    message, text = reply.message, ""
    if not message.thinking:
        tokens = "".join(str(entry.get("token", "")) for entry in reply.logprobs or ())
        restorer.record_tokens(tokens, message.content)
        if not message.tool_calls and (text := restorer.take_stopped_text()):
            return text
    for call in message.tool_calls or ():
        prefix, name, arguments = restorer.restore_call(
            call.function.name, call.function.arguments or {}
        )
        call.function = _Function(name, arguments)
        text += prefix
    return text + restorer.take_dropped_text(reply.done_reason == "stop") if reply.done else text


class OllamaStreamDecoder(StreamDecoder):
    """Decodes one JSON object from each line."""

    def __init__(
        self,
        allows_parallel_calls: bool,
        omits_logprobs: bool = False,
        restorer: CallRestorer | None = None,
    ) -> None:
        self._restorer = restorer
        self.prompt_tokens = 0
        self.token_count = 0
        """Of the output so far. Before the last line, it is exact only with logprobs."""
        self._omits_logprobs = omits_logprobs
        self._has_hidden_output = False
        self._allows_parallel_calls = allows_parallel_calls
        self._partial_line = bytearray()
        self._call_count = 0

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
            yield fields if "error" in fields else self._translate_reply(fields)
            if fields.get("done"):
                yield None

    def has_hidden_output(self) -> bool:
        return self._has_hidden_output

    def check_end(self) -> None:
        """Only Ollama's limit on repeated tokens ends a response without `done` or `error`."""
        message = "Ollama aborted the answer, as it does when one token repeats more than 30 times"
        raise EngineError(message, suspect=Suspect.CRASH_OR_TRUNCATION)

    def _translate_reply(self, fields: JsonObject) -> JsonObject:
        try:
            reply = msgspec.convert(fields, _Reply)
        except msgspec.ValidationError as error:
            raise EngineError(f"the engine sent an invalid chunk: {error}") from error
        content = reply.message.content or reply.thinking + reply.response
        texts = {"content": content, "reasoning": reply.message.thinking}
        delta: JsonObject = {key: text for key, text in texts.items() if text}
        self.token_count += len(reply.logprobs or ()) or bool(delta and not reply.done)
        if self._restorer and (text := _restore_output(reply, self._restorer)):
            delta["content"] = content + text
        for call in reply.message.tool_calls or ():
            if self._allows_parallel_calls or not self._call_count:
                delta.setdefault("tool_calls", []).append(self._translate_call(call))
        choice: JsonObject = {"index": 0, "delta": delta, "finish_reason": None}
        if reply.logprobs and self._omits_logprobs:
            self._has_hidden_output = True
        elif reply.logprobs:
            entries: list[JsonObject] = [{"top_logprobs": []} | entry for entry in reply.logprobs]
            restore_token_bytes(entries, reply.message.thinking + content)
            choice["logprobs"] = {"content": entries}
        if not reply.done:
            return {"choices": [choice]}
        if reply.done_reason not in ("stop", "length"):
            raise EngineError(f"the engine's done_reason is {reply.done_reason!r}")
        # Clients discard the calls of a truncated answer.
        if self._restorer and self._restorer.has_lost_text and not self._call_count:
            reply.done_reason = "length"
        is_call = self._call_count and reply.done_reason == "stop"
        choice["finish_reason"] = "tool_calls" if is_call else reply.done_reason
        self.prompt_tokens = reply.prompt_eval_count
        self.token_count = max(self.token_count, reply.eval_count)
        usage = build_usage_report(reply.prompt_eval_count, reply.eval_count)
        return {"choices": [choice], "usage": usage}

    def _translate_call(self, call: _ToolCall) -> JsonObject:
        index = self._call_count
        self._call_count += 1
        arguments = msgspec.json.encode(call.function.arguments or {}).decode()
        function = {"name": call.function.name, "arguments": arguments}
        call_id = call.id or f"call_{index}"
        return {"index": index, "id": call_id, "type": "function", "function": function}
