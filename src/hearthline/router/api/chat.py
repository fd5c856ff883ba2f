"""The wire format of Chat Completions."""

from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
from aiohttp import web

from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.router.api.completions import encode_completion
from hearthline.router.api.endpoints import Endpoints, ParsedRequest, get_failure_status
from hearthline.router.api.errors import create_invalid_request_error, render_error
from hearthline.router.api.inputs import RetrieveQuery, validate_fields
from hearthline.router.requests.interfaces import Cursor

DEFAULT_WAIT_S = 30.0
MAX_MESSAGE_COUNT = 4096
"""Bounds the time for which one request's validation and hashing block the event loop."""

TokenLimit = Annotated[int, msgspec.Meta(ge=1)]

_encode_json = msgspec.json.Encoder().encode


class _ContentPart(msgspec.Struct, gc=False):
    type: str
    text: str | None = None


class _Message(msgspec.Struct, gc=False):
    role: Annotated[str, msgspec.Meta(min_length=1)]
    content: str | list[_ContentPart] | None = None


class _StreamOptions(msgspec.Struct, gc=False):
    include_usage: bool | None = None


class ChatRequest(msgspec.Struct, gc=False):
    """The fields that the router or the node reads, or that are often wrong.

    The engine validates all others.
    """

    model: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    messages: Annotated[list[_Message], msgspec.Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]
    stream: bool | None = None
    stream_options: _StreamOptions | None = None
    n: Annotated[int, msgspec.Meta(ge=1)] | None = None
    max_tokens: TokenLimit | None = None
    max_completion_tokens: TokenLimit | None = None
    temperature: Annotated[float, msgspec.Meta(ge=0)] | None = None
    top_p: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    tools: list[dict[str, Any]] | None = None


def validate_chat_request(fields: dict[str, Any]) -> ChatRequest:
    request = validate_fields(fields, ChatRequest)
    if request.n not in (None, 1):
        raise create_invalid_request_error(
            "`n` must be 1. Send one request for each choice.", "n", "unsupported_parameter"
        )
    for index, message in enumerate(request.messages):
        if message.content is None and message.role != "assistant":
            param = f"messages[{index}].content"
            raise create_invalid_request_error(
                f"`{param}` is required unless the role is `assistant`.", param
            )
    return request


class ChatRenderer:
    """One `chat.completion.chunk` for each event, numbered with the event's sequence number."""

    __slots__ = ("_head", "_include_usage", "_starting_after", "_text_head")

    def __init__(self, info: RequestInfo, starting_after: int) -> None:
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
            else:
                frames.append(self._render_chunk(event.json[1:-1], attempt, sequence))
            sequence += 1
        return b"".join(frames)

    def render_completion(self, outcome: Outcome) -> bytes:
        sequence = len(outcome.events)
        if not self._include_usage or sequence <= self._starting_after:
            return b"data: [DONE]\n\n"
        members = b'"choices":[],"usage":%b' % outcome.usage
        return self._render_chunk(members, outcome.attempt, sequence) + b"data: [DONE]\n\n"

    def render_failure(self, failure: Failure, *, is_final: bool) -> bytes:
        return b"event: error\ndata: %b\n\n" % _encode_json({"error": render_error(failure)})

    def _render_chunk(self, members: bytes, attempt: int, sequence: int) -> bytes:
        position = b'"hearthline":{"attempt":%d,"sequence":%d}' % (attempt, sequence)
        return b"%b%b,%b}\n\n" % (self._head, members, position)


class ChatEndpoints(Endpoints):
    path = "/v1/chat/completions"
    deleted_object = "chat.completion.deleted"

    def _parse_request(self, fields: dict[str, Any], body: bytes) -> ParsedRequest:
        request = validate_chat_request(fields)
        return ParsedRequest(
            engine_request=fields,
            engine_body=body,
            is_streaming=bool(request.stream),
            include_usage=bool(request.stream_options and request.stream_options.include_usage),
        )

    def _create_cursor(self, query: RetrieveQuery) -> Cursor:
        return Cursor(query.attempt, query.starting_after + 1)

    def _create_renderer(self, info: RequestInfo, starting_after: int) -> ChatRenderer:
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

    async def _fetch(self, tenant: str, request_id: str, wait_s: float | None) -> web.Response:
        wait_s = DEFAULT_WAIT_S if wait_s is None else wait_s
        outcome = await self._service.fetch(tenant, request_id, wait_s)
        return await self._create_outcome_response(outcome)
