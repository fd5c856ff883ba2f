"""An `Engine` wrapper that accounts for all work that the engine may still be doing.

It publishes the counts to the watchdog and to the next agent process, keeps a cancelled call
charged until the engine's gauge agrees, and withholds an engine that the watchdog cannot signal or
has suspended.
"""

import asyncio
import logging

from hearthline.node.interfaces import (
    Engine,
    EngineCall,
    EngineListener,
    Gauge,
    HealthHandler,
    JsonObject,
)
from hearthline.node.state_files import EngineRecord, Phase
from hearthline.protocol.messages import StopReason
from hearthline.runtime import Runtime

WATCHDOG_TIMEOUT_S = 4.0
ORPHAN_TIMEOUT_S = 2.0
"""Without a gauge, how long the calls of a killed agent are assumed to go on."""

_RECORD_POLL_INTERVAL_S = 0.25
_GAUGE_POLL_INTERVAL_S = 0.1
_GAUGE_TIMEOUT_S = 1.0
_logger = logging.getLogger(__name__)


class _TrackedCall:
    """Sits between one engine call and its listener."""

    def __init__(self, owner: "TrackedEngine", listener: EngineListener) -> None:
        self.listener = listener
        self.is_cancelled = False
        self.inner_call: EngineCall
        self._owner = owner

    def cancel(self) -> None:
        self.inner_call.cancel()
        self.is_cancelled = True
        self._owner.record_cancel(self)

    def pause_output(self) -> None:
        self.inner_call.pause_output()

    def resume_output(self) -> None:
        self.inner_call.resume_output()

    def handle_text(self, text: str, token_count: int) -> None:
        self.listener.handle_text(text, token_count)

    def handle_chunk(self, chunk: JsonObject) -> None:
        self.listener.handle_chunk(chunk)

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        self.listener.handle_finish(chunk, usage)

    def handle_failure(self, reason: StopReason, message: str) -> None:
        self.listener.handle_failure(reason, message)

    def handle_close(self) -> None:
        self._owner.close_call(self)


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
        self._engine = engine
        self._record = record
        self._gauge = gauge
        self._runtime = runtime
        self._needs_watchdog = needs_watchdog
        self._open_calls: list[_TrackedCall] = []
        self._unverified_calls: list[_TrackedCall] = []
        """Cancelled and disconnected, but perhaps still computed."""
        self._orphan_count = record.charged_count
        """Calls that a previous agent process left behind."""
        self._cancel_times: dict[_TrackedCall | None, float] = {}
        """Of the charged calls, oldest first. None is the orphans, if a gauge shows them."""
        if self._orphan_count and gauge:
            self._cancel_times[None] = runtime.get_time()
        self._is_engine_healthy = False
        self._is_verifying = False
        self._publish_counts()

    def start_call(self, body: bytes, listener: EngineListener) -> EngineCall:
        call = _TrackedCall(self, listener)
        self._open_calls.append(call)
        self._publish_counts()
        call.inner_call = self._engine.start_call(body, call)
        return call

    async def watch_health(self, handle_health: HealthHandler) -> None:
        def handle_engine_health(is_healthy: bool, _: int = 0) -> None:
            self._is_engine_healthy = is_healthy
            handle_health(self.get_unavailable_reason() is None, self._orphan_count)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._engine.watch_health(handle_engine_health))
            tasks.create_task(self._wait_for_orphans())
            while True:
                handle_health(self.get_unavailable_reason() is None, self._orphan_count)
                if self._is_suspended():
                    for call in [call for call in self._open_calls if not call.is_cancelled]:
                        call.handle_failure(StopReason.RECLAIMED, "stopped by the watchdog")
                        # A call that has finished but not closed ignores the failure.
                        call.cancel()
                await asyncio.sleep(_RECORD_POLL_INTERVAL_S)

    def get_unavailable_reason(self) -> str | None:
        """Return why the engine must not be given work, or None."""
        if self._is_suspended():
            return "suspended by the watchdog"
        if not self._is_engine_healthy:
            return "the health check fails"
        if self._orphan_count:
            return "work of the previous agent process has not ended"
        check_age_s = abs(self._runtime.get_time() - self._record.checked_at)
        if self._needs_watchdog and check_age_s > WATCHDOG_TIMEOUT_S:
            return "the watchdog is not running, or cannot signal the process in pid_path"
        return None

    def record_cancel(self, call: _TrackedCall) -> None:
        if call in self._open_calls:
            self._cancel_times.setdefault(call, self._runtime.get_time())
        self._publish_counts()

    def close_call(self, call: _TrackedCall) -> None:
        self._open_calls.remove(call)
        if call.is_cancelled and self._gauge:
            self._unverified_calls.append(call)
            if not self._is_verifying:
                self._is_verifying = True
                self._runtime.spawn_task(self._verify_stops(self._gauge))
        else:
            self._release_call(call)

    def _publish_counts(self) -> None:
        record, open_calls = self._record, self._open_calls
        record.charged_count = len(open_calls) + len(self._unverified_calls) + self._orphan_count
        record.uncancelled_count = sum(not call.is_cancelled for call in open_calls)
        record.cancelled_at = next(iter(self._cancel_times.values()), 0.0)

    def _release_call(self, call: _TrackedCall) -> None:
        self._cancel_times.pop(call, None)
        self._publish_counts()
        call.listener.handle_close()

    def _is_suspended(self) -> bool:
        return self._needs_watchdog and self._record.phase != Phase.RUNNING

    async def _verify_stops(self, gauge: Gauge) -> None:
        while True:
            asked_count, open_count = len(self._unverified_calls), len(self._open_calls)
            active_count = await _fetch_active_count(gauge)
            # A call that started or ended meanwhile must not hide one that still runs.
            running_count = max(0, active_count - min(open_count, len(self._open_calls)))
            for _ in range(asked_count - running_count):
                self._release_call(self._unverified_calls.pop(0))
            if not self._unverified_calls:
                self._is_verifying = False
                return
            if len(self._unverified_calls) <= asked_count:
                await asyncio.sleep(self._runtime.add_jitter(_GAUGE_POLL_INTERVAL_S))

    async def _wait_for_orphans(self) -> None:
        if self._orphan_count and self._gauge:
            while await _fetch_active_count(self._gauge):
                await asyncio.sleep(self._runtime.add_jitter(_GAUGE_POLL_INTERVAL_S))
        elif self._orphan_count:
            await asyncio.sleep(ORPHAN_TIMEOUT_S)
        self._orphan_count = 0
        self._cancel_times.pop(None, None)
        self._publish_counts()


async def _fetch_active_count(gauge: Gauge) -> int:
    """Wait for an engine that hangs. One that is gone, or lacks the gauge, counts as idle."""
    while True:
        try:
            return await gauge.fetch_count(_GAUGE_TIMEOUT_S)
        except TimeoutError:
            continue
        except (OSError, ValueError) as error:
            _logger.warning("cannot read active_requests_metric", extra={"error": repr(error)})
            return 0
