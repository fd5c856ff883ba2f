"""The metros that vote on idempotency keys, and the rules by which that set changes.

The fleet has one `KeyHomes` value, in the object store. Each metro updates it by compare-and-swap,
and keeps a copy in its journal, which is the only one that requests read.

A change adds a `HomeSet` with the next version. A claim must then win in every set, until each
metro has reported that the claims which it created without the new set have expired.

The hashes in this module decide where claims are stored. No release may change them.
"""

import hashlib
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.claims.election import Ballot, Election
from hearthline.claims.records import HASH_BYTES
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError, StoredObject
from hearthline.registry.routing import Route, Routing
from hearthline.runtime import Runtime
from hearthline.store.values import Stored

HOMES_PATH = "claims/homes"
VOTER_COUNT = 3


class HomeSet(Stored, frozen=True):
    metros: tuple[str, ...]
    routing: Routing | None = None
    """Set only by a migration.

    A key's one voter is then the metro that this routing ranks first.
    """

    def rank_metros(self, key_hash: bytes, tenant: str, route: Route) -> list[str]:
        """Return the metros that store a key's claim."""
        if self.routing:
            return self.routing.rank_metros(tenant, route)[:1]
        ranked = sorted(
            self.metros, key=lambda metro: hashlib.blake2s(key_hash + metro.encode()).digest()
        )
        return ranked[:VOTER_COUNT]


class SettlementProof(Stored, frozen=True):
    signer: bytes
    """The certificate of one of the metro's routers."""
    signature: bytes


class KeyHomes(Stored, frozen=True):
    salt: bytes
    """Keeps a tenant from choosing keys that share a bucket of the filter."""
    first_cluster_ids: dict[str, int] = {}
    """The cluster ID of each metro's first journal. Any other journal may have lost votes."""
    routing_version: int = 0
    """The version of the latest forwarding table that a metro has applied."""
    metros: tuple[str, ...] = ()
    """The metros that may run keyed requests or hold claims. Without sets, each decides alone."""
    sets: dict[int, HomeSet] = {}
    """The sets of voters, by version."""
    independent_metros: tuple[str, ...] = ()
    """The metros that may still hold a claim which they decided alone, before the first set."""
    settled_versions: dict[str, int] = {}
    """Each metro's settled version: all its claims were decided with that set, or a later one."""
    settlement_proofs: dict[str, SettlementProof] = {}
    """By metro. Only the shared object has them."""

    @property
    def version(self) -> int:
        return max(self.sets, default=0)

    @property
    def oldest_version(self) -> int:
        return 0 if self.independent_metros else min(self.sets, default=0)

    def compute_digest(self, key_hash: bytes) -> bytes:
        """Return the name under which a journal stores the claim of `key_hash`."""
        digest = hashlib.blake2s(key_hash[:HASH_BYTES], key=self.salt, digest_size=HASH_BYTES)
        return digest.digest()

    def plan_election(self, own_metro: str, key_hash: bytes, tenant: str, route: Route) -> Election:
        if not self.sets:
            return Election([Ballot([own_metro], 1)], [own_metro], [own_metro])
        ballots, first_metros = [], list(self.independent_metros)
        if self.independent_metros:
            ballots.append(Ballot(self.independent_metros, len(self.independent_metros)))
        for home_set in self.sets.values():
            ranked = home_set.rank_metros(key_hash, tenant, route)
            # Of two metros, the second only keeps a copy, so that its outage blocks no key.
            ballots.append(Ballot(ranked, 2) if len(ranked) > 2 else Ballot(ranked[:1], 1))
            first_metros += (metro for metro in ranked if metro in self.metros)
        if len(self.metros) < VOTER_COUNT:
            first_metros += self.metros  # One without a weight may take over, so it keeps a copy.
        return Election(ballots, list(dict.fromkeys(first_metros)), self.metros)

    def list_unsettled_metros(self, routing: Routing) -> list[str]:
        """Return the metros that may hold a key which the sets for `routing` would not find."""
        if self.routing_version < routing.version:
            return list(routing.weights)
        unsettled = {m for m in self.metros if self.settled_versions.get(m, 0) < self.version}
        for version, home_set in self.sets.items():
            if version < self.version and len(home_set.metros) < VOTER_COUNT:
                unsettled.update(home_set.metros)  # No other metro can stand in for them.
        return sorted(unsettled)

    def is_final_for(self, routing: Routing) -> bool:
        """Return whether this follows `routing`, and no correct metro can add a set for that."""
        is_applied = bool(self.sets) and self.routing_version == routing.version
        return is_applied and routing.weights.keys() <= self.first_cluster_ids.keys()

    def keep_permanent_fields(self, known: "KeyHomes", routing: Routing | None) -> "KeyHomes":
        """Undo the changes since `known` that no correct metro makes.

        Another salt would hide every stored claim, and a metro without a journal does not vote.
        Only `settle_metro` drops a set, and no metro adds one to a value that is final for the
        signed `routing`.
        """
        sets = self.sets | known.sets
        independent = {*self.independent_metros, *known.independent_metros}
        homes = replace(
            self,
            salt=known.salt,
            first_cluster_ids=self.first_cluster_ids | known.first_cluster_ids,
        )
        if routing and known.is_final_for(routing):
            sets = {version: each for version, each in sets.items() if version <= known.version}
            independent &= {*known.independent_metros, *known.first_cluster_ids}
            homes = replace(homes, metros=known.metros)
        return replace(
            homes, sets=dict(sorted(sets.items())), independent_metros=_sort_metros(independent)
        )

    def register_journal(self, metro: str, cluster_id: int) -> "KeyHomes":
        return replace(self, first_cluster_ids={metro: cluster_id} | self.first_cluster_ids)

    def apply_routing(self, routing: Routing | None, known_metros: Collection[str]) -> "KeyHomes":
        """Follow the table's metros. One that has never had a journal holds no key, and is omitted.

        `known_metros` are the caller's own, and those to which it has links.
        """
        if not routing or routing.version < self.routing_version:
            return self
        listed = routing.weights.keys() - routing.lost_metros
        members = listed & self.first_cluster_ids.keys()
        independent = set(self.independent_metros)
        if not self.sets:
            independent = members | (self.first_cluster_ids.keys() & known_metros)
        independent.difference_update(routing.lost_metros)
        # Without a majority to gain, an entry as a voter would only add an outage and a hop.
        serving = members.intersection(routing.list_serving_metros())
        new_set = HomeSet(_sort_metros(members if len(members) >= VOTER_COUNT else serving))
        unmigrated = listed.intersection(self.metros) - members
        sets = self.sets
        is_changed = sets.get(self.version) != new_set or not members.issubset(self.metros)
        if new_set.metros and is_changed and not unmigrated:
            sets = sets | {self.version + 1: new_set}
        if not sets:
            return self
        return replace(
            self,
            routing_version=routing.version,
            metros=_sort_metros(members | unmigrated | independent),
            sets=sets,
            independent_metros=_sort_metros(independent),
        )

    def settle_metro(self, metro: str, version: int) -> "KeyHomes":
        """Record that `metro` has no claim from before `version`, and drop what no metro needs."""
        versions = self.settled_versions
        if version > versions.get(metro, 0):
            versions = versions | {metro: version}
        oldest_version = min((versions.get(each, 0) for each in self.metros), default=0)
        return replace(
            self,
            sets={each: self.sets[each] for each in self.sets if each >= oldest_version},
            independent_metros=tuple(m for m in self.independent_metros if m not in versions),
            settled_versions=versions,
        )


