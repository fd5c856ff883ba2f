"""The changes that a router may sign. None harms another metro's home, or undoes a revocation."""

from typing import Annotated, Self, TypeAlias

import msgspec
from msgspec.structs import replace

from hearthline.config import Name, SecretHash
from hearthline.protocol.link import GENERATIONS_PER_ENROLMENT, SERIAL_RANDOM_BITS, Identity, Role
from hearthline.registry.changes import Author, BaseChange
from hearthline.registry.models import Quarantine
from hearthline.registry.state import (
    EnrolledHome,
    Hexadecimal,
    Registry,
    RegistryError,
    get_ordered_serial_number,
)

MAX_HOMES_PER_METRO = 100_000
"""Part of the log's format. It bounds the memory that a stolen router can occupy."""
MAX_REASON_LENGTH = 1000

_FINGERPRINTS_PER_HOME = 4
"""A link keeps the certificate with which it opened, through several renewals."""


class Certificate(msgspec.Struct, frozen=True, array_like=True):
    """The fields of a home's `Identity` that the registry records."""

    node_id: Name
    metro: Name
    serial_number: Hexadecimal
    expires_at: Annotated[float, msgspec.Meta(gt=0)]

    @classmethod
    def from_identity(cls, peer: Identity) -> Self:
        return cls(peer.name, peer.metro, f"{peer.serial_number:x}", peer.expires_at)

    def to_identity(self) -> Identity:
        serial_number = int(self.serial_number, 16)
        return Identity(Role.NODE, self.node_id, self.metro, serial_number, self.expires_at)


class _RouterChange(BaseChange, frozen=True):
    required_scope = "router"


class RedeemToken(_RouterChange, frozen=True):
    token_hash: SecretHash
    public_key: Annotated[bytes, msgspec.Meta(min_length=1, max_length=200)]

    def apply(self, registry: Registry, author: Author) -> None:
        token = registry.get_valid_token(
            self.token_hash, author.metro, self.public_key, author.wall_time
        )
        registry.tokens[self.token_hash] = replace(token, public_key=self.public_key)
        if not registry.find_home(Identity(Role.NODE, token.node_id, author.metro)):
            has_moved = token.node_id in registry.homes
            registry.homes[token.node_id] = EnrolledHome(author.metro, has_moved=has_moved)


class DeleteTokens(_RouterChange, frozen=True):
    token_hashes: tuple[SecretHash, ...]

    def apply(self, registry: Registry, author: Author) -> None:
        for token_hash in self.token_hashes:
            token = registry.tokens.get(token_hash)
            if token and token.metro == author.metro and token.expires_at <= author.wall_time:
                registry.tokens[token_hash] = None


class RecordUses(_RouterChange, frozen=True):
    """Homes have linked with these certificates, so their earlier ones stop working."""

    certificates: tuple[Certificate, ...]

    def apply(self, registry: Registry, author: Author) -> None:
        for certificate in self.certificates:
            _record_use(registry, certificate.to_identity(), author.metro)


class RecordIssue(_RouterChange, frozen=True):
    certificate: Certificate
    previous: Certificate | None = None
    """The certificate that is renewed."""
    fingerprints: tuple[Hexadecimal, ...] = ()

    def apply(self, registry: Registry, author: Author) -> None:
        issued = self.certificate.to_identity()
        previous = self.previous.to_identity() if self.previous else None
        registry.check_certificate(previous or issued)
        if previous:
            _record_use(registry, previous, author.metro)
        if not (home := registry.find_home(issued)) or home.metro != author.metro:
            raise RegistryError(f"{issued.name} is not enrolled in {author.metro}")
        highest = int(home.issued_serial_number, 16)
        if previous:
            # A home that asks again with the same certificate has not installed the new one.
            is_repeat = highest >> SERIAL_RANDOM_BITS == previous.generation + 1
            home = replace(home, expires_at=(previous if is_repeat else issued).expires_at)
        fingerprints = dict.fromkeys((*self.fingerprints, *home.fingerprints))
        registry.homes[issued.name] = replace(
            home,
            issued_serial_number=f"{max(highest, issued.serial_number):x}",
            fingerprints=tuple(fingerprints)[:_FINGERPRINTS_PER_HOME],
        )


class QuarantineHome(_RouterChange, frozen=True):
    node_id: Name
    reason: Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]

    def apply(self, registry: Registry, author: Author) -> None:
        if not (home := registry.homes.get(self.node_id)):
            raise RegistryError(f"there is no home {self.node_id}")
        name = self.node_id if home.metro == author.metro else f"{self.node_id}/{author.metro}"
        registry.quarantines.add_value(name, Quarantine(self.reason, author.wall_time))


HomeChange: TypeAlias = RedeemToken | DeleteTokens | RecordUses | RecordIssue | QuarantineHome


def allocate_serial_number(
    registry: Registry, peer: Identity, random_bits: int, *, is_renewal: bool
) -> int:
    """Return a number that outranks `peer`, and the earlier ones of its own generation.

    That of an enrolment outranks every earlier certificate, and their future renewals.
    """
    home = registry.homes.get(peer.name) or EnrolledHome(peer.metro)  # Also of another metro.
    issued = int(home.issued_serial_number, 16)
    if is_renewal:
        generation = peer.generation + 1
    else:
        generation = max(issued, int(home.used_serial_number, 16)) >> SERIAL_RANDOM_BITS
        generation += GENERATIONS_PER_ENROLMENT - generation % GENERATIONS_PER_ENROLMENT
    if issued >> SERIAL_RANDOM_BITS == generation:
        return issued + 1
    # The top bit stays clear, which leaves room for the increments.
    return generation << SERIAL_RANDOM_BITS | random_bits >> 1


def is_recordable_use(registry: Registry, peer: Identity, metro: str) -> bool:
    """Return whether a router of `metro` would change the registry by recording `peer`."""
    if peer.name not in registry.homes:  # A root can also sign a home's certificate offline.
        has_capacity = registry.home_counts.get(metro, 0) < MAX_HOMES_PER_METRO
        return peer.metro == metro and has_capacity and peer.name not in registry.revoked_homes
    if not (home := registry.find_home(peer)):
        return False
    serial_number = get_ordered_serial_number(peer)
    if peer.metro != metro and serial_number > int(home.issued_serial_number, 16):
        return False
    return serial_number > int(home.used_serial_number, 16) or not home.expires_at


def _record_use(registry: Registry, peer: Identity, metro: str) -> None:
    if not is_recordable_use(registry, peer, metro):
        return
    if not (home := registry.homes.get(peer.name)):
        home = EnrolledHome(metro)
        registry.home_counts[metro] = registry.home_counts.get(metro, 0) + 1
    serial_number = max(get_ordered_serial_number(peer), int(home.used_serial_number, 16))
    registry.homes[peer.name] = replace(
        home, used_serial_number=f"{serial_number:x}", expires_at=peer.expires_at
    )
