"""Measures a machine before a run, so that a slow one can be replaced."""

import os
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from hearthline.testbed.report.samples import get_quantile

_SLEEP_S = 0.002
_WORK_ITEM_COUNT = 20_000
"""Takes about three times `_SLEEP_S`, so each core is about three quarters busy."""


@dataclass(frozen=True, slots=True)
class Screening:
    work_ms: float
    """Mean wall time of a fixed computation. It includes time that a hypervisor withheld."""
    lateness_p99_ms: float
    """The 99th percentile of how late a sleep ended."""


def screen_machine(duration_s: float) -> Screening:
    core_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(core_count) as pool:
        samples = [s for part in pool.map(_sample_core, [duration_s] * core_count) for s in part]
    work_times_ms, lateness_times_ms = zip(*samples, strict=True)
    lateness_p99_ms = get_quantile(sorted(lateness_times_ms), 0.99) or 0.0
    return Screening(round(statistics.fmean(work_times_ms), 2), lateness_p99_ms)


def _sample_core(duration_s: float) -> list[tuple[float, float]]:
    """Alternate work and sleep. Return each pair's work time and lateness, in milliseconds."""
    samples, end_at = [], time.monotonic() + duration_s
    while (started_at := time.monotonic()) < end_at:
        dict.fromkeys(map(str, range(_WORK_ITEM_COUNT)))
        worked_at = time.monotonic()
        time.sleep(_SLEEP_S)
        lateness_s = time.monotonic() - worked_at - _SLEEP_S
        samples.append((1000 * (worked_at - started_at), 1000 * lateness_s))
    return samples
