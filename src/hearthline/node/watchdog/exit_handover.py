"""An exiting watchdog gives the agent the means to continue an owner's engine of another user.

They are the pipes of a `DeathSignal`, which keep the credentials of the process that set their
target. So the agent can signal that engine's processes, and no others.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
from collections.abc import Iterator
from pathlib import Path

from hearthline.node.engine_record import EngineRecord
from hearthline.node.watchdog.kernel import DeathSignal, arm_signal, set_targets
from hearthline.protocol.messages import MAX_GPU_COUNT

_SOCKET_FILE = "handover.socket"
_MAX_TARGET_COUNT = 64
_MAX_NAME_BYTES = 255
_logger = logging.getLogger(__name__)


def send_continue_signals(record: EngineRecord, targets: tuple[int, ...], user_id: int) -> None:
    """Send the agent the means to continue `targets`. Do nothing unless one is receiving."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        sender = stack.enter_context(_create_socket())
        sender.connect(stack.enter_context(_open_address(record.path.parent)))
        signals, targets = [], targets[:_MAX_TARGET_COUNT]
        for _ in targets:
            signals.append(DeathSignal(signal.SIGCONT, is_armed=False))
            stack.callback(signals[-1].send_now)
        if user_id or not os.geteuid():
            set_targets(signals, targets, user_id)
        elif child_id := os.fork():  # The child shares the pipes, and only it loses capabilities.
            os.waitpid(child_id, 0)
        else:
            try:
                set_targets(signals, targets, user_id)
            finally:
                os._exit(0)
        descriptors = [descriptor for each in signals for descriptor in each.descriptors]
        socket.send_fds(sender, [record.path.name.encode()], descriptors)


class HandoverReceiver:
    """The agent's end. It keeps each engine's latest pipes. Its death sends no signal."""

    def __init__(self) -> None:
        self._descriptors: dict[bytes, list[int]] = {}
        self._socket: socket.socket | None = None

    def open_socket(self, state_directory: Path) -> None:
        self._socket = _create_socket()
        asyncio.get_running_loop().add_reader(self._socket, self._receive_signals)
        try:
            (state_directory / _SOCKET_FILE).unlink(missing_ok=True)
            with _open_address(state_directory) as address:
                os.fchmod(self._socket.fileno(), 0o600)
                self._socket.bind(address)
        except OSError as error:
            _logger.warning("cannot create the handover socket", extra={"error": str(error)})

    def continue_engine(self, record: EngineRecord) -> None:
        self._receive_signals()
        for descriptor in self._descriptors.get(name := record.path.name.encode(), ()):
            arm_signal(descriptor)
        self._replace_descriptors(name, [])

    def close(self) -> None:
        if self._socket:
            asyncio.get_running_loop().remove_reader(self._socket)
            self._socket.close()
        for name in self._descriptors:
            self._replace_descriptors(name, [])

    def _receive_signals(self) -> None:
        with contextlib.suppress(OSError):
            while self._socket:
                message = socket.recv_fds(self._socket, _MAX_NAME_BYTES, 2 * _MAX_TARGET_COUNT)
                self._replace_descriptors(*message[:2])

    def _replace_descriptors(self, name: bytes, descriptors: list[int]) -> None:
        if name in self._descriptors or len(self._descriptors) < MAX_GPU_COUNT:
            descriptors, self._descriptors[name] = self._descriptors.get(name, []), descriptors
        for descriptor in descriptors:
            os.close(descriptor)


def _create_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)


@contextlib.contextmanager
def _open_address(state_directory: Path) -> Iterator[str]:
    """Yield a short address of the handover socket.

    The path of `state_directory` may exceed the 107 bytes of a socket's address.
    """
    descriptor = os.open(state_directory, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{_SOCKET_FILE}"
    finally:
        os.close(descriptor)
