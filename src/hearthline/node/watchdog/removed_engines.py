"""The split of the budget between a watchdog, and a guard whose engines have left the home.

A suspended engine computes its old work once it is continued. So the guard first reserves that
engine's watts in its record, and the watchdog subtracts them from each answer of the panel.
"""

import math
from collections.abc import Sequence
from pathlib import Path

from hearthline.node.config import EngineConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.interfaces import Announcement, ConfirmationHandler, Panel
from hearthline.node.power import apply_power_limit, compute_draw_watts, compute_work_watts
from hearthline.node.state_files import read_engine_record
from hearthline.node.time_budget import HIDDEN_WORK_TIMEOUT_S, NOTICE_S
from hearthline.runtime import read_lease_clock


class ReservingPanel:
    """The `Panel` for removed engines. It answers 0 W until the others have had their notice."""

    def __init__(
        self, panel: Panel, engines: Sequence[EngineConfig], records: Sequence[EngineRecord]
    ) -> None:
        self._panel, self._records = panel, records
        self._engines = [
            apply_power_limit(engine, record.limit_watts)
            for engine, record in zip(engines, records, strict=True)
        ]

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        engines, usable_at = self._engines, math.inf
        min_watts = compute_draw_watts(engines, [0] * len(engines))
        min_watts += min(compute_work_watts(engine, 1) for engine in engines)

        def reserve_watts(
            budget_watts: float, asked_at: float, announcement: Announcement | None = None
        ) -> None:
            nonlocal usable_at
            now = read_lease_clock()
            if now >= self._records[0].reserved_until:
                usable_at = math.inf
            if budget_watts >= min_watts:  # A lower budget stays with the other engines.
                usable_at = min(usable_at, now + NOTICE_S)
                for engine, record in zip(engines, self._records, strict=True):
                    slot_count = max(1, record.slots or engine.slots, record.suspended_count)
                    record.reserved_watts = compute_draw_watts([engine], [slot_count])
                    record.reserved_until = now + HIDDEN_WORK_TIMEOUT_S
            handle_confirmation(budget_watts if now >= usable_at else 0.0, asked_at, announcement)

        await self._panel.watch_budget(reserve_watts)


class ReducedPanel:
    """The `Panel` for a home's present engines. `record_paths` belong to all others."""

    def __init__(self, panel: Panel, record_paths: set[Path]) -> None:
        self._panel, self._record_paths = panel, record_paths

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        def subtract_reservations(
            budget_watts: float, asked_at: float, announcement: Announcement | None = None
        ) -> None:
            for record in map(read_engine_record, self._record_paths):
                if asked_at < record.reserved_until:
                    budget_watts -= record.reserved_watts
            handle_confirmation(max(0.0, budget_watts), asked_at, announcement)

        await self._panel.watch_budget(subtract_reservations)
