"""The wire format of Chat Completions."""

from collections.abc import Sequence
from typing import Annotated, Any

import msgspec

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.engine_request import MAX_MESSAGE_COUNT
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.protocol.validation import validate_fields
from hearthline.registry.key_proofs import KeyProof
from hearthline.router.api.completions import CompletionBuilder, encode_completion
from hearthline.router.api.connection import Request
from hearthline.router.api.endpoints import Endpoints, get_failure_status
from hearthline.router.api.errors import render_error
from hearthline.router.api.inputs import RetrieveQuery, decode_body
from hearthline.router.api.parsing import ParsedRequest, RouterOptions
from hearthline.router.api.response import Response
from hearthline.router.api.submissions import BuildSubmission, ParseResult
from hearthline.router.api.timing import add_timing
from hearthline.router.requests.interfaces import Cursor

_ROLE_CHUNK = b'"choices":[{"index":0,"delta":{"role":"assistant"},"finish_reason":null}]'
_encode_json = msgspec.json.Encoder().encode


class _StreamOptions(msgspec.Struct, gc=False):
    include_usage: bool | None = None


class _ChatOptions(RouterOptions, kw_only=True):
    messages: Annotated[list[Any], msgspec.Meta(max_length=MAX_MESSAGE_COUNT)] | None = None
    stream_options: _StreamOptions | None = None


def parse_chat_request(fields: dict[str, Any]) -> ParsedRequest:
    options = validate_fields(fields, _ChatOptions)
    include_usage = bool(options.stream_options and options.stream_options.include_usage)
    return ParsedRequest(options, fields, include_usage=include_usage)


class ChatRenderer:
    """One `chat.completion.chunk` for each event, numbered with the event's sequence number."""

    __slots__ = ("_head", "_include_usage", "_starting_after", "_text_head", "partial_token_count")

    def __init__(self, info: RequestInfo, starting_after: int) -> None:
        self.partial_token_count: int | None = None
        self._include_usage = info.include_usage
        self._starting_after = starting_after
        envelope = {
            "id": info.request_id,
            "object": "chat.completion.chunk",
            "created": int(info.created_at),
            "model": info.model,
        }
        self._head = b"data: %b," % _encode_json(envelope)[:-1]
        self._text_head = self._head + b'"choices":[{"index":0,"delta":{"content":'

    def render_start(self) -> bytes:
        return b""

    def render_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> bytes:
        frames = []
        for event in events:
            if isinstance(event, str):
                frames.append(
                    b'%b%b},"finish_reason":null}],"hearthline":{"attempt":%d,"sequence":%d}}\n\n'
                    % (self._text_head, _encode_json(event), attempt, sequence)
                )
            elif not sequence and b'"logprobs":{' in event.json:
                frames.append(self._render_role_separately(event.json, attempt))
            else:
                frames.append(self._render_chunk(event.json[1:-1], attempt, sequence))
            sequence += 1
        return b"".join(frames)

    def render_completion(self, outcome: Outcome) -> bytes:
        sequence = len(outcome.events)
        if not self._include_usage or sequence <= self._starting_after:
            return b"data: [DONE]\n\n"
        members = b'"choices":[],"usage":%b' % outcome.usage
        chunk = self._render_chunk(members, outcome.attempt, sequence)
        return add_timing(chunk, outcome.timing) + b"data: [DONE]\n\n"

    def render_failure(self, failure: Failure, *, is_final: bool) -> bytes:
        return b"event: error\ndata: %b\n\n" % _encode_json({"error": render_error(failure)})

    def _render_role_separately(self, first_chunk: bytes, attempt: int) -> bytes:
        """Render the role as a chunk of its own, before `first_chunk`.

        The Node SDK duplicates the log probabilities of a stream's first chunk.
        """
        fields = msgspec.json.decode(first_chunk)
        fields["choices"][0]["delta"].pop("role", None)
        members = _encode_json(fields)[1:-1]
        return self._render_chunk(_ROLE_CHUNK, attempt, -1) + self._render_chunk(
            members, attempt, 0
        )

    def _render_chunk(self, members: bytes, attempt: int, sequence: int) -> bytes:
        position = b'"hearthline":{"attempt":%d,"sequence":%d}' % (attempt, sequence)
        return b"%b%b,%b}\n\n" % (self._head, members, position)


