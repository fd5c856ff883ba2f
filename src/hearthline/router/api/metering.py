"""Measures the CPU time of a call's handler, and of every task that the handler starts."""

import asyncio
import contextvars
from collections.abc import Coroutine, Generator
from typing import Any, Protocol, TypeVar

_T = TypeVar("_T")


class Payer(Protocol):
    is_released: bool

    def get_cpu_time(self) -> float: ...

    def charge_time(self, cost_s: float) -> None: ...


class _RunningStep:
    __slots__ = ("payer",)

    def __init__(self) -> None:
        self.payer: Payer | None = None


running_step = _RunningStep()


class MeteredCoroutine(Coroutine[Any, Any, _T]):
    """Runs `coroutine`, and charges each step between two waits to `payer` until its release."""

    __slots__ = ("_coroutine", "_payer")

    def __init__(self, coroutine: Coroutine[Any, Any, _T], payer: Payer) -> None:
        self._coroutine = coroutine
        self._payer = payer

    def __getattr__(self, name: str) -> Any:
        """Show the coroutine's name and frame, as in a task's `repr`."""
        return getattr(self._coroutine, name)

    def __await__(self) -> Generator[Any, Any, _T]:
        raise TypeError("a `MeteredCoroutine` must be the coroutine of a task")

    def send(self, value: Any) -> Any:
        payer = self._payer
        if payer.is_released:
            return self._coroutine.send(value)
        running_step.payer, started_s = payer, payer.get_cpu_time()
        try:
            return self._coroutine.send(value)
        finally:
            running_step.payer = None
            payer.charge_time(payer.get_cpu_time() - started_s)

    def throw(self, *error: Any) -> Any:
        payer = self._payer
        running_step.payer, started_s = payer, payer.get_cpu_time()
        try:
            return self._coroutine.throw(*error)
        finally:
            del error  # This frame would otherwise form a cycle with the error's traceback.
            running_step.payer = None
            payer.charge_time(payer.get_cpu_time() - started_s)

    def close(self) -> None:
        self._coroutine.close()


def meter_child_tasks() -> None:
    """Make each task of the running loop that a metered step starts have that step's payer."""

    def create_task(
        loop: asyncio.AbstractEventLoop, coroutine: Any, context: contextvars.Context | None = None
    ) -> asyncio.Task[Any]:
        payer = running_step.payer
        if payer and not isinstance(coroutine, MeteredCoroutine):
            coroutine = MeteredCoroutine(coroutine, payer)
        return asyncio.Task(coroutine, loop=loop, context=context)

    asyncio.get_running_loop().set_task_factory(create_task)
