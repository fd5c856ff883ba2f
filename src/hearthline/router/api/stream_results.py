"""Classifies each offered stream as clean or by the cause of its miss.

Only the router that holds the client's connection counts a stream, so a forwarded one counts once.
"""

from collections.abc import MutableMapping

import msgspec

from hearthline.journal.records import FirstTokenTiming, Outcome
from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.api.calls import Call
from hearthline.router.metrics import StreamResult

_SHARE_STEP = 1 / 32
"""The weight of one request in the moving average `Account.stream_share`."""
_LATE_RESULTS = (
    StreamResult.LATE_ROUTER,
    StreamResult.LATE_PLACEMENT,
    StreamResult.LATE_NETWORK,
    StreamResult.LATE_HOME,
    StreamResult.LATE_JOURNAL,
)
"""The causes of lateness, in the order of the fields of `FirstTokenTiming`."""


class StreamProgress(msgspec.Struct, gc=False):
    """What a handler has found out about its call."""

    is_interactive_stream: bool | None = None
    """None until the body has been parsed."""
    arrived_at: float = 0.0
    deadline_ms: int | None = None
    """Set with the head of a 200."""
    first_output_at: float | None = None
    ending: Outcome | Failure | None = None
    """None if the client left first."""


class StreamResults:
    def __init__(self, counts: MutableMapping[str, float]) -> None:
        self.running_calls: dict[Call, StreamProgress] = {}
        self._counts = counts

    def count_open_streams(self) -> int:
        return sum(
            bool(progress.is_interactive_stream) and not (call.is_query or call.head.is_retry)
            for call, progress in self.running_calls.items()
        )

    def finish_call(self, call: Call, now: float) -> None:
        """Count one of `running_calls`. An SDK's retry repeats a stream that is already counted."""
        progress = self.running_calls.pop(call)
        if call.is_query or call.head.is_retry:
            return
        if (is_stream := progress.is_interactive_stream) is None:
            if isinstance(progress.ending, Failure):
                self.record_unparsed_refusal(call, progress.ending)
            return
        call.account.stream_share += _SHARE_STEP * (is_stream - call.account.stream_share)
        if is_stream and (result := classify_stream(progress, now)):
            self._counts[result] += 1

    def record_unparsed_refusal(self, call: Call, failure: Failure) -> None:
        """Count the call as the fraction of a stream that its tenant's recent requests suggest."""
        if not (call.is_query or call.head.is_retry) and (result := _classify_refusal(failure)):
            self._counts[result] += call.account.stream_share


def classify_stream(progress: StreamProgress, now: float) -> StreamResult | None:
    """Return None for an invalid request, which is no offered stream."""
    ending = progress.ending
    failure = ending.failure if isinstance(ending, Outcome) else ending
    if failure and progress.deadline_ms is None:
        return _classify_refusal(failure)
    if failure and failure.code not in (failures.CANCELLED.code, failures.DELETED.code):
        if failure.status == 400:
            return None
        return StreamResult.CUT if failure.next_attempt else StreamResult.FAILED
    first_token_s = (progress.first_output_at or now) - progress.arrived_at
    if first_token_s <= TARGET_FIRST_TOKEN_S:
        return StreamResult.CLEAN if ending and not failure else StreamResult.CANCELLED
    if 1000 * first_token_s <= (progress.deadline_ms or 0):
        return StreamResult.LONG_DEADLINE
    if not isinstance(ending, Outcome) or not ending.timing:
        return StreamResult.LATE_OTHER
    if ending.abandoned_attempts:
        return StreamResult.LATE_MOVE
    return _find_largest_delay(ending.timing, first_token_s)


def _find_largest_delay(timing: FirstTokenTiming, first_token_s: float) -> StreamResult:
    parts_ms = list(msgspec.structs.astuple(timing))
    parts_ms[0] += 1000 * first_token_s - sum(parts_ms)  # The relay from the owner to the client.
    return _LATE_RESULTS[parts_ms.index(max(parts_ms))]


def _classify_refusal(failure: Failure) -> StreamResult | None:
    if failure.status == 429:
        is_busy = failure.code == failures.FLEET_BUSY.code
        return StreamResult.BUSY if is_busy else StreamResult.TENANT_LIMIT
    return StreamResult.UNAVAILABLE if failure.status >= 500 else None
