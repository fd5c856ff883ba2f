"""Virtual time, and simulated processes that can be paused and killed.

Each process is an asyncio event loop of its own, and one scheduler runs the callbacks of all of
them in order of time, then of creation. Callbacks take no virtual time, unless their
process has a `Cpu`.
"""

import abc
import asyncio
import contextlib
import contextvars
import enum
import gc
import heapq
import itertools
import logging
import random
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

from hearthline.runtime import Runtime
from hearthline.testbed.simulator.cpu import Cpu

START_TIME_S = 1000.0
"""The monotonic clock at the start. It is not 0, as on a real machine."""

WALL_TIME_OFFSET_S = 1_800_000_000.0

_TIMER_DELAY_S = 1e-6
"""Timers are late by this much, so rounding never makes one fire before its deadline."""

_MAX_CALLBACKS_PER_INSTANT = 1_000_000
_MIN_TASK_PRUNE_COUNT = 16
_GC_THRESHOLDS = (500_000, 50, 100)
_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class SimulationError(Exception):
    """Simulated code raised an unhandled exception, logged an error or made no progress."""


class ProcessState(enum.Enum):
    RUNNING = enum.auto()
    PAUSED = enum.auto()
    DEAD = enum.auto()


class Handle:
    """A scheduled callback. It has the methods of `asyncio.TimerHandle`, at a lower cost."""

    __slots__ = ("args", "callback", "context", "due_at", "process")

    def __init__(
        self,
        process: "Process",
        due_at: float,
        callback: Callable[..., object],
        args: tuple[Any, ...],
        context: contextvars.Context | None,
    ) -> None:
        self.process = process
        self.due_at = due_at
        self.callback: Callable[..., object] | None = callback
        self.args = args
        self.context = context

    def cancel(self) -> None:
        self.callback = None
        self.args = ()

    def cancelled(self) -> bool:
        return self.callback is None

    def when(self) -> float:
        return self.due_at


class _Delivery(Handle):
    """Input from another process, as opposed to a timer."""

    __slots__ = ()


