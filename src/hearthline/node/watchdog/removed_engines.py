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
    """The `Panel` for removed, suspended engines. It reserves for each that the budget covers.

    It answers 0 W until the other engines have had their notice.
    """

    def __init__(
        self, panel: Panel, engines: Sequence[EngineConfig], records: Sequence[EngineRecord]
    ) -> None:
        self._panel, self._records = panel, records
        self._engines = [
            apply_power_limit(engine, record.limit_watts)
            for engine, record in zip(engines, records, strict=True)
        ]

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        idle_watts = compute_draw_watts(self._engines, [0] * len(self._engines))
        reserved_at: dict[int, float] = {}

        def reserve_watts(
            budget_watts: float, asked_at: float, announcement: Announcement | None = None
        ) -> None:
            now = read_lease_clock()
            for index, (engine, record) in enumerate(
                zip(self._engines, self._records, strict=True)
            ):
                if now >= record.reserved_until:
                    reserved_at.pop(index, None)
                if budget_watts >= idle_watts + compute_work_watts(engine, 1):
                    reserved_at.setdefault(index, now)
                    slot_count = max(1, record.slots or engine.slots, record.suspended_count)
                    record.reserved_watts = compute_draw_watts([engine], [slot_count])
                    record.reserved_until = now + HIDDEN_WORK_TIMEOUT_S
            is_usable = now >= max(reserved_at.values(), default=math.inf) + NOTICE_S
            handle_confirmation(budget_watts if is_usable else 0.0, asked_at, announcement)

        await self._panel.watch_budget(reserve_watts)


class ReducedPanel:
    """A `Panel` without the watts that the engines of `record_paths` have reserved."""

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
