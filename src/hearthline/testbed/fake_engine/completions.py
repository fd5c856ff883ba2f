"""The chat completion request and its response, as the fake engine reads and writes them."""

import secrets
import time
from http import HTTPStatus
from typing import Annotated, Literal

import msgspec

from hearthline.config import PositiveInt
from hearthline.testbed.fake_engine.gpu import Run
from hearthline.testbed.fake_engine.prefix_cache import Prompt, build_prompt
from hearthline.testbed.http_server import Connection

FinishReason = Literal["stop", "length"]


class _ContentPart(msgspec.Struct):
    text: str = ""


class _Message(msgspec.Struct):
    content: str | list[_ContentPart] | None = None

    def get_text(self) -> str:
        if isinstance(self.content, list):
            return "".join(part.text for part in self.content)
        return self.content or ""


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class _Metadata(msgspec.Struct):
    """Copies of the fields that sglang-router drops. Values in `metadata` are strings."""

    fake_output_tokens: Annotated[str, msgspec.Meta(pattern=r"^[1-9][0-9]{0,8}$")] | None = None
    user: str | None = None


class _Function(msgspec.Struct):
    name: str
    parameters: object = None


class _Tool(msgspec.Struct):
    function: _Function


class _JsonSchema(msgspec.Struct):
    schema: object = None


class _ResponseFormat(msgspec.Struct):
    json_schema: _JsonSchema | None = None


class ChatRequest(msgspec.Struct):
    """The fields that the engine reads. It ignores all others."""

    messages: Annotated[list[_Message], msgspec.Meta(min_length=1)]
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    max_tokens: PositiveInt | None = None
    max_completion_tokens: PositiveInt | None = None
    fake_output_tokens: PositiveInt = 64
    fake_label: str | None = None
    user: str | None = None
    """The run's label, after decoding: `fake_label`, or else `user` in `metadata` or the body."""
    cache_salt: str | None = None
    """Requests with different salts share no cached prefix, as in vLLM."""
    metadata: _Metadata | None = None
    tools: list[_Tool] | None = None
    tool_choice: str | _Tool | None = None
    response_format: _ResponseFormat | None = None

    def __post_init__(self) -> None:
        if metadata := self.metadata:
            self.fake_output_tokens = int(metadata.fake_output_tokens or self.fake_output_tokens)
            self.user = metadata.user or self.user
        self.user = self.fake_label or self.user
        if self.tools or self.response_format:
            self.build_structured_message()  # A schema without an example is a bad request.

    def build_prompt(self) -> Prompt:
        content = "".join(message.get_text() for message in self.messages)
        return build_prompt(content.encode(), (self.cache_salt or "").encode())

    def build_structured_message(self) -> dict[str, object] | None:
        """Return the whole answer if the request forces a tool call or has a `json_schema`."""
        if function := self._find_forced_function():
            call = {"name": function.name, "arguments": _encode_example(function.parameters)}
            fields = {"index": 0, "id": f"call_{secrets.token_hex(6)}", "type": "function"}
            return {"role": "assistant", "tool_calls": [fields | {"function": call}]}
        if self.response_format and (json_schema := self.response_format.json_schema):
            return {"role": "assistant", "content": _encode_example(json_schema.schema)}
        return None

    def _find_forced_function(self) -> _Function | None:
        choice = self.tool_choice
        name = choice.function.name if isinstance(choice, _Tool) else None
        functions = (tool.function for tool in self.tools or ())
        return next((f for f in functions if choice == "required" or f.name == name), None)

    def plan_output(self, free_context_tokens: int) -> tuple[int, FinishReason]:
        """Return the number of tokens to generate and the finish reason."""
        if self.build_structured_message():
            return 1, "stop"
        max_tokens = self.max_completion_tokens or self.max_tokens or free_context_tokens
        token_count = min(self.fake_output_tokens, max_tokens, free_context_tokens)
        return token_count, "length" if token_count < self.fake_output_tokens else "stop"


def _encode_example(schema: object) -> str:
    # Imported here, so that most fake engines do not hold the validator in memory.
    from hearthline.testbed.fake_engine.structured_answers import encode_example

    return encode_example(schema)


def format_tokens(tag: str, start: int, end: int) -> str:
    """Return the text of the tokens `start` to `end - 1` of the run `tag`."""
    return f"{tag}.%d " * (end - start) % tuple(range(start, end))


def build_usage(run: Run) -> dict[str, object]:
    return {
        "prompt_tokens": run.prompt.token_count,
        "completion_tokens": run.token_count,
        "total_tokens": run.prompt.token_count + run.token_count,
        "prompt_tokens_details": {"cached_tokens": run.cached_tokens},
    }


class Response:
    """Writes the output of one run to its connection."""

    def __init__(self, request: ChatRequest, model: str, connection: Connection) -> None:
        self.tag = secrets.token_hex(6)
        self.connection = connection
        self._is_stream = bool(request.stream)
        self._structured_message = request.build_structured_message()
        self._include_usage = bool(request.stream_options and request.stream_options.include_usage)
        self._envelope = {
            "id": f"chatcmpl-{self.tag}",
            "object": "chat.completion.chunk" if request.stream else "chat.completion",
            "created": int(time.time()),
            "model": model,
        }
        # Token events differ only in their index, so they are formatted, not encoded.
        placeholder = f"{self.tag}.%d ".encode()
        event = self._encode_delta({"content": placeholder.decode()})
        head, _, tail = event.rpartition(placeholder)
        self._token_template = head.replace(b"%", b"%%") + placeholder + tail
        if self._is_stream:
            connection.begin_stream()

    def send_tokens(self, start: int, end: int) -> None:
        if not self._is_stream:
            return
        events = b""
        for index in range(start, end):
            events += self._token_template % index if index else self._encode_first_token()
        self.connection.send_chunk(events)

    def send_finish(self, run: Run, reason: FinishReason) -> None:
        finish_reason = "tool_calls" if "tool_calls" in (self._structured_message or ()) else reason
        usage = build_usage(run)
        if self._is_stream:
            events = self._encode_delta({}, finish_reason)
            if self._include_usage:
                events += self._encode_event(choices=[], usage=usage)
            self.connection.end_stream(events + b"data: [DONE]\n\n")
        else:
            message = self._build_message(run.token_count)
            choice = {"index": 0, "message": message, "finish_reason": finish_reason}
            completion = self._envelope | {"choices": [choice], "usage": usage}
            self.connection.send_json(HTTPStatus.OK, completion)

    def _encode_first_token(self) -> bytes:
        return self._encode_delta(self._build_message(1))

    def _build_message(self, token_count: int) -> dict[str, object]:
        text = format_tokens(self.tag, 0, token_count)
        return self._structured_message or {"role": "assistant", "content": text}

    def _encode_delta(self, delta: dict[str, object], finish_reason: str | None = None) -> bytes:
        choice = {"index": 0, "delta": delta, "finish_reason": finish_reason}
        return self._encode_event(choices=[choice])

    def _encode_event(self, **fields: object) -> bytes:
        return b"data: %b\n\n" % msgspec.json.encode(self._envelope | fields)