class Process:
    """One run of a program, and its event loop. A restart is a new `Process`."""

    def __init__(
        self, scheduler: "Scheduler", name: str, clock_skew_s: float = 0.0, cpu: Cpu | None = None
    ) -> None:
        self.name = name
        self.cpu = cpu
        self.process_id = len(scheduler.processes)
        self.state = ProcessState.RUNNING
        self.scheduler = scheduler
        self.exit_callbacks: dict[Callable[[], None], None] = {}
        """What the kernel does when the process dies, such as closing its sockets."""
        self.deferred_handles: list[Handle] = []
        self._tasks: list[asyncio.Task[Any]] = []
        self._task_prune_count = _MIN_TASK_PRUNE_COUNT
        rng = scheduler.create_rng(f"process {name} {self.process_id}")
        wall_offset_s = WALL_TIME_OFFSET_S + clock_skew_s
        self.runtime = Runtime(self.time, lambda: scheduler.now + wall_offset_s, rng.randbytes, rng)
        if cpu:
            self.runtime.get_cpu_time = cpu.get_used_time
        scheduler.processes.append(self)

    @property
    def has_exited(self) -> bool:
        return self.state is ProcessState.DEAD

    def deliver_at(self, due_at: float, callback: Callable[..., object], *args: Any) -> None:
        """Run `callback` in this process at `due_at`, or as soon afterwards as it is resumed."""
        scheduler = self.scheduler
        handle = _Delivery(self, due_at, callback, args, None)
        heapq.heappush(scheduler.timers, (due_at, next(scheduler.sequence), handle))

    def deliver(self, callback: Callable[..., object], *args: Any) -> None:
        """Act as `deliver_at` for the current time, at a fraction of its cost."""
        self.scheduler.ready.append(_Delivery(self, 0.0, callback, args, None))

    def charge_time(self, cost_s: float) -> None:
        if self.cpu:
            self.cpu.charge_time(cost_s)

    def start_task(self, coroutine: Coroutine[Any, Any, _T]) -> asyncio.Task[_T]:
        """Run `coroutine` in this process, from any process. An exception fails the run."""
        task = self.create_task(coroutine)
        task.add_done_callback(_raise_task_error)
        return task

    def pause(self) -> None:
        if self.state is ProcessState.RUNNING:
            self.state = ProcessState.PAUSED

    def resume(self) -> None:
        """Run what became due meanwhile. A real loop may see timers or input first; so may this."""
        if self.state is ProcessState.PAUSED:
            self.state = ProcessState.RUNNING
            handles, self.deferred_handles = self.deferred_handles, []
            is_input_first = self.runtime.rng.random() < 0.5
            handles.sort(key=lambda handle: (type(handle) is _Delivery) != is_input_first)
            self.scheduler.ready.extendleft(reversed(handles))

    def kill(self) -> None:
        """Run no more of this process. Its tasks stay referenced, so no `finally` block runs."""
        if self.state is not ProcessState.DEAD:
            self.state = ProcessState.DEAD
            for callback in list(self.exit_callbacks):
                callback()

    def close_tasks(self) -> None:
        """Unwind the unfinished coroutines now, so that no later simulation collects them."""
        self.state = ProcessState.DEAD
        _set_running_loop(self)
        for task in list(self._tasks):
            if not task.done():
                with contextlib.suppress(Exception, asyncio.CancelledError, BaseExceptionGroup):
                    task.get_coro().close()

    # The methods below are the part of `asyncio.AbstractEventLoop` that needs no I/O.

    def time(self) -> float:
        return self.scheduler.now

    def call_soon(
        self,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> Handle:
        handle = Handle(self, 0.0, callback, args, context)
        self.scheduler.ready.append(handle)
        return handle

    def call_at(
        self,
        when: float,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> Handle:
        scheduler = self.scheduler
        handle = Handle(self, when, callback, args, context)
        due_at = (when if when > scheduler.now else scheduler.now) + _TIMER_DELAY_S
        heapq.heappush(scheduler.timers, (due_at, next(scheduler.sequence), handle))
        return handle

    def call_later(
        self,
        delay: float,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> Handle:
        return self.call_at(self.scheduler.now + delay, callback, *args, context=context)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)  # type: ignore[arg-type]

    def create_task(self, coroutine: Coroutine[Any, Any, _T], **options: Any) -> asyncio.Task[_T]:
        if len(self._tasks) >= self._task_prune_count:
            self._tasks = [task for task in self._tasks if not task.done()]
            self._task_prune_count = 2 * len(self._tasks) + _MIN_TASK_PRUNE_COUNT
        task = asyncio.Task(coroutine, loop=self, **options)  # type: ignore[arg-type]
        self._tasks.append(task)
        return task

    def run_in_executor(
        self, executor: None, function: Callable[..., _T], *args: Any
    ) -> asyncio.Future[_T]:
        """Run `function` at once, because work for a thread takes no virtual time."""
        future: asyncio.Future[_T] = self.create_future()
        future.set_result(function(*args))
        return future

    def get_debug(self) -> bool:
        return False

    def is_closed(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if self.state is not ProcessState.DEAD:
            _logger.error("%s", context["message"], exc_info=context.get("exception"))


class Program(abc.ABC):
    """Something that a fault can kill, restart, pause and resume."""

    process: Process
    """The latest run."""

    @abc.abstractmethod
    def start(self) -> None:
        """Replace `process` with a new one."""

    def kill(self) -> None:
        self.process.kill()

    def pause(self) -> None:
        self.process.pause()

    def resume(self) -> None:
        self.process.resume()


_set_running_loop: Callable[[Any], None] = asyncio._set_running_loop


def _raise_task_error(task: asyncio.Task[Any]) -> None:
    if not task.cancelled():
        task.result()


class _ErrorRecorder(logging.Handler):
    def __init__(self) -> None:
        super().__init__(logging.ERROR)
        self.records: list[logging.LogRecord] = []

    def emit(self, record: logging.LogRecord) -> None:
        self.records.append(record)


class Scheduler:
    """The clock and the callback queues of one simulation."""

    def __init__(self, seed: int) -> None:
        self.seed = seed
        self.now = START_TIME_S
        self.processes: list[Process] = []
        self.ready: deque[Handle] = deque()
        self.timers: list[tuple[float, int, Handle]] = []
        self.sequence = itertools.count()
        self.main_process = Process(self, "simulator")
        """Runs the scenario and the clients, and never fails."""
        self.current_process = self.main_process

    def create_rng(self, purpose: str) -> random.Random:
        """Return a generator that depends only on the seed and on `purpose`."""
        return random.Random(f"{self.seed} {purpose}")

    def run(self, main: Coroutine[Any, Any, _T]) -> _T:
        """Run `main` in `main_process`, then end every process. Raises `SimulationError`."""
        with self._isolate_interpreter() as error_records:
            task = self.main_process.create_task(main)
            try:
                self._run_callbacks(task, error_records)
            except Exception as error:
                raise self._create_error(repr(error)) from error
            if error_records:
                record = error_records[0]
                cause = record.exc_info[1] if record.exc_info else None
                raise self._create_error(f"{record.getMessage()}: {cause!r}") from cause
            return task.result()

    def _create_error(self, description: str) -> SimulationError:
        elapsed_s = self.now - START_TIME_S
        return SimulationError(f"{self.current_process.name} at {elapsed_s:.6f} s: {description}")

    @contextlib.contextmanager
    def _isolate_interpreter(self) -> Iterator[list[logging.LogRecord]]:
        """Record logged errors, and make garbage collection rare."""
        recorder = _ErrorRecorder()
        outer_loop = asyncio._get_running_loop()
        thresholds = gc.get_threshold()
        gc.set_threshold(*_GC_THRESHOLDS)
        logging.getLogger().addHandler(recorder)
        try:
            yield recorder.records
        finally:
            for process in self.processes:
                process.state = ProcessState.DEAD
            for process in self.processes:
                process.close_tasks()
            logging.getLogger().removeHandler(recorder)
            gc.set_threshold(*thresholds)
            _set_running_loop(outer_loop)

    def _run_callbacks(
        self, main_task: asyncio.Task[Any], error_records: list[logging.LogRecord]
    ) -> None:
        ready, timers, pop_timer = self.ready, self.timers, heapq.heappop
        running, paused = ProcessState.RUNNING, ProcessState.PAUSED
        is_done = main_task.done
        current_process = None
        callback_count = 0
        while not error_records:
            if ready:
                handle = ready.popleft()
                callback_count += 1
                if callback_count > _MAX_CALLBACKS_PER_INSTANT:
                    raise RuntimeError(f"livelock: {callback_count} callbacks without a timer")
            elif is_done():
                return
            elif timers:
                self.now, _, handle = pop_timer(timers)
                callback_count = 0
            else:
                raise RuntimeError("deadlock: no callback is scheduled")
            callback = handle.callback
            if callback is None:
                continue
            process = handle.process
            if process.state is not running:
                if process.state is paused:
                    process.deferred_handles.append(handle)
                continue
            if process.cpu and not process.cpu.take_turn(handle):
                continue
            if process is not current_process:
                self.current_process = current_process = process
                _set_running_loop(process)
            if handle.context is None:
                callback(*handle.args)
            else:
                handle.context.run(callback, *handle.args)
