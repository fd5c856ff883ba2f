"""The clients that wait on a request, and the rule that keeps each of them on one attempt."""

import asyncio
from collections.abc import Callable

import msgspec

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import Event
from hearthline.router import failures
from hearthline.router.requests.interfaces import Cursor, Sink


def find_cursor_conflict(
    cursor: Cursor, request_id: str, attempt: int, *, was_restarted: bool
) -> Failure | None:
    """Return why the events of the current `attempt` must not be written at `cursor`."""
    if cursor.attempt is None:
        if was_restarted and not cursor.is_fresh:
            return failures.describe_abandonment(request_id, None, attempt)
    elif cursor.attempt < attempt:
        return failures.describe_abandonment(request_id, cursor.attempt, attempt)
    elif cursor.attempt > attempt:
        return failures.describe_unknown_attempt(cursor.attempt, attempt)
    return None


def write_new_events(cursor: Cursor, sink: Sink, attempt: int, events: list[Event]) -> None:
    """Write the part of an attempt's `events` that follows `cursor`, and bind and advance it."""
    sequence = cursor.next_sequence
    if sequence < len(events):
        cursor.attempt, cursor.next_sequence = attempt, len(events)
        sink.write_events(attempt, sequence, events[sequence:])


class Stream(msgspec.Struct, frozen=True, eq=False):
    cursor: Cursor
    sink: Sink


class Readers:
    """A future for each client that awaits the outcome, with a `Stream` if it follows events."""

    def __init__(self) -> None:
        self.streams: dict[Stream, None] = {}
        """Changed only in place, because the attempt that relays to it holds a reference."""
        self.waiters: dict[asyncio.Future[Outcome], Stream | None] = {}
        self.forwarder: asyncio.Future[Outcome] | None = None
        """The waiter of the router that has forwarded the request, which may have failed since."""

    def add_reader(self, stream: Stream | None) -> asyncio.Future[Outcome]:
        waiter: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self.waiters[waiter] = stream
        if stream:
            self.streams[stream] = None
        return waiter

    def remove_reader(self, waiter: asyncio.Future[Outcome]) -> None:
        if waiter is self.forwarder:
            self.forwarder = None
        if stream := self.waiters.pop(waiter, None):
            del self.streams[stream]

    def finish_readers(self, outcome: Outcome) -> None:
        for waiter in list(self.waiters):
            self.remove_reader(waiter)
            if not waiter.done():
                waiter.set_result(outcome)

    def fail_readers(self, create_error: Callable[[], Exception]) -> None:
        for waiter in list(self.waiters):
            self._fail_reader(waiter, create_error())

    def fail_forwarder(self, failure: Failure) -> None:
        if self.forwarder:
            self._fail_reader(self.forwarder, RequestError(failure))

    def fail_streams(self, find_failure: Callable[[Cursor], Failure | None]) -> None:
        for waiter, stream in list(self.waiters.items()):
            if stream and (failure := find_failure(stream.cursor)):
                self._fail_reader(waiter, RequestError(failure))

    def _fail_reader(self, waiter: asyncio.Future[Outcome], error: Exception) -> None:
        self.remove_reader(waiter)
        if not waiter.done():
            waiter.set_exception(error)
