"""Runs a sequence of transactions from callbacks, which costs a request less than a task would."""

import asyncio
from collections.abc import Generator
from typing import Generic, TypeAlias, TypeVar

from hearthline.store.interface import Result, Store, Transaction

_T = TypeVar("_T")

Operation: TypeAlias = Generator[Transaction | asyncio.Future[Result], Result, _T]
"""Yields each transaction, or the future of a started one, and gets its result or exception."""


def start_operation(
    store: Store, operation: Operation[_T], max_delay_s: float = 0.0
) -> asyncio.Future[_T]:
    """Run `operation`. Cancelling the future prevents only the transactions after the first.

    With that transaction's `max_delay_s`, it begins only when its batch is about to start.
    """
    driver = _Driver(store, operation)
    store.call_before_batch(driver.run_step, max_delay_s)
    return driver.future


class _Driver(Generic[_T]):
    __slots__ = ("_operation", "_store", "future")

    def __init__(self, store: Store, operation: Operation[_T]) -> None:
        self.future: asyncio.Future[_T] = asyncio.get_running_loop().create_future()
        self._store = store
        self._operation = operation

    def run_step(self, reply: asyncio.Future[Result] | None = None) -> None:
        """Resume the operation with the `reply` to its last transaction, and submit the next."""
        if reply and reply.cancelled():
            self.future.cancel()
            return
        failure, operation = reply.exception() if reply else None, self._operation
        if reply and self.future.cancelled():
            return
        try:
            if not reply:
                step = next(operation)
            else:
                step = operation.throw(failure) if failure else operation.send(reply.result())
            if isinstance(step, Transaction):
                step = asyncio.ensure_future(self._store.transact(step))
            step.add_done_callback(self.run_step)
        except StopIteration as stop:
            self.future.set_result(stop.value)
        except Exception as error:
            # The traceback would hold this frame, in a reference cycle that includes the prompt.
            self.future.set_exception(error.with_traceback(None))
