"""Returns to a recovered journal its archived claims, and those of its latest archived requests.

The work is bounded whatever the backup's age: one manifest for each slice, and the entries of the
archive's log since the sweep's checkpoint, which are those of about ten minutes.
"""

import contextlib

from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.log import KeyEvidence, Log
from hearthline.claims.archive import ClaimArchive
from hearthline.claims.records import MAX_RETENTION_S, Claim, StoredClaim
from hearthline.claims.sweep import ClaimSweeper
from hearthline.claims.table import ClaimTable, decode_journal_time, get_claim_key
from hearthline.journal.archive_position import ArchivePosition
from hearthline.journal.records import KeyStatus, Outcome
from hearthline.journal.requests import RequestJournal
from hearthline.objects.interface import ObjectStore
from hearthline.store import keys
from hearthline.store.interface import Store, StoreUnavailableError, Transaction
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import CorruptValueError, encode_value

_GENERATIONS_PER_ENTRY = 1 << 10
"""A restored claim's generation follows from its entry's number, and exceeds each earlier one."""


class ClaimRebuild:
    """Restores the claims of one recovered journal.

    After an error, `run` continues where it was.
    """

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        journal: RequestJournal,
        table: ClaimTable,
        sweeper: ClaimSweeper,
        position: ArchivePosition,
    ) -> None:
        self.cluster_id = position.cluster_id
        self._store = store
        self._journal = journal
        self._table = table
        self._sweeper = sweeper
        self._archive = ClaimArchive(objects, position)
        self._log = Log(objects, position.archive_name)
        self._end_number = position.next_number
        self._next_number: int | None = None
        self._slice_numbers: list[int] = []
        """The slices whose filter has yet to be restored."""

    async def run(self, state_revision: int) -> None:
        """Restore the claims.

        A write of the table's state after `state_revision` ends the rebuild.
        """
        time_s = decode_journal_time(await self._table.read_state())
        now_s = time_s + self._archive.time_offset_s
        if self._next_number is None:
            # The manifests are read after the checkpoint, so that they have what it promises.
            start_s = max(await self._archive.read_checkpoint(), now_s - MAX_RETENTION_S)
            self._slice_numbers = await self._archive.list_slice_numbers()
            self._next_number = await self._find_first_number(start_s)
        while slice_numbers := self._slice_numbers[-MAX_CONCURRENT_CALLS:]:
            await map_concurrently(self._sweeper.restore_filter, slice_numbers)
            del self._slice_numbers[-MAX_CONCURRENT_CALLS:]
        while numbers := range(self._next_number, self._end_number)[:MAX_CONCURRENT_CALLS]:
            winners: dict[bytes, StoredClaim] = {}
            others = []
            entries = await map_concurrently(self._log.find_entry, numbers)
            for number, entry in zip(numbers, entries, strict=True):
                age_s = now_s - entry.time_s if entry else 0.0
                for request_id, key in entry.keys.items() if entry else ():
                    claim = Claim(request_id, key.body_hash, key.retention_s)
                    if age_s >= key.retention_s:
                        continue
                    if key.has_won:
                        expires_s = time_s + claim.lifetime_s - age_s
                        generation = (number + 1) * _GENERATIONS_PER_ENTRY
                        winners[key.key_hash] = StoredClaim(claim, expires_s, generation)
                    else:
                        others.append((key, claim, age_s))
            await self._restore_winners(winners, state_revision)
            await map_concurrently(lambda item: self._restore_possible_winner(*item), others)
            self._next_number = numbers.stop

    async def _find_first_number(self, start_s: float) -> int:
        """Search for the first entry from the archive time `start_s`. Old ones may be deleted."""
        low, high = 0, self._end_number
        while low < high:
            entry = await self._log.find_entry(middle := (low + high) // 2)
            low, high = (low, middle) if entry and entry.time_s >= start_s else (middle + 1, high)
        return low

    async def _restore_winners(self, claims: dict[bytes, StoredClaim], state_revision: int) -> None:
        """Write `claims`, which are by the hash of their key, to the table."""
        if not (state := self._table.state):
            raise StoreUnavailableError("the journal's table of claims was replaced")
        items = list(claims.items())
        for start in range(0, len(items), PAGE_SIZE):
            puts = [
                (get_claim_key(state.homes.compute_digest(key_hash)), encode_value(stored))
                for key_hash, stored in items[start : start + PAGE_SIZE]
            ]
            conditions = [(keys.CLAIM_STATE, state_revision)]
            write = Transaction(conditions, puts, is_quota_exempt=True, is_bulk=True)
            if not (await self._store.transact(write)).is_applied:
                raise StoreUnavailableError("another router has changed the table of claims")

    async def _restore_possible_winner(self, key: KeyEvidence, claim: Claim, age_s: float) -> None:
        with contextlib.suppress(CorruptValueError):  # Such a key is refused in any case.
            while True:
                slot = await self._table.read_slot(key.key_hash, is_rebuilding=True)
                if slot.claim == claim or (slot.claim and await self._has_won(slot.claim)):
                    return
                puts = [slot.build_put(claim, age_s)]
                write = Transaction(slot.conditions, puts, is_quota_exempt=True, is_bulk=True)
                if (await self._store.transact(write)).is_applied:
                    return

    async def _has_won(self, claim: Claim) -> bool:
        found = await self._journal.read_request(claim.request_id, "")
        return isinstance(found, Outcome) and found.key_status is KeyStatus.WON
