"""`response` objects and the stream events that carry them."""

from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.router.api.completions import iterate_batches
from hearthline.router.api.endpoints import get_failure_status
from hearthline.router.api.errors import render_error
from hearthline.router.api.responses.items import OutputBuilder, StreamEvent
from hearthline.router.api.responses.translation import Settings

_INCOMPLETE_REASONS = {"length": "max_output_tokens", "content_filter": "content_filter"}

_encode_json = msgspec.json.Encoder().encode
_settings_decoder = msgspec.json.Decoder(Settings)


class ResponsesRenderer:
    """Numbers the stream events of one attempt, and omits those up to `starting_after`.

    The numbers do not match the attempt's own, so it must be given every event from the first.
    Event 0, `response.created`, is the same for all attempts.
    """

    def __init__(self, info: RequestInfo, starting_after: int) -> None:
        self._info = info
        self._starting_after = starting_after
        self._next_number = 0
        self._builder: OutputBuilder | None = None

    def render_start(self) -> bytes:
        response = render_response(self._info)
        return self._render_frames([("response.created", {"response": response})], None)

    def render_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> bytes:
        return self._render_frames(self._get_builder(attempt).add_events(events), attempt)

    def render_completion(self, outcome: Outcome) -> bytes:
        builder = self._get_builder(outcome.attempt)
        response = _render_finished(outcome, builder)
        status = response["status"]
        events = [*builder.close_items(status), (f"response.{status}", {"response": response})]
        return self._render_frames(events, outcome.attempt)

    def render_failure(self, failure: Failure, *, is_final: bool) -> bytes:
        self._next_number = max(self._next_number, self._starting_after + 1)
        events: list[StreamEvent] = []
        if is_final:
            events.append(("response.failed", {"response": _render_failed(self._info, failure)}))
        # The SDKs ignore the standard flat fields, and raise only for the nested object.
        flat_fields = {"code": failure.code, "message": failure.message, "param": failure.param}
        events.append(("error", {**flat_fields, "error": render_error(failure)}))
        return self._render_frames(events, failure.attempt)

    def _get_builder(self, attempt: int) -> OutputBuilder:
        if self._builder is None:
            self._builder = OutputBuilder(self._info.request_id, attempt)
        return self._builder

    def _render_frames(self, events: Iterable[StreamEvent], attempt: int | None) -> bytes:
        frames = []
        for event_type, fields in events:
            if self._next_number > self._starting_after:
                data = {"type": event_type, "sequence_number": self._next_number, **fields}
                if attempt is not None:
                    data["hearthline"] = {"attempt": attempt, "sequence": self._next_number}
                frames.append(
                    b"event: %b\ndata: %b\n\n" % (event_type.encode(), _encode_json(data))
                )
            self._next_number += 1
        return b"".join(frames)


def render_response(info: RequestInfo, status: str = "in_progress") -> dict[str, Any]:
    """Return a `response` object without output."""
    # A request that was created as a chat completion has no `api_context`.
    settings = _settings_decoder.decode(info.api_context or b"{}")
    return {
        "id": info.request_id,
        "object": "response",
        "created_at": int(info.created_at),
        "model": info.model,
        "status": status,
        "background": info.mode is Mode.BACKGROUND,
        "output": [],
        "error": None,
        "incomplete_details": None,
        "usage": None,
        **msgspec.structs.asdict(settings),
        "metadata": settings.metadata or {},
        "parallel_tool_calls": settings.parallel_tool_calls is not False,
        "text": settings.text or {"format": {"type": "text"}},
        "tool_choice": settings.tool_choice or "auto",
        "tools": settings.tools or [],
        "previous_response_id": None,
        "store": settings.store is not False,
        "service_tier": "flex" if settings.service_tier == "flex" else "default",
        "truncation": "disabled",
    }


async def render_outcome(outcome: Outcome) -> dict[str, Any]:
    if outcome.failure is not None:
        return _render_failed(outcome.info, outcome.failure)
    builder = OutputBuilder(outcome.info.request_id, outcome.attempt)
    async for batch in iterate_batches(outcome.events):
        builder.add_events(batch)
    return _render_finished(outcome, builder)


def _render_failed(info: RequestInfo, failure: Failure) -> dict[str, Any]:
    response = render_response(info, get_failure_status(failure.code))
    response["error"] = {"code": failure.code, "message": failure.message}
    return response


def _render_finished(outcome: Outcome, builder: OutputBuilder) -> dict[str, Any]:
    reason = _INCOMPLETE_REASONS.get(builder.finish_reason or "")
    status = "incomplete" if reason else "completed"
    return render_response(outcome.info, status) | {
        "completed_at": None if reason else int(outcome.finished_at),
        "incomplete_details": {"reason": reason} if reason else None,
        "output": builder.render_items(status),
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
