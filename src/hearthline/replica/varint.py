"""Protobuf's integers, as in etcd's files: seven bits in each byte, lowest first."""

VARINT_PATTERN = rb"[\x80-\xff]*[\0-\x7f]"


def decode_varint(data: bytes) -> int:
    number = 0
    for byte in reversed(data):
        number = number << 7 | byte & 0x7F
    return number


def encode_varint(number: int) -> bytes:
    if number < 0x80:
        return bytes([number])
    return bytes([number & 0x7F | 0x80]) + encode_varint(number >> 7)
