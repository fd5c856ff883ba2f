"""An engine with its charged calls. It is withheld unless the watchdog can signal it."""

import asyncio

from hearthline.node.calls import CallTable
from hearthline.node.interfaces import Engine, Gauge, HealthHandler
from hearthline.node.state_files import EngineRecord, Phase
from hearthline.protocol.messages import StopReason
from hearthline.runtime import Runtime

WATCHDOG_TIMEOUT_S = 4.0

_RECORD_POLL_INTERVAL_S = 0.25


class TrackedEngine:
    def __init__(
        self,
        engine: Engine,
        record: EngineRecord,
        gauge: Gauge | None,
        runtime: Runtime,
        *,
        needs_watchdog: bool,
    ) -> None:
        self.calls = CallTable(engine, record, gauge, runtime)
        self._engine = engine
        self._record = record
        self._runtime = runtime
        self._needs_watchdog = needs_watchdog
        self._is_engine_healthy = False

    async def watch_health(self, handle_health: HealthHandler) -> None:
        def handle_engine_health(is_healthy: bool) -> None:
            self._is_engine_healthy = is_healthy
            handle_health(self.get_unavailable_reason() is None)

        async def wait_for_orphans() -> None:
            await self.calls.wait_for_orphans()
            handle_health(self.get_unavailable_reason() is None)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._engine.watch_health(handle_engine_health))
            tasks.create_task(wait_for_orphans())
            while self._needs_watchdog:
                handle_health(self.get_unavailable_reason() is None)
                if self._is_suspended():
                    self.calls.fail_open_calls(StopReason.RECLAIMED, "stopped by the watchdog")
                await asyncio.sleep(_RECORD_POLL_INTERVAL_S)

    def get_unavailable_reason(self) -> str | None:
        """Return why the engine must not be given work, or None."""
        if self._is_suspended():
            return "suspended by the watchdog"
        if not self._is_engine_healthy:
            return "the health check fails"
        if self.calls.orphan_count:
            return "work of the previous agent process has not ended"
        check_age_s = abs(self._runtime.get_time() - self._record.checked_at)
        if self._needs_watchdog and check_age_s > WATCHDOG_TIMEOUT_S:
            return "the watchdog is not running, or cannot signal the process in pid_path"
        return None

    def _is_suspended(self) -> bool:
        return self._needs_watchdog and self._record.phase != Phase.RUNNING
