"""The fake engine's GPU model as a simulated process, and an agent's client for it.

A run's first token and its end are sent at their exact times. The tokens between them are sent in
batches, which is where most of the simulator's speed comes from.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeAlias

import msgspec

from hearthline.node.interfaces import EngineListener
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.messages import StopReason
from hearthline.testbed.fake_engine.completions import (
    ChatRequest,
    FinishReason,
    build_usage,
    format_tokens,
)
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.gpu import Gpu, Run
from hearthline.testbed.history import EngineRun
from hearthline.testbed.simulator.scheduler import (
    WALL_TIME_OFFSET_S,
    Process,
    ProcessState,
    Program,
    Scheduler,
)

_HEALTH_CHECK_DELAY_S = 1.0
_SSE_EVENT_BYTES = 200
_decode_request = msgspec.json.Decoder(ChatRequest).decode


Delivery: TypeAlias = Callable[..., None]
"""Takes a size in bytes, a callback and its arguments, and runs the callback at the other end."""


class EngineConnection:
    """One call to an engine. It closes when the process at either end dies."""

    def __init__(
        self,
        engine: "SimulatedEngine",
        client: Process,
        listener: EngineListener,
        deliveries: tuple[Delivery, Delivery],
    ) -> None:
        self.listener = listener
        self._send_request, self.send_response = deliveries
        self._engine = engine
        self._server = engine.process
        self._client = client
        self._is_closed = False
        client.exit_callbacks[self.cancel] = self._server.exit_callbacks[self.close] = None

    def start(self, body: bytes) -> None:
        if self._server.has_exited:
            self.close()
        else:
            self._send_request(len(body), self._engine.start_run, body, self)

    def cancel(self) -> None:
        self._send_request(0, self._engine.cancel_run, self)

    def pause_output(self) -> None:
        """Do nothing, because tokens arrive in batches anyway."""

    def resume_output(self) -> None:
        """Do nothing, because `pause_output` withholds nothing."""

    def refuse(self, reason: StopReason, message: str) -> None:
        self.send_response(0, self.listener.handle_failure, reason, message)
        self.close()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            del self._client.exit_callbacks[self.cancel], self._server.exit_callbacks[self.close]
            self.send_response(0, self.listener.handle_close)


@dataclass(slots=True)
class _Output:
    connection: EngineConnection
    record: EngineRun
    finish_reason: FinishReason
    slot_held_since: float | None = None


class SimulatedEngine(Program):
    """One GPU across restarts of its process. `records` is its log."""

    _gpu: Gpu

    def __init__(
        self,
        scheduler: Scheduler,
        node_id: str,
        gpu_index: int,
        config: FakeEngineConfig,
        token_interval_s: float,
    ) -> None:
        self.config = config
        self.capabilities: frozenset[Capability] | None = frozenset(Capability)
        self.records: list[EngineRun] = []
        self.outputs: dict[Run, _Output] = {}
        self.state_observers: dict[Callable[[], None], None] = {}
        self._scheduler = scheduler
        self._node_id = node_id
        self._gpu_index = gpu_index
        self._token_interval_s = token_interval_s
        self._rng = scheduler.create_rng(f"engine {node_id} {gpu_index}")
        self._paused_at = self._suspended_s = self._batch_due_at = 0.0
        self._timer_due_at = math.inf
        self.start()

    def start(self) -> None:
        self.process = Process(self._scheduler, f"{self._node_id}-engine-{self._gpu_index}")
        self._suspended_s, self._timer_due_at = 0.0, math.inf
        self._gpu = Gpu(self.config, self._scheduler.now)
        self._notify_observers()

    def kill(self) -> None:
        self.process.kill()
        for run in list(self.outputs):
            self._remove_run(run)
        self._notify_observers()

    def pause(self) -> None:
        if self.process.state is ProcessState.RUNNING:
            self._advance()
            self.process.pause()
            self._paused_at = self._scheduler.now
            self.close_intervals()
            self._notify_observers()

    def resume(self) -> None:
        if self.process.state is ProcessState.PAUSED:
            self._suspended_s += self._scheduler.now - self._paused_at
            self.process.resume()
            self._publish_progress()
            self._notify_observers()

    def close_intervals(self) -> None:
        """Bring `records` up to now."""
        for output in self.outputs.values():
            self._close_interval(output)

    def start_run(self, body: bytes, connection: EngineConnection) -> None:
        self._advance()
        request = _decode_request(body)
        prompt = request.build_prompt()
        free_tokens = self.config.context_tokens - prompt.token_count
        if free_tokens <= 0:
            connection.refuse(StopReason.CONTEXT_OVERFLOW, "the prompt exceeds the context")
            return
        output_tokens, finish_reason = request.plan_output(free_tokens)
        run = Run(prompt, output_tokens)
        self._gpu.submit_run(run)
        record = EngineRun(
            self._node_id,
            self._gpu_index,
            self._rng.randbytes(6).hex(),
            request.user or "",
            self._scheduler.now + WALL_TIME_OFFSET_S,
            intervals=[],
            was_queued=not run.has_slot,
        )
        self.records.append(record)
        self.outputs[run] = _Output(connection, record, finish_reason)
        self._publish_progress()

    def cancel_run(self, connection: EngineConnection) -> None:
        if self.config.ignore_cancels:
            for output in self.outputs.values():
                output.record.was_cancel_ignored |= output.connection is connection
        else:
            self._advance()
            for run, output in list(self.outputs.items()):
                if output.connection is connection and self._gpu.cancel_run(run):
                    self._remove_run(run).connection.close()
            self._publish_progress()

    def _advance(self) -> None:
        for run in self._gpu.advance_to(self._scheduler.now - self._suspended_s):
            if run.is_cancelled:
                self._remove_run(run).connection.close()
                continue
            self._send_tokens(run, self.outputs[run])
            output = self._remove_run(run)
            choice = {"index": 0, "delta": {}, "finish_reason": output.finish_reason}
            connection, chunk = output.connection, {"choices": [choice]}
            connection.send_response(0, connection.listener.handle_finish, chunk, build_usage(run))
            connection.close()

    def _publish_progress(self) -> None:
        """Send what is due, and make sure that a timer fires by the next change or batch."""
        now = self._scheduler.now
        is_batch_due = now >= self._batch_due_at
        if is_batch_due:
            self._batch_due_at = now + self._token_interval_s
        for run, output in self.outputs.items():
            if output.slot_held_since is None and run.has_slot:
                output.slot_held_since = now
            if is_batch_due or not output.record.token_count:
                self._send_tokens(run, output)
        due_at = min(
            self._gpu.get_next_change_time() + self._suspended_s,
            max(self._gpu.get_next_token_time() + self._suspended_s, self._batch_due_at),
        )
        if due_at < self._timer_due_at:
            self._timer_due_at = due_at
            self.process.call_at(due_at, self._handle_timer, due_at)

    def _handle_timer(self, due_at: float) -> None:
        if due_at == self._timer_due_at:
            self._timer_due_at = math.inf
            self._advance()
            self._publish_progress()

    def _send_tokens(self, run: Run, output: _Output) -> None:
        record = output.record
        start, end = record.token_count, run.token_count
        if end > start:
            record.token_count = end
            if not start:
                record.first_token_at = self._scheduler.now + WALL_TIME_OFFSET_S
            text = format_tokens(record.run, start, end)
            connection, size_bytes = output.connection, _SSE_EVENT_BYTES * (end - start)
            connection.send_response(size_bytes, connection.listener.handle_text, text, end - start)

    def _remove_run(self, run: Run) -> _Output:
        output = self.outputs.pop(run)
        record = output.record
        record.is_cancelled = run.is_cancelled
        record.cached_tokens, record.prefilled_tokens = run.cached_tokens, run.prefilled_tokens
        record.prefill_s, record.decode_s = run.prefill_s, run.decode_s
        self._close_interval(output)
        return output

    def _close_interval(self, output: _Output) -> None:
        if (since := output.slot_held_since) is not None:
            output.slot_held_since = None
            interval = since + WALL_TIME_OFFSET_S, self._scheduler.now + WALL_TIME_OFFSET_S
            output.record.intervals.append(interval)

    def _notify_observers(self) -> None:
        for observer in self.state_observers:
            observer()


def _deliver_on_loopback(
    receiver: Process, size_bytes: int, callback: Callable[..., object], *args: Any
) -> None:
    receiver.deliver(callback, *args)


class EngineClient:
    """An agent's view of an engine. It implements `node.interfaces.Engine`."""

    def __init__(self, engine: SimulatedEngine, process: Process) -> None:
        self._engine = engine
        self._process = process
        self._check_callbacks: list[Callable[[], None]] = []

    def start_call(self, body: bytes, listener: EngineListener) -> EngineConnection:
        deliveries = (
            partial(_deliver_on_loopback, self._engine.process),
            partial(_deliver_on_loopback, self._process),
        )
        call = EngineConnection(self._engine, self._process, listener, deliveries)
        call.start(body)
        return call

    def get_capabilities(self) -> frozenset[Capability] | None:
        return self._engine.capabilities

    def defer_until_checked(self, callback: Callable[[], None]) -> bool:
        """Defer `callback` and return True, unless the engine runs and so answers at once."""
        if self._engine.process.state is ProcessState.RUNNING:
            return False
        self._check_callbacks.append(callback)
        return True

    async def watch_health(self, handle_health: Callable[[bool], None]) -> None:
        def check_health() -> None:
            handle_health(self._engine.process.state is ProcessState.RUNNING)
            callbacks, self._check_callbacks = self._check_callbacks, []
            for callback in callbacks:
                callback()

        def schedule_check() -> None:
            self._process.call_later(_HEALTH_CHECK_DELAY_S, check_health)

        self._engine.state_observers[schedule_check] = None
        check_health()
        await asyncio.Future()
