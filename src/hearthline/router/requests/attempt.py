"""The router's side of one attempt: it validates, collects and relays what the node sends."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection
from typing import Protocol

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import (
    MAX_OUTPUT_BYTES,
    Chunk,
    ChunkSanitizer,
    Event,
    get_event_size,
    sanitize_usage,
)
from hearthline.protocol.messages import (
    UNCLAIMED_TIMEOUT_S,
    Cancel,
    Events,
    Finish,
    Release,
    Stopped,
    StopReason,
)
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import NodeLink, NodeReply
from hearthline.router.requests.events import AttemptLost, AttemptStopped, Completed, LossCause
from hearthline.router.requests.outcomes import Progress
from hearthline.router.requests.readers import Stream, write_new_events
from hearthline.router.requests.stalls import StallDetector
from hearthline.router.requests.token_estimates import estimate_output_tokens

_CANCEL_TIMEOUT_S = 3.4
"""The wait for `Stopped`, which an honest node sends within 3 s.

Time in which its link does not answer is not counted.
"""
_CANCEL_POLL_INTERVAL_S = 0.2
_STOP_TIMEOUT_S = UNCLAIMED_TIMEOUT_S + 1.5
"""The time by which a node stops an unclaimed attempt.

It checks its timeouts once a second, and its engine needs time to drop the call.
"""
_MAX_REPLAY_S = 1.0
_TOO_LARGE_MESSAGE = f"the attempt's output exceeds {MAX_OUTPUT_BYTES} bytes"


class AttemptListener(Protocol):
    def handle_first_event(self, now: float) -> None: ...

    def handle_attempt_end(self, attempt: "Attempt", result: Completed | AttemptLost) -> None: ...


class Attempt:
    """Receives one attempt's events from its node, validates them, and relays them to streams.

    After `end`, `events` never changes.
    """

    __slots__ = (
        "_get_time",
        "_gpu_share",
        "_handle",
        "_inherited_event_count",
        "_is_provisional",
        "_listener",
        "_output_bytes",
        "_received_bytes",
        "_relayed_event_count",
        "_relayed_token_count",
        "_sanitizer",
        "age_at_adoption_s",
        "ended_at",
        "events",
        "first_event_at",
        "gpu_index",
        "has_schema",
        "is_canary",
        "is_grant_late",
        "is_late",
        "is_urgent",
        "may_have_been_streamed",
        "node",
        "number",
        "predicted_at",
        "reused_tokens",
        "stall_detector",
        "started_at",
        "streams",
        "token_count",
    )

    def __init__(
        self,
        node: NodeLink,
        handle: int,
        listener: AttemptListener,
        get_time: Callable[[], float],
        now: float,
        predicted_at: float,
    ) -> None:
        """`predicted_at` is the time of the first token, and infinite for an adopted attempt."""
        self.node = node
        self.gpu_index: int | None = None
        """The GPU's index in its node, or None for an adopted attempt."""
        self.events: list[Event] = []
        """Everything but the event with the finish reason, which waits for the commit."""
        self.streams: Collection[Stream] = ()
        """The streams that get each event, as attempt `number`. Empty until the relay may start."""
        self.number = 0
        self.has_schema = False
        """Whether `Events.is_provisional` is obeyed.

        If it always were, a node could delay any stream.
        """
        self.is_canary = False
        """Whether the request is the router's own: a canary or a probe."""
        self.is_grant_late = False
        """Whether a slow commit has outlasted the hold, so that the node may reject the grant."""
        self.is_late = False
        """Whether its first token missed the deadline of an interactive stream."""
        self.reused_tokens: int | None = None
        """As in `Events`. Until then it is the node's prediction, or None after an adoption."""
        self.first_event_at = math.inf
        self.is_urgent = True
        self._is_provisional = False
        self.age_at_adoption_s = 0.0
        self.may_have_been_streamed = False
        """Whether an earlier owner may have streamed events whose replay has not ended yet."""
        self._inherited_event_count = 0
        self.started_at, self.predicted_at, self.ended_at = now, predicted_at, math.inf
        self.stall_detector = StallDetector(node, now, predicted_at)
        self._handle = handle
        self._listener: AttemptListener | None = listener
        self._get_time = get_time
        self._gpu_share: float | None = None
        self._sanitizer = ChunkSanitizer()
        self.token_count = 0
        """The number of tokens in `events`. It errs low during a replay."""
        self._output_bytes = 0
        self._received_bytes = 0
        """The output's size as the node counts it. The re-encoding can lengthen a chunk."""
        self._relayed_event_count = self._relayed_token_count = 0
        node.add_receiver(handle, self)

    @property
    def was_relayed(self) -> bool:
        return self._relayed_event_count > 0

    @property
    def relayed_token_count(self) -> int:
        return self._relayed_token_count

    @property
    def awaits_replay(self) -> bool:
        """Whether inherited events may yet arrive. They precede the answer to any later probe."""
        return self.may_have_been_streamed and self.node.answered_handle < self._handle

    @property
    def output_bytes(self) -> int:
        return self._output_bytes

    @property
    def has_large_output(self) -> bool:
        return self._output_bytes > MAX_OUTPUT_BYTES // 2

    def end(self, result: Completed | AttemptLost | None) -> None:
        """Stop receiving, without telling the node. Only the first call has an effect."""
        if listener := self._listener:
            self._listener, self.ended_at = None, self._get_time()
            self.node.receivers.pop(self._handle, None)
            if observer := self.node.observer:
                observer.record_attempt(self, result)
            if not isinstance(result, Completed):
                self.streams = ()  # So `was_relayed` is final when the abandonment commits.
            if result:
                listener.handle_attempt_end(self, result)

    def release(self) -> None:
        """Tell the node that this router holds the attempt no longer. Another may adopt it."""
        self.node.link.send(Release(self._handle, is_attempt=True))

    def relay_events(self) -> None:
        if self._is_provisional and self.has_schema:
            return
        for stream in self.streams:
            self._relayed_event_count = len(self.events)
            self._relayed_token_count = stream.cursor.token_count = self.token_count
            write_new_events(stream.cursor, stream.sink, self.number, self.events)

    def measure_progress(self) -> Progress:
        """Return the attempt's token counts and GPU time. Call this after `end`."""
        gpu_s = max(0.0, self.ended_at - self.started_at - self.node.health.rtt_s)
        if gpu_s > _MAX_REPLAY_S:  # Otherwise it may have ended long before its adoption.
            gpu_s += self.age_at_adoption_s
        counts = self.token_count, self._relayed_token_count, self._output_bytes
        if (share := self._gpu_share) is None:
            state = self.node.gpus[self.gpu_index or 0].state
            share = 1 / max(1, state.used_slots + state.flex_slots)
        return Progress(
            *counts, math.ceil(1000 * gpu_s), self.list_relayed_events(), share, self.reused_tokens
        )

    def list_relayed_events(self) -> list[Event]:
        """Return the events that a client may have seen.

        During a replay, return none, since a client may have seen more than has arrived so far.
        """
        if self.may_have_been_streamed:
            return []
        return self.events[: max(self._relayed_event_count, self._inherited_event_count)]

    def handle_reply(self, reply: NodeReply) -> None:
        if type(reply) is Events:
            self._is_provisional |= reply.is_provisional
            if reply.reused_tokens is not None:
                self.reused_tokens = reply.reused_tokens
            self._append_events(reply.sequence, reply.events, reply.token_count)
        elif type(reply) is Finish:
            self._finish_attempt(reply)
        elif isinstance(reply, Stopped):
            reason = StopReason.SHARED_CRASH if reply.is_shared_crash else reply.reason
            if reply.is_invalid_output:
                reason = StopReason.INVALID_OUTPUT
            loss = AttemptLost(
                LossCause[reason.name],
                reply.message,
                token_count=reply.token_count,
                is_known_empty=self._is_known_empty(reply),
            )
            self.end(loss)
        else:
            raise ProtocolError(f"{type(reply).__name__} for an attempt that was already granted")

    def handle_link_close(self, reason: str) -> None:
        self.end(AttemptLost(LossCause.LINK_CLOSED, reason))

    def _is_known_empty(self, stop: Stopped) -> bool:
        return stop.get_token_count() == 0 and not self.events

    def _append_events(self, sequence: int, events: list[Event], token_count: int) -> None:
        """Validate and relay `events`, of which the first has the number `sequence`."""
        if sequence != len(self.events):
            raise ProtocolError(f"got event {sequence}, expected {len(self.events)}")
        for event in events:
            if (accepted := self._accept_event(event, is_last=False)) is None:
                return
            self.events.append(accepted)
        if self.may_have_been_streamed:
            self.may_have_been_streamed = not token_count  # Only a replay's last message has one.
            self._inherited_event_count = len(self.events)
        if not token_count:
            self.token_count += estimate_output_tokens(events)
        elif self.token_count < token_count <= self._output_bytes:
            self.token_count = token_count
        self.relay_events()
        if events and not sequence and self._listener:
            self.first_event_at = now = self._get_time()
            self.is_urgent = False
            self.stall_detector.record_first_event(now)
            self._listener.handle_first_event(now)

    def _finish_attempt(self, finish: Finish) -> None:
        last_event = finish.events[-1]
        if not isinstance(last_event, Chunk):
            raise ProtocolError("the last event has no finish_reason")
        counts, self._gpu_share = sanitize_usage(finish.usage), finish.gpu_share
        self._append_events(finish.sequence, finish.events[:-1], counts.completion_tokens)
        if accepted := self._accept_event(last_event, is_last=True):
            self.end(Completed([*self.events, accepted], counts))

    def _accept_event(self, event: Event, *, is_last: bool) -> Event | None:
        """Return the sanitized `event`, or end the attempt if that exceeds the limit."""
        self._received_bytes += (size_bytes := get_event_size(event))
        if self._received_bytes > MAX_OUTPUT_BYTES:
            raise ProtocolError(_TOO_LARGE_MESSAGE)
        if not isinstance(event, str):
            event = self._sanitizer.sanitize_chunk(event, is_last=is_last)
            size_bytes = get_event_size(event)
        self._output_bytes += size_bytes
        if self._output_bytes <= MAX_OUTPUT_BYTES:
            return event
        self.end(AttemptLost(LossCause.OUTPUT_TOO_LARGE, _TOO_LARGE_MESSAGE))
        return None


