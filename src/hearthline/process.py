"""Start-up shared by every long-running process: event loop, logs, limits and signals."""

import asyncio
import gc
import logging
import resource
import signal
from collections.abc import Coroutine, Sequence
from typing import Any, TypeVar

import uvloop
from pythonjsonlogger.json import JsonFormatter

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)

_T = TypeVar("_T")
_MAX_FILE_DESCRIPTORS = 1 << 20


def run_process(main: Coroutine[Any, Any, _T]) -> _T:
    """Run `main` on uvloop, with one JSON log record per line on standard error."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter("%(levelname)s %(name)s %(message)s", timestamp=True))
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    raise_descriptor_limit()
    # The default threshold causes collections of about 50 ms while streams ramp up.
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
    return uvloop.run(main, loop_factory=create_loop)


def run_until_signal(
    main: Coroutine[Any, Any, _T],
    stop_signals: Sequence[signal.Signals] = STOP_SIGNALS,
    max_cancel_count: int = 1,
) -> _T | None:
    """Act as `run_process`, but let each of the first signals cancel `main`, and return None."""

    async def cancel_on_signal() -> _T | None:
        received, task = watch_stop_signals(stop_signals), asyncio.create_task(main)

        async def forward_signals() -> None:
            for _ in range(max_cancel_count):
                await received.get()
                task.cancel()

        forwarding = asyncio.create_task(forward_signals())
        await asyncio.wait([task])
        forwarding.cancel()
        return None if task.cancelled() else task.result()

    return run_process(cancel_on_signal())


def raise_descriptor_limit() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = min(hard_limit, _MAX_FILE_DESCRIPTORS)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def watch_stop_signals(
    stop_signals: Sequence[signal.Signals] = STOP_SIGNALS,
) -> asyncio.Queue[signal.Signals]:
    """Return a queue that receives each of `stop_signals` from now on."""
    received: asyncio.Queue[signal.Signals] = asyncio.Queue()
    for stop_signal in stop_signals:
        asyncio.get_running_loop().add_signal_handler(stop_signal, received.put_nowait, stop_signal)
    return received


def create_loop() -> uvloop.Loop:
    """Return a loop that does not log a peer's disconnect as an error."""
    logging.getLogger("asyncio").addFilter(_should_log_record)
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(_handle_loop_error)
    return loop


def _should_log_record(record: logging.LogRecord) -> bool:
    # After a peer's FIN, uvloop's TLS transport warns of writes for one iteration in which its
    # `is_closing` is still false, so a writer cannot avoid them. `connection_lost` follows.
    return record.msg != "SSL connection is closed"


def _handle_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # If a dial is cancelled as its peer resets the handshake, uvloop never retrieves the error.
    error_type = type(context.get("exception"))
    is_cancelled_dial = "future" in context and error_type is ConnectionResetError
    # A TLS write in the iteration of a peer's reset finds the TCP transport closed, although its
    # `is_closing` is false.
    is_late_write = error_type is RuntimeError and "handler is closed" in str(context["exception"])
    if not (is_cancelled_dial or (is_late_write and "SSL" in context["message"])):
        loop.default_exception_handler(context)
