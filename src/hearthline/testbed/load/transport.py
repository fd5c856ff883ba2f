"""The interface between the retrying client and a real or simulated router."""

from collections.abc import Callable
from typing import Protocol

from hearthline.testbed.fake_engine.completions import format_tokens
from hearthline.testbed.history import Call, EventSpan, RequestRecord, TextSpan
from hearthline.testbed.workload.bodies import Request

_MALFORMED = ""


class UnreachableError(ConnectionError):
    """No connection to the router could be made, so it has not seen the call."""


class Transport(Protocol):
    """Makes a client's calls to routers.

    Each method makes one call, reports the response to `recorder` and returns at its end. It raises
    `UnreachableError`, or `ConnectionError` if the response is cut. The client cancels the task to
    disconnect.
    """

    async def submit(
        self, router_id: str, request: Request, label: str, recorder: "CallRecorder"
    ) -> None:
        """POST the body `build_body(request, model, label)`, with the options of `request`."""

    async def resume(
        self,
        router_id: str,
        tenant: str,
        request_id: str,
        attempt: int | None,
        next_sequence: int,
        recorder: "CallRecorder",
    ) -> None:
        """Stream `attempt` by ID, from the event `next_sequence`."""

    async def fetch(
        self, router_id: str, tenant: str, request_id: str, wait_s: float, recorder: "CallRecorder"
    ) -> None:
        """Fetch the completion by ID."""


class CallRecorder:
    """Reduces one response to a `Call`. It records what arrives and judges nothing."""

    def __init__(
        self, record: RequestRecord, call: Call, get_wall_time: Callable[[], float]
    ) -> None:
        self._record = record
        self._call = call
        self._get_wall_time = get_wall_time
        self.last_activity_at = call.started_at

    def record_headers(
        self, http_status: int, request_id: str | None = None, deadline_ms: int | None = None
    ) -> None:
        """Record a response's head. A submission's `request_id` is its acknowledgement."""
        self.last_activity_at = self._get_wall_time()
        self._call.http_status = http_status
        if request_id is None:
            return
        if self._record.request_id is None:
            self._record.request_id = request_id
            self._record.acknowledged_at = self.last_activity_at
            self._record.deadline_ms = deadline_ms
        self.record_id(request_id)

    def record_id(self, request_id: str) -> None:
        """Note an ID that the response carries."""
        if self._record.request_id not in (None, request_id):
            self._call.foreign_id = request_id

    def record_events(self, attempt: int, first_sequence: int, event_count: int) -> None:
        """Note chunks with consecutive sequence numbers. Their text goes to `record_text`."""
        spans = self._call.events
        last = spans[-1] if spans else None
        if (
            last
            and last.attempt == attempt
            and last.first_sequence + last.event_count == first_sequence
        ):
            last.event_count += event_count
        else:
            spans.append(EventSpan(attempt, first_sequence, event_count))

    def record_text(self, text: str) -> None:
        """Note the content of chunks, or of a completion. It must consist of whole tokens."""
        if not text:
            return
        call = self._call
        now = self.last_activity_at = self._get_wall_time()
        if call.last_token_at is None:
            call.first_token_at = now
        elif self._record.is_streaming and call.kind != "check":
            call.chunk_gaps_ms.append(round((now - call.last_token_at) * 1000))
        call.last_token_at = now
        span = call.text[-1] if call.text else TextSpan(_MALFORMED, 0, 0)
        # One comparison settles the usual case, in which the text continues the last span.
        start, token_count = span.first_index + span.token_count, text.count(" ")
        if span.run and text == format_tokens(span.run, start, start + token_count):
            span.token_count += token_count
            return
        *tokens, remainder = text.split(" ")
        for token in [*tokens, _MALFORMED] if remainder else tokens:
            if token == f"{span.run}.{span.first_index + span.token_count}":
                span.token_count += 1
                continue
            run, _, index = token.partition(".")
            is_valid = run.isalnum() and index.isdecimal() and index == str(int(index))
            span = TextSpan(run, int(index), 1) if is_valid else TextSpan(_MALFORMED, 0, 1)
            call.text.append(span)

    def record_retry_after(self, retry_after_ms: int | None) -> None:
        self._call.retry_after_ms = retry_after_ms

    def record_completion(self) -> None:
        """Note a clean end: a finish reason or `[DONE]`, and then the end of the body."""
        self._call.result = "completed"

    def record_error(
        self, code: str, next_attempt: int | None = None, *, is_retry_forbidden: bool = False
    ) -> None:
        """Note an error body, or the error event that ends a stream."""
        self._call.result = "error"
        self._call.error_code = code
        self._call.next_attempt = next_attempt
        self._call.is_retry_forbidden = is_retry_forbidden
