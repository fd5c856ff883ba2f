"""An idempotency key behaves the same in a bucket as under its own key."""

import asyncio
import itertools
import random

import pytest

from hearthline.journal import claims
from hearthline.journal.expiry import ExpiryBound, expire_batches
from hearthline.journal.requests import ConditionFailedError, DuplicateKeyError
from hearthline.store import keys
from hearthline.store.interface import ABSENT, StoreStatus, Transaction
from hearthline.store.values import CorruptValueError, encode_value
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.records import (
    RECORD,
    RETENTION_S,
    DelayingStore,
    batch_usage,
    build_ending,
    build_id,
    build_work,
    create_journal,
    finish_request,
    list_keys,
    set_journal_time,
)
from tests.support.simulator import MemoryStore


def build_hash(index):
    """All hashes fall into two buckets."""
    return index.to_bytes(4) + bytes(27) + bytes([index % 2])


@pytest.mark.parametrize("seed", range(3))
async def test_key_has_one_request_while_claims_move_into_buckets(store, seed):
    delaying_store = DelayingStore(store, rng := random.Random(seed))
    journal, counter, winners = create_journal(delaying_store), itertools.count(), {}

    async def submit_all():
        for key_hash in map(build_hash, rng.sample(range(25), 25)):
            request_id = build_id(next(counter))
            try:
                await finish_request(journal, build_work(request_id, key_hash))
            except DuplicateKeyError:
                request_id = (await journal.read_claim(key_hash)).request_id
            assert winners.setdefault(key_hash, request_id) == request_id

    submissions = asyncio.gather(*(submit_all() for _ in range(4)))
    while not submissions.done():
        await asyncio.gather(batch_usage(delaying_store), batch_usage(store))
    await submissions
    await batch_usage(store)
    assert await list_keys(store, keys.IDEMPOTENCY) == []
    assert len(await list_keys(store, keys.CLAIM_BUCKET)) == 2


async def test_claim_keeps_both_body_hashes_in_a_bucket(journal, store):
    work = build_work("r0", build_hash(0))
    current = await journal.create_request(work, RECORD, b"literal", canonical_hash=b"canonical")
    await journal.finalize_request(current, *build_ending(work))
    await batch_usage(store)
    assert await list_keys(store, keys.IDEMPOTENCY) == []
    claim = await journal.read_claim(build_hash(0))
    assert (claim.body_hash, claim.canonical_hash) == (b"literal", b"canonical")


async def test_claims_of_one_bucket_expire_separately(journal, store):
    for index, time_s in ((0, 0.0), (2, 1000.0)):
        await set_journal_time(store, time_s, journal)
        await finish_request(journal, build_work(f"r{index}", build_hash(index)))
        await batch_usage(store)
    await set_journal_time(store, RETENTION_S, journal)
    assert await journal.read_claim(build_hash(0))
    await set_journal_time(store, RETENTION_S + 2, journal)
    await expire_batches(store, ExpiryBound(2))
    await journal.create_request(build_work("again", build_hash(0)), RECORD, b"")
    assert (await journal.read_claim(build_hash(2))).request_id == "r2"
    await expire_batches(store, ExpiryBound(1002))
    assert await list_keys(store, keys.CLAIM_BUCKET) == []
    assert (await journal.read_claim(build_hash(0))).request_id == "again"


async def test_key_that_enters_its_bucket_after_the_prefetch_is_a_duplicate(journal, store):
    bucket_read = journal.prefetch_bucket(build_hash(0))
    assert not (await bucket_read).entries
    await finish_request(journal, build_work("r1", build_hash(0)))
    await batch_usage(store)
    with pytest.raises(DuplicateKeyError):
        await journal.create_request(
            build_work("r2", build_hash(0)), RECORD, b"", bucket_read=bucket_read
        )
    unfinished_read = journal.prefetch_bucket(build_hash(0))
    with pytest.raises(DuplicateKeyError):
        await journal.create_request(
            build_work("r3", build_hash(0)), RECORD, b"", bucket_read=unfinished_read
        )


async def test_create_requires_the_callers_conditions(journal, store):
    work = build_work("r1", build_hash(0))
    revision = (await store.transact(Transaction(puts=[(b"table", b"")]))).revision
    with pytest.raises(ConditionFailedError):
        await journal.create_request(work, RECORD, b"", conditions=[(b"table", ABSENT)])
    assert await journal.read_claim(build_hash(0)) is None
    await journal.create_request(work, RECORD, b"", conditions=[(b"table", revision)])


