"""One metro's claims: at most one for each key, in its journal or behind the journal's filter."""

from dataclasses import dataclass

from hearthline.claims import archive
from hearthline.claims.homes import KeyHomes
from hearthline.claims.records import RUN_MARGIN_S, Claim, StoredClaim, Vote
from hearthline.journal.clock import decode_reading
from hearthline.journal.requests import ClaimWrite
from hearthline.objects.interface import ObjectStore
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Result, Store, StoreUnavailableError, Transaction
from hearthline.store.values import CorruptValueError, Stored, encode_value


class TableState(Stored, frozen=True):
    """Every write of a claim is conditional on this value's revision."""

    homes: KeyHomes
    cluster_id: int = 0
    """Of the journal whose table has every claim that this metro's requests have made."""
    reliable_journal_s: float = 0.0
    """When each vote that an earlier journal may have lost has expired."""
    settled_journal_s: float | None = None
    """When each claim from before `homes.version` has expired, or None until that is computed."""
    log_number: int = 0
    """The table has the claims of the archive's log below this number, so a rebuild ends there."""


@dataclass(frozen=True, slots=True)
class ClaimSlot:
    """A key's entry in the table, as one read saw it."""

    claim: Claim | None
    is_past_retention: bool
    state: TableState
    time_s: float
    """Journal time."""
    key: bytes
    conditions: list[tuple[bytes, int]]
    """They hold while the entry and `state` are unchanged."""

    @property
    def is_reliable(self) -> bool:
        return self.time_s >= self.state.reliable_journal_s

    def accepts_claim(self, replaced_id: str) -> bool:
        return not self.claim or self.claim.request_id == replaced_id

    def build_put(self, claim: Claim, age_s: float = 0.0) -> tuple[bytes, bytes]:
        return self.key, encode_value(StoredClaim(claim, self.time_s + claim.lifetime_s - age_s))

    def build_vote(self, claim: Claim | None) -> Vote:
        is_past_retention = self.is_past_retention and claim == self.claim
        return Vote(claim, self.is_reliable, is_past_retention)

    def build_write(self, claim: Claim) -> ClaimWrite:
        return ClaimWrite(self.conditions, self.build_put(claim), self.state.cluster_id)


def get_claim_key(digest: bytes) -> bytes:
    return keys.CLAIM + digest.hex().encode()


def decode_journal_time(result: Result) -> float:
    """`result` has read `keys.CLOCK`. A router's own copy is stale after an outage."""
    if not (reading := decode_reading(result.find_entry(keys.CLOCK))):
        raise CorruptValueError("the journal's clock is corrupt")
    return reading.time_s


class ClaimTable:
    """Each method may raise `StoreUnavailableError`, as it does while the table is incomplete."""

    def __init__(self, store: Store, objects: ObjectStore) -> None:
        self.state: TableState | None = None
        """The latest that this router has read."""
        self._store = store
        self._objects = objects
        self._state_entry: Entry | None = None

    async def read_state(self) -> Result:
        """Update `state`, which is None if it is absent or corrupt. Also read the clock."""
        result = await self._store.transact(Transaction(reads=[keys.CLAIM_STATE, keys.CLOCK]))
        self._apply_state(result)
        return result

    async def read_slot(self, key_hash: bytes, *, is_rebuilding: bool = False) -> ClaimSlot:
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
        time_s = decode_journal_time(result)
        if entry := result.find_entry(key):
            stored = decode_entry(entry, StoredClaim) or StoredClaim(None, float("inf"))
        else:
            bucket = archive.decode_bucket(result.find_entry(bucket_key))
            stored = await self._find_archived_claim(digest, bucket, time_s)
        is_live = time_s < stored.expires_journal_s
        if is_live and not stored.claim:
            raise CorruptValueError("the claim of the idempotency key is corrupt")
        conditions = [(each, result.get_revision(each)) for each in checked_keys]
        is_past_retention = time_s >= stored.expires_journal_s - RUN_MARGIN_S
        claim = stored.claim if is_live else None
        return ClaimSlot(claim, is_past_retention, state, time_s, key, conditions)

    async def cast_vote(
        self, key_hash: bytes, claim: Claim | None, replaced_id: str, homes_version: int
    ) -> Vote:
        """Store `claim`, unless the key has one whose request is not `replaced_id`.

        `homes_version` is the caller's. Without `claim`, this only deletes that of `replaced_id`.
        """
        while True:
            slot = await self.read_slot(key_hash)
            homes = slot.state.homes
            # An older version may lack the metro whose request has won with a lost vote.
            if homes_version < (homes.oldest_version if slot.is_reliable else homes.version):
                raise StoreUnavailableError(f"version {homes_version} of the key homes is too old")
            if slot.claim == claim or not slot.accepts_claim(replaced_id):
                return slot.build_vote(slot.claim)
            puts, deletes = ([slot.build_put(claim)], []) if claim else ([], [slot.key])
            write = Transaction(slot.conditions, puts, deletes)
            result = await self._store.transact(write)
            if result.cluster_id != slot.state.cluster_id:
                raise StoreUnavailableError("the journal was replaced during a vote")
            if result.is_applied:
                return slot.build_vote(claim)

    def _apply_state(self, result: Result) -> TableState | None:
        if (entry := result.find_entry(keys.CLAIM_STATE)) != self._state_entry:
            self._state_entry = entry
            self.state = decode_entry(entry, TableState) if entry else None
        return self.state

    async def _find_archived_claim(
        self, digest: bytes, bucket: bytes, time_s: float
    ) -> StoredClaim:
        """Return an expired value if there is none. A tag that is reused meanwhile had expired."""
        if tags := archive.find_tags(bucket, digest):
            index_key = archive.get_index_key(archive.get_slice_number(digest))
            result = await self._store.transact(Transaction(reads=[index_key]))
            index = archive.decode_index(result.find_entry(index_key))
            for archived in filter(None, map(index.get, tags)):
                if time_s < archived.expires_journal_s:
                    claims = await archive.read_archived_claims(self._objects, archived.path)
                    if digest in claims:
                        return claims[digest]
        return StoredClaim(None, 0.0)
