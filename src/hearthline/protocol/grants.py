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
    if len(grant.body) < MIN_COMPRESSED_BYTES:
        return grant
    body = _compressor.compress(grant.body)
    return replace(grant, body=body, is_compressed=True) if len(body) < len(grant.body) else grant


def read_grant_body(grant: Grant) -> bytes:
    """Return the request for the engine, of at most `MAX_FRAME_BYTES`, or raise `ProtocolError`."""
    if not grant.is_compressed:
        return grant.body
    try:
        size_bytes = zstandard.frame_content_size(grant.body)
        if not 0 <= size_bytes <= MAX_FRAME_BYTES:
            raise ProtocolError(f"grant has {size_bytes} bytes, the limit is {MAX_FRAME_BYTES}")
        return _decompressor.decompress(grant.body)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"invalid compressed grant: {error}") from error
