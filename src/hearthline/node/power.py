"""The power lease of a home, and the draw that it must cover.

Each confirmation from the panel leases its watts for a fixed duration, counted from when it was
asked for. New work must fit the newest lease and running work any unexpired one, so one rule
covers both a cut and a silent panel.
"""

import math
from collections import deque
from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.node.config import EngineConfig

_ROUNDING_WATTS = 1e-6


class PowerLease:
    """The confirmations that may still be in force, each for `duration_s`."""

    def __init__(self, duration_s: float) -> None:
        self._duration_s = duration_s
        # (expires_at, watts), with rising expiry and falling watts. The last is the newest.
        self._leases: deque[tuple[float, float]] = deque()

    def confirm_budget(self, budget_watts: float, asked_at: float) -> None:
        expires_at = asked_at + self._duration_s
        leases = self._leases
        if leases and expires_at < leases[-1][0]:
            return
        while leases and leases[-1][1] <= budget_watts:
            leases.pop()
        leases.append((expires_at, budget_watts))

    def is_in_force(self, now: float) -> bool:
        return bool(self._leases) and now < self._leases[-1][0]

    def get_newest_watts(self, now: float) -> float:
        """Return the budget for new work."""
        return self._leases[-1][1] if self.is_in_force(now) else 0.0

    def get_running_watts(self, now: float) -> float:
        """Return the budget for work that is already running."""
        self._drop_expired(now)
        return self._leases[0][1] if self._leases else 0.0

    def get_next_expiry(self, now: float) -> float:
        """Return when `get_running_watts` falls unless it is confirmed again, or infinity."""
        self._drop_expired(now)
        return self._leases[0][0] if self._leases else math.inf

    def _drop_expired(self, now: float) -> None:
        while self._leases and self._leases[0][0] <= now:
            self._leases.popleft()


def apply_power_limit(engine: EngineConfig, limit_watts: float) -> EngineConfig:
    """Return `engine` with an `active_watts` that, with `idle_watts`, covers its GPUs' limit."""
    active_watts = max(engine.resolve_active_watts(), limit_watts - engine.idle_watts)
    return replace(engine, active_watts=active_watts)


def compute_work_watts(engine: EngineConfig, slot_count: int) -> float:
    """Return what `slot_count` active slots add to the engine's idle draw."""
    if not slot_count:
        return 0.0
    return max(engine.resolve_active_watts(), slot_count * engine.watts_per_slot)


def compute_slot_limit(engine: EngineConfig, slot_count: int, spare_watts: float) -> int:
    """Return the slots that fit, if the home has `spare_watts` while `slot_count` are active."""
    available_watts = spare_watts + compute_work_watts(engine, slot_count)
    if available_watts < compute_work_watts(engine, 1):
        return 0
    if available_watts >= engine.slots * engine.watts_per_slot:
        return engine.slots
    return int(available_watts // engine.watts_per_slot)


def compute_draw_watts(engines: Sequence[EngineConfig], slot_counts: Sequence[int]) -> float:
    """Return the home's draw when each engine runs its number of `slot_counts`."""
    draw_watts = 0.0
    for engine, slot_count in zip(engines, slot_counts, strict=True):
        draw_watts += engine.idle_watts + compute_work_watts(engine, slot_count)
    return draw_watts


def compute_spare_watts(
    engines: Sequence[EngineConfig], slot_counts: Sequence[int], budget_watts: float
) -> float:
    """Return the budget that the draw leaves. It is negative exactly if the draw does not fit."""
    return budget_watts + _ROUNDING_WATTS - compute_draw_watts(engines, slot_counts)
