"""Deletes expired claims, and moves older ones from the journal to the object store.

The transaction that deletes a claim's key also adds it to the filter, and each write of a claim is
conditional on its bucket. So no write can miss a claim that is being moved.
"""

from collections.abc import Sequence

from hearthline.claims import archive
from hearthline.claims.archive import ArchivedClaims, ArchivedObject, SliceIndex
from hearthline.claims.records import MAX_LIFETIME_S, StoredClaim
from hearthline.claims.table import decode_journal_time
from hearthline.objects.interface import ObjectStore
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, KeyRange, Result, Store, Transaction
from hearthline.store.values import CorruptValueError, encode_value

SWEEP_DURATION_S = 420.0
"""A slice gains one object in each sweep, so its tags last longer than `MAX_LIFETIME_S`."""
MIN_ARCHIVED_AGE_S = 120.0
"""Nearly every retry comes sooner, and so needs no object store."""
MIN_ARCHIVED_COUNT = 32
"""Fewer claims of one slice stay in the journal."""
_MAX_SWEPT_COUNT = 1900
"""With the buckets, this fits one transaction."""


class ClaimSweeper:
    def __init__(
        self,
        metro: str,
        store: Store,
        objects: ObjectStore,
        runtime: Runtime,
        min_age_s: float = MIN_ARCHIVED_AGE_S,
        min_count: int = MIN_ARCHIVED_COUNT,
    ) -> None:
        self._min_age_s = min_age_s
        self._min_count = min_count
        self._metro = metro
        self._store = store
        self._objects = objects
        self._runtime = runtime

    async def sweep_slice(self, slice_number: int) -> None:
        """If a claim or the index changes meanwhile, the work is left for the next sweep."""
        result = await self._read_slice(slice_number)
        time_s, index_key = decode_journal_time(result), archive.get_index_key(slice_number)
        entries = {each: decode_entry(each, StoredClaim) for each in _select(result, keys.CLAIM)}
        unknown = encode_value(StoredClaim(None, time_s + MAX_LIFETIME_S))
        puts = {entry.key: unknown for entry, stored in entries.items() if not stored}
        expired = [
            e.key for e, each in entries.items() if each and each.expires_journal_s <= time_s
        ]
        movable = {
            e.key: each
            for e, each in entries.items()
            if each and _is_old(each, time_s, self._min_age_s)
        }
        changed_keys = {*puts, *expired, *movable}
        conditions = [(each.key, each.revision) for each in entries if each.key in changed_keys]
        conditions.append((index_key, result.get_revision(index_key)))
        if puts or expired:
            write = Transaction(
                conditions, list(puts.items()), expired, is_quota_exempt=True, is_bulk=True
            )
            await self._store.transact(write)
        conditions = [each for each in conditions if each[0] in movable or each[0] == index_key]
        if len(movable) < self._min_count:
            movable, conditions = {}, conditions[-1:]
        await self._update_archive(slice_number, result, movable, conditions)

    async def find_latest_expiry(self) -> float:
        """Return the journal time by which every claim that is now stored has expired."""
        latest_s, start = 0.0, keys.CLAIM
        end = archive.get_slice_start(keys.CLAIM, archive.SLICE_COUNT)
        page = KeyRange(start, end, _MAX_SWEPT_COUNT)
        indexes = KeyRange(archive.get_index_key(0), archive.get_index_key(archive.SLICE_COUNT), 1)
        result = await self._store.transact(
            Transaction(reads=[page, indexes, keys.CLOCK], is_bulk=True)
        )
        entries = _select(result, keys.CLAIM)
        upper_bound_s = decode_journal_time(result) + MAX_LIFETIME_S
        if len(entries) == _MAX_SWEPT_COUNT or _select(result, keys.CLAIM_INDEX):
            return upper_bound_s
        for entry in entries:
            stored = decode_entry(entry, StoredClaim)
            latest_s = max(latest_s, stored.expires_journal_s if stored else upper_bound_s)
        return latest_s

    async def _read_slice(self, slice_number: int) -> Result:
        def select_slice(prefix: bytes, limit: int) -> KeyRange:
            start, end = (archive.get_slice_start(prefix, slice_number + i) for i in (0, 1))
            return KeyRange(start, end, limit)

        reads: list[bytes | KeyRange] = [
            keys.CLOCK,
            archive.get_index_key(slice_number),
            select_slice(keys.CLAIM_FILTER, archive.BUCKETS_PER_SLICE),
            select_slice(keys.CLAIM, _MAX_SWEPT_COUNT),
        ]
        return await self._store.transact(Transaction(reads=reads, is_bulk=True))

    async def _update_archive(
        self,
        slice_number: int,
        result: Result,
        movable: dict[bytes, StoredClaim],
        conditions: Sequence[tuple[bytes, int]],
    ) -> None:
        """Add an object with the `movable` claims, and drop the expired objects."""
        time_s, index_key = decode_journal_time(result), archive.get_index_key(slice_number)
        directory = archive.get_slice_directory(self._metro, slice_number)
        bucket_entries, added = _select(result, keys.CLAIM_FILTER), dict[int, ArchivedClaims]()
        try:
            index = archive.decode_index(result.find_entry(index_key))
            buckets = {each.key: archive.decode_bucket(each) for each in bucket_entries}
            is_corrupt = False
        except CorruptValueError:
            index, buckets, is_corrupt = {}, {each.key: b"" for each in bucket_entries}, True
        expired_tags = {tag for tag, each in index.items() if each.expires_journal_s <= time_s}
        if not (is_corrupt or expired_tags or movable):
            return
        # An object that is listed before this write, and that the index then lacks, is never used.
        paths = [each.path for each in await self._objects.list_objects(directory)]
        index = {tag: each for tag, each in index.items() if tag not in expired_tags}
        for path in paths if is_corrupt else ():
            claims = await archive.read_archived_claims(self._objects, path)
            if any(each.expires_journal_s > time_s for each in claims.values()):
                added[_add_object(index, path, claims)] = claims
        if movable:
            claims = {_parse_digest(key): stored for key, stored in movable.items()}
            path = f"{directory}/{int(time_s):012d}-{self._runtime.generate_secret(6).hex()}"
            added[_add_object(index, path, claims)] = claims
            await archive.write_archived_claims(self._objects, path, claims)
        updated = archive.update_buckets(buckets, expired_tags, added)
        values: dict[bytes, object] = {index_key: index}
        values |= {k: each for k, each in updated.items() if is_corrupt or each != buckets.get(k)}
        puts = [(key, encode_value(value)) for key, value in values.items() if value]
        deletes = [*movable, *(key for key, value in values.items() if not value)]
        write = Transaction(conditions, puts, deletes, is_quota_exempt=True, is_bulk=True)
        written = await self._store.transact(write)
        if written.is_applied and written.cluster_id == result.cluster_id:
            kept_paths = {each.path for each in index.values()}
            for path in paths:
                if path not in kept_paths:
                    await self._objects.delete_object(path)


def _select(result: Result, prefix: bytes) -> list[Entry]:
    return [entry for entry in result.entries if entry.key.startswith(prefix)]


def _is_old(stored: StoredClaim, time_s: float, min_age_s: float) -> bool:
    lifetime_s = stored.claim.lifetime_s if stored.claim else MAX_LIFETIME_S
    return 0 < stored.expires_journal_s - time_s <= lifetime_s - min_age_s


def _parse_digest(claim_key: bytes) -> bytes:
    return bytes.fromhex(claim_key.removeprefix(keys.CLAIM).decode())


def _add_object(index: SliceIndex, path: str, claims: ArchivedClaims) -> int:
    """Enter the object in `index`, and return its tag."""
    if (tag := next((i for i in range(archive.TAG_COUNT) if i not in index), None)) is None:
        raise archive.ArchiveUnavailableError(f"no tag is free for the object {path}")
    expires_s = max(each.expires_journal_s for each in claims.values())
    index[tag] = ArchivedObject(path, expires_s)
    return tag
