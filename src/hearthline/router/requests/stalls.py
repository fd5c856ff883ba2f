"""Detection of slow and stalled attempts, and the updates of their nodes' reputations."""

import enum
import math

from hearthline.protocol.messages import MAX_TOOL_SILENCE_S
from hearthline.protocol.parameters import MAX_PREFILL_STALL_FACTOR, TARGET_FIRST_TOKEN_S
from hearthline.router.fleet.node_link import NodeLink

STALL_TIMEOUT_S = 120.0
"""The longest wait for an event, beyond the predicted one. A healthy node times out sooner."""
TOOL_STALL_TIMEOUT_S = MAX_TOOL_SILENCE_S + 15.0
"""The same for a request with tools."""

_PROBE_LATENESS_S = 0.1
_SUSPECT_LATENESS_S = 1.5
_PACE_WINDOW_S = 10.0
_MIN_WINDOW_EVENT_COUNT = 5
"""A node sends an event at least once a second, except while its engine prefills."""


class ProgressStatus(enum.Enum):
    HEALTHY = enum.auto()
    SUSPECT = enum.auto()
    """Nothing has arrived yet, although the node answers and so can be told to stop."""
    STALLED = enum.auto()


class StallDetector:
    """Compares one attempt's progress with its prediction and its timeouts."""

    __slots__ = (
        "_due_at",
        "_event_count",
        "_granted_at",
        "_node",
        "_prefill_timeout_s",
        "_progress_at",
        "_suspect_at",
        "_suspect_delay_s",
        "_window_end_at",
        "_window_start_count",
        "affects_reputation",
    )

    def __init__(self, node: NodeLink, now: float, predicted_at: float) -> None:
        """`predicted_at` is infinite for an adopted attempt, whose prediction is unknown."""
        self.affects_reputation = True
        """False for flex work, which an honest node delays for any interactive request."""
        self._node = node
        self._event_count = 0
        self._progress_at = predicted_at if predicted_at < math.inf else now
        prefill_timeout_s = MAX_PREFILL_STALL_FACTOR * (self._progress_at - now)
        self._prefill_timeout_s = min(prefill_timeout_s, TOOL_STALL_TIMEOUT_S)
        """The node may wait this long for a long prefill on an engine whose speed is unknown."""
        self._due_at = predicted_at
        self._suspect_delay_s = 2 * (predicted_at - now) + _SUSPECT_LATENESS_S
        self._suspect_at = now + self._suspect_delay_s
        self._granted_at = now if predicted_at < math.inf else -math.inf
        self._window_end_at = min(self._suspect_at, self._progress_at + _PACE_WINDOW_S)
        self._window_start_count = 0

    def record_first_event(self, now: float) -> None:
        self._window_end_at = now + _PACE_WINDOW_S
        # A prefill that misses the target anyway may be overtaken by others.
        wait_s = self._due_at - self._granted_at
        lateness_s = now - self._due_at - (wait_s if wait_s > TARGET_FIRST_TOKEN_S else 0.0)
        if self.affects_reputation:
            self._node.reputation.record_first_token(lateness_s, now)

    def check_progress(
        self, event_count: int, now: float, has_tools: bool = False
    ) -> ProgressStatus:
        if now > self._window_end_at:
            # A link that does not answer is avoided anyway, and must be free to return.
            is_slow = event_count - self._window_start_count < _MIN_WINDOW_EVENT_COUNT
            if is_slow and self.affects_reputation and not self._node.health.is_unresponsive:
                self._node.reputation.record_slow_output(now)
            self._window_end_at, self._window_start_count = now + _PACE_WINDOW_S, event_count
        if event_count > self._event_count:
            self._event_count, self._progress_at = event_count, now
        elif now - self._progress_at > STALL_TIMEOUT_S:
            timeout_s = 0.0 if event_count else self._prefill_timeout_s
            if now - self._progress_at > (TOOL_STALL_TIMEOUT_S if has_tools else timeout_s):
                return ProgressStatus.STALLED
        elif not event_count and now - self._due_at > _PROBE_LATENESS_S:
            self._node.send_ping(now)
            if self._node.health.is_unresponsive:  # The ping may be waiting behind the grant.
                self._suspect_at = now + self._suspect_delay_s
            elif now > self._suspect_at:
                return ProgressStatus.SUSPECT
        return ProgressStatus.HEALTHY
