import random

import pytest
import zstandard

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.framing import MAX_FRAME_BYTES
from hearthline.protocol.grants import MIN_COMPRESSED_BYTES, compress_grant, read_grant_body
from hearthline.protocol.messages import Grant


@pytest.mark.parametrize(
    ("body", "is_compressed"),
    [
        (b"a" * (MIN_COMPRESSED_BYTES - 1), False),
        (b"a" * MIN_COMPRESSED_BYTES, True),
        (random.Random(1).randbytes(MIN_COMPRESSED_BYTES), False),
    ],
    ids=["short", "long", "incompressible"],
)
def test_body_is_compressed_only_if_long_and_compressible(body, is_compressed):
    grant = compress_grant(Grant(1, "request", 1, body, is_streaming=True))
    assert grant.is_compressed == is_compressed
    assert read_grant_body(grant) == body


@pytest.mark.parametrize(
    "body",
    [
        b"not zstd",
        zstandard.compress(b"a" * 1000)[:-1],
        zstandard.compress(bytes(MAX_FRAME_BYTES + 1)),
        zstandard.ZstdCompressor(write_content_size=False).compress(b"a"),
    ],
    ids=["garbage", "truncated", "oversized", "unknown size"],
)
def test_invalid_compressed_body_is_a_protocol_error(body):
    with pytest.raises(ProtocolError, match="payload"):
        read_grant_body(Grant(1, "request", 1, body, is_streaming=True, is_compressed=True))
