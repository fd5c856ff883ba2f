"""One granted request: its engine calls, and the delivery of its events to the holding router.

Invariants:
- It has at most one engine call at a time. A call is replaced only before its first output.
- It has a slot from the grant until its last call has closed, whatever the state.
- A holder receives consecutive events from number 0, then at most one `Finish` or `Stopped`.
"""

import asyncio
import enum
import math
from collections.abc import Callable

from hearthline.node.coalescer import NON_STREAMING_DELAY_S, Coalescer, FlushPeriod
from hearthline.node.interfaces import EngineCall, JsonObject
from hearthline.node.output import Output, OutputTooLargeError, build_usage
from hearthline.node.scheduling.ledger import Reservation, Route
from hearthline.node.scheduling.suspects import is_suspected
from hearthline.node.time_budget import NOTICE_S, STOP_TIMEOUT_S
from hearthline.protocol.events import get_event_size
from hearthline.protocol.link import Link, Message
from hearthline.protocol.messages import Events, Finish, Grant, Stopped, StopReason
from hearthline.runtime import Runtime

_MAX_MESSAGE_LENGTH = 500
_MAX_TOKENS_PER_EVENT = 4
_TIMER_TOLERANCE_S = 0.002
"""A timer may fire this early, and the next flush must not be planned for the same step."""
_REPLAY_MESSAGE_BYTES = 32 << 10
"""The size of a replay's messages. A router counts a link as silent until a whole one arrives."""


class State(enum.Enum):
    WAITING = enum.auto()
    """Awaiting its turn to prefill.

    A call that was cancelled for another prefill may still be open.
    """
    RUNNING = enum.auto()
    FINISHED = enum.auto()
    STOPPING = enum.auto()
    STOPPED = enum.auto()


def send_stop(route: Route, reason: StopReason, message: str = "", token_count: int = 0) -> None:
    link, handle = route
    if is_shared_crash := reason is StopReason.SHARED_CRASH:
        reason = StopReason.ENGINE_FAILED
    if is_invalid_output := reason is StopReason.INVALID_OUTPUT:
        reason = StopReason.INVALID_REQUEST
    link.send(Stopped(handle, reason, message, token_count, is_shared_crash, is_invalid_output))