async def read_homes(objects: ObjectStore, runtime: Runtime) -> tuple[KeyHomes, str | None]:
    """Return the stored value and its object's version, or else a first value and None."""
    if stored := await objects.get_object(HOMES_PATH):
        return decode_object(HOMES_PATH, stored.data, KeyHomes), stored.version
    return KeyHomes(runtime.generate_secret(HASH_BYTES)), None


async def write_homes(objects: ObjectStore, homes: KeyHomes, object_version: str | None) -> bool:
    """Return False if another metro has written since `read_homes` returned `object_version`."""
    if object_version is None:
        return await objects.create_object(HOMES_PATH, encode_object(homes))
    return await objects.replace_object(HOMES_PATH, encode_object(homes), object_version)


class HomesCopy:
    """One metro's copy of the shared object, from which it repairs damage to that."""

    def __init__(self, objects: ObjectStore, metro: str) -> None:
        self._objects = objects
        self._path = f"claims/archive/{metro}/homes"
        self._saved: KeyHomes | None = None

    async def save_homes(self, homes: KeyHomes) -> None:
        if homes != self._saved:
            await self._overwrite_object(
                self._path, homes, await self._objects.get_object(self._path)
            )
            self._saved = homes

    async def repair_homes(self) -> None:
        """Replace the shared object with this copy, if it is still damaged."""
        stored = await self._objects.get_object(HOMES_PATH)
        try:
            decode_object(HOMES_PATH, stored and stored.data, KeyHomes)
        except DamagedObjectError:
            copy = await self._objects.get_object(self._path)
            homes = decode_object(self._path, copy and copy.data, KeyHomes)
            await self._overwrite_object(HOMES_PATH, homes, stored)

    async def _overwrite_object(
        self, path: str, homes: KeyHomes, stored: StoredObject | None
    ) -> None:
        data = encode_object(homes)
        if not await (
            self._objects.replace_object(path, data, stored.version)
            if stored
            else self._objects.create_object(path, data)
        ):
            raise ObjectStoreUnavailableError(f"another router has written {path}")


def _sort_metros(metros: Iterable[str]) -> tuple[str, ...]:
    return tuple(sorted(metros))
