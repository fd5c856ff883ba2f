"""Idempotency claims, and the hash buckets that hold them for the retention period.

A new claim has its own key. The transaction that batches its request's usage moves it into one of
`BUCKET_COUNT` values, because etcd's compaction delays commits in proportion to the number of keys.
Only that transaction writes a bucket, and it drops the expired claims. A bucket expires with the
last batch that wrote it. See journal/idempotency-buckets.md.

A claim for which its bucket or its batch has no room keeps its own key.
"""

from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

import msgspec

from hearthline.journal.batches import find_first_batch, get_batch_key
from hearthline.journal.records import IdempotencyClaim
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Store, Transaction
from hearthline.store.values import CorruptValueError, encode_value

BUCKET_COUNT = 1 << 15
"""Part of the stored format."""

MAX_BUCKET_CLAIMS = 256
"""Bounds what a keyed request and a batch read, although a tenant can choose its keys' buckets."""

_STORED_HASH_BYTES = 16


class BucketClaim(msgspec.Struct, array_like=True, frozen=True, gc=False):
    request_id: str
    body_hash: bytes
    expires_journal_s: float
    batch_number: int | None = None
    """After `expires_journal_s`, the claim lasts until this batch expires with the outcome."""
    canonical_hash: bytes = b""

    @property
    def expiry_key(self) -> bytes | None:
        number = self.batch_number
        return None if number is None else get_batch_key(keys.EXPIRY_BATCH, number)


class BucketPut(NamedTuple):
    key: bytes
    value: bytes
    hashes: list[bytes]
    """Of the claims that it adds."""


Bucket: TypeAlias = dict[bytes, BucketClaim]


def get_bucket_key(idempotency_hash: bytes) -> bytes:
    return b"%b%04x" % (keys.CLAIM_BUCKET, int.from_bytes(idempotency_hash[-2:]) % BUCKET_COUNT)


async def delete_corrupt_bucket(store: Store, entry: Entry) -> None:
    """Raises `CorruptValueError` while an outcome of one of its claims may still exist."""
    oldest, _ = await find_first_batch(store, keys.EXPIRY_BATCH)
    if oldest and oldest.revision <= entry.revision:
        raise CorruptValueError("the bucket of the idempotency key is corrupt")
    await store.transact(Transaction([(entry.key, entry.revision)], deletes=[entry.key]))


def decode_bucket(entry: Entry | None) -> Bucket | None:
    """Return None if the bucket is corrupt."""
    return decode_entry(entry, Bucket) if entry else {}


def find_bucket_claim(bucket: Bucket, idempotency_hash: bytes) -> BucketClaim | None:
    """The claim may have expired."""
    return bucket.get(idempotency_hash[:_STORED_HASH_BYTES])


async def plan_bucket_puts(
    store: Store,
    hashes: Sequence[bytes],
    batch_number: int,
    journal_time_s: float,
    lifetime_s: float,
) -> list[BucketPut]:
    """Return the buckets of `hashes` with their claims added. Valid until the next batch."""
    if not hashes:
        return []
    bucket_keys = list(dict.fromkeys(map(get_bucket_key, hashes)))
    reads = [*bucket_keys, *(keys.IDEMPOTENCY + each for each in hashes)]
    result = await store.transact(Transaction(reads=reads, is_bulk=True))
    entries = {entry.key: entry for entry in result.entries}
    decoded = {key: decode_bucket(entries.get(key)) for key in bucket_keys}
    buckets = {key: bucket for key, bucket in decoded.items() if bucket is not None}
    await _drop_expired_claims(store, list(buckets.values()), journal_time_s)
    added_hashes: dict[bytes, list[bytes]] = {}
    for each in hashes:
        key, entry = get_bucket_key(each), entries.get(keys.IDEMPOTENCY + each)
        claim = decode_entry(entry, IdempotencyClaim) if entry else None
        if claim and key in buckets and len(buckets[key]) < MAX_BUCKET_CLAIMS:
            buckets[key][each[:_STORED_HASH_BYTES]] = BucketClaim(
                claim.request_id,
                claim.body_hash,
                journal_time_s + lifetime_s,
                batch_number,
                claim.canonical_hash,
            )
            added_hashes.setdefault(key, []).append(each)
    return [BucketPut(key, encode_value(buckets[key]), each) for key, each in added_hashes.items()]


async def _drop_expired_claims(store: Store, buckets: list[Bucket], journal_time_s: float) -> None:
    due = [
        (bucket, stored_hash, claim.expiry_key)
        for bucket in buckets
        for stored_hash, claim in bucket.items()
        if journal_time_s >= claim.expires_journal_s
    ]
    if not due:
        return
    oldest, _ = await find_first_batch(store, keys.EXPIRY_BATCH)
    for bucket, stored_hash, expiry_key in due:
        if not (oldest and expiry_key and expiry_key >= oldest.key):
            del bucket[stored_hash]
