"""Runs a sequence of transactions from callbacks, which costs a request less than a task would."""

import asyncio
from collections.abc import Generator
from typing import Generic, TypeAlias, TypeVar

from hearthline.store.interface import Result, Store, Transaction

_T = TypeVar("_T")

Operation: TypeAlias = Generator[Transaction | asyncio.Future[Result], Result, _T]
"""Yields each transaction, or the future of a started one, and gets its result or exception."""


def start_operation(store: Store, operation: Operation[_T]) -> asyncio.Future[_T]:
    """Submit the first transaction now. Cancelling the future prevents only the later ones."""
    driver = _Driver(store, operation)
    driver.submit_transaction(next(operation))
    return driver.future


class _Driver(Generic[_T]):
    __slots__ = ("_operation", "_store", "future")

    def __init__(self, store: Store, operation: Operation[_T]) -> None:
        self.future: asyncio.Future[_T] = asyncio.get_running_loop().create_future()
        self._store = store
        self._operation = operation

    def submit_transaction(self, step: Transaction | asyncio.Future[Result]) -> None:
        if isinstance(step, Transaction):
            step = asyncio.ensure_future(self._store.transact(step))
        step.add_done_callback(self._handle_reply)

    def _handle_reply(self, reply: asyncio.Future[Result]) -> None:
        if reply.cancelled():
            self.future.cancel()
            return
        failure, operation = reply.exception(), self._operation
        if self.future.cancelled():
            return
        try:
            self.submit_transaction(
                operation.throw(failure) if failure else operation.send(reply.result())
            )
        except StopIteration as stop:
            self.future.set_result(stop.value)
        except Exception as error:
            # The traceback would hold this frame, in a reference cycle that includes the prompt.
            self.future.set_exception(error.with_traceback(None))
