"""A bound on a request's pixels. An engine decodes each image whole, into about 8 bytes a pixel."""

import base64
import math
import struct
from collections.abc import Iterator
from string import ascii_letters, digits
from typing import Any

from hearthline.protocol.errors import RequestError
from hearthline.protocol.validation import create_invalid_request_error

MAX_PIXEL_COUNT = 1 << 26
_PNG_SIGNATURE = b"\x89PNG\r\n\x1a\n"
_MAX_SEGMENT_COUNT = 16_384
"""Bounds the time for which one image blocks the event loop."""
_SCAN_MARKER = 0xDA
_BMP_CORE_HEADER_BYTES = 12
_MIN_HEADER_BYTES = 12
"""No format declares a large image in fewer."""
_NON_BASE64_BYTES = bytes(set(range(256)) - set(f"{ascii_letters}{digits}+/".encode()))
_FRAME_MARKERS = frozenset(range(0xC0, 0xD0)) - {0xC4, 0xC8, 0xCC}


def check_image_sizes(request: dict[str, Any], max_url_length: int | None = None) -> None:
    """Raise `RequestError` if the images of `request` exceed `MAX_PIXEL_COUNT` together.

    A header beyond `max_url_length` counts as truncated.
    """
    pixel_count = 0
    for message in request.get("messages", ()):
        for part in message["content"] if isinstance(message.get("content"), list) else ():
            match part:
                case {"image_url": {"url": url}}:
                    pixel_count += abs(math.prod(read_image_size(url[:max_url_length])))
    if pixel_count > MAX_PIXEL_COUNT:
        raise create_invalid_request_error(
            f"the images have {pixel_count} pixels, expected at most {MAX_PIXEL_COUNT}"
        )


def list_pixel_counts(messages: list[dict[str, Any]], max_url_length: int) -> list[int]:
    """Return the pixels of each part that is not text, or 0 unless it is an image of known size."""
    counts = []
    for message in messages:
        for part in message["content"] if isinstance(message.get("content"), list) else ():
            match part:
                case {"image_url": {"url": str(url)}}:
                    try:
                        counts.append(abs(math.prod(read_image_size(url[:max_url_length]))))
                    except RequestError:
                        counts.append(0)
                case {"type": kind} if kind not in ("text", "refusal"):
                    counts.append(0)
    return counts


def read_image_size(url: str) -> tuple[int, ...]:
    """Return (0, 0) for a truncated header. Raise `RequestError` if the size cannot be read."""
    try:
        return _read_size(_decode_url(url))
    except struct.error:
        return 0, 0


def is_webp(url: str) -> bool:
    """Return whether the first bytes of a data URL are a WebP's, whatever its media type says."""
    return _has_webp_signature(_decode_url(url[: url.find(",") + 64]))


def _has_webp_signature(image: bytes) -> bool:
    return image.startswith(b"RIFF") and image.startswith(b"WEBP", 8)


def _decode_url(url: str) -> bytes:
    """Decode a base64 data URL.

    Engines accept bad padding and trailing characters. The suffix completes any last group.
    """
    text = url.partition(",")[2].partition("=")[0]
    data = text.encode().translate(None, _NON_BASE64_BYTES)
    return base64.b64decode(data + b"A" * (-len(data) % 4))


def _read_size(image: bytes) -> tuple[int, ...]:
    if image.startswith(_PNG_SIGNATURE):
        return struct.unpack_from(">II", image, image.find(b"IHDR") + 4)
    if image.startswith(b"GIF8"):
        return struct.unpack_from("<HH", image, 6)
    if image.startswith(b"BM"):
        is_core_header = image[14:15] == bytes([_BMP_CORE_HEADER_BYTES])
        return struct.unpack_from("<HH" if is_core_header else "<ii", image, 18)
    if _has_webp_signature(image):
        return _read_webp_size(image)
    if image.startswith(b"\xff\xd8"):
        for marker, offset in _iterate_jpeg_segments(image):
            if marker in _FRAME_MARKERS:
                return struct.unpack_from(">HH", image, offset + 5)
    if len(image) < _MIN_HEADER_BYTES:
        return 0, 0
    raise create_invalid_request_error(
        "the pixels of an `image_url` cannot be counted, expected PNG, JPEG, GIF, BMP or WebP"
    )


def _read_webp_size(image: bytes) -> tuple[int, ...]:
    if image.startswith(b"VP8X", 12):
        return tuple(int.from_bytes(image[at : at + 3], "little") + 1 for at in (24, 27))
    if image.startswith(b"VP8L", 12):
        (bits,) = struct.unpack_from("<I", image, 21)
        return (bits & 0x3FFF) + 1, (bits >> 14 & 0x3FFF) + 1
    return tuple(size & 0x3FFF for size in struct.unpack_from("<HH", image, 26))


def _iterate_jpeg_segments(image: bytes) -> Iterator[tuple[int, int]]:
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
