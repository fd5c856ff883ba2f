"""Signatures of the metros' settled versions, since any metro can write the key homes.

A forged settlement would drop a set of voters that still holds claims.
"""

import msgspec
from msgspec.structs import replace

from hearthline.claims.homes import KeyHomes, SettlementProof
from hearthline.registry.entries import SigningKey, find_author, is_signed
from hearthline.registry.state import Registry

_SIGNATURE_PREFIX = b"hearthline settled version\0"


def keep_signed_settlements(homes: KeyHomes, known: KeyHomes, registry: Registry) -> KeyHomes:
    """Return `homes` with the settled versions of `known`, and the later ones that are signed."""
    versions = known.settled_versions | {
        metro: version
        for metro, version in homes.settled_versions.items()
        if version > known.settled_versions.get(metro, 0) and _has_proof(homes, metro, registry)
    }
    return replace(homes, settled_versions=versions)


def sign_settlement(homes: KeyHomes, metro: str, key: SigningKey, registry: Registry) -> KeyHomes:
    """Return `homes` with a valid proof of the settled version of `metro`, if that has one."""
    if metro not in homes.settled_versions or _has_proof(homes, metro, registry):
        return homes
    proof = SettlementProof(key.signer, key.sign_content(_encode_content(homes, metro)))
    signed = replace(homes, settlement_proofs=homes.settlement_proofs | {metro: proof})
    return signed if _has_proof(signed, metro, registry) else homes  # This router may be revoked.


def _has_proof(homes: KeyHomes, metro: str, registry: Registry) -> bool:
    if not (proof := homes.settlement_proofs.get(metro)):
        return False
    return find_author(proof.signer, registry, 0.0).metro == metro and is_signed(
        proof.signer, proof.signature, _encode_content(homes, metro)
    )


def _encode_content(homes: KeyHomes, metro: str) -> bytes:
    fields = homes.salt, metro, homes.settled_versions[metro]
    return _SIGNATURE_PREFIX + msgspec.msgpack.encode(fields)
