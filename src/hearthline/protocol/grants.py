"""Compression of long prompts on a link.

After an idle period TCP sends only ten segments, about 14 KB, before it waits for an
acknowledgement. A longer grant delays its first token by one round trip or more.
"""

import zstandard
from msgspec.structs import replace

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.framing import MAX_FRAME_BYTES
from hearthline.protocol.messages import Grant

MIN_COMPRESSED_BYTES = 12_000

_compressor = zstandard.ZstdCompressor(level=1)
_decompressor = zstandard.ZstdDecompressor()


def compress_grant(grant: Grant) -> Grant:
    """Return `grant`, compressed if that can save a round trip."""
    body = compress_payload(grant.body)
    return replace(grant, body=body, is_compressed=True) if body else grant


def read_grant_body(grant: Grant) -> bytes:
    """Return the request for the engine, of at most `MAX_FRAME_BYTES`, or raise `ProtocolError`."""
    return decompress_payload(grant.body) if grant.is_compressed else grant.body


def compress_payload(payload: bytes) -> bytes | None:
    """Return None unless compression can save a round trip."""
    if len(payload) < MIN_COMPRESSED_BYTES:
        return None
    compressed = _compressor.compress(payload)
    return compressed if len(compressed) < len(payload) else None


def decompress_payload(compressed: bytes) -> bytes:
    """Return at most `MAX_FRAME_BYTES`, or raise `ProtocolError`."""
    try:
        size_bytes = zstandard.frame_content_size(compressed)
        if not 0 <= size_bytes <= MAX_FRAME_BYTES:
            raise ProtocolError(f"payload has {size_bytes} bytes, the limit is {MAX_FRAME_BYTES}")
        return _decompressor.decompress(compressed)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"invalid compressed payload: {error}") from error
