"""One metro's claims: at most one for each key, in its journal or behind the journal's filter."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from operator import attrgetter

from msgspec.structs import replace

from hearthline.claims import archive
from hearthline.claims.homes import KeyHomes
from hearthline.claims.records import RUN_MARGIN_S, Claim, StoredClaim, Vote
from hearthline.journal.clock import decode_reading
from hearthline.journal.requests import ClaimWrite
from hearthline.journal.state import JournalState
from hearthline.objects.interface import ObjectStore
from hearthline.registry.routing import Routing
from hearthline.storage_errors import StorageError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    ABSENT,
    BATCH_DELAY_S,
    Entry,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.values import Stored, encode_value

_MAX_CACHED_LOOKUPS = 256


class UnreadableClaimError(StoreUnavailableError):
    """One key's claim is corrupt, or its archived version cannot be read. Other keys work."""


class TableState(Stored, frozen=True):
    """The state of a metro's table of claims.

    Every write of a claim is conditional on this value's revision.
    """

    homes: KeyHomes
    cluster_id: int = 0
    """The cluster ID of the journal whose table has every claim of this metro's requests."""
    reliable_journal_s: float = 0.0
    """When each vote that an earlier journal may have lost has expired."""
    settled_journal_s: float | None = None
    """When each claim from before `homes.version` has expired, or None until that is computed."""
    has_run_margin: bool = True
    """Whether `settled_journal_s` allows for requests that are still running."""
    settled_version: int = 0
    """The latest version of `homes` that was settled before the next one arrived."""
    final_routing_version: int = 0
    """The latest forwarding table for which `homes` was final, without independent metros."""

    def predict_homes(self, routing: Routing | None) -> KeyHomes:
        """Return `homes` after `routing`, if every correct metro computes the same for that.

        Otherwise return `homes`: the others may have added sets that this metro cannot check.
        """
        homes, version = self.homes, self.final_routing_version
        if routing and homes.routing_version == version == routing.version - 1:
            predicted = homes.apply_routing(routing, ())
            return predicted if version and predicted.is_final_for(routing) else homes
        return homes

    def get_settled_version(self, time_s: float) -> int:
        """Return a version from before which this journal has no claim at journal time `time_s`."""
        is_settled = self.settled_journal_s is not None and time_s >= self.settled_journal_s
        return self.homes.version if is_settled else self.settled_version


@dataclass(frozen=True, slots=True)
class ClaimSlot:
    """A key's entry in the table, as one read saw it, or as a first write assumes it."""

    stored: StoredClaim | None
    """The version that holds, unless it has expired."""
    state: TableState
    time_s: float
    """Journal time."""
    key: bytes
    conditions: list[tuple[bytes, int]]
    """Conditions that hold while the entry and `state` are unchanged."""
    has_hidden_entry: bool = False
    """Whether the journal has a claim that was written without a read, and has never held."""
    unchecked_digest: bytes = b""
    """Set if nothing was read, and the key is only assumed to be free.

    The write then reads the filter. If an archived claim turns up, that one holds.
    """

    @property
    def claim(self) -> Claim | None:
        return self.stored.claim if self.stored and not self.stored.is_withdrawn else None

    @property
    def is_reliable(self) -> bool:
        return self.time_s >= self.state.reliable_journal_s

    def accepts_claim(self, replaced_ids: Collection[str]) -> bool:
        return not self.claim or self.claim.request_id in replaced_ids

    def build_put(self, claim: Claim | None, age_s: float = 0.0) -> tuple[bytes, bytes]:
        """Return the put that stores `claim` or, if that is None, withdraws the slot's claim."""
        generation = self.stored.generation + 1 if self.stored else 0
        if claim:
            stored = StoredClaim(claim, self.time_s + claim.lifetime_s - age_s, generation)
        else:
            assert self.stored, "withdrawal from an empty slot"
            stored = replace(self.stored, generation=generation, is_withdrawn=True)
        return self.key, encode_value(stored)

    def build_vote(self, claim: Claim | None) -> Vote:
        stored = self.stored if claim and claim == self.claim else None
        is_past_retention = stored is not None and self.time_s >= stored.expires_s - RUN_MARGIN_S
        return Vote(claim, self.is_reliable, is_past_retention)

    def build_write(self, claim: Claim | None) -> ClaimWrite:
        reads = [archive.get_bucket_key(self.unchecked_digest)] if self.unchecked_digest else []
        return ClaimWrite(self.conditions, self.build_put(claim), self.state.cluster_id, reads)

    def is_write_decisive(self, write: ClaimWrite, result: Result) -> bool:
        """Return whether the `result` of `write` shows that its claim holds.

        A slow journal gets several copies of a write, and a later copy may be answered first.
        """
        entry = result.find_entry(self.key)
        is_stored = result.is_applied or (entry is not None and entry.value == write.put[1])
        if not (is_stored and (digest := self.unchecked_digest)):
            return is_stored
        bucket = result.find_entry(archive.get_bucket_key(digest))
        return not archive.may_be_archived(bucket, digest)


