"""Frames on a byte stream: a 4-byte big-endian length, then one msgpack message."""

import struct

import msgspec

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.link import Message

MAX_FRAME_BYTES = MAX_OUTPUT_BYTES + (2 << 20)
"""Room for the largest outcome together with its request's metadata."""

_HEADER = struct.Struct(">I")
_HEADER_BYTES = _HEADER.size
_unpack_header = _HEADER.unpack_from
_encode_message = msgspec.msgpack.Encoder().encode
_decode_message = msgspec.msgpack.Decoder(Message).decode


def encode_frame(message: Message) -> bytes:
    payload = _encode_message(message)
    return _HEADER.pack(len(payload)) + payload


class FrameDecoder:
    """Reassembles messages. It buffers at most one incomplete frame."""

    __slots__ = ("_remainder",)

    def __init__(self) -> None:
        self._remainder: bytearray | None = None
        """None between frames, where nearly every read ends, so that those reads copy nothing."""

    def decode_messages(self, data: bytes | bytearray) -> list[Message]:
        """Return the messages that `data` completes, or raise `ProtocolError`."""
        if self._remainder is not None:
            self._remainder += data
            data = self._remainder
        messages: list[Message] = []
        start, size = 0, len(data)
        while size - start >= _HEADER_BYTES:
            (length,) = _unpack_header(data, start)
            if length > MAX_FRAME_BYTES:
                raise ProtocolError(f"frame has {length} bytes, the limit is {MAX_FRAME_BYTES}")
            end = start + _HEADER_BYTES + length
            if end > size:
                break
            try:
                messages.append(_decode_message(data[start + _HEADER_BYTES : end]))
            except (ValueError, RecursionError) as error:
                raise ProtocolError(f"invalid frame: {error}") from error
            start = end
        if start == size:
            self._remainder = None
        elif start or self._remainder is None:
            self._remainder = bytearray(data[start:])
        return messages
