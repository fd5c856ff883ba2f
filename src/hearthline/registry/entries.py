"""The log's entries: their encoding, their signatures, and the rule by which one is valid.

Validity depends only on the entry and on the registry before it, never on a clock or a local file.
A signature covers the entry's number and the hash of all earlier entries, so it cannot be replayed.
"""

import functools
import hashlib
from collections.abc import Callable, Sequence
from typing import Annotated, NamedTuple, TypeAlias

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.hazmat.primitives.serialization import Encoding

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.certificates import SIGNATURE_ALGORITHM, verify_chain
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import derive_token_serial_number
from hearthline.registry.account_changes import AccountChange, RecordReachedLimits
from hearthline.registry.changes import (
    Author,
    BaseChange,
    DeleteTenant,
    OperatorChange,
    RevokeHome,
    RevokeKey,
)
from hearthline.registry.home_changes import HomeChange
from hearthline.registry.imports import FinishImport, ImportEntries
from hearthline.registry.state import CURRENT, Registry, RegistryError
from hearthline.registry.trust_changes import TrustChange
from hearthline.store.values import Stored

MAX_ENTRY_BYTES = (1 << 20) + (16 << 10)
"""A model may have 1 MiB of canaries. A larger entry is invalid."""
OPERATOR_SCOPES = ("tenants", "homes", "all")

_SIGNATURE_PREFIX = b"hearthline registry entry\0"
_PUBLIC_KEY_BYTES = 32
_ADMIN_KEY_SIGNER_BYTES = 64


class RelayRevocations(BaseChange, frozen=True):
    """Applies an operator's entry of revocations that is not in the log at its own position.

    A revocation is permanent, so a replay changes nothing, and any router may append this.
    """

    required_scope = "router"
    entry: bytes

    def apply(self, registry: Registry, author: Author) -> None:
        entry, signer = verify_entry(self.entry, registry)
        if not is_revocation(changes := entry.decode_changes()):
            raise RegistryError("only revocations can be relayed")
        apply_changes(changes, registry, signer)


Change: TypeAlias = (
    OperatorChange
    | RelayRevocations
    | AccountChange
    | RecordReachedLimits
    | HomeChange
    | TrustChange
    | ImportEntries
    | FinishImport
)


class Position(Stored, frozen=True):
    """The state of a reader after some entries, apart from the registry itself."""

    number: int = 0
    """The number of the next entry."""
    chain_hash: bytes = b""
    """The hash of all earlier entries, the invalid ones too."""
    entry_hash: bytes = b""
    """The hash of the last entry."""
    is_disputed: bool = False
    """Whether the last entry of an operator was signed for another `chain_hash`."""

    def add_entry(self, data: bytes, *, is_disputed: bool = False) -> "Position":
        entry_hash = hashlib.sha256(data).digest()
        chain_hash = hashlib.sha256(self.chain_hash + entry_hash).digest()
        return Position(self.number + 1, chain_hash, entry_hash, is_disputed)


class SigningKey(NamedTuple):
    signer: bytes
    """An admin token's public key, a tenant's admin key's public key and hash, or the certificate
    of a router or a root in DER.
    """
    sign_content: Callable[[bytes], bytes]


class Entry(msgspec.Struct, frozen=True, array_like=True):
    number: int
    chain_hash: bytes
    command_id: bytes
    """Random, so that a writer recognizes its own entry after a lost reply."""
    wall_time: Annotated[float, msgspec.Meta(ge=0, le=1e10)]
    signer: bytes
    encoded_changes: bytes

    def decode_changes(self) -> list[Change]:
        try:
            return _changes_decoder.decode(self.encoded_changes)
        except (ValueError, RecursionError, OverflowError) as error:
            raise UnknownChangeError(
                f"entry {self.number} has an invalid change: {error}"
            ) from None


class UnknownChangeError(RegistryError):
    """An entry has a change that this release cannot decode."""


_envelope_decoder = msgspec.msgpack.Decoder(tuple[bytes, bytes])
_entry_decoder = msgspec.msgpack.Decoder(Entry)
_changes_decoder = msgspec.msgpack.Decoder(list[Change])


def derive_signing_key(secret: str) -> SigningKey:
    """Return the key of an admin token or API key. The SHA-256 of `secret` does not reveal it."""
    seed = hashlib.sha256(b"hearthline signing key\0" + secret.encode(errors="replace"))
    key = ed25519.Ed25519PrivateKey.from_private_bytes(seed.digest())
    return SigningKey(key.public_key().public_bytes_raw(), key.sign)


def derive_account_key(admin_key: str) -> SigningKey:
    """Return the key of a tenant's admin key. A router that has only its hash cannot sign."""
    key = derive_signing_key(admin_key)
    return key._replace(signer=key.signer + bytes.fromhex(hash_secret(admin_key)))


def create_certified_key(
    key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate
) -> SigningKey:
    return SigningKey(
        certificate.public_bytes(Encoding.DER),
        lambda content: key.sign(content, SIGNATURE_ALGORITHM),
    )


