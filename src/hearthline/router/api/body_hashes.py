"""The hashes by which a repeat of an idempotency key is compared with the first request."""

import hashlib
import re
from typing import Any, NamedTuple

import msgspec

_UP_TO_ZERO_FRACTION = re.compile(rb'((?:"(?:[^"\\]++|\\.)*+"|[^".]++|\.(?!0[,\]}]))*+)(?:\.0)?')
"""Captures compact JSON up to the next `.0` that ends a number."""


class BodyHashes(NamedTuple):
    literal: bytes = b""
    """Ignores key order and white space."""
    canonical: bytes = b""
    """Also counts `1.0` as `1`. Empty if it equals `literal`."""


def hash_body(path: str, fields: dict[str, Any]) -> BodyHashes:
    literal = canonical = msgspec.json.encode((path, fields), order="sorted")
    if b".0" in literal:
        canonical = b"".join(_UP_TO_ZERO_FRACTION.findall(literal))
    canonical_hash = hashlib.sha256(canonical).digest() if canonical != literal else b""
    return BodyHashes(hashlib.sha256(literal).digest(), canonical_hash)
