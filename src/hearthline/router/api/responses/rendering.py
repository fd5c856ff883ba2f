"""`response` objects and the stream events that carry them."""

from collections.abc import Iterable, Sequence
from http import HTTPStatus
from typing import Any

import msgspec

from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.protocol.normalization import DEFAULT_SAMPLING
from hearthline.router.api.completions import iterate_batches
from hearthline.router.api.endpoints import get_failure_status
from hearthline.router.api.errors import render_error
from hearthline.router.api.responses.items import OutputBuilder, StreamEvent
from hearthline.router.api.responses.translation import SAMPLING_SETTINGS, Context, Settings
from hearthline.router.api.timing import add_timing
from hearthline.router.failures import is_spend_limit_stop
from hearthline.router.requests.interfaces import PartialOutput
from hearthline.router.requests.token_estimates import estimate_output_tokens

_INCOMPLETE_REASONS = {"length": "max_output_tokens", "content_filter": "content_filter"}
_END_COMMENT = b": end\n\n"
"""Distinguishes a resumption after the last event from a stream that a proxy has truncated."""

_encode_json = msgspec.json.Encoder().encode
_context_decoder = msgspec.json.Decoder(Context)


class ResponsesRenderer:
    """Numbers the stream events of one attempt, and omits those up to `starting_after`.

    The numbers do not match the attempt's own, so it must be given every event from the first.
    Event 0, `response.created`, is the same for all attempts.
    """

    def __init__(self, info: RequestInfo, starting_after: int) -> None:
        self.partial_token_count: int | None = None
        self._info = info
        self._starting_after = starting_after
        self._next_number = 0
        self._builder: OutputBuilder | None = None

    def render_start(self) -> bytes:
        response = render_response(self._info)
        return self._render_frames([("response.created", {"response": response})], None)

    def render_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> bytes:
        builder = self._get_builder(attempt)
        output, self.partial_token_count = builder.add_events(events), None
        if builder.held_item_count:
            deltas = (fields["delta"] for _, fields in output if "delta" in fields)
            self.partial_token_count = estimate_output_tokens(deltas)
        return self._render_frames(output, attempt)

    def render_completion(self, outcome: Outcome) -> bytes:
        events, response = _finish_response(outcome, self._get_builder(outcome.attempt))
        events.append((f"response.{response['status']}", {"response": response}))
        frames = self._render_frames(events, outcome.attempt)
        return add_timing(frames, outcome.timing) if frames else _END_COMMENT

    def render_failure(self, failure: Failure, *, is_final: bool) -> bytes:
        """Render the events that report `failure`.

        No replay has an error that is not final, so it repeats the last event's number.
        """
        self._next_number = max(self._next_number, self._starting_after + 1)
        # The SDKs ignore the standard flat fields, and raise only for the nested object.
        flat_fields = {"code": failure.code, "message": failure.message, "param": failure.param}
        error = ("error", {**flat_fields, "error": render_error(failure)})
        if not is_final:
            return _render_frame(error, self._next_number - 1, failure.attempt)
        failed = ("response.failed", {"response": _render_failed(self._info, failure)})
        # A spend limit has counted all output of the stream, so all of it must be billed.
        builder = self._builder if is_spend_limit_stop(failure) else None
        held_events = builder.open_held_items() if builder else []
        return self._render_frames([*held_events, failed, error], failure.attempt)

    def _get_builder(self, attempt: int) -> OutputBuilder:
        if self._builder is None:
            self._builder = _create_builder(self._info, attempt)
        return self._builder

    def _render_frames(self, events: Iterable[StreamEvent], attempt: int | None) -> bytes:
        frames = []
        for event in events:
            if self._next_number > self._starting_after:
                frames.append(_render_frame(event, self._next_number, attempt))
            self._next_number += 1
        return b"".join(frames)


def _render_frame(event: StreamEvent, number: int, attempt: int | None) -> bytes:
    event_type, fields = event
    data = {"type": event_type, "sequence_number": number, **fields}
    if attempt is not None:
        data["hearthline"] = {"attempt": attempt, "sequence": number}
    return b"event: %b\ndata: %b\n\n" % (event_type.encode(), _encode_json(data))


