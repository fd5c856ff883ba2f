"""Gives the machine's standby what it needs to continue this router's streams."""

import contextlib
import logging
import math
import mmap
import os
import secrets
import socket
import time
from collections import deque
from collections.abc import Sequence
from pathlib import Path

from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.api.channel import Channel
from hearthline.router.config import StandbyPeer
from hearthline.standby.table import (
    SLOT_BYTES,
    SLOT_INDEX,
    TRAILER,
    Peer,
    ResumeCall,
    SlotWriter,
    encode_peers,
    open_socket_address,
)

_HEARTBEAT_TIMEOUT_S = 5.0

_logger = logging.getLogger(__name__)


class StandbyClient:
    """Registers this router's streams and their sockets with the standby.

    It never blocks. A standby that starts or catches up gets the streams that are open.
    """

    def __init__(self, socket_path: Path, api_address: str, max_connection_count: int) -> None:
        self._socket_path = socket_path
        self._api_address = api_address
        self._table_descriptor = os.memfd_create("standby-table")
        os.ftruncate(self._table_descriptor, (max_connection_count + 1) * SLOT_BYTES + TRAILER.size)
        self._table = mmap.mmap(self._table_descriptor, 0)
        self.secret = secrets.token_hex(16).encode()
        self._table[-TRAILER.size :] = TRAILER.pack(-math.inf, self.secret)
        self._slots: dict[Channel, SlotWriter] = {}
        self._free_indexes = list(reversed(range(max_connection_count)))
        self._socket: socket.socket | None = None
        """Closed only after the standby has closed it, because its end means this router's."""
        self._unsent = deque[tuple[int, Channel | None]]()
        """A slot's index with its channel, or with None to release it. It is free only after that,
        or the standby could send one client's stream to an earlier client's socket."""
        self._has_warned = self._is_exiting = False

    def set_peers(self, peers: Sequence[StandbyPeer]) -> None:
        """Name the other machines from which the standby may replay this router's streams."""
        encoded = encode_peers([Peer(each.api_address, each.certificate_sha256) for each in peers])
        self._table[-TRAILER.size - SLOT_BYTES : -TRAILER.size] = encoded

    def protect_stream(self, channel: Channel, call: ResumeCall) -> SlotWriter | None:
        """Return where to record each write of the stream that `channel` is about to start."""
        if channel.is_closing or not (channel in self._slots or self._free_indexes):
            return None
        if not (slot := self._slots.get(channel)):
            slot = self._slots[channel] = SlotWriter(self._table, self._free_indexes.pop())
            self._unsent.append((slot.index, channel))
            self._send_packets()
        slot.start_stream(call)
        return slot

    def release_channel(self, channel: Channel) -> None:
        if slot := self._slots.pop(channel, None):
            slot.clear()
            # A close alone would send no FIN until the standby has closed its duplicate.
            with contextlib.suppress(OSError):
                channel.socket.shutdown(socket.SHUT_WR)
            self._unsent.append((slot.index, None))
            self._send_packets()

    def announce_exit(self) -> None:
        self._is_exiting = True

    def hand_over(self, channel: Channel, failure: Failure) -> bool:
        """If `failure` is this router's exit, drop `channel`, whose stream the standby resumes."""
        is_exit = self._is_exiting and failure.code == failures.DRAINING.code
        heartbeat_at, _ = TRAILER.unpack(self._table[-TRAILER.size :])
        is_running = self._socket and time.monotonic() < heartbeat_at + _HEARTBEAT_TIMEOUT_S
        if not (is_exit and is_running and not self._unsent and self._slots.pop(channel, None)):
            return False
        channel.abort()
        return True

    def maintain_connection(self) -> None:
        if self._socket and _has_ended(self._socket):
            self._socket.close()
            self._socket = None
        self._send_packets()
        if self._socket:
            return
        try:
            self._socket = self._connect()
        except OSError as error:
            if not self._has_warned:
                _logger.warning("no standby protects the streams", extra={"error": str(error)})
        else:
            _logger.info("standby connected")
            self._unsent.extend((slot.index, channel) for channel, slot in self._slots.items())
            self._send_packets()
        self._has_warned = not self._socket

    def _connect(self) -> socket.socket:
        with contextlib.ExitStack() as stack, open_socket_address(self._socket_path) as address:
            connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
            stack.enter_context(connection).connect(address)
            socket.send_fds(connection, [self._api_address.encode()], [self._table_descriptor])
            stack.pop_all()
        return connection

    def _send_packets(self) -> None:
        """Send as many as the socket accepts. Without a standby, discard them."""
        with contextlib.suppress(OSError):
            while self._unsent:
                index, channel = self._unsent[0]
                if self._socket and not channel:
                    self._socket.send(SLOT_INDEX.pack(index))
                elif self._socket and channel and channel in self._slots:
                    descriptors = [channel.socket.fileno()]
                    socket.send_fds(self._socket, [SLOT_INDEX.pack(index)], descriptors)
                self._unsent.popleft()
                if not channel:
                    self._free_indexes.append(index)


def _has_ended(connection: socket.socket) -> bool:
    """Return whether the standby has closed `connection`.

    The standby sends nothing, so any result of a read is the connection's end.
    """
    try:
        connection.recv(1)
    except ConnectionError:
        pass
    except BlockingIOError:
        return False
    return True