class Cancellation:
    """Tells a node to stop an attempt, and calls `handle_stop` once there is no use in waiting."""

    is_urgent = True

    def __init__(
        self,
        node: NodeLink,
        request_id: str,
        attempt: int,
        revision: int,
        handle_stop: Callable[[AttemptStopped], None],
    ) -> None:
        self._node = node
        self._handle = node.allocate_handle()
        self._handle_stop = handle_stop
        node.add_receiver(self._handle, self)
        node.link.send(Cancel(self._handle, request_id, attempt, revision))
        self._check_timeout(_CANCEL_TIMEOUT_S)

    def handle_reply(self, reply: NodeReply | None) -> None:
        del self._node.receivers[self._handle]
        self._handle_stop(AttemptStopped(is_link_lost=False))

    def handle_link_close(self, reason: str) -> None:
        self._handle_stop(AttemptStopped(is_link_lost=True))

    def _check_timeout(self, time_left_s: float) -> None:
        if self._handle not in self._node.receivers:
            return
        if time_left_s <= 0:
            self.handle_reply(None)
            return
        if not self._node.health.is_unresponsive:
            time_left_s -= _CANCEL_POLL_INTERVAL_S
        loop = asyncio.get_running_loop()
        loop.call_later(_CANCEL_POLL_INTERVAL_S, self._check_timeout, time_left_s)


async def wait_for_stop(
    fleet: Fleet, node_id: str, request_id: str, attempt: int, revision: int, unclaimed_s: float
) -> AttemptStopped:
    """Repeat the `Cancel` on each new link, until the node answers or must have stopped anyway.

    `unclaimed_s` is for how long no router has held the attempt.
    """
    replies = asyncio.Queue[AttemptStopped]()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_STOP_TIMEOUT_S - unclaimed_s):
            while True:
                await asyncio.sleep(_CANCEL_POLL_INTERVAL_S)
                if node := fleet.nodes.get(node_id):
                    Cancellation(node, request_id, attempt, revision, replies.put_nowait)
                    if not (stop := await replies.get()).is_link_lost:
                        return stop
    return AttemptStopped(is_link_lost=True)
