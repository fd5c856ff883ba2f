"""The panel's answers on their way from the watchdog to the agent, through a FIFO.

Only the watchdog asks the panel. So both enforce the same lease, and the agent's lease lapses when
the watchdog hangs or dies.
"""

import asyncio
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from hearthline.config import ConfigError
from hearthline.node.interfaces import Announcement, ConfirmationHandler

_FIFO_FILE = "lease.fifo"
_READ_BYTES = 4096
_decode_lines = msgspec.json.Decoder(tuple[float, float, Announcement | None]).decode_lines


@contextlib.contextmanager
def open_relay(state_directory: Path) -> Iterator[ConfirmationHandler]:
    """Yield the function with which the watchdog passes on an answer."""

    def relay_confirmation(*answer: object) -> None:
        _read_available(descriptor)  # An answer that the agent has not read is superseded.
        os.write(descriptor, msgspec.json.encode(answer) + b"\n")

    with _open_fifo(state_directory) as descriptor:
        yield relay_confirmation


class RelayedPanel:
    """The agent's `Panel`."""

    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        def read_confirmations() -> None:
            for confirmation in _decode_lines(_read_available(descriptor)):
                handle_confirmation(*confirmation)

        loop = asyncio.get_running_loop()
        with _open_fifo(self._state_directory) as descriptor:
            loop.add_reader(descriptor, read_confirmations)
            try:
                await loop.create_future()
            finally:
                loop.remove_reader(descriptor)


@contextlib.contextmanager
def _open_fifo(state_directory: Path) -> Iterator[int]:
    path = state_directory / _FIFO_FILE
    try:
        with contextlib.suppress(FileExistsError):
            os.mkfifo(path, 0o600)
        descriptor = os.open(path, os.O_RDWR | os.O_NONBLOCK)
    except OSError as error:
        raise ConfigError(f"state_directory is unusable: {error}") from error
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _read_available(descriptor: int) -> bytes:
    try:
        return os.read(descriptor, _READ_BYTES)
    except BlockingIOError:
        return b""
