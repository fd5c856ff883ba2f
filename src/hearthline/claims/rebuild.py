"""Returns to a recovered journal the claims of the requests that only the archive still has."""

import contextlib
import math

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.log import KeyEvidence, Log
from hearthline.claims.records import MAX_LIFETIME_S, Claim
from hearthline.claims.table import ClaimTable
from hearthline.store.interface import Store, Transaction
from hearthline.store.values import CorruptValueError

_ENTRIES_PER_READ = 16


class ClaimRebuild:
    """Reads the log backwards from `end_number`. After an error, `run` continues where it was."""

    def __init__(
        self, store: Store, table: ClaimTable, log: Log, start_number: int, end_number: int
    ) -> None:
        self._store = store
        self._table = table
        self._log = log
        self._start_number = start_number
        self._end_number = end_number
        self._end_time_s = -math.inf

    async def run(self) -> None:
        while self._end_number > self._start_number:
            numbers = range(self._start_number, self._end_number)[-_ENTRIES_PER_READ:]
            entries = await map_concurrently(self._log.find_entry, numbers)
            for entry in reversed(entries):
                self._end_time_s = max(self._end_time_s, entry.time_s if entry else 0.0)
                if not entry or self._end_time_s - entry.time_s > MAX_LIFETIME_S:
                    return  # The log's oldest entries are deleted after every outcome has expired.
                age_s = self._end_time_s - entry.time_s
                items = [(*item, age_s) for item in entry.keys.items()]
                await map_concurrently(lambda item: self._restore_claim(*item), items)
                self._end_number -= 1

    async def _restore_claim(self, request_id: str, key: KeyEvidence, age_s: float) -> None:
        claim = Claim(request_id, key.body_hash, key.retention_s)
        with contextlib.suppress(CorruptValueError):  # Such a key is refused in any case.
            while age_s < claim.lifetime_s:
                slot = await self._table.read_slot(key.key_hash, is_rebuilding=True)
                if slot.claim and slot.claim.creation_order >= claim.creation_order:
                    return
                puts = [slot.build_put(claim, age_s)]
                write = Transaction(slot.conditions, puts, is_quota_exempt=True, is_bulk=True)
                if (await self._store.transact(write)).is_applied:
                    return