def render_response(info: RequestInfo, status: str = "in_progress") -> dict[str, Any]:
    """Return a `response` object without output."""
    settings = decode_context(info)
    return {
        "id": info.request_id,
        "object": "response",
        "created_at": int(info.created_at),
        "model": info.model,
        "status": status,
        "background": info.mode is Mode.BACKGROUND,
        "output": [],
        "completed_at": None,
        "error": None,
        "incomplete_details": None,
        "usage": None,
        **{name: getattr(settings, name) for name in Settings.__struct_fields__},
        **{
            name: getattr(DEFAULT_SAMPLING, name)
            for name in SAMPLING_SETTINGS
            if getattr(settings, name) is None
        },
        "top_logprobs": 0,
        "max_tool_calls": None,
        "reasoning": {"effort": None, "summary": None} | (settings.reasoning or {}),
        "metadata": settings.metadata or {},
        "parallel_tool_calls": settings.parallel_tool_calls is not False,
        "text": _render_text_settings(settings.text or {}),
        "tool_choice": settings.tool_choice or "auto",
        "tools": list(map(_render_tool, settings.tools or ())),
        "store": settings.store is not False,
        "service_tier": "flex" if settings.service_tier == "flex" else "default",
        "truncation": settings.truncation or "disabled",
        "conversation": settings.conversation_id and {"id": settings.conversation_id},
    }


def find_conversation_id(info: RequestInfo) -> str | None:
    """Return the conversation to which the request adds its items, if any."""
    context = decode_context(info)
    return context.conversation_id if info.is_stored and not context.is_prewarm else None


def _render_text_settings(text: dict[str, Any]) -> dict[str, Any]:
    text_format = text.get("format") or {"type": "text"}
    if text_format["type"] == "json_schema":
        text_format = {"description": None, "strict": False} | text_format
    return text | {"format": text_format}


def _render_tool(tool: dict[str, Any]) -> dict[str, Any]:
    if tool.get("type") != "function":
        return tool
    return {"description": None, "parameters": None, "strict": False} | tool


async def render_outcome(outcome: Outcome) -> dict[str, Any]:
    if outcome.failure is not None:
        return _render_failed(outcome.info, outcome.failure)
    return _finish_response(outcome, await _build_output(outcome))[1]


async def render_partial_items(output: PartialOutput | Outcome) -> list[dict[str, Any]]:
    """Return the text of an answer that has not completed. Its calls may be truncated."""
    builder = await _build_output(output)
    builder.close_items("incomplete")
    return [item for item in builder.render_items() if "call_id" not in item]


async def _build_output(output: PartialOutput | Outcome) -> OutputBuilder:
    builder = _create_builder(output.info, output.attempt)
    async for batch in iterate_batches(output.events):
        builder.add_events(batch)
    return builder


def decode_context(info: RequestInfo) -> Context:
    # A request that was created as a chat completion has no `api_context`.
    return _context_decoder.decode(info.api_context or b"{}")


def _create_builder(info: RequestInfo, attempt: int) -> OutputBuilder:
    return OutputBuilder(info.request_id, attempt, decode_context(info))


def _render_failed(info: RequestInfo, failure: Failure) -> dict[str, Any]:
    response = render_response(info, get_failure_status(failure.code))
    # OpenAI's schema enumerates the values of `error.code`.
    code = "invalid_prompt" if failure.status == HTTPStatus.BAD_REQUEST else "server_error"
    if response["status"] == "failed":
        response["error"] = {"code": code, "message": failure.message}
    response["hearthline"] = {"error_code": failure.code}
    return response


def _finish_response(
    outcome: Outcome, builder: OutputBuilder
) -> tuple[list[StreamEvent], dict[str, Any]]:
    """Return the events that close the items, and the final `response`."""
    reason = _INCOMPLETE_REASONS.get(builder.finish_reason or "")
    status = "incomplete" if reason else "completed"
    events = builder.close_items(status)
    return events, render_response(outcome.info, status) | {
        "completed_at": None if reason else int(outcome.finished_at),
        "incomplete_details": {"reason": reason} if reason else None,
        "output": builder.render_items(),
        "usage": _translate_usage(msgspec.json.decode(outcome.usage)),
        "hearthline": {"attempt": outcome.attempt},
    }


def _translate_usage(usage: dict[str, Any]) -> dict[str, Any]:
    input_tokens = _get_count(usage, "prompt_tokens")
    output_tokens = _get_count(usage, "completion_tokens")
    cached_tokens = _get_count(usage.get("prompt_tokens_details"), "cached_tokens")
    reasoning_tokens = _get_count(usage.get("completion_tokens_details"), "reasoning_tokens")
    return {
        "input_tokens": input_tokens,
        "input_tokens_details": {"cached_tokens": cached_tokens, "cache_write_tokens": 0},
        "output_tokens": output_tokens,
        "output_tokens_details": {"reasoning_tokens": reasoning_tokens},
        "total_tokens": input_tokens + output_tokens,
    }


def _get_count(fields: object, key: str) -> int:
    value = fields.get(key) if isinstance(fields, dict) else None
    return value if isinstance(value, int) else 0
