"""Whether a new installation works. Time counts against it only while nothing else is at fault."""

import contextlib
import re
import time
from collections import deque
from pathlib import Path

from hearthline.node.state_files import is_locked
from hearthline.node.status import MAX_STATUS_AGE_S, NodeStatus
from hearthline.node.updates.state import TrialRecord
from hearthline.release.messages import MAX_RESTART_COUNT, Directive

LINK_TIMEOUT_S = 60.0

_MAX_RESUME_COUNT = 5
"""A release that crashes the whole machine restarts the updater, and so its timeouts."""
_ENGINE_EXIT = re.compile(r": (the engine (exited|was killed)|cannot start the engine)")
_ENGINE_EXIT_TIMEOUT_S = 30.0
"""The watchdog's delays between five failed starts. A slow load has the whole trial instead."""
_RESTART_WINDOW_S = 600.0
_ABSENCE_TIMEOUT_S = 10.0


class LaunchMonitor:
    """Watches the PID file of one role."""

    def __init__(self, path: Path, now: float) -> None:
        self._path = path
        self._seen_at = now
        self._launch_times: deque[float] = deque(maxlen=100)
        self._content = self._read_file()

    def observe_file(self, now: float) -> None:
        content, previous = self._read_file(), self._content
        if content and content != previous:
            self._content, self._seen_at = content, now
            self._launch_times.append(now)
        elif is_locked(self._path):
            self._seen_at = now

    def is_stopped(self, now: float) -> bool:
        """Return whether nothing starts the process, as after `systemctl stop`."""
        return now > self._seen_at + _ABSENCE_TIMEOUT_S

    def count_restarts(self, now: float) -> int:
        return max(0, sum(now < each + _RESTART_WINDOW_S for each in self._launch_times) - 1)

    def _read_file(self) -> bytes:
        with contextlib.suppress(OSError):
            return self._path.read_bytes()
        return b""


class Trial:
    def __init__(self, record: TrialRecord) -> None:
        self._record = record
        self._started_at = time.time()
        self._powered_indexes: set[int] = set()
        """The GPUs that have offered a slot during the trial."""
        self.reset_timeouts()

    def reset_timeouts(self) -> None:
        self._unlinked_s = self._waiting_s = self._engineless_s = 0.0

    def has_passed(self, status: NodeStatus | None) -> bool:
        # The old agent wrote one from just before the start. An earlier time shows a clock's step.
        if not status or 0 <= self._started_at - status.updated_at <= MAX_STATUS_AGE_S:
            return False
        self._powered_indexes |= {i for i, gpu in enumerate(status.gpus) if gpu.allowed_slots}
        return bool(
            status.linked_routers
            and any(gpu.completed_count for gpu in status.gpus)
            and not (self._list_new_failures(status) or self._list_untested_gpus(status))
            and not _is_yielding_power(status)
            and any(gpu.allowed_slots for gpu in status.gpus)  # Else the next GPU is yet to load.
        )

    def record_time(
        self, duration_s: float, status: NodeStatus | None, directive: Directive
    ) -> None:
        """Call this for time in which the updater has reached a driver."""
        if not (status and status.linked_routers):
            self._unlinked_s += duration_s
        elif directive.is_linked and not _is_yielding_power(status):
            self._waiting_s += duration_s
            if any(map(_ENGINE_EXIT.search, self._list_new_failures(status))):
                self._engineless_s += duration_s

    def find_failure(self, status: NodeStatus | None, restart_counts: dict[str, int]) -> str | None:
        record = self._record
        for role, count in restart_counts.items():
            if count > MAX_RESTART_COUNT:
                return f"the {role} exited {count} times"
        if record.resume_count > _MAX_RESUME_COUNT:
            return f"the updater or its machine restarted {record.resume_count} times"
        if self._unlinked_s > (timeout_s := min(LINK_TIMEOUT_S, record.timeout_s)):
            cause = next(iter(status.link_errors.values()), "") if status else "it does not run"
            return f"the agent had no link for {timeout_s:g} s: {cause or 'it does not dial'}"
        if self._waiting_s > record.timeout_s or self._engineless_s > _ENGINE_EXIT_TIMEOUT_S:
            causes = self._list_new_failures(status) if status else []
            causes += self._list_untested_gpus(status) if status else []
            return f"not serving after {self._waiting_s:.0f} s: {(*causes, 'no completion')[0]}"
        return None

    def _list_new_failures(self, status: NodeStatus) -> list[str]:
        return [
            f"GPU {index}: {gpu.unavailable_reason}"
            for index, gpu in enumerate(status.gpus)
            if gpu.has_failed and index not in self._record.failed_gpu_indexes
        ]

    def _list_untested_gpus(self, status: NodeStatus) -> list[str]:
        """Describe each GPU that served before and has power, but has completed no request."""
        expected_indexes = self._powered_indexes.intersection(self._record.serving_gpu_indexes)
        return [
            f"GPU {index}: no completion"
            for index, gpu in enumerate(status.gpus)
            if index in expected_indexes and not gpu.completed_count
        ]


def _is_yielding_power(status: NodeStatus) -> bool:
    """Return whether a tested GPU is ending its requests, after which another gets the power."""
    return any(
        gpu.completed_count and gpu.used_slots and not (gpu.allowed_slots or gpu.unavailable_reason)
        for gpu in status.gpus
    )