def get_claim_key(digest: bytes) -> bytes:
    return keys.CLAIM + digest.hex().encode()


def decode_journal_time(result: Result) -> float:
    """Return journal time from `result`, which has read `keys.CLOCK`.

    A router's own copy is stale after an outage.
    """
    if not (reading := decode_reading(result.find_entry(keys.CLOCK))):
        raise StoreUnavailableError("the journal's clock is corrupt")
    return reading.time_s


class ClaimTable:
    """Reads one metro's claims, and casts its votes.

    Each method may raise `StoreUnavailableError`, as it does while the table is incomplete.
    """

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        get_journal_state: Callable[[], JournalState | None] = lambda: None,
    ) -> None:
        """`get_journal_state` returns None unless the latest heartbeat is recent."""
        self._get_journal_state = get_journal_state
        self.state: TableState | None = None
        """The latest that this router has read."""
        self._store = store
        self._objects = objects
        self._state_entry: Entry | None = None
        self._archived_claims: dict[tuple[bytes, tuple[int, int]], list[StoredClaim]] = {}
        """The latest lookups, because one repeat reads its key several times."""

    async def read_state(self) -> Result:
        """Update `state`, which is None if it is absent or corrupt. Also read the clock."""
        result = await self._store.transact(Transaction(reads=[keys.CLAIM_STATE, keys.CLOCK]))
        self._apply_state(result)
        return result

    def assume_free_slot(self, key_hash: bytes) -> ClaimSlot | None:
        """Return a slot that spares a new key the read, if this router's state is recent."""
        state, entry, journal_state = self.state, self._state_entry, self._get_journal_state()
        if not (state and entry and journal_state and journal_state.cluster_id == state.cluster_id):
            return None
        key = get_claim_key(digest := state.homes.compute_digest(key_hash))
        conditions = [(key, ABSENT), (keys.CLAIM_STATE, entry.revision), journal_state.epoch]
        return ClaimSlot(None, state, journal_state.time_s, key, conditions, False, digest)

    async def select_probably_free(self, key_hashes: Sequence[bytes]) -> list[bytes]:
        """Ask one replica, which may lack the latest claims, but answers in spite of slow disks."""
        if not self.state:
            return []
        digests = list(map(self.state.homes.compute_digest, key_hashes))
        reads = [*map(get_claim_key, digests), *map(archive.get_bucket_key, digests)]
        result = await self._store.transact(Transaction(reads=reads, may_be_stale=True))
        found = {entry.key: entry for entry in result.entries}
        return [
            key_hash
            for index, (key_hash, digest) in enumerate(zip(key_hashes, digests, strict=True))
            if reads[index] not in found
            and not archive.may_be_archived(found.get(reads[len(digests) + index]), digest)
        ]

    async def read_slot(self, key_hash: bytes, *, is_rebuilding: bool = False) -> ClaimSlot:
        """Read the claim of `key_hash`."""
        if not self.state:
            await self.read_state()
        if not (earlier_state := self.state):
            raise StoreUnavailableError("the journal has no table of claims yet")
        digest = earlier_state.homes.compute_digest(key_hash)
        key, bucket_key = get_claim_key(digest), archive.get_bucket_key(digest)
        checked_keys = [key, bucket_key, keys.CLAIM_STATE]
        result = await self._store.transact(Transaction(reads=[*checked_keys, keys.CLOCK]))
        state = self._apply_state(result)
        if not state or state.homes.salt != earlier_state.homes.salt:
            raise StoreUnavailableError("the journal's table of claims was replaced")
        if state.cluster_id != result.cluster_id and not is_rebuilding:
            raise StoreUnavailableError("the journal's table of claims has not been rebuilt yet")
        time_s, versions = decode_journal_time(result), list[StoredClaim]()
        if archive.may_be_archived(result.find_entry(bucket_key), digest):
            version = result.cluster_id, result.get_revision(bucket_key)
            versions += await self._find_archived_claims(digest, version, time_s)
        latest = None
        if entry := result.find_entry(key):
            latest = decode_entry(entry, StoredClaim) or StoredClaim(None, float("inf"))
            versions.append(latest)
        versions = [each for each in versions if time_s < each.expires_s]
        if not all(each.claim for each in versions):
            raise UnreadableClaimError("the claim of the idempotency key is corrupt")
        stored = max(versions, key=attrgetter("generation"), default=None)
        conditions = [(each, result.get_revision(each)) for each in checked_keys]
        has_hidden_entry = bool(latest and stored and stored.claim != latest.claim)
        return ClaimSlot(stored, state, time_s, key, conditions, has_hidden_entry)

    async def cast_vote(
        self,
        key_hash: bytes,
        claim: Claim | None,
        replaced_ids: Collection[str],
        homes_version: int,
    ) -> Vote:
        """Store `claim`, unless the key has one whose request is not among `replaced_ids`.

        `homes_version` is the caller's. Without `claim`, this only withdraws such a claim.
        """
        assumed_slot = self.assume_free_slot(key_hash) if claim and not replaced_ids else None
        while True:
            slot, assumed_slot = assumed_slot or await self.read_slot(key_hash), None
            homes = slot.state.homes
            # An older version may lack the metro whose request has won with a lost vote.
            if homes_version < (homes.oldest_version if slot.is_reliable else homes.version):
                raise StoreUnavailableError(f"version {homes_version} of the key homes is too old")
            if slot.claim == claim or not slot.accepts_claim(replaced_ids):
                if slot.has_hidden_entry:  # It would hold once the archived claim has expired.
                    await self._store.transact(Transaction(slot.conditions, deletes=[slot.key]))
                return slot.build_vote(slot.claim)
            write = slot.build_write(claim)
            result = await self._store.transact(
                Transaction(
                    write.conditions,
                    [write.put],
                    reads=write.reads,
                    conflict_reads=[slot.key, *write.reads],
                    max_delay_s=BATCH_DELAY_S if slot.unchecked_digest else 0.0,
                    is_quota_exempt=not claim,
                )
            )
            if result.cluster_id != write.cluster_id:
                raise StoreUnavailableError("the journal was replaced during a vote")
            if slot.is_write_decisive(write, result):
                return slot.build_vote(claim)

    async def store_copy(self, key_hash: bytes, claim: Claim, age_s: float) -> None:
        """Store the claim of a winning request, unless the key has a later or an unexpired one."""
        while True:
            slot = await self.read_slot(key_hash)
            # After an outage of the object store, `age_s` can be much too low.
            if (stored := slot.claim) and not (
                slot.build_vote(stored).is_past_retention
                and stored.creation_order < claim.creation_order
            ):
                return
            write = Transaction(slot.conditions, [slot.build_put(claim, age_s)])
            if (await self._store.transact(write)).is_applied:
                return

    def _apply_state(self, result: Result) -> TableState | None:
        if (entry := result.find_entry(keys.CLAIM_STATE)) != self._state_entry:
            self._state_entry = entry
            self.state = decode_entry(entry, TableState) if entry else None
        return self.state

    async def _find_archived_claims(
        self, digest: bytes, bucket_version: tuple[int, int], time_s: float
    ) -> list[StoredClaim]:
        cache = self._archived_claims
        if (claims := cache.get((digest, bucket_version))) is None:
            result = await self._store.transact(Transaction(reads=[keys.ARCHIVE_POSITION]))
            try:
                claim_archive = archive.ClaimArchive.open(self._objects, result)
                claims = await claim_archive.find_claims(digest, time_s)
            except StorageError as error:
                raise UnreadableClaimError(str(error)) from error
            if len(cache) >= _MAX_CACHED_LOOKUPS:
                del cache[next(iter(cache))]
            cache[digest, bucket_version] = claims
        return claims
