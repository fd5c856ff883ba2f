"""The crashes that a request is proven to have caused, which count against no other stream."""

from collections import deque
from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from hearthline.journal.records import AbandonedAttempt, Record
from hearthline.protocol.messages import CRASH_START_TOKENS
from hearthline.router.requests.events import LossCause
from hearthline.router.requests.retries import CRASH_CAUSES

_MAX_CRASH_COUNT = 256
_REPORT_SKEW_S = 0.5
"""The reports of one crash reach their routers within this time, and no engine restarts in it."""


class CrashCauses:
    """The latest proven crashes, each as its home and its time on this router's wall clock."""

    def __init__(self) -> None:
        self._crashes: deque[tuple[str, float]] = deque(maxlen=_MAX_CRASH_COUNT)
        self.announce: Callable[[Sequence[tuple[str, float]]], None] = lambda crashes: None
        """Tells the routers that own the other streams of those crashes."""

    def record_proven(self, crashes: Iterable[tuple[str, float]]) -> None:
        self._crashes.extend(crashes)

    def add_crashes(self, crashes: Sequence[AbandonedAttempt]) -> None:
        """Record the `crashes` of a request that has failed with `engine_crashed`.

        Only two at its start prove it to be their cause. Later ones may have been chance.
        """
        if len(crashes) > 1 and not any(map(_is_late, crashes)):
            proven = [(crash.node_id or "", crash.abandoned_at) for crash in crashes]
            self.record_proven(proven)
            self.announce(proven)

    def is_explained(self, lost: AbandonedAttempt) -> bool:
        """Return whether another request has caused that crash. One at a start may have two."""
        return (
            lost.cause in CRASH_CAUSES
            and _is_late(lost)
            and any(
                node_id == lost.node_id and abs(crashed_at - lost.abandoned_at) < _REPORT_SKEW_S
                for node_id, crashed_at in self._crashes
            )
        )

    def reclassify_crashes(self, record: Record) -> Record:
        """Return `record` with each explained crash as a plain failure of the engine."""
        attempts = tuple(
            replace(lost, cause=LossCause.ENGINE_FAILED) if self.is_explained(lost) else lost
            for lost in record.abandoned_attempts
        )
        is_changed = attempts != record.abandoned_attempts
        return replace(record, abandoned_attempts=attempts) if is_changed else record


def _is_late(crash: AbandonedAttempt) -> bool:
    return (crash.token_count or 0) > CRASH_START_TOKENS
