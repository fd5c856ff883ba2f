"""How a router shows another metro that a client has sent it an API key.

Every router has every key's hash, so a hash proves nothing. See journal/stolen-routers.md.
"""

import functools
import hmac

import msgspec

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.entries import derive_signing_key, is_signed
from hearthline.registry.state import ApiKey

_MAX_CACHED_PROOFS = 1 << 16
"""The size of the caches for signing and verifying. A miss costs one Ed25519 operation."""


class KeyProof(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Accompanies each call to another metro that acts for a tenant."""

    key_hash: str = ""
    signature: bytes = b""
    """A signature of the calling metro's name, so the metro that verifies it cannot use it."""
    api_key: str = ""
    """The API key itself, in place of `signature`, if the registry has only the key's hash."""

    def __repr__(self) -> str:
        return f"KeyProof({self.key_hash!r})"


NO_KEY = KeyProof()


def derive_public_key(api_key: str) -> bytes:
    return derive_signing_key(api_key).signer


@functools.lru_cache(maxsize=_MAX_CACHED_PROOFS)
def create_proof(api_key: str, public_key: bytes, metro: str) -> KeyProof:
    """Return the proof for the routers of `metro`. `public_key` is the registry's, or empty."""
    if public_key and (key := derive_signing_key(api_key)).signer == public_key:
        return KeyProof(hash_secret(api_key), key.sign_content(_encode_statement(metro)))
    return KeyProof(hash_secret(api_key), api_key=api_key)


def verify_proof(proof: KeyProof, key: ApiKey, caller_metro: str) -> bool:
    """Verify `proof` against `key`, the registry's entry for `proof.key_hash`."""
    if proof.api_key:
        return hmac.compare_digest(hash_secret(proof.api_key), proof.key_hash)
    return bool(key.public_key) and _verify_signature(key.public_key, proof.signature, caller_metro)


@functools.lru_cache(maxsize=_MAX_CACHED_PROOFS)
def _verify_signature(public_key: bytes, signature: bytes, metro: str) -> bool:
    return is_signed(public_key, signature, _encode_statement(metro))


def _encode_statement(metro: str) -> bytes:
    return f"hearthline API key\0{metro}".encode()
