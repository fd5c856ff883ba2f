"""Request IDs, which name their metro and creation time and cannot be guessed.

The form is `req_<metro>_<milliseconds><secret><tenant tag>`, in hexadecimal after the metro. The
tag lets any router answer 404 for another tenant's ID even after the record has expired.
"""

import hashlib
import re
from typing import NamedTuple

SECRET_BYTES = 16

_PATTERN = re.compile(r"req_([\w.-]{1,63})_([0-9a-f]{11})([0-9a-f]{32})([0-9a-f]{8})", re.ASCII)


class RequestOrigin(NamedTuple):
    metro: str
    created_at: float


def format_request_id(metro: str, created_at: float, secret: bytes, tenant: str) -> str:
    digits = secret.hex()
    return f"{format_id_prefix(metro, created_at)}{digits}{_compute_tag(digits, tenant)}"


def format_id_prefix(metro: str, created_at: float) -> str:
    """Return a string that sorts between the metro's IDs before `created_at` and the others."""
    return f"req_{metro}_{int(created_at * 1000):011x}"


def parse_prefix_time(prefix: str) -> float:
    """Return the time in a result of `format_id_prefix`."""
    return int(prefix.rpartition("_")[2], 16) / 1000


def parse_request_id(request_id: str, tenant: str) -> RequestOrigin | None:
    """Return None unless `request_id` is well formed and was made for `tenant`."""
    match = _PATTERN.fullmatch(request_id)
    if not match or match[4] != _compute_tag(match[3], tenant):
        return None
    return RequestOrigin(match[1], int(match[2], 16) / 1000)


def parse_metro(request_id: str) -> str | None:
    match = _PATTERN.fullmatch(request_id)
    return match[1] if match else None


def parse_creation_time(request_id: str) -> float | None:
    match = _PATTERN.fullmatch(request_id)
    return int(match[2], 16) / 1000 if match else None


def truncate_id(request_id: str, interval_ms: int) -> str:
    """Return the ID prefix of the `interval_ms` in which it was made, or a malformed ID whole."""
    match = _PATTERN.fullmatch(request_id)
    if not match:
        return request_id
    return f"req_{match[1]}_{int(match[2], 16) // interval_ms * interval_ms:011x}"


def _compute_tag(secret_digits: str, tenant: str) -> str:
    return hashlib.blake2s(f"{secret_digits}{tenant}".encode(), digest_size=4).hexdigest()