async def test_tenant_with_large_outcomes_cannot_fill_the_journal(journal, store):
    rng, quota_bytes = random.Random(1), 4_000_000
    for index in itertools.count():
        used_bytes = (await store.get_status()).used_bytes
        journal.space.update_limit(StoreStatus(used_bytes, quota_bytes), router_count=1)
        if not journal.space.has_space("acme"):
            break
        await finish_request(journal, build_work(f"r{index}", api_context=rng.randbytes(50_000)))
    assert journal.space.has_space("other")
    assert 0.6 < used_bytes / quota_bytes < 0.7


async def test_key_lasts_as_long_as_an_outcome_that_outlives_the_retention(journal, store):
    """Expiry is late beside stored responses, and after `retention_s` was raised."""
    await finish_request(journal, build_work("r1", build_hash(0)))
    await batch_usage(store)
    await set_journal_time(store, 2 * RETENTION_S, journal)
    await finish_request(journal, build_work("r2", build_hash(2)))
    await batch_usage(store)  # It rewrites the bucket.
    assert await journal.read_outcome("r1", "acme")
    with pytest.raises(DuplicateKeyError):
        await journal.create_request(build_work("again", build_hash(0)), RECORD, b"")
    assert (await journal.read_claim(build_hash(0))).request_id == "r1"
    await expire_batches(store, ExpiryBound(2))
    assert await journal.read_claim(build_hash(0)) is None
    await journal.create_request(build_work("again", build_hash(0)), RECORD, b"")


async def test_batch_with_large_buckets_and_outcomes_fits_one_transaction():
    store, rng = await MemoryStore.open(MemoryDatabase(0), 1 << 30), random.Random(0)
    journal = create_journal(store)
    hashes = [rng.randbytes(30) + index.to_bytes(2) for index in range(250)]
    puts = [(keys.SESSION + b"a", b"")]
    for key_hash in hashes:
        bucket = {
            rng.randbytes(16): claims.BucketClaim(rng.randbytes(25).hex(), rng.randbytes(32), 1e9)
            for _ in range(250)
        }
        puts.append((claims.get_bucket_key(key_hash), encode_value(bucket)))
    await store.transact(Transaction(puts=puts))
    for index, key_hash in enumerate(hashes):
        work = build_work(build_id(index), key_hash, api_context=rng.randbytes(15_900))
        await finish_request(journal, work)
    await batch_usage(store)
    assert await list_keys(store, keys.QUEUE) == []
    for index, key_hash in enumerate(hashes):
        assert (await journal.read_claim(key_hash)).request_id == build_id(index)


async def test_keys_beyond_a_full_bucket_keep_their_own_claims_until_expiry(journal, store):
    indexes = range(0, 600, 2)
    works = [build_work(build_id(index), build_hash(index)) for index in indexes]
    await asyncio.gather(*(finish_request(journal, work) for work in works))
    await batch_usage(store)
    assert len(await list_keys(store, keys.IDEMPOTENCY)) == 300 - claims.MAX_BUCKET_CLAIMS
    for index in indexes:
        assert (await journal.read_claim(build_hash(index))).request_id == build_id(index)
    await expire_batches(store, ExpiryBound(2))
    assert not await journal.has_claims()


async def test_key_of_a_corrupt_bucket_is_refused_until_its_requests_have_expired(journal, store):
    await finish_request(journal, build_work("r1", build_hash(0)))
    await batch_usage(store)
    await finish_request(journal, build_work("r2", build_hash(2)))
    await store.transact(Transaction(puts=[(claims.get_bucket_key(build_hash(0)), b"")]))
    await set_journal_time(store, 100.0, journal)
    await batch_usage(store)  # It must not replace the bucket.
    with pytest.raises(DuplicateKeyError):
        await journal.create_request(build_work("again", build_hash(0)), RECORD, b"")
    with pytest.raises(CorruptValueError):
        await journal.read_claim(build_hash(0))
    await expire_batches(store, ExpiryBound(2))
    assert await journal.read_claim(build_hash(0)) is None
    await journal.create_request(build_work("again", build_hash(0)), RECORD, b"")
    assert (await journal.read_claim(build_hash(2))).request_id == "r2"
