"""Judges whether an attempt is too slow to wait for."""

import enum
import math

from hearthline.router.node_link import NodeLink

STALL_TIMEOUT_S = 120.0
"""The longest wait for an event, beyond the predicted one. A sound node gives up sooner itself."""

_PROBE_LATENESS_S = 0.1
_SUSPECT_LATENESS_S = 1.5


class Verdict(enum.Enum):
    HEALTHY = enum.auto()
    SUSPECT = enum.auto()
    """Nothing has arrived yet, and another node would probably be faster."""
    STALLED = enum.auto()


class StallDetector:
    __slots__ = ("_due_at", "_event_count", "_node", "_progress_at", "_suspect_at", "has_started")

    def __init__(self, node: NodeLink, now: float, predicted_at: float) -> None:
        """`predicted_at` is infinite for an adopted attempt, whose prediction is unknown."""
        self.has_started = False
        self._node = node
        self._event_count = 0
        self._progress_at = predicted_at if predicted_at < math.inf else now
        self._due_at = predicted_at
        self._suspect_at = self._due_at + _SUSPECT_LATENESS_S + (self._due_at - now)

    def record_first_event(self, now: float) -> None:
        self.has_started = True
        self._node.reputation.record_first_token(now - self._due_at, now)

    def judge_attempt(self, event_count: int, now: float) -> Verdict:
        if event_count > self._event_count:
            self._event_count, self._progress_at = event_count, now
        elif now - self._progress_at > STALL_TIMEOUT_S:
            return Verdict.STALLED
        elif not event_count and now - self._due_at > _PROBE_LATENESS_S:
            self._node.send_ping(now)
            if self._node.health.is_unresponsive or now > self._suspect_at:
                return Verdict.SUSPECT
        return Verdict.HEALTHY
