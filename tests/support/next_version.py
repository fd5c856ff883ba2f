"""Runs `hearthline` as the next release would look on a link.

Every message has one more field.
"""

import struct

import msgspec

from hearthline.protocol import framing

_encode_frame = framing.encode_frame


def encode_extended_frame(message) -> bytes:
    fields = msgspec.msgpack.decode(_encode_frame(message)[4:])
    payload = msgspec.msgpack.encode([*fields, {"added_field": 1}])
    return struct.pack(">I", len(payload)) + payload


if __name__ == "__main__":
    framing.encode_frame = encode_extended_frame

    from hearthline.cli import main

    main()
