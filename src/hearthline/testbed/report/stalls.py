"""Stalls of the measurement itself. They can invalidate a run, but never excuse a violation."""

from collections.abc import Iterable, Iterator
from typing import Any

from hearthline.testbed.checker import Violation
from hearthline.testbed.checker.tolerances import SLACK_S
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import History, Stall, StallSource

_LIMITS: dict[StallSource, tuple[float, str]] = {
    "timer": (SLACK_S, "an idle process woke {:g} s late"),
    "load_generator": (SLACK_S, "the load generator sent a request {:g} s late"),
    "steal": (0.5, "the hypervisor withheld a core for {:g} s of one second"),
    "saturation": (3.5, "all cores were busy for {:g} s"),
    "disk": (1.0, "a synchronous write of one byte took {:g} s"),
}
_MARGIN_S = 1.0
"""The resolution of steal time. A stall also leaves a backlog."""


class Stalls:
    """The stalls from the start of the warm-up to the end of the load."""

    def __init__(self, history: History, duration_s: float) -> None:
        self._started_at = history.started_at
        late_sends = (
            Stall("load_generator", each.scheduled_at, round(each.sent_at - each.scheduled_at, 3))
            for each in history.requests
            if each.sent_at - each.scheduled_at > SLACK_S
        )
        self._stalls = [
            stall
            for stall in (*history.stalls, *late_sends)
            if -stall.duration_s < stall.started_at - self._started_at < duration_s + _MARGIN_S
        ]

    def list_invalid_reasons(self) -> Iterator[str]:
        for stall in _select_longest(self._stalls):
            if stall.duration_s > _LIMITS[stall.source][0]:
                limit_s, description = _LIMITS[stall.source]
                yield (
                    f"{description.format(stall.duration_s)}{_format_machine(stall.machine)} at "
                    f"second {stall.started_at - self._started_at:.0f}, the limit is {limit_s:g} s"
                )

    def summarize_sources(self) -> dict[str, Any]:
        by_source = group_by(self._stalls, lambda stall: stall.source)
        return {
            stall.source: {"count": len(by_source[stall.source]), **self._describe_stall(stall)}
            for stall in _select_longest(self._stalls)
        }

    def find_concurrent(self, violation: Violation) -> dict[str, Any]:
        """Return the longest stall of each source during the call that shows `violation`."""
        start_at, end_at = _get_interval(violation)
        concurrent = (
            stall
            for stall in self._stalls
            if start_at - _MARGIN_S - stall.duration_s <= stall.started_at <= end_at
        )
        return {stall.source: self._describe_stall(stall) for stall in _select_longest(concurrent)}

    def count_unrelated(self, violations: Iterable[Violation]) -> int:
        """Return the number of `violations` whose call shares no second with any stall."""
        stalled_seconds = {
            second
            for each in self._stalls
            for second in _list_seconds(
                each.started_at, each.started_at + each.duration_s + _MARGIN_S
            )
        }
        intervals = map(_get_interval, violations)
        return sum(stalled_seconds.isdisjoint(_list_seconds(*each)) for each in intervals)

    def _describe_stall(self, stall: Stall) -> dict[str, Any]:
        at_s = round(stall.started_at - self._started_at, 3)
        return {"longest_s": stall.duration_s, "at_s": at_s, "machine": stall.machine or None}


def _select_longest(stalls: Iterable[Stall]) -> list[Stall]:
    groups = group_by(stalls, lambda stall: stall.source).values()
    return [max(group, key=lambda stall: stall.duration_s) for group in groups]


def _get_interval(violation: Violation) -> tuple[float, float]:
    """Return the time from the start of the violating call to its first token or its end."""
    for call in violation.request.calls if violation.request else ():
        if call.ended_at == violation.observed_at:
            return call.started_at, call.first_token_at or call.ended_at
    return violation.observed_at, violation.observed_at


def _list_seconds(start_at: float, end_at: float) -> range:
    return range(int(start_at), int(end_at) + 1)


def _format_machine(machine: str) -> str:
    return f" on {machine}" if machine else ""
