"""Whether the homes that have switched do as well as before, and as the others."""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from hearthline.router.rollouts.records import Counts, Speed

BASELINE_PROBE_COUNT = 3
SLOW_PROBE_COUNT = 12
"""A home is slow only if its best of this many probes is. Load never speeds a probe up."""

_FIRST_TOKEN_MARGIN_S = 0.1
_TOKEN_MARGIN_S = 0.001
_MISS_RATIO = 1.5
_MISS_MARGIN = 0.002
_MISS_DEVIATIONS = 3
_MIN_EXCESS_COUNT = 2


@dataclass(slots=True)
class Measurement:
    """The probes of one installation of a home."""

    installation_id: str
    started_at: float
    round_count: int = 0
    answered_count: int = 0
    speeds: dict[int, Speed] = field(default_factory=dict)
    """The best of each time, by GPU index."""
    probed_indexes: set[int] = field(default_factory=set)
    """The GPUs whose engine has refused or failed a probe."""

    def add_round(self, speeds: Mapping[int, Speed]) -> None:
        self.round_count += 1
        self.answered_count += bool(speeds)
        for index, speed in speeds.items():
            best = self.speeds.get(index, speed)
            self.speeds[index] = best._replace(
                first_token_s=min(best.first_token_s, speed.first_token_s),
                token_s=min(best.token_s, speed.token_s),
            )


def find_slowdown(
    baseline: Mapping[int, Speed], speeds: Mapping[int, Speed], max_slowdown: float
) -> str | None:
    for index in sorted(baseline.keys() & speeds.keys()):
        old, new = baseline[index], speeds[index]
        for name, old_s, new_s, margin_s in (
            ("first token", old.first_token_s, new.first_token_s, _FIRST_TOKEN_MARGIN_S),
            ("time per token", old.token_s, new.token_s, _TOKEN_MARGIN_S),
        ):
            if old_s and new_s > max_slowdown * old_s + margin_s:
                return f"GPU {index} is slow: {name} {1000 * new_s:.0f} ms, was {1000 * old_s:.0f}"
    return None


def find_excess_misses(
    updated: Iterable[Counts],
    earlier: Iterable[Counts],
    others: Iterable[Counts],
    verb: str = "were late with or lost",
) -> str | None:
    """Compare the `updated` homes with the worse of their `earlier` selves and the `others`.

    Of three or more the worst is left out, because one outage cuts many streams at once.
    """
    homes = sorted(updated, key=lambda counts: counts.missed_count)
    attempt_count, missed_count = _add_counts(homes[:-1] if len(homes) >= 3 else homes)
    references = _add_counts(earlier), _add_counts(others)
    rate = max(each.missed_count / max(1, each.attempt_count) for each in references)
    allowed_count = (_MISS_RATIO * rate + _MISS_MARGIN) * attempt_count
    if missed_count <= (
        allowed_count + _MISS_DEVIATIONS * math.sqrt(allowed_count) + _MIN_EXCESS_COUNT
    ):
        return None
    return (
        f"the updated homes {verb} {missed_count} of {attempt_count} requests, expected {rate:.2%}"
    )


def _add_counts(counts: Iterable[Counts]) -> Counts:
    return Counts(*map(sum, zip(*counts, strict=True)))
