"""The only count of the work that an engine may be doing.

A call is charged from before it is sent until the engine has closed it. A cancelled call stays
charged until the engine's gauge agrees. Without a reading it frees its slot, but the watchdog
goes on counting it as unverified. The `EngineRecord` is a copy of these counts for the watchdog
and for the next agent process.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable

from hearthline.node.abandoned_work import count_abandoned_slots, stops_at_disconnect
from hearthline.node.config import EngineConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.interfaces import Engine, EngineCall, EngineListener, Gauge, JsonObject
from hearthline.node.time_budget import (
    INITIAL_STOP_TIME_S,
    MAX_STOP_TIME_S,
    MIN_STOP_TIME_S,
    ORPHAN_TIMEOUT_S,
    STOP_TIMEOUT_S,
)
from hearthline.protocol.messages import StopReason
from hearthline.runtime import Runtime

_GAUGE_POLL_INTERVAL_S = 0.1
_GAUGE_REQUEST_TIMEOUT_S = 1.0
_MAX_GAUGE_ERROR_COUNT = 5
_POWER_REQUEST_TIMEOUT_S = 1.0
_STOP_SAMPLE_COUNT = 16
_STOP_TIME_SAFETY_FACTOR = 1.5
_logger = logging.getLogger(__name__)


class _ChargedCall:
    """Sits between one engine call and its listener."""

    def __init__(self, table: "CallTable", listener: EngineListener) -> None:
        self.listener = listener
        self.is_cancelled = False
        self.is_decoding = False
        self.is_refused = False
        self.inner_call: EngineCall
        self._table = table

    def cancel(self) -> None:
        self.inner_call.cancel()
        self.is_cancelled = True
        self._table.record_cancel(self)

    def pause_output(self) -> None:
        self.inner_call.pause_output()

    def resume_output(self) -> None:
        self.inner_call.resume_output()

    def mark_provisional(self) -> None:
        self.listener.mark_provisional()

    def handle_text(self, text: str, token_count: int) -> None:
        self.is_decoding = True
        self._table.record_output()
        self.listener.handle_text(text, token_count)

    def handle_chunk(self, chunk: JsonObject) -> None:
        self.is_decoding = True
        self._table.record_output()
        self.listener.handle_chunk(chunk)

    def handle_progress(self) -> None:
        self.listener.handle_progress()

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        self.is_decoding &= self.is_cancelled
        self._table.record_output()
        self.listener.handle_finish(chunk, usage)

    def handle_failure(self, reason: StopReason, message: str) -> None:
        self.is_decoding = False
        self.is_refused = reason in (StopReason.CONTEXT_OVERFLOW, StopReason.INVALID_REQUEST)
        self.listener.handle_failure(reason, message)

    def handle_close(self) -> None:
        self._table.close_call(self)


class CallTable:
    """Starts one engine's calls, and counts each as a slot until the engine has stopped it."""

    def __init__(
        self, engine: Engine, record: EngineRecord, gauge: Gauge | None, runtime: Runtime
    ) -> None:
        self.charged_count = 0
        self.orphan_count = record.charged_count
        """The part of `charged_count` that an earlier agent process left behind."""
        self.stop_time_s = INITIAL_STOP_TIME_S
        """The time that the engine needs to drop a cancelled stream, with a safety factor."""
        self.can_cancel_prefill: Callable[[], bool] = lambda: True
        self.is_ollama: Callable[[], bool] = lambda: False
        """Returns whether the agent has detected Ollama."""
        self.has_slot_caches: Callable[[], bool] = lambda: False
        self.get_kv_cache_tokens: Callable[[], int] = lambda: 0
        self._engine = engine
        self._record = record
        self._gauge = gauge
        self._runtime = runtime
        self._open_calls: list[_ChargedCall] = []
        self._unverified_calls: list[_ChargedCall] = []
        """Cancelled and disconnected, but perhaps still computed."""
        self._cancel_times: dict[_ChargedCall | None, float] = {}
        """When each charged call was cancelled, oldest first.

        None stands for the orphans in a gauge.
        """
        if self.orphan_count and gauge:
            self._cancel_times[None] = runtime.get_time()
        self._stop_samples_s: deque[float] = deque(maxlen=_STOP_SAMPLE_COUNT)
        self._is_verifying = False
        self._publish_counts()

    def start_call(self, body: bytes, listener: EngineListener) -> EngineCall:
        call = _ChargedCall(self, listener)
        self._open_calls.append(call)
        self._publish_counts()
        call.inner_call = self._engine.start_call(body, call)
        return call

    def has_overdue_call(self, now: float) -> bool:
        """Return whether a call is still charged `STOP_TIMEOUT_S` after its cancel."""
        return bool(self._cancel_times) and now >= self._record.cancelled_at + STOP_TIMEOUT_S

    def count_hidden_slots(self, now: float, *, includes_abandoned: bool) -> int:
        """Return the slots of work that no call shows, such as a model load.

        Abandoned work is what remains of cancelled calls, if a watchdog can suspend it.

        It always counts beside an uncancelled call, which a suspension would stop too.
        """
        record = self._record
        is_needed = record.is_loading or record.is_load_requested
        is_needed |= record.hidden_work_until == math.inf
        slot_count = int(record.has_hidden_work(now))
        if not record.checked_at:
            return slot_count
        if includes_abandoned or record.uncancelled_count:
            return max(slot_count, int(record.get_unverified_count() > 0 and record.is_running()))
        return slot_count if is_needed else 0

    def count_abandoned_slots(self, engine: EngineConfig, now: float) -> int:
        """Return 0 without a watchdog, because nothing would ever lower the count."""
        record = self._record
        is_counted = record.checked_at and record.is_running()
        return count_abandoned_slots(engine, record, now) if is_counted else 0

    def can_free_power(self, engine: EngineConfig) -> bool:
        """Return whether the cancel of a stream frees the power of its slot."""
        record = self._record
        return bool(self._gauge) or stops_at_disconnect(engine, record) or not record.checked_at

    def get_cancel_age_s(self, now: float) -> float:
        """Return the time since the oldest cancel of a charged call, or 0."""
        return now - (self._record.cancelled_at or now)

    def request_power(self, slot_count: int, now: float) -> None:
        """Have the watchdog suspend other engines' abandoned work until `slot_count` fit."""
        self._record.requested_count = slot_count
        self._record.requested_until = now + _POWER_REQUEST_TIMEOUT_S

    def record_repeated_failure(self, now: float) -> None:
        if self._record.failing_since <= self._record.ready_at:
            self._record.failing_since = now

    def record_output(self) -> None:
        self._record.failing_since = 0.0

    def fail_open_calls(self, reason: StopReason, message: str) -> None:
        for call in [call for call in self._open_calls if not call.is_cancelled]:
            call.handle_failure(reason, message)
            call.cancel()  # A call that has finished but not closed ignores the failure.

    async def wait_for_orphans(self) -> None:
        started_at, active_count = self._runtime.get_time(), None
        if self.orphan_count and self._gauge:
            while active_count := await _fetch_active_count(self._gauge):
                await asyncio.sleep(self._runtime.add_jitter(_GAUGE_POLL_INTERVAL_S))
        elif self.orphan_count:
            await asyncio.sleep(ORPHAN_TIMEOUT_S)
        if self.orphan_count and active_count is None:
            self._record.add_unverified_calls(started_at, self.orphan_count)
        self.orphan_count = 0
        self._cancel_times.pop(None, None)
        self._publish_counts()

    def record_cancel(self, call: _ChargedCall) -> None:
        if call in self._open_calls:
            self._cancel_times.setdefault(call, self._runtime.get_time())
        self._publish_counts()

    def close_call(self, call: _ChargedCall) -> None:
        self._open_calls.remove(call)
        if call.is_cancelled and self._gauge:
            self._unverified_calls.append(call)
            if not self._is_verifying:
                self._is_verifying = True
                self._runtime.spawn_task(self._verify_stops(self._gauge))
        else:
            if call.is_cancelled and not call.is_refused:
                self._record.add_unverified_calls(self._cancel_times[call])
            self._release_call(call)

    def _publish_counts(self) -> None:
        record, open_calls = self._record, self._open_calls
        self.charged_count = len(open_calls) + len(self._unverified_calls) + self.orphan_count
        record.charged_count = self.charged_count
        record.uncancelled_count = sum(not call.is_cancelled for call in open_calls)
        record.cancelled_at = next(iter(self._cancel_times.values()), 0.0)

    def _release_call(self, call: _ChargedCall) -> None:
        cancelled_at = self._cancel_times.pop(call, None)
        if cancelled_at is not None and call.is_decoding:
            self._stop_samples_s.append(self._runtime.get_time() - cancelled_at)
            stop_time_s = _STOP_TIME_SAFETY_FACTOR * max(self._stop_samples_s)
            self.stop_time_s = min(max(stop_time_s, MIN_STOP_TIME_S), MAX_STOP_TIME_S)
        self._publish_counts()
        call.listener.handle_close()

    async def _verify_stops(self, gauge: Gauge) -> None:
        while True:
            asked_count, open_count = len(self._unverified_calls), len(self._open_calls)
            active_count = await _fetch_active_count(gauge)
            if active_count is None:
                active_count = 0
                self._record.add_unverified_calls(max(self._cancel_times.values()), asked_count)
            # A call that started or ended meanwhile must not hide one that still runs.
            running_count = max(0, active_count - min(open_count, len(self._open_calls)))
            for _ in range(asked_count - running_count):
                self._release_call(self._unverified_calls.pop(0))
            if not self._unverified_calls:
                self._is_verifying = False
                return
            if len(self._unverified_calls) <= asked_count:
                await asyncio.sleep(self._runtime.add_jitter(_GAUGE_POLL_INTERVAL_S))


async def _fetch_active_count(gauge: Gauge) -> int | None:
    """Wait for an engine that hangs. Return 0 if it is gone, and None after repeated errors."""
    error_count = 0
    while error_count < _MAX_GAUGE_ERROR_COUNT:
        try:
            return await gauge.fetch_count(_GAUGE_REQUEST_TIMEOUT_S)
        except TimeoutError:
            continue
        except ConnectionRefusedError:
            return 0
        except (OSError, ValueError) as error:
            if not error_count:
                _logger.warning("cannot read active_requests_metric", extra={"error": repr(error)})
            error_count += 1
            await asyncio.sleep(_GAUGE_POLL_INTERVAL_S)
    return None
