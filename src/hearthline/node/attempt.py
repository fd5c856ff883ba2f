"""One engine call, and the delivery of its events to the router that holds it.

Invariants:
- The slot is charged from the start until the engine closes the call, whatever the state.
- A holder receives consecutive events from number 0, then at most one `Finish` or `Stopped`.
"""

import asyncio
import enum
from collections.abc import Callable

from hearthline.node.coalescer import Coalescer
from hearthline.node.interfaces import EngineCall, JsonObject
from hearthline.node.ledger import Reservation, Route
from hearthline.node.output import Output, OutputTooLargeError
from hearthline.node.time_budget import NOTICE_S, STOP_TIMEOUT_S
from hearthline.node.usage import build_usage
from hearthline.protocol.grants import read_grant_body
from hearthline.protocol.link import Link, Message
from hearthline.protocol.messages import (
    MIN_PREFIX_TOKENS,
    Events,
    Finish,
    Grant,
    Stopped,
    StopReason,
)
from hearthline.runtime import Runtime

_MAX_MESSAGE_LENGTH = 500
_MIN_DECODE_SAMPLE_TOKENS = 16


class State(enum.Enum):
    RUNNING = enum.auto()
    FINISHED = enum.auto()
    STOPPING = enum.auto()
    STOPPED = enum.auto()


