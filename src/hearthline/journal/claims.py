"""Idempotency claims, and the hash buckets that hold them for the retention period.

A new claim has its own key. The transaction that batches its request's usage moves it into one of
`BUCKET_COUNT` values, because etcd's compaction delays commits in proportion to the number of keys.
Only that transaction writes a bucket, and it drops the expired claims. A bucket expires with the
last batch that wrote it. See journal/idempotency-buckets.md.
"""

from collections.abc import Sequence
from typing import TypeAlias

import msgspec

from hearthline.journal import keys
from hearthline.journal.corruption import decode_entry
from hearthline.journal.records import IdempotencyClaim, encode_value
from hearthline.journal.store import Entry, Store, Transaction

BUCKET_COUNT = 1 << 15
"""Part of the stored format."""

_STORED_HASH_BYTES = 16


class BucketClaim(msgspec.Struct, array_like=True, frozen=True, gc=False):
    request_id: str
    body_hash: bytes
    expires_journal_s: float


Bucket: TypeAlias = dict[bytes, BucketClaim]


def get_bucket_key(idempotency_hash: bytes) -> bytes:
    return b"%b%04x" % (keys.CLAIM_BUCKET, int.from_bytes(idempotency_hash[-2:]) % BUCKET_COUNT)


def find_bucket_claim(
    entry: Entry | None, idempotency_hash: bytes, journal_time_s: float
) -> IdempotencyClaim | None:
    claim = _decode_bucket(entry).get(idempotency_hash[:_STORED_HASH_BYTES])
    if claim and journal_time_s < claim.expires_journal_s:
        return IdempotencyClaim(claim.request_id, claim.body_hash)
    return None


async def plan_bucket_puts(
    store: Store, hashes: Sequence[bytes], journal_time_s: float, lifetime_s: float
) -> list[tuple[bytes, bytes]]:
    """Return the buckets of `hashes` with their claims added. Valid until the next batch."""
    if not hashes:
        return []
    bucket_keys = list(dict.fromkeys(map(get_bucket_key, hashes)))
    reads = [*bucket_keys, *(keys.IDEMPOTENCY + each for each in hashes)]
    result = await store.transact(Transaction(reads=reads, is_bulk=True))
    entries = {entry.key: entry for entry in result.entries}
    buckets = {
        key: {
            stored_hash: claim
            for stored_hash, claim in _decode_bucket(entries.get(key)).items()
            if journal_time_s < claim.expires_journal_s
        }
        for key in bucket_keys
    }
    expires_journal_s = journal_time_s + lifetime_s
    for each in hashes:
        entry = entries.get(keys.IDEMPOTENCY + each)
        if entry and (claim := decode_entry(entry, IdempotencyClaim)):
            moved = BucketClaim(claim.request_id, claim.body_hash, expires_journal_s)
            buckets[get_bucket_key(each)][each[:_STORED_HASH_BYTES]] = moved
    return [(key, encode_value(bucket)) for key, bucket in buckets.items()]


def _decode_bucket(entry: Entry | None) -> Bucket:
    return (decode_entry(entry, Bucket) if entry else None) or {}
