"""A server-sent event stream that node links write to without a task switch."""

import asyncio
import bisect
import logging
from array import array
from collections import deque
from collections.abc import Sequence
from typing import Protocol

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.router.api.calls import measure_events
from hearthline.router.api.completions import BATCH_EVENT_COUNT
from hearthline.router.api.response import ResponseWriter
from hearthline.router.requests.interfaces import Cursor
from hearthline.router.requests.token_estimates import estimate_output_tokens
from hearthline.runtime import Runtime
from hearthline.standby.table import SlotWriter

KEEP_ALIVE_INTERVAL_S = 4.0
"""A silence lasts up to two intervals, and must stay below 10 s although timers are late."""

_KEEP_ALIVE = b": keep-alive\n\n"
_STREAM_HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-cache",
    "X-Accel-Buffering": "no",
}
# Valid inside a JSON string, but line readers built on `str.splitlines` split there.
_LINE_BREAK_ESCAPES = [
    (character.encode(), b"\\u%04x" % ord(character)) for character in "\x85\u2028\u2029"
]
_logger = logging.getLogger(__name__)


class Renderer(Protocol):
    """Turns one attempt into the SSE frames of one API. Every replay gives the same frames."""

    partial_token_count: int | None
    """None unless output is held back. Otherwise the tokens of the last `render_events` result."""

    def render_start(self) -> bytes: ...

    def render_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> bytes: ...

    def render_completion(self, outcome: Outcome) -> bytes: ...

    def render_failure(self, failure: Failure, *, is_final: bool) -> bytes:
        """Return frames that make every SDK raise. `is_final`: the failure is the outcome."""


class TokenOffsets:
    """How many of an attempt's tokens precede each write's end in a channel. It errs low."""

    __slots__ = ("_offsets", "_token_counts", "token_count")

    def __init__(self) -> None:
        self.token_count = 0
        """The tokens in all writes."""
        self._offsets, self._token_counts = array("Q"), array("Q")

    def record_write(self, end_offset: int, token_count: int) -> None:
        self.token_count = token_count
        self._offsets.append(end_offset)
        self._token_counts.append(token_count)

    def count_tokens(self, offset: int) -> int:
        """Return the tokens of the writes that end at or before `offset`."""
        index = bisect.bisect_right(self._offsets, offset)
        return self._token_counts[index - 1] if index else 0


