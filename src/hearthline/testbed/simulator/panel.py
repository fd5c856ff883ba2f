"""A home's power panel, and a client that polls it."""

import asyncio
from collections.abc import Callable

from hearthline.node.interfaces import Announcement, ConfirmationHandler
from hearthline.node.time_budget import POLL_INTERVAL_S
from hearthline.testbed.history import BudgetChange
from hearthline.testbed.simulator.scheduler import (
    WALL_TIME_OFFSET_S,
    Process,
    ProcessState,
    Scheduler,
)


class SimulatedPanel:
    def __init__(self, scheduler: Scheduler, node_id: str, budget_watts: float) -> None:
        self.budget_watts = budget_watts
        self.is_silent = False
        self.records: list[BudgetChange] = []
        """Silence is recorded as a budget of 0, because a lease that is not renewed lapses."""
        self.change_observers: dict[Callable[[], None], None] = {}
        """Called just before `budget_watts` or `is_silent` changes."""
        self._scheduler = scheduler
        self._node_id = node_id
        self._next_budget: tuple[float, float] | None = None
        self.set_budget(budget_watts)

    def announce_budget(self, budget_watts: float, delay_s: float) -> None:
        """Announce a change until the next `set_budget`, which the caller makes in `delay_s`."""
        self._next_budget = budget_watts, self._scheduler.now + delay_s

    def get_announcement(self) -> Announcement | None:
        if self._next_budget is None:
            return None
        budget_watts, changes_at = self._next_budget
        return Announcement(budget_watts, max(0.0, changes_at - self._scheduler.now))

    def set_budget(self, budget_watts: float) -> None:
        self._next_budget = None
        self._change_state(budget_watts, self.is_silent)

    def set_silent(self, is_silent: bool) -> None:
        self._change_state(self.budget_watts, is_silent)

    def _change_state(self, budget_watts: float, is_silent: bool) -> None:
        for observer in self.change_observers:
            observer()
        self.budget_watts, self.is_silent = budget_watts, is_silent
        changed_at = self._scheduler.now + WALL_TIME_OFFSET_S
        self.records.append(
            BudgetChange(self._node_id, changed_at, 0.0 if is_silent else budget_watts)
        )


class PanelClient:
    """Polls a simulated panel, as a `node.interfaces.Panel`.

    To save time it may poll at an `interval_s` above `POLL_INTERVAL_S`. It then adds the polls just
    before and after each change, so that leases end when they would at the real rate.
    """

    def __init__(self, panel: SimulatedPanel, process: Process, interval_s: float) -> None:
        self._panel = panel
        self._process = process
        self._interval_s = interval_s

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        panel, process = self._panel, self._process

        def poll_panel(age_s: float = 0.0) -> None:
            if not panel.is_silent and process.state is ProcessState.RUNNING:
                asked_at, announcement = process.time() - age_s, panel.get_announcement()
                process.deliver(handle_confirmation, panel.budget_watts, asked_at, announcement)

        def poll_repeatedly() -> None:
            poll_panel()
            process.call_later(self._interval_s, poll_repeatedly)

        def poll_around_change() -> None:
            age_s = process.runtime.rng.uniform(0, POLL_INTERVAL_S)
            poll_panel(age_s)
            process.call_later(POLL_INTERVAL_S - age_s, poll_panel)

        if self._interval_s > POLL_INTERVAL_S:
            panel.change_observers[poll_around_change] = None
        poll_repeatedly()
        await asyncio.Future()