def encode_entry(
    changes: Sequence[Change],
    position: Position,
    key: SigningKey,
    command_id: bytes,
    wall_time: float,
) -> bytes:
    encode = msgspec.msgpack.encode
    entry = Entry(
        position.number, position.chain_hash, command_id, wall_time, key.signer, encode(changes)
    )
    content = encode(entry)
    return encode((content, key.sign_content(_SIGNATURE_PREFIX + content)))


def verify_entry(data: bytes, registry: Registry) -> tuple[Entry, Author]:
    """Decode `data`, or raise `RegistryError`. An unknown signer gets no scope."""
    if len(data) > MAX_ENTRY_BYTES:
        raise RegistryError(f"the entry has {len(data)} bytes, limit {MAX_ENTRY_BYTES}")
    try:
        content, signature = _envelope_decoder.decode(data)
        entry = _entry_decoder.decode(content)
    except (ValueError, RecursionError) as error:
        raise RegistryError(f"the entry cannot be decoded: {error}") from error
    author = find_author(entry.signer, registry, entry.wall_time)
    if author.scopes and not is_signed(entry.signer, signature, _SIGNATURE_PREFIX + content):
        raise RegistryError(f"the entry's signature is not by {author.name}")
    return entry, author


def find_author(signer: bytes, registry: Registry, wall_time: float) -> Author:
    signer_list, trust = registry.signer_list, registry.trust.get(CURRENT)
    if len(signer) == _PUBLIC_KEY_BYTES:
        if signer_list and (token := signer_list.find_signer(signer)):
            serial_number = derive_token_serial_number(token.token_hash)
            if f"{serial_number:x}" in registry.revoked_serial_numbers:
                return Author(f"the revoked admin token {token.name}", (), "", wall_time)
            scopes = OPERATOR_SCOPES if token.scope == "all" else (token.scope,)
            return Author(token.name, scopes, "", wall_time)
        return Author("an admin token that is not in the signer list", (), "", wall_time)
    if len(signer) == _ADMIN_KEY_SIGNER_BYTES:
        key = registry.api_keys.get(signer[_PUBLIC_KEY_BYTES:].hex())
        if key and key.is_admin and key.public_key == signer[:_PUBLIC_KEY_BYTES]:
            return Author(f"tenant {key.tenant}", ("account",), "", wall_time, key.tenant)
        return Author("an admin key that is unknown or revoked", (), "", wall_time)
    if trust and _is_root(signer, trust.authority_pem):
        return Author("the root", ("router", *OPERATOR_SCOPES), "", wall_time)
    router = verify_router(signer, trust.authority_pem) if trust else None
    if not router or f"{router.serial_number:x}" in registry.revoked_serial_numbers:
        return Author("a router that is revoked, or from another authority,", (), "", wall_time)
    return Author(f"router {router.name}", ("router",), router.metro, wall_time)


def is_operator(author: Author) -> bool:
    return any(scope in OPERATOR_SCOPES for scope in author.scopes)


def is_revocation(changes: Sequence[Change]) -> bool:
    return all(isinstance(each, RevokeKey | RevokeHome | DeleteTenant) for each in changes)


def apply_changes(changes: Sequence[Change], registry: Registry, author: Author) -> None:
    for change in changes:
        change.check_author(author)
        change.apply(registry, author)


@functools.lru_cache(maxsize=1024)
def verify_router(certificate_der: bytes, authority_pem: str) -> Identity | None:
    """Return the subject of a router's certificate, if one of the roots has signed it."""
    try:
        identity = verify_chain([x509.load_der_x509_certificate(certificate_der)], authority_pem)
    except (ValueError, x509.InvalidVersion, UnsupportedAlgorithm):
        return None
    return identity if identity.role is Role.ROUTER else None


@functools.lru_cache(maxsize=1024)
def _is_root(certificate_der: bytes, authority_pem: str) -> bool:
    """Return whether the certificate is one of the roots.

    Only the key counts, because a root's certificate can be renewed.
    """
    try:
        key = x509.load_der_x509_certificate(certificate_der).public_key()
    except (ValueError, x509.InvalidVersion, UnsupportedAlgorithm):
        return False
    roots = x509.load_pem_x509_certificates(authority_pem.encode())
    return isinstance(key, ec.EllipticCurvePublicKey) and any(r.public_key() == key for r in roots)


def is_signed(signer: bytes, signature: bytes, content: bytes) -> bool:
    """Verify `signature` with `signer`, a public key or a certificate that the caller trusts."""
    try:
        if len(signer) in (_PUBLIC_KEY_BYTES, _ADMIN_KEY_SIGNER_BYTES):
            public_key = ed25519.Ed25519PublicKey.from_public_bytes(signer[:_PUBLIC_KEY_BYTES])
            public_key.verify(signature, content)
        else:
            key = x509.load_der_x509_certificate(signer).public_key()
            assert isinstance(key, ec.EllipticCurvePublicKey)
            key.verify(signature, content, SIGNATURE_ALGORITHM)
    except InvalidSignature:
        return False
    return True
