"""What a router shares with its standby: a Unix socket, and a table in shared memory.

The first packet on the socket has the router's API address and the table's descriptor. Each later
one has the index of a slot, with a client's socket to hold for it, or without one to release that.
A slot has a stream's `ResumeCall` and its latest checkpoints. The standby reads it only once the
router is dead. The last slot lists `Peer`s instead, and a `TRAILER` follows it.
"""

import contextlib
import mmap
import os
import struct
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

SLOT_INDEX = struct.Struct("I")
SLOT_BYTES = 1024
MAX_PEER_COUNT = 3
"""This many fit into a slot, with the longest host names."""
TRAILER = struct.Struct("d32s")
"""The monotonic time of the standby's latest heartbeat, and the router's secret."""
HEARTBEAT = struct.Struct("d")
HEARTBEAT_INTERVAL_S = 0.5
SECRET_HEADER = b"x-hearthline-standby"
"""Has a router's secret, and so shows that a call continues a stream that a router has accepted."""

_CHECKPOINT = struct.Struct("QQII")
_CHECKPOINT_COUNT = 8
"""The latest writes may be unsent, or wait in the router's memory for a slow client."""
_CHECKPOINTS_BYTES = _CHECKPOINT_COUNT * _CHECKPOINT.size
_CALL = struct.Struct(f"{SLOT_BYTES - _CHECKPOINTS_BYTES}s")
_PEERS = struct.Struct(f"{SLOT_BYTES}s")
_EMPTY_SLOT = bytes(SLOT_BYTES)


class ResumeCall(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The call by ID that replays a stream from its first byte."""

    path: str
    headers: dict[bytes, bytes]
    starting_after: int
    attempt: int | None
    is_fresh: bool
    """The client has seen no earlier stream of the request, so any attempt may be its first."""


class Peer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An API from which a stream can be replayed."""

    address: str
    certificate_sha256: str | None = None
    """The hash of the only certificate that it may present. None selects plain HTTP."""


class Checkpoint(NamedTuple):
    socket_offset: int
    """The bytes that the router had written to the socket, at the end of an HTTP chunk."""
    frame_bytes: int
    """The bytes of the stream's SSE frames up to `socket_offset`, without comments."""
    frame_crc: int
    attempt: int
    """0 until a frame has output."""


class SlotWriter:
    """A router's record of the stream on one connection."""

    __slots__ = ("_frame_bytes", "_frame_crc", "_start", "_table", "_write_count", "index")

    def __init__(self, table: mmap.mmap, index: int) -> None:
        self.index = index
        self._table, self._start = table, index * SLOT_BYTES
        self._frame_bytes = self._frame_crc = self._write_count = 0

    def start_stream(self, call: ResumeCall) -> None:
        """Store `call` in the slot.

        A call that exceeds the slot is truncated, and so is never resumed.
        """
        self.clear()
        self._frame_bytes = self._frame_crc = 0
        encoded = msgspec.json.encode(call)
        _CALL.pack_into(self._table, self._start + _CHECKPOINTS_BYTES, encoded)

    def record_write(
        self, socket_offset: int, frames: bytes, attempt: int, *, is_batched: bool = False
    ) -> None:
        """Note a write that will end at `socket_offset`. For a comment, `frames` is empty.

        Call this before the write, because the router may die as soon as that has happened.
        A write that `is_batched` with the previous one replaces that one's checkpoint.
        """
        self._frame_bytes += len(frames)
        self._frame_crc = zlib.crc32(frames, self._frame_crc)
        self._write_count += not is_batched
        start = self._start + self._write_count % _CHECKPOINT_COUNT * _CHECKPOINT.size
        _CHECKPOINT.pack_into(
            self._table, start, socket_offset, self._frame_bytes, self._frame_crc, attempt
        )

    def clear(self) -> None:
        self._table[self._start : self._start + SLOT_BYTES] = _EMPTY_SLOT


def decode_slot(slot: bytes, socket_offset: int) -> tuple[ResumeCall, Checkpoint] | None:
    """Return None unless a stream was open, and `socket_offset` is the end of one of its writes."""
    for checkpoint in map(Checkpoint._make, _CHECKPOINT.iter_unpack(slot[:_CHECKPOINTS_BYTES])):
        if checkpoint.socket_offset == socket_offset > 0:
            with contextlib.suppress(msgspec.DecodeError):
                encoded = slot[_CHECKPOINTS_BYTES:].rstrip(b"\0")
                return msgspec.json.decode(encoded, type=ResumeCall), checkpoint
    return None


def encode_peers(peers: Sequence[Peer]) -> bytes:
    return _PEERS.pack(msgspec.json.encode(peers))


def decode_peers(slot: bytes) -> list[Peer]:
    with contextlib.suppress(msgspec.DecodeError):
        return msgspec.json.decode(slot.rstrip(b"\0"), type=list[Peer])
    return []


@contextlib.contextmanager
def open_socket_address(path: Path) -> Iterator[str]:
    """Yield an address of the Unix socket at `path`, which may exceed the limit of 107 bytes."""
    directory = os.open(path.parent, os.O_PATH)
    try:
        yield f"/proc/self/fd/{directory}/{path.name}"
    finally:
        os.close(directory)
