"""A check of an image's container for what llama.cpp's decoder refuses. It decodes no pixel."""

import struct
import zlib
from collections.abc import Iterator

_MAX_SEGMENT_COUNT = 16_384
"""Bounds the time for which one image blocks the event loop."""
PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"
_ANCILLARY_BIT = 0x20
_HUFFMAN_FRAME_MARKERS = (0xC0, 0xC1, 0xC2)
_SCAN_MARKER = 0xDA
_BMP_CORE_HEADER_BYTES = 12
_BMP_INFO_HEADER_BYTES = (40, 56, 108, 124)
_BMP_BIT_DEPTHS = {0: (1, 4, 8, 16, 24, 32), 3: (16, 32)}
"""By compression method: none, and bit fields. The decoder has no run-length coding."""
_GIF_TRAILER = b"\0;"


def has_intact_container(image: bytes) -> bool:
    try:
        if image.startswith(PNG_SIGNATURE):
            return _is_intact_png(image)
        if image.startswith(b"\xff\xd8\xff"):
            return _is_intact_jpeg(image)
        if image.startswith(b"BM"):
            return _is_decodable_bmp(image)
    except struct.error:
        return False
    return image.startswith((b"GIF87a", b"GIF89a")) and image.endswith(_GIF_TRAILER)


def read_bmp_header(image: bytes) -> tuple[int, ...]:
    """Return the width, height, plane count, bit depth and compression method."""
    if image[14:15] == bytes([_BMP_CORE_HEADER_BYTES]):
        return (*struct.unpack_from("<HHHH", image, 18), 0)
    return struct.unpack_from("<iiHHI", image, 18)


def iterate_jpeg_segments(image: bytes) -> Iterator[tuple[int, int]]:
    """Yield each marker and its offset, up to the first scan. May raise `struct.error`."""
    offset = 2
    for _ in range(_MAX_SEGMENT_COUNT):
        prefix, marker, length = struct.unpack_from(">BBH", image, offset)
        if prefix != 0xFF or marker == 0xFF:  # Padding may precede a marker.
            offset += 1
            continue
        yield marker, offset
        if marker == _SCAN_MARKER:
            return
        offset += 2 + length


def _is_decodable_bmp(image: bytes) -> bool:
    (header_bytes,) = struct.unpack_from("<I", image, 14)
    width, height, plane_count, bit_depth, compression = read_bmp_header(image)
    is_known = header_bytes in (_BMP_CORE_HEADER_BYTES, *_BMP_INFO_HEADER_BYTES)
    has_pixels = width > 0 and height != 0 and plane_count == 1
    return is_known and has_pixels and bit_depth in _BMP_BIT_DEPTHS.get(compression, ())


def _is_intact_png(image: bytes) -> bool:
    offset, names = len(PNG_SIGNATURE), set[bytes]()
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
    has_frame = False
    for marker, offset in iterate_jpeg_segments(image):
        if marker == _SCAN_MARKER:
            return has_frame and image.find(b"\xff\xd9", offset) > 0
        has_frame |= marker in _HUFFMAN_FRAME_MARKERS and image.startswith(b"\x08", offset + 4)
    return False
