"""An engine with its charged calls. It is withheld unless the watchdog can stop it."""

import asyncio

from hearthline.node.calls import CallTable
from hearthline.node.engine_record import EXITED_DIGEST, EngineRecord, Phase
from hearthline.node.interfaces import Engine, Gauge, HealthHandler
from hearthline.node.time_budget import START_WINDOW_S
from hearthline.protocol.messages import StopReason
from hearthline.runtime import Runtime

_RECORD_POLL_INTERVAL_S = 0.25
_FIRST_POLL_INTERVAL_S = 0.01


class TrackedEngine:
    """Combines an engine's health with the watchdog's record, and counts its calls."""

    def __init__(
        self,
        engine: Engine,
        record: EngineRecord,
        gauge: Gauge | None,
        runtime: Runtime,
        *,
        needs_watchdog: bool,
        config_digest: int = 0,
    ) -> None:
        self.calls = CallTable(engine, record, gauge, runtime)
        self.defer_until_checked = engine.defer_until_checked
        self.get_capabilities = engine.get_capabilities
        self._engine = engine
        self._record = record
        self._runtime = runtime
        self._needs_watchdog = needs_watchdog
        self._config_digest = config_digest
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
            interval_s = _FIRST_POLL_INTERVAL_S
            while self._needs_watchdog:
                self._record.agent_checked_at = self._runtime.get_time()
                handle_health(self.get_unavailable_reason() is None)
                if self._is_suspended():
                    self.calls.fail_open_calls(StopReason.RECLAIMED, "stopped by the watchdog")
                await asyncio.sleep(interval_s)
                interval_s = min(1.2 * interval_s, _RECORD_POLL_INTERVAL_S)

    def set_kv_cache_bits(self, bit_count: int) -> None:
        """Set the KV cache's bits.

        The watchdog restarts a managed engine that has another setting.
        """
        self._record.kv_cache_bits = bit_count

    def get_unavailable_reason(self) -> str | None:
        """Return why the engine must not be given work, or None."""
        if failure := self.get_failure():
            return failure
        if self._is_suspended():
            return "suspended by the watchdog"
        if self.calls.orphan_count:
            return "work of the previous agent process has not ended"
        if self._needs_watchdog and self._record.armed_process_id != self._record.timer_process_id:
            return "the watchdog's stop timer is starting"
        return None

    def get_failure(self) -> str | None:
        """Return why the engine is unavailable, if that is not a consequence of a power cut."""
        record = self._record
        if self._needs_watchdog:
            if (
                not record.checked_at
                or record.config_digest == EXITED_DIGEST
                or self._runtime.get_time() > record.checked_at + START_WINDOW_S
            ):
                return "the watchdog is not running, hangs, or has no such engine in its file"
            if record.config_digest != self._config_digest:
                return "the watchdog has another panel or other engines than the agent"
            if record.process_error:
                return record.process_error.decode(errors="replace")
        if not (self._is_engine_healthy or self._is_suspended()):
            return record.health_error.decode(errors="replace") or "the health check fails"
        return None

    def _is_suspended(self) -> bool:
        return self._needs_watchdog and self._record.phase != Phase.RUNNING