class Attempt:
    """Runs one grant on its engine, and sends the output to the router that holds the attempt.

    `handle_change` is called after each change of the GPU's load.

    No method that the agent calls invokes `handle_change` before it returns.
    """

    def __init__(
        self,
        grant: Grant,
        reservation: Reservation,
        coalescer: Coalescer,
        runtime: Runtime,
        handle_change: Callable[["Attempt"], None],
    ) -> None:
        """`grant.body` must not be compressed."""
        now = runtime.get_time()
        self.key = (grant.request_id, grant.attempt)
        self.gpu = reservation.gpu
        self.job = reservation.job
        if self.job.is_flex:
            self.job.is_suspect, self.job.crashes = grant.is_suspect, grant.crashes
        self.state = State.WAITING
        self.has_slot = True
        self.route: Route | None = reservation.route
        self.revision = 0
        self.output = Output()
        self.granted_at = self.waiting_since = self.finished_at = now
        self.unclaimed_since = now
        """When the last holder was heard from. Meaningful only while `route` is None."""
        self.stop_reason = StopReason.UNKNOWN
        self.stop_message = ""
        self._body = grant.body
        self._is_streaming = grant.is_streaming and not self.job.is_flex
        self._is_provisional = False
        self._coalescer = coalescer
        self._flush_period = FlushPeriod(
            now + grant.flush_offset_ms / 1000, grant.flush_interval_ms / 1000
        )
        self._is_flush_scheduled = False
        self._get_time = runtime.get_time
        self._handle_change = handle_change
        self._called_at = 0.0
        self._sent_count = self._sealed_token_count = 0
        self._usage = b""
        self._start_share_s, self._gpu_share = self.gpu.advance_share_clock(now), 1.0
        self._first_call_cached_tokens = math.inf
        """The first call's tokens, estimated at its cancel. A later call counts them as cached."""
        self._last_output_decode_time = 0.0
        self._stop_timer: asyncio.TimerHandle | None = None
        self._call: EngineCall | None = None
        self.gpu.started_count += 1

    def is_active(self) -> bool:
        return self.state is State.RUNNING or self.state is State.WAITING

    def is_visible(self) -> bool:
        """Return whether a client may have seen some of the output."""
        return self._is_streaming and self.job.token_count > 0

    def count_stopped_tokens(self) -> int:
        """Return the `token_count` of a `Stopped`. After a crash it includes buffered tokens."""
        is_crash = self.stop_reason in (StopReason.ENGINE_CRASHED, StopReason.SHARED_CRASH)
        return self.job.count_generated_tokens() if is_crash else self.job.token_count

    def is_stalled(self, now: float) -> bool:
        is_running = self.state is State.RUNNING
        return is_running and self.gpu.is_stalled(self._last_output_decode_time, now)

    def is_held_by(self, link: Link) -> bool:
        return self.route is not None and self.route[0] is link

    def start_call(self, now: float) -> None:
        gpu, job = self.gpu, self.job
        if not job.call_count:
            gpu.estimate_job(job)  # An earlier prefill may have added a shared prefix.
        if gpu.config.kind == "ollama" or gpu.calls.is_ollama():
            gpu.cache.clear_prefixes()  # Each call overwrites the prompt in its only slot.
        job.is_distorted = any(other.has_call and not other.first_output for other in gpu.jobs)
        gpu.scheduler.start_prefill(job, now)
        self._called_at, job.buffered_token_count = now, 0
        self.state, job.has_call = State.RUNNING, True
        self._last_output_decode_time = gpu.get_decode_time(now)
        self._call = gpu.calls.start_call(self._body, self)

    def suspend_call(self, now: float) -> None:
        """Cancel the running prefill. `start_call` may follow once the call has closed."""
        if self.job.call_count == 1:
            self._first_call_cached_tokens = self.job.done_tokens
        self.gpu.scheduler.suspend_prefill(self.job, now)
        self.state, self.waiting_since = State.WAITING, now
        if self._call:
            self._call.cancel()

    def transfer_to(self, route: Route, revision: int) -> None:
        """Make `route` the holder, which has received nothing yet."""
        if self.route is not None and self.route != route:
            send_stop(self.route, StopReason.SUPERSEDED)
        self.route, self.revision, self._sent_count = route, revision, 0

    def take_update(self) -> tuple[Link, Message] | None:
        """Return the events that the holder has not received, which the caller must send."""
        events = self.output.events[self._sent_count :]
        if self.route is None or not events:
            return None
        link, handle = self.route
        sequence, self._sent_count = self._sent_count, len(self.output.events)
        if self.state is State.FINISHED:
            return link, Finish(handle, sequence, events, self._usage, self._gpu_share)
        reused_tokens = None if sequence else self._get_reused_tokens()
        return link, Events(
            handle, sequence, events, self._sealed_token_count, self._is_provisional, reused_tokens
        )

    def _get_reused_tokens(self) -> int:
        """Return the prompt's tokens that the tenant had sent to the GPU before this attempt."""
        return int(min(self.job.match.token_count, self._first_call_cached_tokens))

    def send_updates(self) -> None:
        """Send the holder its missing events, or why the attempt has stopped."""
        if update := self.take_update():
            link, message = update
            link.send(message)
        elif self.route is not None and self.state is State.STOPPED:
            send_stop(self.route, self.stop_reason, self.stop_message, self.count_stopped_tokens())

    def replay_output(self) -> None:
        """Send a new holder all events, in messages of about `_REPLAY_MESSAGE_BYTES`."""
        assert self.route, "replay_output without a holder"
        (link, handle), events, size_bytes = self.route, self.output.events, 0
        for index, event in enumerate(events):
            if size_bytes >= _REPLAY_MESSAGE_BYTES:
                batch = events[self._sent_count : index]
                link.send(Events(handle, self._sent_count, batch, 0, self._is_provisional))
                self._sent_count, size_bytes = index, 0
            size_bytes += get_event_size(event)
        self.send_updates()

    def collect_output(self) -> None:
        """Seal the output. If the call had withheld some, schedule the next flush at once.

        More is then likely to follow, and need not wake the agent.
        """
        token_count = self.job.token_count
        if self._call:
            self._call.resume_output()
        self._is_flush_scheduled = False
        self._seal_text()
        if self.job.token_count > token_count and self.state is State.RUNNING:
            self._schedule_flush(self._get_time() + _TIMER_TOLERANCE_S)

    def stop(self, reason: StopReason, message: str = "") -> None:
        """Discard the output and cancel the engine call. `Stopped` follows once it has closed."""
        self.stop_reason, self.stop_message = reason, message[:_MAX_MESSAGE_LENGTH]
        self.output, self._body = Output(), b""
        if self.is_active():
            self._end_job(State.STOPPING)
            loop = asyncio.get_running_loop()
            if self._call:
                self._stop_timer = loop.call_later(STOP_TIMEOUT_S, self._mark_overdue)
                self._call.cancel()
            else:
                loop.call_soon(self.handle_close)
        elif self.state is not State.STOPPING:
            self.state = State.STOPPED
            self.send_updates()

    def mark_provisional(self) -> None:
        self._is_provisional = True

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
        now = self._get_time()
        job, scheduler = self.job, self.gpu.scheduler
        # llama-server and Ollama report progress during a prefill too.
        if not (job.first_output or self.gpu.calls.has_slot_caches()):
            job.buffered_token_count = scheduler.estimate_buffered_tokens(job, self._called_at, now)
        has_ended = scheduler.end_overdue_prefill(job, now)
        self._last_output_decode_time = self.gpu.get_decode_time(now)
        if has_ended:
            self._handle_change(self)

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        """Send the last event with the usage, and update the GPU's learned rates."""
        if not self._try_add_chunk(chunk):
            return
        gpu, job, now = self.gpu, self.job, self._get_time()
        if job.first_output is None:
            gpu.record_output(job, 0, now)
        report = build_usage(usage, job.prompt_tokens, job.token_count)
        self._usage = report.encode_report(self._get_reused_tokens() / max(1, job.prompt_tokens))
        counts, self._body, self.finished_at = report.counts, b"", now
        if now > self.granted_at:
            share_s = gpu.advance_share_clock(now) - self._start_share_s
            self._gpu_share = min(1.0, max(0.0, share_s / (now - self.granted_at)))
        self._end_job(State.FINISHED)
        self.send_updates()
        gpu.record_success(now)
        gpu.completed_count += 1
        is_buffered = counts.completion_tokens > _MAX_TOKENS_PER_EVENT * (job.token_count + 1)
        job.is_distorted |= is_buffered
        gpu.learn_prefill(job, counts.prompt_tokens, report.cached_share)
        if not is_buffered:
            gpu.learn_decode(job, counts.completion_tokens)

    def handle_failure(self, reason: StopReason, message: str) -> None:
        if self.state is State.RUNNING:
            if reason is StopReason.ENGINE_FAILED:
                self.gpu.record_failure(self.key[0], self._get_time())
            elif reason in (StopReason.ENGINE_CRASHED, StopReason.SHARED_CRASH):
                self.gpu.record_crash()
                scheduler = self.gpu.scheduler
                for job in scheduler.queue:
                    job.was_suspended_at_crash = job.call_count > 0 and job is not scheduler.running
            self.stop(reason, message)

    def handle_close(self) -> None:
        self.handle_failure(StopReason.ENGINE_FAILED, "the stream ended without a finish reason")
        self._call, self.job.has_call = None, False
        if self.state is State.WAITING:
            self.gpu.scheduler.learn_cancel_time(self._get_time() - self.waiting_since)
        else:
            self.has_slot = False
            self.gpu.advance_share_clock(self._get_time())
            self.gpu.jobs.remove(self.job)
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
        """Count new tokens. Send the first at once, and schedule a flush for later ones."""
        first_output, now = self.job.first_output, self._get_time()
        self.gpu.record_output(self.job, token_count, now)
        self._last_output_decode_time = self.gpu.get_decode_time(now)
        if first_output is None:
            self._body, self._sealed_token_count = b"", token_count
            self.send_updates()
            self._handle_change(self)
        elif self._call and not self._is_flush_scheduled:
            self._schedule_flush(now)

    def _schedule_flush(self, now: float) -> None:
        due_at, is_exact = now + NON_STREAMING_DELAY_S, False
        if self._is_streaming and (first_output := self.job.first_output):
            due_at, is_exact = self._coalescer.plan_stream_flush(
                self._sealed_token_count, first_output.at, self._flush_period, now
            )
        if due_at > now:
            self._is_flush_scheduled = True
            self._coalescer.schedule_flush(self, due_at, is_exact=is_exact)
            if self._call and not is_suspected(self.job):  # Its token count decides what may start.
                self._call.pause_output()
        else:
            self._seal_text()
            self.send_updates()

    def _seal_text(self) -> None:
        self._sealed_token_count = self.job.token_count
        try:
            self.output.seal_text()
        except OutputTooLargeError as error:
            self.stop(StopReason.OUTPUT_TOO_LARGE, str(error))

    def _end_job(self, state: State) -> None:
        self.state = state
        self.gpu.scheduler.remove_job(self.job, self._get_time())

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
