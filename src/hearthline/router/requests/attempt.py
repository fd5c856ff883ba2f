"""The router's side of one attempt: it validates and collects what the node sends."""

import asyncio
from collections.abc import Callable, Sequence

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import (
    MAX_OUTPUT_BYTES,
    Chunk,
    ChunkSanitizer,
    Event,
    get_event_size,
    sanitize_usage,
)
from hearthline.protocol.messages import Cancel, Events, Finish, Stopped
from hearthline.router.fleet.node_link import NodeLink, NodeReply
from hearthline.router.requests.outcomes import Completion, Ending, Loss
from hearthline.router.requests.readers import Stream, write_new_events

_CANCEL_TIMEOUT_S = 2.0
_CANCEL_POLL_INTERVAL_S = 0.2


class Attempt:
    """Receives on one handle until `ending` is set. After that `events` never changes."""

    __slots__ = (
        "_handle",
        "_handle_first_event",
        "_number",
        "_output_bytes",
        "_sanitizer",
        "_streams",
        "ending",
        "events",
        "node",
    )

    def __init__(self, node: NodeLink, handle: int, handle_first_event: Callable[[], None]) -> None:
        self.node = node
        self.events: list[Event] = []
        """Everything but the event with the finish reason, which waits for the commit."""
        self.ending: asyncio.Future[Ending] = asyncio.get_running_loop().create_future()
        self._handle = handle
        self._handle_first_event = handle_first_event
        self._output_bytes = 0
        self._sanitizer = ChunkSanitizer()
        self._number = 0
        self._streams: Sequence[Stream] = ()
        node.receivers[handle] = self
        if not node.is_open:
            self.handle_link_close("closed before the grant")

    def end(self, ending: Ending) -> None:
        """Stop receiving, without telling the node. Only the first call has an effect."""
        self.node.receivers.pop(self._handle, None)
        if not self.ending.done():
            self.ending.set_result(ending)

    def relay_to(self, streams: Sequence[Stream], number: int) -> None:
        """Write the events so far, and all later ones, to `streams` as the attempt `number`."""
        self._streams, self._number = streams, number
        self._relay_events()

    def handle_reply(self, reply: NodeReply) -> None:
        if type(reply) is Events:
            self._append_events(reply.sequence, reply.events)
        elif type(reply) is Finish:
            self._finish(reply)
        elif isinstance(reply, Stopped):
            self.end(Loss(reply.reason.name.lower(), reply.message, reply.reason))
        else:
            raise ProtocolError(f"{type(reply).__name__} for an attempt that was already granted")

    def handle_link_close(self, reason: str) -> None:
        self.end(Loss("link_closed", reason))

    def _append_events(self, sequence: int, events: list[Event]) -> None:
        if sequence != len(self.events):
            raise ProtocolError(f"got event {sequence}, expected {len(self.events)}")
        for event in events:
            # Counted after the re-encoding, which can lengthen a chunk's numbers.
            sanitized = (
                event
                if isinstance(event, str)
                else self._sanitizer.sanitize_chunk(event, is_last=False)
            )
            self._count_output(sanitized)
            self.events.append(sanitized)
        if sequence:
            self._relay_events()
        elif events:
            self._handle_first_event()

    def _relay_events(self) -> None:
        for stream in self._streams:
            write_new_events(stream.cursor, stream.sink, self._number, self.events)

    def _finish(self, finish: Finish) -> None:
        last_event = finish.events[-1]
        if not isinstance(last_event, Chunk):
            raise ProtocolError("the last event has no finish_reason")
        last_event = self._sanitizer.sanitize_chunk(last_event, is_last=True)
        usage, counts = sanitize_usage(finish.usage, self.node.link.version)
        self._count_output(last_event)
        self._append_events(finish.sequence, finish.events[:-1])
        self.end(Completion([*self.events, last_event], self._output_bytes, usage, counts))

    def _count_output(self, event: Event) -> None:
        self._output_bytes += get_event_size(event)
        if self._output_bytes > MAX_OUTPUT_BYTES:
            raise ProtocolError(f"the attempt's output exceeds {MAX_OUTPUT_BYTES} bytes")


class _Cancellation:
    def __init__(self) -> None:
        self.answered: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def handle_reply(self, reply: NodeReply) -> None:
        if not self.answered.done():
            self.answered.set_result(None)

    def handle_link_close(self, reason: str) -> None:
        self.answered.cancel()


def send_cancel(node: NodeLink, request_id: str, attempt: int, revision: int) -> int:
    """Tell `node` to stop an attempt, and return the handle of its answer."""
    handle = node.allocate_handle()
    node.link.send(Cancel(handle, request_id, attempt, revision))
    return handle


async def cancel_attempt(node: NodeLink, request_id: str, attempt: int, revision: int) -> None:
    """Stop an attempt, and wait a bounded time for a responsive node to confirm it."""
    handle = send_cancel(node, request_id, attempt, revision)
    cancellation = node.receivers[handle] = _Cancellation()
    try:
        for _ in range(round(_CANCEL_TIMEOUT_S / _CANCEL_POLL_INTERVAL_S)):
            if cancellation.answered.done() or node.health.is_unresponsive:
                return
            await asyncio.wait([cancellation.answered], timeout=_CANCEL_POLL_INTERVAL_S)
    finally:
        node.receivers.pop(handle, None)
