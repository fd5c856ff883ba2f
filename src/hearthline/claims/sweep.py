"""Deletes expired claims, and moves older ones from the journal to the object store.

The transaction that deletes a claim's key also adds it to the filter, and each write of a claim
reads its bucket or is conditional on it. So no write can miss a claim that is being moved.
"""

import math

from hearthline.claims import archive
from hearthline.claims.archive import SLICE_COUNT, ClaimArchive, SliceSummary
from hearthline.claims.records import MAX_LIFETIME_S, StoredClaim
from hearthline.claims.table import decode_journal_time
from hearthline.journal.epochs import end_older_epochs
from hearthline.objects.interface import ObjectStore
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, Entry, KeyRange, Result, Store, Transaction
from hearthline.store.values import encode_value

SWEEP_DURATION_S = 420.0
"""A slice gains one object in each sweep, so its tags last longer than `MAX_LIFETIME_S`."""
MIN_ARCHIVED_AGE_S = 120.0
"""Nearly every retry comes sooner, and so needs no object store."""
_MAX_SWEPT_COUNT = 1900
"""The most claims in one sweep. With the buckets, they fit one transaction."""
_SLICES_PER_CHECKPOINT = 256


class ClaimSweeper:
    """Expires and archives the claims of one slice at a time, and updates the journal's filter."""

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        runtime: Runtime,
        min_age_s: float = MIN_ARCHIVED_AGE_S,
    ) -> None:
        self._min_age_s = min_age_s
        self._store = store
        self._objects = objects
        self._runtime = runtime
        self._cluster_id = 0
        self._archived_times: dict[int, float] = {}
        """The journal time up to which each slice's manifest has the claims of `_cluster_id`."""

    async def sweep_slice(self, slice_number: int) -> None:
        """Delete a slice's expired claims, and archive its older ones.

        If a claim or the filter changes meanwhile, the work is left for the next sweep.
        """
        result = await self._read_slice(slice_number, keys.CLAIM_FILTER, keys.CLAIM)
        time_s, entries = decode_journal_time(result), _select_entries(result, keys.CLAIM)
        claims = {each: decode_entry(each, StoredClaim) for each in entries}
        unknown = encode_value(StoredClaim(None, time_s + MAX_LIFETIME_S))
        ended = {e: each for e, each in claims.items() if not each or each.expires_s <= time_s}
        movable = {e: each for e, each in claims.items() if each and self._is_old(each, time_s)}
        revision = max((entry.revision for entry in (*ended, *movable)), default=ABSENT)
        if revision and not await end_older_epochs(self._store, revision):
            return
        if ended:
            write = Transaction(
                [(entry.key, entry.revision) for entry in ended],
                [(entry.key, unknown) for entry, stored in ended.items() if not stored],
                [entry.key for entry, stored in ended.items() if stored],
                is_quota_exempt=True,
                is_bulk=True,
            )
            await self._store.transact(write)
        claim_archive = ClaimArchive.open(self._objects, result)
        summary_entry = result.find_entry(archive.get_summary_key(slice_number))
        first_expiry_s = (
            _decode_summary(summary_entry).first_archive_s if summary_entry else math.inf
        )
        if movable or first_expiry_s <= time_s + claim_archive.time_offset_s:
            await self._update_filter(slice_number, result, movable)
        if result.cluster_id != self._cluster_id:
            self._cluster_id, self._archived_times = result.cluster_id, {}
        if len(entries) < _MAX_SWEPT_COUNT:
            self._archived_times[slice_number] = time_s - self._min_age_s
        if len(self._archived_times) == SLICE_COUNT and not slice_number % _SLICES_PER_CHECKPOINT:
            archived_s = min(self._archived_times.values())
            await claim_archive.write_checkpoint(archived_s + claim_archive.time_offset_s)

    async def restore_filter(self, slice_number: int) -> None:
        """Copy a slice's manifest to the journal's filter."""
        while not await self._update_filter(
            slice_number, await self._read_slice(slice_number, keys.CLAIM_FILTER), {}
        ):
            pass

    async def find_latest_expiry(self) -> float:
        """Return the journal time by which every claim that is now stored has expired."""
        reads: list[bytes | KeyRange] = [
            keys.CLOCK,
            keys.ARCHIVE_POSITION,
            _select_slices(keys.CLAIM, 0, SLICE_COUNT),
            _select_slices(keys.CLAIM_INDEX, 0, SLICE_COUNT),
        ]
        result = await self._store.transact(Transaction(reads=reads, is_bulk=True))
        upper_bound_s = decode_journal_time(result) + MAX_LIFETIME_S
        claims = [decode_entry(each, StoredClaim) for each in _select_entries(result, keys.CLAIM)]
        if len(claims) == _MAX_SWEPT_COUNT:
            return upper_bound_s
        expiries = [each.expires_s if each else upper_bound_s for each in claims]
        if summary_entries := _select_entries(result, keys.CLAIM_INDEX):
            last_s = max(_decode_summary(each).last_archive_s for each in summary_entries)
            offset_s = ClaimArchive.open(self._objects, result).time_offset_s
            expiries.append(min(last_s - offset_s, upper_bound_s))
        return max(expiries, default=0.0)

    def _is_old(self, stored: StoredClaim, time_s: float) -> bool:
        lifetime_s = stored.claim.lifetime_s if stored.claim else MAX_LIFETIME_S
        return 0 < stored.expires_s - time_s <= lifetime_s - self._min_age_s

    async def _read_slice(self, slice_number: int, *prefixes: bytes) -> Result:
        reads: list[bytes | KeyRange] = [
            keys.CLOCK,
            keys.ARCHIVE_POSITION,
            archive.get_summary_key(slice_number),
            *(_select_slices(each, slice_number, slice_number + 1) for each in prefixes),
        ]
        return await self._store.transact(Transaction(reads=reads, is_bulk=True))

    async def _update_filter(
        self, slice_number: int, read: Result, movable: dict[Entry, StoredClaim]
    ) -> bool:
        """Archive `movable`, drop expired objects, and return whether the journal has followed."""
        manifest = await ClaimArchive.open(self._objects, read).update_slice(
            slice_number,
            decode_journal_time(read),
            {_parse_digest(entry.key): stored for entry, stored in movable.items()},
            self._runtime.generate_secret(6).hex(),
        )
        values, summary_key = (
            manifest.encode_filter(slice_number),
            archive.get_summary_key(slice_number),
        )
        stored_values = {each.key: each.value for each in _select_entries(read, keys.CLAIM_FILTER)}
        # A new claim can replace an expired one's fingerprint. Readers need a new revision for it.
        moved_keys = {archive.get_bucket_key(_parse_digest(entry.key)) for entry in movable}
        write = Transaction(
            [
                (summary_key, read.get_revision(summary_key)),
                *((e.key, e.revision) for e in movable),
            ],
            [
                (k, value)
                for k, value in values.items()
                if k in moved_keys or value != stored_values.get(k)
            ],
            [
                *(entry.key for entry in movable),
                *(key for key in (summary_key, *stored_values) if key not in values),
            ],
            is_quota_exempt=True,
            is_bulk=True,
        )
        return (await self._store.transact(write)).is_applied


def _select_slices(prefix: bytes, start_number: int, end_number: int) -> KeyRange:
    start, end = (archive.get_slice_start(prefix, each) for each in (start_number, end_number))
    return KeyRange(start, end, _MAX_SWEPT_COUNT)


def _select_entries(result: Result, prefix: bytes) -> list[Entry]:
    return [entry for entry in result.entries if entry.key.startswith(prefix)]


def _decode_summary(entry: Entry) -> SliceSummary:
    """Decode a slice's summary. A corrupt one makes the next sweep rewrite it."""
    return decode_entry(entry, SliceSummary) or SliceSummary(-math.inf, math.inf)


def _parse_digest(claim_key: bytes) -> bytes:
    return bytes.fromhex(claim_key.removeprefix(keys.CLAIM).decode())
