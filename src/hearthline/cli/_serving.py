"""The main coroutine of a subcommand that serves HTTP until it receives a stop signal."""

import logging
from contextlib import AbstractAsyncContextManager

from hearthline.process import watch_stop_signals

_logger = logging.getLogger(__name__)


async def serve_until_signal(server: AbstractAsyncContextManager[str]) -> None:
    stop_signals = watch_stop_signals()
    async with server as url:
        _logger.info("listening", extra={"url": url})
        await stop_signals.get()
