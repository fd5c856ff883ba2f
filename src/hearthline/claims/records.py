"""The claim of an idempotency key, and a metro's vote for it."""

import hashlib

import msgspec

MAX_RETENTION_S = 24 * 3600.0
RUN_MARGIN_S = 2 * 3600.0 + 300.0
"""A stored claim outlasts its retention by more than the longest wait and run of a request."""
MAX_LIFETIME_S = MAX_RETENTION_S + RUN_MARGIN_S
HASH_BYTES = 16


class Claim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Names the request that was created for an idempotency key."""

    request_id: str
    body_hash: bytes
    """The first `HASH_BYTES` of the hash of the client's body."""
    retention_s: float
    """The time from the request's creation for which the key cannot run again."""

    @property
    def lifetime_s(self) -> float:
        return min(self.retention_s, MAX_RETENTION_S) + RUN_MARGIN_S

    @property
    def creation_order(self) -> str:
        """Sorts claims by the wall time of their requests' creation."""
        return self.request_id.rpartition("_")[2]


class StoredClaim(msgspec.Struct, frozen=True, array_like=True, gc=False):
    claim: Claim | None
    """None replaces a corrupt value: the key is refused until the expiry."""
    expires_s: float
    """Journal time, or archive time in an object."""
    generation: int = 0
    """A key's version of the highest generation holds, and of equal ones the earliest written."""
    is_withdrawn: bool = False
    """The key is free. This version only hides the earlier ones."""

    def shift_expiry(self, offset_s: float) -> "StoredClaim":
        return msgspec.structs.replace(self, expires_s=self.expires_s + offset_s)


class Vote(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What one metro stores for a key."""

    claim: Claim | None
    is_reliable: bool
    """False while the metro's journal may have lost a vote that has not expired."""
    is_past_retention: bool = False
    """Whether the metro has stored `claim` for longer than its `retention_s`, in journal time."""


def hash_idempotency_key(tenant: str, key: str) -> bytes:
    return hashlib.sha256(f"{tenant}\n{key}".encode(errors="surrogatepass")).digest()