class _NodeHelperRenderer(ChatRenderer):
    """Renders for the Node SDK's stream helpers, which keep only the reasoning's last fragment.

    They take a choice's `message` for all that precedes its delta, so the last choice gets one.
    """

    __slots__ = ("_builder",)

    def __init__(self, info: RequestInfo) -> None:
        super().__init__(info, -1)
        self._builder = CompletionBuilder()

    def render_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> bytes:
        for event in events[:-1]:
            self._builder.add_event(event)
        last = events[-1] if events else ""
        chunk = {} if isinstance(last, str) else msgspec.json.decode(last.json)
        choice: dict[str, Any] = next(iter(chunk.get("choices", ())), {})
        if choice.get("finish_reason"):
            choice["message"] = msgspec.Raw(self._builder.encode_message())
        if events:
            self._builder.add_event(last)
        message = self._builder.render_choice()["message"]
        if not (choice.get("finish_reason") and _has_reasoning(message)):
            return super().render_events(attempt, sequence, events)
        frames = super().render_events(attempt, sequence, events[:-1])
        delta = choice.get("delta", {})
        # For each finished choice, the SDK emits the `done` event of the last call that began
        # before its delta. A further chunk would need a sequence number, which replays lack.
        if _has_reasoning(delta) or any(call.get("id") for call in delta.get("tool_calls") or ()):
            del choice["message"]
            chunk["choices"].append({"index": 0, "delta": {}, "finish_reason": None})
            chunk["choices"][-1]["message"] = msgspec.Raw(self._builder.encode_message())
        sequence += len(events) - 1
        return frames + self._render_chunk(_encode_json(chunk)[1:-1], attempt, sequence)


def _has_reasoning(message: dict[str, Any]) -> bool:
    return bool(message.get("reasoning") or message.get("reasoning_content"))


class ChatEndpoints(Endpoints):
    path = "/v1/chat/completions"
    deleted_object = "chat.completion.deleted"
    default_wait_s = 30.0
    state_has_output = False

    async def _parse_request(
        self, request: Request, tenant: str, build: BuildSubmission
    ) -> ParseResult:
        def parse_body(body: bytes) -> ParseResult:
            fields = decode_body(body)
            return build(fields, parse_chat_request(fields))

        return request.call.parse_body(parse_body)

    def _create_cursor(self, query: RetrieveQuery) -> Cursor:
        return Cursor(query.attempt, query.starting_after + 1)

    def _create_renderer(
        self, request: Request, info: RequestInfo, starting_after: int
    ) -> ChatRenderer:
        helper_method = request.call.head.headers.get(b"x-stainless-helper-method")
        if helper_method in (b"stream", b"runTools") and starting_after < 0:
            return _NodeHelperRenderer(info)
        return ChatRenderer(info, starting_after)

    async def _encode_completion(self, outcome: Outcome) -> bytes:
        return await encode_completion(outcome)

    async def _encode_state(self, state: RequestInfo | Outcome) -> bytes:
        if isinstance(state, RequestInfo):
            request_id, status = state.request_id, "in_progress"
        else:
            request_id = state.info.request_id
            status = get_failure_status(state.failure.code) if state.failure else "completed"
        return _encode_json({"id": request_id, "object": "chat.completion.state", "status": status})

    async def _fetch_state(
        self, tenant: str, request_id: str, wait_s: float, key: KeyProof
    ) -> Outcome:
        return await self._service.fetch(tenant, request_id, wait_s, key)

    async def _create_fetch_response(self, state: RequestInfo | Outcome) -> Response:
        assert isinstance(state, Outcome)
        return await self._create_outcome_response(state)
