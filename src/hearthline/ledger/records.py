"""The ledger's values. Counts are added and intervals are united, so their order is irrelevant."""

import bisect
from collections.abc import Mapping
from typing import TypeAlias, TypeVar

import msgspec

from hearthline.archive.months import get_month
from hearthline.billing.totals import HOUR_S

TICKS_PER_S = 10
TICKS_PER_HOUR = HOUR_S * TICKS_PER_S

GpuKey: TypeAlias = tuple[str, int]
"""A home's ID, and the GPU's index in it."""
Counts: TypeAlias = dict[str, int]
"""Counts by `NAME` or `NAME:LABEL`. A missing name is 0.

| Name                                             | Meaning                                   |
|--------------------------------------------------|-------------------------------------------|
| `prompt_tokens:MODEL`, `completion_tokens:MODEL` | As routers counted them                   |
| `attempts`, `missed`, `late`, `lost:CAUSE`       | `missed` attempts were late, lost or both |
| `busy_ticks`, `available_ticks`, `paid_ticks`    | The lengths of `GpuHour`'s intervals      |
| `unrated_ticks`                                  | The length of `unrated` outside `paid`    |
| `energy_j`                                       | The busy time at the claimed watts        |
"""
Intervals: TypeAlias = list[int]
"""Ascending ticks since the hour's start: the start and the end of each interval."""

_Number = TypeVar("_Number", int, float)


class GpuHour(msgspec.Struct, omit_defaults=True, gc=False):
    counts: Counts = {}
    busy: Intervals = []
    """An attempt was running."""
    paid: Intervals = []
    """When the GPU served an attempt, or offered a slot and had passed its latest probe."""
    unprobed: Intervals = []
    """When the GPU offered a slot without a probe's result.

    With `paid`, this is its available time.
    """
    watts: int = 0
    """The home's claim."""
    unrated: Intervals = []
    """The part of `unprobed` in which no probe ran, because availability had no rate."""

    def merge_row(self, other: "GpuHour") -> None:
        add_counts(self.counts, other.counts)
        self.watts = max(self.watts, other.watts)
        add_intervals(self.busy, other.busy)
        add_intervals(self.paid, other.paid)
        add_intervals(self.unprobed, other.unprobed)
        add_intervals(self.unrated, other.unrated)

    def compute_totals(self) -> Counts:
        busy_ticks, available = measure_intervals(self.busy), self.paid.copy()
        add_intervals(available, self.unprobed)
        unrated_counts = {}
        if self.unrated:
            add_intervals(payable := self.paid.copy(), self.unrated)
            unrated_ticks = measure_intervals(payable) - measure_intervals(self.paid)
            unrated_counts = {"unrated_ticks": unrated_ticks}
        return (
            self.counts
            | unrated_counts
            | {
                "busy_ticks": busy_ticks,
                "available_ticks": measure_intervals(available),
                "paid_ticks": measure_intervals(self.paid),
                "energy_j": busy_ticks * self.watts // TICKS_PER_S,
            }
        )


class Delta(msgspec.Struct, omit_defaults=True):
    """What one router has observed of one metro in a part of one hour."""

    gpus: dict[GpuKey, GpuHour] = {}
    streams: dict[str, float] = {}
    """The number of streams, by `StreamResult`."""


class Hour(msgspec.Struct, omit_defaults=True):
    """The sum of an hour's deltas."""

    gpus: dict[GpuKey, msgspec.Raw] = {}
    """Each `GpuHour`. Decoding all at once would block a router."""
    streams: dict[str, float] = {}
    delta_names: set[str] = set()
    """The names of the deltas that the hour includes."""


class MonthIndex(msgspec.Struct, omit_defaults=True):
    """The part of a `Month` whose size does not depend on the number of homes."""

    hour_paths: dict[int, str] = {}
    """The current version of each `Hour`. Hours count from the epoch."""
    streams: dict[int, dict[str, float]] = {}
    """The numbers of streams, by hour."""


class Month(MonthIndex, omit_defaults=True):
    gpus: dict[GpuKey, Counts] = {}
    """The totals of the versions in `hour_paths`."""


def add_interval(bounds: Intervals, start: int, end: int) -> None:
    if start >= end:
        return
    if not bounds or start > bounds[-1]:
        bounds += start, end
        return
    first, last = bisect.bisect_left(bounds, start), bisect.bisect_right(bounds, end)
    bounds[first:last] = [start] * (first % 2 == 0) + [end] * (last % 2 == 0)


def add_intervals(bounds: Intervals, added: Intervals) -> None:
    for index in range(0, len(added), 2):
        add_interval(bounds, added[index], added[index + 1])


def measure_intervals(bounds: Intervals) -> int:
    return sum(bounds[1::2]) - sum(bounds[::2])


def add_counts(sums: dict[str, _Number], counts: Mapping[str, _Number], factor: int = 1) -> None:
    for name, count in counts.items():
        sums[name] = sums.get(name, 0) + factor * count


def sum_labels(counts: Counts, name: str) -> int:
    return sum(count for key, count in counts.items() if key.startswith(f"{name}:"))


def format_month(wall_time: float, month_offset: int = 0) -> str:
    year_count, month_index = divmod(get_month(wall_time) + month_offset, 12)
    return f"{1970 + year_count}-{1 + month_index:02}"


def format_previous_month(wall_time: float) -> str:
    return format_month(wall_time, -1)