class EventStream:
    """The `Sink` of one HTTP response.

    Until the channel is congested, each call is one write. Then events go to a backlog that a task
    renders in batches. The backlog holds references to one attempt's events, so `MAX_OUTPUT_BYTES`
    bounds it, and a slow client never pauses a node link. A client whose backlog exceeds its
    tenant's memory is disconnected, and can resume.
    """

    __slots__ = (
        "_backlog",
        "_backlog_bytes",
        "_backlog_task",
        "_channel",
        "_cursor",
        "_is_idle",
        "_keep_alive_timer",
        "_renderer",
        "_runtime",
        "_standby_slot",
        "first_output_at",
        "has_output",
        "token_offsets",
    )

    def __init__(
        self,
        writer: ResponseWriter,
        headers: dict[str, str],
        renderer: Renderer,
        cursor: Cursor,
        runtime: Runtime,
        standby_slot: SlotWriter | None = None,
    ) -> None:
        """Send the head. The caller must call `close` afterwards."""
        writer.start_stream(_STREAM_HEADERS | headers, standby_slot)
        self._channel = writer.channel
        self._renderer = renderer
        self._cursor = cursor
        self._runtime = runtime
        self._standby_slot = standby_slot
        self._backlog: deque[tuple[int, int, Sequence[Event], int]] = deque()
        self._backlog_bytes = 0
        """The size of the events that have entered the backlog since it was empty."""
        self._backlog_task: asyncio.Task[None] | None = None
        self.has_output = False
        """Whether an event has rendered a frame. A renderer may hold events back."""
        self.first_output_at: float | None = None
        self.token_offsets = TokenOffsets()
        self._write(renderer.render_start())
        self._schedule_keep_alive()

    def write_events(self, attempt: int, sequence: int, events: Sequence[Event]) -> None:
        if (
            self._backlog_task is None
            and len(events) <= BATCH_EVENT_COUNT
            and not self._channel.is_congested
        ):
            self._write_batch(attempt, sequence, events, self._cursor.token_count)
            return
        for start in range(0, len(events), BATCH_EVENT_COUNT):
            batch = events[start : start + BATCH_EVENT_COUNT]
            token_count = self._cursor.token_count if start + len(batch) == len(events) else 0
            self._backlog.append((attempt, sequence + start, batch, token_count))
        self._backlog_bytes += measure_events(events)
        self._hold_backlog()
        if self._backlog_task is None:
            self._backlog_task = self._runtime.spawn_task(self._write_backlog())

    def replace_renderer(self, renderer: Renderer, cursor: Cursor) -> None:
        """Continue with another attempt. Call this after `flush`, and only without `has_output`."""
        renderer.render_start()
        self._renderer, self._cursor, self.token_offsets = renderer, cursor, TokenOffsets()

    def skip_tokens(self, token_count: int) -> None:
        """Count the tokens before a resumed stream's first event, which the client has."""
        self.token_offsets.record_write(self._channel.written_bytes, token_count)

    async def flush(self) -> None:
        """Wait until every event is rendered, or the client is disconnected."""
        if self._backlog_task is not None:
            self._hold_backlog()
            await self._backlog_task

    async def check_path(self) -> None:
        """Precede output that comes all at once, if `Channel.needs_path_check`."""
        if self._channel.needs_path_check:
            self._write(_KEEP_ALIVE, is_comment=True)
            await self._channel.check_path()

    def finish(self, frames: bytes) -> None:
        """End the body with `frames`. The caller must call `flush` before rendering them."""
        self.close()
        frames = _escape_line_breaks(frames)
        if self._channel.is_closing:
            raise ConnectionResetError("the client closed the connection")
        self._channel.write((frames and b"%x\r\n%b\r\n" % (len(frames), frames)) + b"0\r\n\r\n")

    def close(self) -> None:
        self._keep_alive_timer.cancel()
        if self._backlog_task is not None:
            self._backlog_task.cancel()

    def _hold_backlog(self) -> None:
        if self._channel.is_congested and not self._channel.hold_backlog(self._backlog_bytes):
            self._channel.abort()

    def _write_batch(
        self, attempt: int, sequence: int, events: Sequence[Event], token_count: int
    ) -> None:
        """Write `events`. `token_count` is the attempt's total up to their end, or 0 if unknown."""
        if self._channel.is_closing:
            return
        try:
            frames = self._renderer.render_events(attempt, sequence, events)
            if not self.has_output and frames:
                self.has_output, self.first_output_at = True, self._runtime.get_time()
            self._write(frames)
            earlier_count = self.token_offsets.token_count
            if (partial_token_count := self._renderer.partial_token_count) is not None:
                token_count = earlier_count + partial_token_count
            elif not token_count:
                token_count = earlier_count + estimate_output_tokens(events)
            if token_count > earlier_count:
                self.token_offsets.record_write(self._channel.written_bytes, token_count)
        except Exception:
            # The caller is a link's callback, which serves other streams too. An aborted
            # connection has no final chunk, so the client cannot mistake it for a completion.
            _logger.exception("failed to write events to a client")
            self._channel.abort()

    def _write(self, frames: bytes, *, is_comment: bool = False) -> None:
        if not frames:
            return
        self._is_idle = False
        if not frames.isascii():
            frames = _escape_line_breaks(frames)
        chunk = b"%x\r\n%b\r\n" % (len(frames), frames)
        # The slot of a connection that has ended may be another's by now.
        if self._standby_slot and not self._channel.is_closing:
            attempt = (self._cursor.attempt or 0) if self.has_output else 0
            end_offset = self._channel.written_bytes + len(chunk)
            frames, is_batched = b"" if is_comment else frames, self._channel.has_batched_output
            self._standby_slot.record_write(end_offset, frames, attempt, is_batched=is_batched)
        self._channel.write(chunk)

    async def _write_backlog(self) -> None:
        try:
            while self._backlog and not self._channel.is_closing:
                self._hold_backlog()
                await self._channel.wait_until_writable()
                self._write_batch(*self._backlog.popleft())
                # A long replay to a fast client must not delay other streams.
                await asyncio.sleep(0)
        except ConnectionError:
            self._channel.abort()
        self._backlog_task, self._backlog_bytes = None, 0

    def _schedule_keep_alive(self) -> None:
        self._is_idle = True
        self._keep_alive_timer = asyncio.get_running_loop().call_later(
            KEEP_ALIVE_INTERVAL_S, self._send_keep_alive
        )

    def _send_keep_alive(self) -> None:
        if self._is_idle:
            self._write(_KEEP_ALIVE, is_comment=True)
        self._schedule_keep_alive()


def _escape_line_breaks(frames: bytes) -> bytes:
    for character, escape in _LINE_BREAK_ESCAPES:
        frames = frames.replace(character, escape)
    return frames
