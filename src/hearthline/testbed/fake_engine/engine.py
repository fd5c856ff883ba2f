"""Drives the GPU model in real time, and sends its output to clients and to the log.

The model runs on absolute time, so a late timer delays tokens but does not change their rate.
Time in which the process was suspended is removed from the model's clock. A run's `Stop` is
logged and its slot is freed before its client can observe the end.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec

from hearthline.testbed.fake_engine import run_log
from hearthline.testbed.fake_engine.completions import FinishReason, Response
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.gpu import Gpu, Run

_TIMER_RESOLUTION_S = 0.001


class Stats(msgspec.Struct):
    """The body of `GET /stats`. Queued runs count as active."""

    active: int = 0
    peak_active: int = 0
    started: int = 0
    tokens: int = 0


@dataclass(slots=True)
class _Output:
    """What the client and the log have been told about a run."""

    response: Response
    finish_reason: FinishReason
    is_queued: bool
    token_count: int = 0
    first_token_at: float | None = None


class Engine:
    """Advances a `Gpu` on the event loop's timers, and delivers each run's tokens."""

    def __init__(
        self, config: FakeEngineConfig, write_record: Callable[[run_log.LogRecord], object]
    ) -> None:
        self.stats = Stats()
        self.slot_limit = config.slots
        self._config = config
        self._write_record = write_record
        self._loop = asyncio.get_running_loop()
        self._gpu = Gpu(config, time.monotonic())
        self._outputs: dict[Run, _Output] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_s = math.inf
        self._tick_due_s = 0.0
        self._suspended_s = 0.0
        self._wall_time_s = time.time()
        write_record(run_log.Boot(self._wall_time_s))

    def start_run(
        self, run: Run, finish_reason: FinishReason, user: str | None, response: Response
    ) -> None:
        with self._synchronize():
            self._gpu.submit_run(run)
            is_queued = not run.has_slot
            self._outputs[run] = _Output(response, finish_reason, is_queued)
            self.stats.started += 1
            self.stats.active += 1
            self.stats.peak_active = max(self.stats.peak_active, self.stats.active)
            prompt_tokens = run.prompt.token_count
            self._write_record(
                run_log.Start(self._wall_time_s, response.tag, user, prompt_tokens, is_queued)
            )
        response.connection.on_disconnect = lambda: self._cancel_run(run)

    def set_slot_limit(self, slot_limit: int) -> None:
        """Give slots to at most `slot_limit` runs from now on. A limit of 0 empties the queue."""
        with self._synchronize():
            self.slot_limit = min(slot_limit, self._config.slots)
            self._gpu.set_slot_limit(self.slot_limit)
            if slot_limit == 0:
                for run in [run for run in self._outputs if not run.has_slot]:
                    self._abort_run(run)

    def abort_excess_runs(self, slot_count: int) -> None:
        """Abort the newest runs that hold a slot, until at most `slot_count` are left."""
        with self._synchronize():
            for run in [run for run in self._outputs if run.has_slot][slot_count:]:
                self._abort_run(run)

    def _cancel_run(self, run: Run) -> None:
        if self._config.ignore_cancels:
            return
        with self._synchronize():
            if run in self._outputs and self._gpu.cancel_run(run):
                self._remove_run(run, "cancelled").response.connection.close()

    def _abort_run(self, run: Run) -> None:
        self._gpu.abort_run(run)
        self._remove_run(run, "aborted").response.connection.close()

    def _remove_run(self, run: Run, reason: run_log.StopReason) -> _Output:
        output = self._outputs.pop(run)
        self.stats.active -= 1
        self._write_record(
            run_log.Stop(
                self._wall_time_s,
                output.response.tag,
                reason,
                run.token_count,
                run.cached_tokens,
                run.prefilled_tokens,
                round(run.prefill_s, 6),
                round(run.decode_s, 6),
                output.first_token_at,
            )
        )
        return output

    @contextlib.contextmanager
    def _synchronize(self) -> Iterator[None]:
        """Let the body change the model at the current time, then reschedule the timer."""
        now_s = self._advance()
        yield
        for run, output in self._outputs.items():
            self._publish_progress(run, output)
        self._schedule_timer(now_s)

    def _handle_timer(self) -> None:
        self._timer = None
        self._schedule_timer(self._advance())

    def _advance(self) -> float:
        self._wall_time_s = time.time()
        now_s = time.monotonic() - self._suspended_s
        if now_s > self._timer_due_s + run_log.MAX_TIMER_DELAY_S:
            self._suspended_s += now_s - self._timer_due_s
            now_s = self._tick_due_s = self._timer_due_s
        if now_s >= self._tick_due_s:
            self._tick_due_s = now_s + run_log.TICK_INTERVAL_S
            if self._outputs:
                self._write_record(run_log.Tick(self._wall_time_s))
        for run in self._gpu.advance_to(now_s):
            output = self._outputs[run]
            self._publish_progress(run, output)
            if run.is_cancelled:
                self._remove_run(run, "cancelled").response.connection.close()
            else:
                self._remove_run(run, output.finish_reason)
                output.response.send_finish(run, output.finish_reason)
        for run, output in self._outputs.items():
            self._publish_progress(run, output)
        return now_s

    def _publish_progress(self, run: Run, output: _Output) -> None:
        if output.is_queued and run.has_slot:
            output.is_queued = False
            self._write_record(run_log.Dequeue(self._wall_time_s, output.response.tag))
        if run.token_count > output.token_count:
            output.first_token_at = output.first_token_at or self._wall_time_s
            output.response.send_tokens(output.token_count, run.token_count)
            self.stats.tokens += run.token_count - output.token_count
            output.token_count = run.token_count

    def _schedule_timer(self, now_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        if not self._outputs:
            self._timer_due_s = math.inf
            return
        token_due_s = max(self._gpu.get_next_token_time(), now_s + self._config.stream_interval_s)
        self._timer_due_s = min(token_due_s, self._gpu.get_next_change_time(), self._tick_due_s)
        # uvloop rounds to milliseconds, and a timer that fires early would find nothing to do.
        delay_s = self._timer_due_s - now_s + _TIMER_RESOLUTION_S
        self._timer = self._loop.call_later(delay_s, self._handle_timer)
