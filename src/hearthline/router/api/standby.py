"""Gives the machine's standby what it needs to continue this router's streams."""

import contextlib
import logging
import mmap
import os
import socket
from collections import deque
from pathlib import Path

from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.api.channel import Channel
from hearthline.standby.table import (
    SLOT_BYTES,
    SLOT_INDEX,
    ResumeCall,
    SlotWriter,
    open_socket_address,
)

_logger = logging.getLogger(__name__)


class _StandbyConnection:
    """It never blocks, and is closed only after the standby has closed it."""

    def __init__(self, socket_path: Path, api_address: str, slot_count: int) -> None:
        with contextlib.ExitStack() as stack:
            descriptor = os.memfd_create("standby-table")
            stack.callback(os.close, descriptor)
            os.ftruncate(descriptor, slot_count * SLOT_BYTES)
            self._table = mmap.mmap(descriptor, 0)
            self._socket = socket.socket(
                socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK
            )
            try:
                self._socket.connect(stack.enter_context(open_socket_address(socket_path)))
                socket.send_fds(self._socket, [api_address.encode()], [descriptor])
            except OSError:
                self._socket.close()
                raise
        self._slots: dict[Channel, tuple[int, SlotWriter]] = {}
        self._free_indexes = list(reversed(range(slot_count)))
        self._released_indexes = deque[int]()
        """Those whose release is unsent. The standby still has their earlier clients' sockets."""

    def acquire_slot(self, channel: Channel) -> SlotWriter | None:
        if channel not in self._slots and self._free_indexes:
            with contextlib.suppress(OSError):
                packet = SLOT_INDEX.pack(self._free_indexes[-1])
                socket.send_fds(self._socket, [packet], [channel.socket.fileno()])
                index = self._free_indexes.pop()
                self._slots[channel] = index, SlotWriter(self._table, index)
        return self._slots[channel][1] if channel in self._slots else None

    def release_slot(self, channel: Channel) -> None:
        if slot := self._slots.pop(channel, None):
            slot[1].clear()
            # A close alone would send no FIN until the standby has closed its duplicate.
            with contextlib.suppress(OSError):
                channel.socket.shutdown(socket.SHUT_WR)
            self._released_indexes.append(slot[0])
            self.send_releases()

    def abandon_slot(self, channel: Channel) -> bool:
        """Leave the socket and its slot with the standby. Return whether it has them."""
        return self._slots.pop(channel, None) is not None

    def send_releases(self) -> None:
        with contextlib.suppress(OSError):
            while self._released_indexes:
                self._socket.send(SLOT_INDEX.pack(self._released_indexes[0]))
                self._free_indexes.append(self._released_indexes.popleft())

    def close_if_ended(self) -> bool:
        """The standby sends nothing, so any result of a read is the connection's end."""
        try:
            self._socket.recv(1)
        except BlockingIOError:
            return False
        except ConnectionError:
            pass
        self._socket.close()
        return True


class StandbyClient:
    """A stream that starts while the standby is absent or stalled has no protection."""

    def __init__(self, socket_path: Path, api_address: str, max_connection_count: int) -> None:
        self._arguments = socket_path, api_address, max_connection_count
        self._connection: _StandbyConnection | None = None
        self._has_warned = self._is_exiting = False

    def protect_stream(self, channel: Channel, call: ResumeCall) -> SlotWriter | None:
        """Return where to record each write of the stream that `channel` is about to start."""
        if channel.is_closing or not self._connection:
            return None
        if slot := self._connection.acquire_slot(channel):
            slot.start_stream(call)
        return slot

    def announce_exit(self) -> None:
        self._is_exiting = True

    def hand_over(self, channel: Channel, failure: Failure) -> bool:
        """If `failure` is this router's exit, drop `channel`, whose stream the standby resumes."""
        if not (self._is_exiting and failure.code == failures.DRAINING.code and self._connection):
            return False
        if is_held := self._connection.abandon_slot(channel):
            channel.abort()
        return is_held

    def release_channel(self, channel: Channel) -> None:
        if self._connection:
            self._connection.release_slot(channel)

    def maintain_connection(self) -> None:
        if self._connection and not self._connection.close_if_ended():
            self._connection.send_releases()
            return
        self._connection = None
        try:
            self._connection = _StandbyConnection(*self._arguments)
        except OSError as error:
            if not self._has_warned:
                _logger.warning("no standby protects the streams", extra={"error": str(error)})
        else:
            _logger.info("standby connected")
        self._has_warned = not self._connection
