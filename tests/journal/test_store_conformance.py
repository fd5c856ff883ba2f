"""The behaviour that `store/interface.py` specifies, on every store."""

import asyncio
import functools
import os
import random
import secrets

import pytest
from msgspec.structs import replace

from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.store.interface import (
    ABSENT,
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    PRESENT,
    Entry,
    KeyRange,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.testbed.simulator.database import MemoryDatabase
from tests.support.journal import run_replica_group
from tests.support.simulator import MemoryStore
from tests.support.waiting import wait_for_result

pytestmark = pytest.mark.xdist_group("store_conformance")
"""`getfixturevalue` hides the module fixture from conftest.py."""


@pytest.fixture(scope="module")
def etcd_group(tmp_path_factory):
    with run_replica_group(tmp_path_factory.mktemp("etcd"), 3, has_tls=True) as group:
        yield group


@pytest.fixture(params=["sqlite", "etcd", "simulator"])
def create_client(request, tmp_path):
    """Return an async function of `quota_bytes` that opens a client of one shared store."""
    if request.param == "etcd":
        return request.getfixturevalue("etcd_group").open_store
    if request.param == "simulator":
        return functools.partial(MemoryStore.open, MemoryDatabase(quota_bytes=0))
    path = tmp_path / "journal.db"
    return lambda quota_bytes: open_store(JournalConfig(path, quota_bytes=quota_bytes))


@pytest.fixture
async def open_client(create_client):
    stores = []

    async def open_and_track(quota_bytes=1 << 30):
        stores.append(await create_client(quota_bytes))
        return stores[-1]

    yield open_and_track
    for store in stores:
        await store.close()


@pytest.fixture
async def store(open_client):
    return await open_client()


@pytest.fixture
def prefix():
    return secrets.token_hex(4).encode() + b"/"


async def run_transaction(store, transaction):
    """Retry through timeouts, as callers do."""
    return await wait_for_result(lambda: store.transact(transaction))


async def create_keys(store, values):
    """Return the revision of a conditional write, which is safe to run twice."""
    key = next(iter(values))
    transaction = Transaction([(key, ABSENT)], list(values.items()), (), [key], [key])
    return (await run_transaction(store, transaction)).entries[0].revision


async def test_failed_condition_writes_nothing_and_returns_conflict_reads(store, prefix):
    key, other = prefix + b"key", prefix + b"other"
    revision = await create_keys(store, {key: b"first"})
    for condition in [(key, ABSENT), (key, revision + 1), (other, PRESENT), (other, revision)]:
        transaction = Transaction(
            [(key, PRESENT), condition], [(other, b"x")], [key], [other], [other, key]
        )
        result = await run_transaction(store, transaction)
        assert not result.is_applied
        assert list(result.entries) == [Entry(key, b"first", revision)]


async def test_stale_read_has_the_clients_own_commits(store, prefix):
    revision = (await store.transact(Transaction(puts=[(prefix + b"a", b"value")]))).revision
    read = Transaction(reads=[prefix + b"a", prefix + b"absent"], may_be_stale=True)
    entries = (await store.transact(read)).entries
    assert [(each.value, each.revision) for each in entries] == [(b"value", revision)]


async def test_ranges_are_ordered_limited_and_resumable(store, prefix):
    keys = [prefix + suffix for suffix in (b"", b"\0", b"a", b"a\0", b"b", b"\x80", b"\xff")]
    await create_keys(store, dict.fromkeys([*reversed(keys), prefix[:-1] + b"0"], b""))
    pages, after = [], None
    while entries := (
        await run_transaction(store, Transaction(reads=[select_prefix(prefix, 3, after)]))
    ).entries:
        pages.append([entry.key for entry in entries])
        after = entries[-1].key
    assert pages == [keys[:3], keys[3:6], keys[6:]]


async def test_transaction_at_the_size_limit_is_stored_and_read(store, prefix):
    value = os.urandom(MAX_TRANSACTION_BYTES - len(prefix) - 1)
    create = Transaction([(prefix + b"k", ABSENT)], [(prefix + b"k", value)])
    await run_transaction(store, create)
    result = await run_transaction(store, Transaction(reads=[prefix + b"k"]))
    assert result.entries[0].value == value


async def test_transaction_at_the_operation_limit_applies(store, prefix):
    keys = [prefix + b"%04d" % index for index in range(MAX_TRANSACTION_OPERATIONS)]
    conditions, puts = [(key, ABSENT) for key in keys], [(key, key) for key in keys]
    result = await run_transaction(store, Transaction(conditions, puts, (), keys, keys))
    assert [entry.value for entry in result.entries] == keys


@pytest.mark.parametrize(
    "invalid",
    [
        Transaction(puts=[(b"k", b"1")], deletes=[b"k"]),
        Transaction(puts=[(b"k", bytes(MAX_TRANSACTION_BYTES))]),
        Transaction(reads=[b"k"] * (MAX_TRANSACTION_OPERATIONS + 1)),
        Transaction(reads=[KeyRange(b"a", b"b", 0)]),
    ],
)
async def test_invalid_transaction_fails_alone(store, prefix, invalid):
    error, revision = await asyncio.gather(
        store.transact(invalid), create_keys(store, {prefix: b"x"}), return_exceptions=True
    )
    assert isinstance(error, ValueError)
    assert revision > 0


async def test_one_of_many_concurrent_creates_wins(open_client, prefix):
    stores = [await open_client() for _ in range(3)]
    results = await asyncio.gather(
        *(
            run_transaction(
                stores[index % 3],
                Transaction([(prefix, ABSENT)], [(prefix, b"%d" % index)], (), [prefix], [prefix]),
            )
            for index in range(30)
        )
    )
    assert sum(result.is_applied for result in results) <= 1
    assert len({result.entries[0].value for result in results}) == 1


async def test_batch_cannot_hide_a_write_from_a_later_condition(store, prefix):
    """Two transactions that each require the other's key to be absent cannot both apply."""
    left, right = prefix + b"left", prefix + b"right"
    await asyncio.gather(
        run_transaction(store, Transaction([(right, ABSENT)], [(left, b"")])),
        run_transaction(store, Transaction([(left, ABSENT)], [(right, b"")])),
    )
    assert len((await run_transaction(store, Transaction(reads=[left, right]))).entries) == 1


async def test_cancelled_caller_does_not_affect_its_batch(store, prefix):
    cancelled = asyncio.ensure_future(store.transact(Transaction(reads=[prefix])))
    survivor = asyncio.create_task(create_keys(store, {prefix + b"k": b""}))
    await asyncio.sleep(0)
    cancelled.cancel()
    assert await survivor > 0


async def test_full_store_refuses_puts_until_space_is_reclaimed(open_client, prefix):
    status = await wait_for_result((await open_client()).get_status)
    store = await open_client(status.used_bytes + 1_000_000)
    keys = []

    async def fill_store():
        await store.get_status()
        key = prefix + b"%d" % len(keys)
        keys.append(key)
        try:
            await store.transact(Transaction([(key, ABSENT)], [(key, os.urandom(400_000))]))
        except StoreFullError:
            return True

    async def put_after_reclaim():
        await store.reclaim_space()
        return await store.transact(Transaction(puts=[(prefix, b"x")]))

    await wait_for_result(fill_store)
    exempt_put = Transaction(puts=[(prefix, b"x")], is_quota_exempt=True)
    assert (await store.transact(exempt_put)).is_applied
    assert (await run_transaction(store, Transaction(deletes=keys))).is_applied
    assert (await wait_for_result(put_after_reclaim)).is_applied


async def test_closed_store_is_unavailable(create_client):
    store = await create_client(1 << 30)
    await store.close()
    with pytest.raises(StoreUnavailableError):
        await store.transact(Transaction())


def read_model(model, reads):
    entries = []
    for read in reads:
        if isinstance(read, KeyRange):
            keys = [key for key in sorted(model) if read.start <= key < read.end][: read.limit]
        else:
            keys = [read] if read in model else []
        entries += [model[key] for key in keys]
    return entries


def generate_transaction(rng, keys, model, guard):
    """Every transaction first requires and creates `guard`, so that a second run does nothing."""

    def draw_condition():
        key = rng.choice(keys)
        current = model[key].revision if key in model else ABSENT
        return key, rng.choice([current, current, current, ABSENT, PRESENT, current + 1])

    def draw_reads():
        ranges = [KeyRange(*rng.choices(keys, k=2), rng.randint(1, 4)) for _ in range(2)]
        return [*rng.sample([*keys[:4], *ranges], rng.randint(0, 3)), guard]

    written = rng.sample(keys, rng.randint(0, 4))
    put_count = rng.randint(0, len(written))
    return Transaction(
        [(guard, ABSENT), *(draw_condition() for _ in range(rng.randint(0, 2)))],
        [(guard, b""), *((key, rng.randbytes(rng.randint(0, 9))) for key in written[:put_count])],
        written[put_count:],
        draw_reads(),
        draw_reads(),
    )


async def compare_with_model(store, prefix, seed):
    rng = random.Random(seed)
    keys = [prefix + bytes([byte]) for byte in (0, 1, 65, 66, 127, 128, 254, 255)]
    model, last_revision = {}, 0
    for step in range(40):
        guard = prefix[:-1] + b"-guard-%d" % step
        transaction = generate_transaction(rng, keys, model, guard)
        is_expected = all(
            revision in ((model[key].revision, PRESENT) if key in model else (ABSENT,))
            for key, revision in transaction.conditions
        )
        result = await run_transaction(store, transaction)
        guard_entry = next((entry for entry in result.entries if entry.key == guard), None)
        assert bool(guard_entry) == is_expected, f"seed {seed}, step {step}"
        if guard_entry:
            assert guard_entry.revision > last_revision
            assert not result.is_applied or result.revision == guard_entry.revision
            last_revision = guard_entry.revision
            model |= {key: Entry(key, value, last_revision) for key, value in transaction.puts}
            for key in transaction.deletes:
                model.pop(key, None)
        reads = transaction.reads if result.is_applied else transaction.conflict_reads
        assert list(result.entries) == read_model(model, reads), f"seed {seed}, step {step}"


async def test_random_transactions_match_a_model(store, prefix):
    """The seeds run concurrently on separate keys, so their transactions share batches."""
    await asyncio.gather(
        *(compare_with_model(store, prefix + b"%d/" % seed, seed) for seed in range(10))
    )


async def test_bulk_reads_have_every_earlier_commit_of_another_client(open_client, prefix):
    writer, reader = await open_client(), await open_client()
    read = Transaction(reads=[prefix + b"absent", select_prefix(prefix, 5)], is_bulk=True)
    for index in range(30):
        put = prefix + b"key", b"%d" % index
        revision = (await run_transaction(writer, Transaction(puts=[put]))).revision
        as_of = await run_transaction(reader, Transaction()) if index % 2 else None
        calls = (run_transaction(reader, replace(read, as_of=as_of)) for _ in range(3))
        for result in await asyncio.gather(*calls):
            assert list(result.entries) == [Entry(*put, revision)]


async def test_bulk_read_as_of_a_compacted_or_foreign_result_has_the_current_data(
    open_client, prefix
):
    store = await open_client(quota_bytes=1)
    read = Transaction(reads=[prefix], is_bulk=True)
    earlier = await run_transaction(store, Transaction())
    write = Transaction(puts=[(prefix, b"value")], is_quota_exempt=True)
    await run_transaction(store, write)
    foreign = replace(earlier, cluster_id=earlier.cluster_id + 1)
    assert (await run_transaction(store, replace(read, as_of=foreign))).entries
    await wait_for_result(lambda: asyncio.gather(store.reclaim_space()))
    assert (await run_transaction(store, replace(read, as_of=earlier))).entries
