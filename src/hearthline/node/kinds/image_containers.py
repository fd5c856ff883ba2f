"""A check of an image's container for what llama.cpp's decoder refuses. It decodes no pixel."""

import struct
import zlib

_MAX_SEGMENT_COUNT = 16_384
"""Bounds the time for which one image blocks the event loop."""
_PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"
_ANCILLARY_BIT = 0x20
_HUFFMAN_FRAME_MARKERS = (0xC0, 0xC1, 0xC2)
_SCAN_MARKER = 0xDA
_GIF_TRAILER = b"\0;"


def has_intact_container(image: bytes) -> bool:
    try:
        if image.startswith(_PNG_SIGNATURE):
            return _is_intact_png(image)
        if image.startswith(b"\xff\xd8\xff"):
            return _is_intact_jpeg(image)
    except struct.error:
        return False
    if image.startswith((b"GIF87a", b"GIF89a")):
        return image.endswith(_GIF_TRAILER)
    return image.startswith(b"BM")


def _is_intact_png(image: bytes) -> bool:
    offset, names = len(_PNG_SIGNATURE), set[bytes]()
    for _ in range(_MAX_SEGMENT_COUNT):
        length, name = struct.unpack_from(">I4s", image, offset)
        if name == b"IEND":
            return names >= {b"IHDR", b"IDAT"}
        end = offset + 8 + length
        (checksum,) = struct.unpack_from(">I", image, end)
        if not name[0] & _ANCILLARY_BIT and checksum != zlib.crc32(image[offset + 4 : end]):
            return False
        names.add(name)
        offset = end + 4
    return False


def _is_intact_jpeg(image: bytes) -> bool:
    """The decoder knows only frames of 8 bits with Huffman coding."""
    offset, has_frame = 2, False
    for _ in range(_MAX_SEGMENT_COUNT):
        prefix, marker, length, precision = struct.unpack_from(">BBHB", image, offset)
        if prefix != 0xFF or marker == 0xFF:  # Padding may precede a marker.
            offset += 1
        elif marker == _SCAN_MARKER:
            return has_frame and image.find(b"\xff\xd9", offset) > 0
        else:
            has_frame |= marker in _HUFFMAN_FRAME_MARKERS and precision == 8
            offset += 2 + length
    return False
