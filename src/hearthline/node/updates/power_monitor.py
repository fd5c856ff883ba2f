"""Whether the home has the power for a switch and its trial."""

import asyncio
import math

from hearthline.node.config import NodeConfig
from hearthline.node.interfaces import Announcement
from hearthline.node.panels.kinds import create_panel
from hearthline.node.power import compute_spare_watts
from hearthline.node.status import NodeStatus
from hearthline.node.time_budget import LEASE_DURATION_S
from hearthline.runtime import Runtime


class PowerMonitor:
    """Reads the agent's lease, and asks the panel only while that shows no power.

    The lease alone would not tell a power cut from a release that loses the panel.
    """

    def __init__(self, config: NodeConfig, runtime: Runtime) -> None:
        self._config = config
        self._runtime = runtime
        self._task: asyncio.Task[None] | None = None
        self._powered_until = runtime.get_time() + LEASE_DURATION_S
        self._denied_until = -math.inf
        """The end of the panel's last answer, if that covers no request."""

    def has_power(self) -> bool:
        return self._runtime.get_time() < self._powered_until

    def observe_status(self, status: NodeStatus | None) -> None:
        now = self._runtime.get_time()
        has_lease = status is not None and self._covers_request(status.budget_watts or 0)
        # A silent panel does not excuse a missing agent: the watchdog may hold its one connection.
        if has_lease or (status is None and now >= self._denied_until):
            self._powered_until = now + LEASE_DURATION_S
        if has_lease:
            self.stop_polling()
        elif not self._task:
            panel = create_panel(self._config, self._runtime, keeps_connection=False)
            self._task = self._runtime.spawn_task(panel.watch_budget(self._record_budget))

    def stop_polling(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    def _record_budget(self, watts: float, asked_at: float, _: Announcement | None = None) -> None:
        expires_at, has_power = asked_at + LEASE_DURATION_S, self._covers_request(watts)
        self._powered_until = expires_at if has_power else -math.inf
        self._denied_until = -math.inf if has_power else expires_at

    def _covers_request(self, watts: float) -> bool:
        engines = self._config.engines
        indexes = range(len(engines))
        slot_counts = ([int(index == busy) for index in indexes] for busy in indexes)
        return any(compute_spare_watts(engines, each, watts) >= 0 for each in slot_counts)