class Attempt:
    """The `EngineListener` of one grant. `handle_change` follows each change of the GPU's load."""

    def __init__(
        self,
        grant: Grant,
        reservation: Reservation,
        coalescer: Coalescer,
        runtime: Runtime,
        handle_change: Callable[["Attempt"], None],
    ) -> None:
        body, now = read_grant_body(grant), runtime.get_time()
        self.key = (grant.request_id, grant.attempt)
        self.gpu = gpu = reservation.gpu
        self.state = State.RUNNING
        self.route: Route | None = reservation.route
        self.revision = 0
        self.output = Output()
        self.token_count = 0
        self.granted_at = self.finished_at = now
        self.has_reusable_prefix = reservation.prefill.prompt_tokens >= MIN_PREFIX_TOKENS
        self.unclaimed_since = now
        """When the last holder was heard from. Meaningful only while `route` is None."""
        self.stop_reason = StopReason.UNKNOWN
        self.stop_message = ""
        self._is_streaming = grant.is_streaming
        self._coalescer = coalescer
        self._is_flush_scheduled = False
        self._prefill = reservation.prefill
        self._get_time = runtime.get_time
        self._handle_change = handle_change
        self._sent_count = 0
        self._usage = b""
        self._first_output_at = now
        self._last_output_decode_time = gpu.get_decode_time(now)
        self._stop_timer: asyncio.TimerHandle | None = None
        gpu.started_count += 1
        # While `gpu.started_count` has this value, the attempt has had the GPU to itself.
        self._exclusive_start_count = gpu.started_count if not gpu.used_slots else 0
        gpu.predictor.start_prefill(self._prefill, now)
        self._call: EngineCall | None = gpu.calls.start_call(body, self)

    def is_charged(self) -> bool:
        return self._call is not None

    def is_visible(self) -> bool:
        """Return whether a client may have seen some of the output."""
        return self._is_streaming and self.token_count > 0

    def is_stalled(self, now: float) -> bool:
        return self.gpu.is_stalled(self._last_output_decode_time, now)

    def is_held_by(self, link: Link) -> bool:
        return self.route is not None and self.route[0] is link

    def transfer_to(self, route: Route, revision: int) -> None:
        """Make `route` the holder, which has received nothing yet."""
        if self.route is not None and self.route != route:
            link, handle = self.route
            link.send(Stopped(handle, StopReason.SUPERSEDED))
        self.route, self.revision, self._sent_count = route, revision, 0

    def take_update(self) -> tuple[Link, Message] | None:
        """Return the events that the holder has not received, which the caller must send."""
        events = self.output.events[self._sent_count :]
        if self.route is None or not events:
            return None
        link, handle = self.route
        sequence, self._sent_count = self._sent_count, len(self.output.events)
        if self.state is State.FINISHED:
            return link, Finish(handle, sequence, events, self._usage)
        return link, Events(handle, sequence, events)

    def send_updates(self) -> None:
        """Send the holder its missing events, or why the attempt has stopped."""
        if update := self.take_update():
            link, message = update
            link.send(message)
        elif self.route is not None and self.state is State.STOPPED:
            link, handle = self.route
            link.send(Stopped(handle, self.stop_reason, self.stop_message))

    def collect_output(self) -> None:
        if self._call:
            self._call.resume_output()
        self._is_flush_scheduled = False
        self._seal_text()

    def stop(self, reason: StopReason, message: str = "") -> None:
        """Discard the output and cancel the engine call. `Stopped` follows once it has closed."""
        self.stop_reason, self.stop_message = reason, message[:_MAX_MESSAGE_LENGTH]
        self.output = Output()
        if self.state is State.RUNNING:
            self._leave_running_state(State.STOPPING)
            loop = asyncio.get_running_loop()
            self._stop_timer = loop.call_later(STOP_TIMEOUT_S, self._mark_overdue)
            if self._call:
                self._call.cancel()
        elif self.state is not State.STOPPING:
            self.state = State.STOPPED
            self.send_updates()

    def handle_text(self, text: str, token_count: int) -> None:
        if self.state is State.RUNNING:
            try:
                self.output.add_text(text)
            except OutputTooLargeError as error:
                self.stop(StopReason.OUTPUT_TOO_LARGE, str(error))
            else:
                self._record_output(token_count)

    def handle_chunk(self, chunk: JsonObject) -> None:
        if self._try_add_chunk(chunk):
            self._record_output(1)

    def handle_progress(self) -> None:
        self._last_output_decode_time = self.gpu.get_decode_time(self._get_time())

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        if not self._try_add_chunk(chunk):
            return
        gpu, now = self.gpu, self._get_time()
        if not self.token_count:
            gpu.predictor.finish_prefill(self._prefill, now)
        counts = build_usage(usage, self._prefill.prompt_tokens, self.token_count)
        self._usage = counts.json
        self.finished_at = now
        self._leave_running_state(State.FINISHED)
        self.send_updates()
        gpu.record_success()
        gpu.predictor.learn_prefill(self._prefill, counts.cached_share)
        was_alone = self._exclusive_start_count == gpu.started_count
        if was_alone and self.token_count >= _MIN_DECODE_SAMPLE_TOKENS:
            step_count = max(counts.completion_tokens, self.token_count) - 1
            gpu.predictor.decode_rate.add_sample(step_count, now - self._first_output_at)

    def handle_failure(self, reason: StopReason, message: str) -> None:
        if self.state is State.RUNNING:
            if reason is StopReason.ENGINE_FAILED:
                self.gpu.record_failure(self.key[0], self._get_time())
            self.stop(reason, message)

    def handle_close(self) -> None:
        self.handle_failure(StopReason.ENGINE_FAILED, "the stream ended without a finish reason")
        self._call = None
        if self.state is State.STOPPING:
            self._report_stop()
        self._handle_change(self)

    def _try_add_chunk(self, chunk: JsonObject) -> bool:
        if self.state is State.RUNNING:
            try:
                self.output.add_chunk(chunk)
            except OutputTooLargeError as error:
                self.stop(StopReason.OUTPUT_TOO_LARGE, str(error))
        return self.state is State.RUNNING

    def _record_output(self, token_count: int) -> None:
        is_first = not self.token_count
        self.token_count += token_count
        now = self._get_time()
        if is_first:
            self._first_output_at = now
            self.send_updates()
            self.gpu.predictor.finish_prefill(self._prefill, now)
            self._handle_change(self)
        elif not self._coalescer.delay_s:
            self._seal_text()
            self.send_updates()
        elif self._call and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._coalescer.schedule_flush(self)
            self._call.pause_output()
        self._last_output_decode_time = self.gpu.get_decode_time(now)

    def _seal_text(self) -> None:
        try:
            self.output.seal_text()
        except OutputTooLargeError as error:
            self.stop(StopReason.OUTPUT_TOO_LARGE, str(error))

    def _leave_running_state(self, state: State) -> None:
        self.state = state
        self.gpu.predictor.remove_prefill(self._prefill, self._get_time())

    def _mark_overdue(self) -> None:
        if self.stop_reason is StopReason.RECLAIMED and not self.is_visible():
            # The cancel came at the start of the notice, and the watchdog acts at its end.
            loop = asyncio.get_running_loop()
            self._stop_timer = loop.call_later(NOTICE_S - STOP_TIMEOUT_S, self._report_stop)
        else:
            self._report_stop()
        self._handle_change(self)

    def _report_stop(self) -> None:
        if self._stop_timer is not None:
            self._stop_timer.cancel()
        self.state = State.STOPPED
        self.send_updates()
