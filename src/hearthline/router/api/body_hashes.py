"""The hashes by which a repeat of an idempotency key is compared with the first request."""

import hashlib
import re
from decimal import Decimal
from typing import Any, NamedTuple

import msgspec

_UP_TO_ZERO_FRACTION = re.compile(rb'((?:"(?:[^"\\]++|\\.)*+"|[^".]++|\.(?!0[,\]}]))*+)(?:\.0)?')
"""Captures compact JSON up to the next `.0` that ends a number."""
_STRING_OR_OTHER_INTEGRAL_FLOAT = re.compile(
    rb'"(?:[^"\\]++|\\.)*+"|(-0\.0|\d(?:\.\d+)?e(?:1[6-9]|20))(?=[,\]}])'
)
"""Negative zero, and the exponents below 21, which JavaScript and Go write as digits."""


class BodyHashes(NamedTuple):
    literal: bytes = b""
    """Ignores key order and white space."""
    canonical: bytes = b""
    """The hash that also counts `1.0` as `1`. Empty if it equals `literal`."""


def hash_body(path: str, fields: dict[str, Any]) -> BodyHashes:
    literal = canonical = msgspec.json.encode((path, fields), order="sorted")
    if any(part in literal for part in (b"-0.0", b"e1", b"e20")):
        canonical = _STRING_OR_OTHER_INTEGRAL_FLOAT.sub(_format_as_integer, canonical)
    if b".0" in canonical:
        canonical = b"".join(_UP_TO_ZERO_FRACTION.findall(canonical))
    canonical_hash = hashlib.sha256(canonical).digest() if canonical != literal else b""
    return BodyHashes(hashlib.sha256(literal).digest(), canonical_hash)


def _format_as_integer(match: re.Match[bytes]) -> bytes:
    return b"%d" % int(Decimal(match[1].decode())) if match[1] else match[0]
