"""How the system responded to each lasting burst of a scenario."""

import bisect
from collections import Counter
from collections.abc import Sequence
from typing import Any

from hearthline.testbed.report.events import WINDOW_S
from hearthline.testbed.report.samples import Sample, divide, summarize_samples
from hearthline.testbed.scenario import Burst

ONSET_S = 9.0
"""Free slots absorb about the first half of this at three times the peak load."""


def measure_bursts(bursts: Sequence[Burst], samples: Sequence[Sample]) -> list[dict[str, Any]]:
    """Return the figures of each burst that outlasts its onset, in the order of the scenario."""
    return [
        _measure_burst(burst, [s for s in samples if burst.metro in (None, s.metro)])
        for burst in bursts
        if burst.over_s > ONSET_S
    ]


def _measure_burst(burst: Burst, samples: Sequence[Sample]) -> dict[str, Any]:
    sustained_at_s, end_s = burst.at_s + ONSET_S, burst.at_s + burst.over_s
    sustained_s = end_s - sustained_at_s
    onset = [s for s in samples if burst.at_s <= s.arrival_s < sustained_at_s]
    sustained = [s for s in samples if sustained_at_s <= s.arrival_s < end_s]
    counts = Counter(sample.tenant for sample in (*onset, *sustained))
    capacity = sum(sample.is_on_time for sample in sustained) * burst.over_s / sustained_s
    # A tenant is within its share if `capacity` suffices to give every tenant up to as much.
    levels = sorted(set(counts.values()))
    index = bisect.bisect(levels, capacity, key=lambda n: sum(min(n, c) for c in counts.values()))
    level = levels[index - 1] if index else 0

    def summarize_phase(phase: Sequence[Sample], duration_s: float) -> dict[str, Any]:
        are_on_time = [sample.is_on_time for sample in phase if counts[sample.tenant] <= level]
        return {
            **summarize_samples(phase, duration_s),
            "within_share_on_time_share": divide(sum(are_on_time), len(are_on_time)),
        }

    busy_times_s = (s.arrival_s - end_s for s in samples if s.status == "busy")
    return {
        "at_s": burst.at_s,
        "onset": summarize_phase(onset, ONSET_S),
        "sustained": summarize_phase(sustained, sustained_s),
        "recovery_s": round(max((t for t in busy_times_s if 0 < t < WINDOW_S), default=0.0), 2),
    }
