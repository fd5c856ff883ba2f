"""Frames on a byte stream: a 4-byte big-endian length, then one msgpack message."""

import struct
from collections.abc import Iterator

import msgspec

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.messages import Message

MAX_FRAME_BYTES = MAX_OUTPUT_BYTES + (2 << 20)
"""Room for the largest outcome together with its request's metadata."""

_HEADER = struct.Struct(">I")
_HEADER_BYTES = _HEADER.size
_encode_message = msgspec.msgpack.Encoder().encode
_decode_message = msgspec.msgpack.Decoder(Message).decode


def encode_frame(message: Message) -> bytes:
    payload = _encode_message(message)
    return _HEADER.pack(len(payload)) + payload


class FrameDecoder:
    """Reassembles messages. It buffers at most one incomplete frame."""

    __slots__ = ("_buffer",)

    def __init__(self) -> None:
        self._buffer = bytearray()

    def decode_messages(self, data: bytes) -> Iterator[Message]:
        """Yield the messages that `data` completes, or raise `ProtocolError`."""
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER_BYTES:
            (length,) = _HEADER.unpack_from(buffer)
            if length > MAX_FRAME_BYTES:
                raise ProtocolError(f"frame has {length} bytes, the limit is {MAX_FRAME_BYTES}")
            end = _HEADER_BYTES + length
            if len(buffer) < end:
                return
            try:
                message: Message = _decode_message(buffer[_HEADER_BYTES:end])
            except (ValueError, RecursionError) as error:
                raise ProtocolError(f"invalid frame: {error}") from error
            del buffer[:end]
            yield message
