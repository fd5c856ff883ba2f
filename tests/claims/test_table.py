"""One metro's claims, in its journal and in the object store."""

import asyncio
import random

import pytest

from hearthline.claims import archive, sweep
from hearthline.claims.homes import HomeSet, KeyHomes
from hearthline.claims.records import MAX_LIFETIME_S, Claim, StoredClaim, hash_idempotency_key
from hearthline.claims.sweep import MIN_ARCHIVED_AGE_S, ClaimSweeper
from hearthline.claims.table import ClaimTable, TableState, get_claim_key
from hearthline.journal.archive_position import ArchivePosition
from hearthline.journal.clock import ClockReading
from hearthline.journal.state import JournalState
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import ABSENT, Entry, StoreUnavailableError, Transaction
from hearthline.store.values import decode_value, encode_value
from hearthline.testbed.simulator.database import MemoryDatabase
from hearthline.testbed.simulator.objects import MemoryObjectStore

HOMES = KeyHomes(b"salt")
SLICE_NUMBER = archive.SLICE_COUNT - 1
MANIFEST_PATH = f"claims/archive/denver/manifests/{SLICE_NUMBER}"
HASHES = [
    each
    for each in (hash_idempotency_key("acme", str(index)) for index in range(120_000))
    if archive.get_slice_number(HOMES.compute_digest(each)) == SLICE_NUMBER
]
"""About 120 keys of one slice."""
OLD_HASHES, NEW_HASHES = HASHES[:32], HASHES[32:]


class Metro:
    """A journal and an object store whose calls interleave at random, and can fail."""

    def __init__(self, seed=0):
        self.database, self.objects = MemoryDatabase(1 << 30), MemoryObjectStore()
        self.rng, self.fault_probability, self.is_object_store_down = random.Random(seed), 0, False
        self.objects._run_call = self._call_object_store
        self.table = ClaimTable(self, self.objects, lambda: self.journal_state)
        self.journal_state = JournalState(
            cluster_id=self.database.cluster_id, epoch=(keys.EPOCH, ABSENT)
        )
        self.sweeper = ClaimSweeper(self, self.objects, Runtime())
        self.put(keys.CLAIM_STATE, encode_value(TableState(HOMES, self.database.cluster_id)))
        position = ArchivePosition("denver", self.database.cluster_id)
        self.put(keys.ARCHIVE_POSITION, encode_value(position))

    async def transact(self, transaction):
        return await self._run_call(
            lambda: self.database.apply_transaction(transaction), StoreUnavailableError
        )

    def put(self, key, value):
        self.database.apply_transaction(Transaction(puts=[(key, value)]))

    def set_time(self, time_s):
        self.put(keys.CLOCK, encode_value(ClockReading(time_s)))
        self.journal_state.time_s = time_s

    def list_keys(self, prefix):
        return [key for key in self.database.entries if key.startswith(prefix)]

    async def vote(self, key_hash, request_id, replaced_id="", retention_s=60.0):
        """Return the ID of the request that the table then names."""
        claim, replaced_ids = Claim(request_id, b"", retention_s), [replaced_id] * bool(replaced_id)
        return (await self.table.cast_vote(key_hash, claim, replaced_ids, 0)).claim.request_id

    async def vote_all(self, hashes, request_id, **options):
        return {await self.vote(each, request_id, **options) for each in hashes}

    async def sweep_at(self, time_s):
        self.set_time(time_s)
        await self.sweeper.sweep_slice(SLICE_NUMBER)

    async def _call_object_store(self, operation, path, apply):
        if self.is_object_store_down:
            raise ObjectStoreUnavailableError
        return await self._run_call(apply, ObjectStoreUnavailableError)

    async def _run_call(self, apply, error_type):
        for _ in range(self.rng.randrange(3)):
            await asyncio.sleep(0)
        result = apply()
        if self.rng.random() < self.fault_probability:
            raise error_type
        return result


@pytest.fixture
async def metro():
    """It has archived the claims of `OLD_HASHES`, which name the request `old`."""
    metro = Metro()
    await metro.vote_all(OLD_HASHES, "old")
    await metro.sweep_at(MIN_ARCHIVED_AGE_S)
    assert not metro.list_keys(keys.CLAIM)
    return metro


async def test_archived_claim_holds_and_costs_the_journal_two_bytes(metro):
    assert await metro.vote_all(OLD_HASHES, "new") == {"old"}
    entries = map(metro.database.entries.get, metro.list_keys(keys.CLAIM_FILTER))
    cells = (cell for each in entries for cell in decode_value(each.value, list[bytes]))
    assert sum(map(len, cells)) == 2 * len(OLD_HASHES)


async def test_only_a_repeat_of_an_archived_key_needs_the_object_store(metro):
    metro.is_object_store_down = True
    assert await metro.vote_all(NEW_HASHES, "first") == {"first"}
    assert await metro.vote_all(NEW_HASHES, "second") == {"first"}
    with pytest.raises(StoreUnavailableError):
        await metro.vote(OLD_HASHES[0], "second")


@pytest.mark.parametrize("index", range(2))
async def test_missing_object_or_manifest_refuses_its_keys(metro, index):
    await metro.objects.delete_object(sorted(metro.objects.database.objects)[index])
    with pytest.raises(StoreUnavailableError):
        await metro.vote(OLD_HASHES[0], "new")


async def test_sweep_rebuilds_a_missing_manifest(metro):
    await metro.objects.delete_object(MANIFEST_PATH)
    await metro.vote(NEW_HASHES[0], "old")
    await metro.sweep_at(2 * MIN_ARCHIVED_AGE_S)
    assert await metro.vote_all([*OLD_HASHES, NEW_HASHES[0]], "new") == {"old"}


async def test_recent_claims_stay_in_the_journal():
    metro = Metro()
    await metro.vote_all(OLD_HASHES, "old")
    metro.set_time(1)
    await metro.vote_all(NEW_HASHES, "new")
    await metro.sweep_at(MIN_ARCHIVED_AGE_S)
    assert len(metro.list_keys(keys.CLAIM)) == len(NEW_HASHES)


async def test_expiry_frees_the_keys_and_leaves_only_an_empty_manifest(metro):
    await metro.vote(NEW_HASHES[0], "old")
    expiry_s = Claim("old", b"", 60.0).lifetime_s
    await metro.sweep_at(expiry_s - 1)
    assert await metro.vote_all([*OLD_HASHES, NEW_HASHES[0]], "new") == {"old"}
    await metro.sweep_at(expiry_s + MIN_ARCHIVED_AGE_S)
    assert metro.database.entries.keys() == {keys.CLAIM_STATE, keys.CLOCK, keys.ARCHIVE_POSITION}
    assert list(metro.objects.database.objects) == [MANIFEST_PATH]
    assert await metro.vote_all(HASHES, "new") == {"new"}


async def test_withdrawal_frees_only_the_claim_that_it_names(metro):
    await metro.vote(NEW_HASHES[0], "first")
    for withdrawn_id, expected_id in (("", "first"), ("other", "first"), ("first", "second")):
        await metro.table.cast_vote(NEW_HASHES[0], None, [withdrawn_id], 0)
        assert await metro.vote(NEW_HASHES[0], "second") == expected_id


async def test_replacement_hides_the_archived_claim_also_once_it_is_archived(metro):
    assert await metro.vote_all(OLD_HASHES, "new", replaced_id="other") == {"old"}
    assert await metro.vote_all(OLD_HASHES, "new", replaced_id="old") == {"new"}
    await metro.sweep_at(2 * MIN_ARCHIVED_AGE_S)
    assert not metro.list_keys(keys.CLAIM)
    assert await metro.vote_all(OLD_HASHES, "newest", replaced_id="old") == {"new"}


async def test_withdrawal_of_an_archived_claim_frees_its_key(metro):
    await metro.table.cast_vote(OLD_HASHES[0], None, ["old"], 0)
    await metro.sweep_at(2 * MIN_ARCHIVED_AGE_S)
    assert await metro.vote(OLD_HASHES[0], "new") == "new"
    assert await metro.vote(OLD_HASHES[0], "newest") == "new"


@pytest.mark.parametrize("prefix", [keys.CLAIM_FILTER, keys.CLAIM_INDEX])
async def test_corrupt_filter_changes_no_vote_and_is_repaired(metro, prefix):
    values = {key: metro.database.entries[key].value for key in metro.list_keys(prefix)}
    for key in values:
        metro.put(key, b"\xff")
    assert await metro.vote_all(OLD_HASHES, "new") == {"old"}
    assert await metro.vote_all(NEW_HASHES, "new") == {"new"}
    await metro.sweep_at(2 * MIN_ARCHIVED_AGE_S)
    assert all(metro.database.entries[key].value != b"\xff" for key in values)


@pytest.mark.parametrize("seed", range(5))
def test_manifest_finds_each_claim_as_objects_come_and_go(seed):
    rng, manifest, contents = random.Random(seed), archive.Manifest(), {}
    for index in range(30):
        digests = [b"\0\0" + rng.randbytes(14) for _ in range(rng.randint(1, 100))]
        manifest.add_object(path := str(index), dict.fromkeys(digests, StoredClaim(None, 1.0)))
        contents[path] = digests
        if rng.random() < 0.4:
            del contents[manifest.objects[tag := rng.choice(list(manifest.objects))].path]
            manifest.remove_objects([tag])
    key = archive.get_bucket_key(bytes(16))
    bucket = Entry(key, manifest.encode_filter(0)[key], 1)
    assert sum(map(len, manifest.tags)) == sum(map(len, contents.values()))
    for path, digests in contents.items():
        for digest in digests:
            assert archive.may_be_archived(bucket, digest)
            assert path in [each.path for each in manifest.find_objects(digest)]


async def test_corrupt_claim_refuses_its_key_for_the_longest_lifetime():
    metro = Metro()
    metro.put(get_claim_key(HOMES.compute_digest(HASHES[0])), b"\xff")
    for time_s in (0, MAX_LIFETIME_S - 1):
        await metro.sweep_at(time_s)
        with pytest.raises(StoreUnavailableError):
            await metro.vote(HASHES[0], "new")
    await metro.sweep_at(MAX_LIFETIME_S)
    assert await metro.vote(HASHES[0], "new") == "new"


async def test_recovered_journal_gives_no_vote_before_its_rebuild(metro):
    metro.database.cluster_id += 1
    with pytest.raises(StoreUnavailableError):
        await metro.vote(NEW_HASHES[0], "new")


@pytest.mark.parametrize(("reliable_s", "min_version"), [(0, 2), (MAX_LIFETIME_S, 3)])
async def test_caller_with_outdated_homes_gets_no_vote(metro, reliable_s, min_version):
    homes = KeyHomes(b"salt", sets=dict.fromkeys((2, 3), HomeSet(("denver",))))
    state = TableState(homes, metro.database.cluster_id, reliable_s)
    metro.put(keys.CLAIM_STATE, encode_value(state))
    vote = await metro.table.cast_vote(NEW_HASHES[0], None, (), min_version)
    assert vote.is_reliable == (not reliable_s)
    with pytest.raises(StoreUnavailableError):
        await metro.table.cast_vote(NEW_HASHES[0], None, (), min_version - 1)


async def test_latest_expiry_covers_the_journal_and_the_archive(metro):
    lifetime_s = Claim("old", b"", 60.0).lifetime_s
    assert await metro.sweeper.find_latest_expiry() >= lifetime_s
    other = Metro()
    assert await other.sweeper.find_latest_expiry() == 0
    await other.vote(HASHES[0], "old")
    assert await other.sweeper.find_latest_expiry() == lifetime_s


def test_tags_outlast_the_longest_claim():
    assert (archive.TAG_COUNT - 2) * sweep.SWEEP_DURATION_S > MAX_LIFETIME_S


async def test_write_without_a_read_never_hides_an_archived_claim(metro):
    transactions, transact = [], metro.transact
    metro.transact = lambda each: transactions.append(each) or transact(each)
    assert await metro.vote_all(NEW_HASHES, "new") == {"new"}
    assert len(transactions) == len(NEW_HASHES)
    assert await metro.vote_all(OLD_HASHES, "new") == {"old"}
    await metro.sweep_at(2 * MIN_ARCHIVED_AGE_S)
    assert not metro.list_keys(keys.CLAIM)
    assert await metro.vote_all(OLD_HASHES, "newest") == {"old"}


@pytest.mark.parametrize("seed", range(10))
async def test_key_has_one_claim_beside_two_sweepers_and_lost_replies(seed):
    metro, request_ids = Metro(seed), {}
    metro.sweeper = ClaimSweeper(metro, metro.objects, Runtime(), 0)
    metro.fault_probability = 0.1

    async def vote_at_random(caller):
        for index in range(150):
            key_hash = metro.rng.choice(HASHES[: index // 2 + 1][-4:])
            vote = metro.vote(key_hash, f"{caller}-{index}")
            if isinstance(result := (await asyncio.gather(vote, return_exceptions=True))[0], str):
                assert request_ids.setdefault(key_hash, result) == result

    async def sweep_repeatedly():
        for _ in range(100):
            await asyncio.gather(metro.sweeper.sweep_slice(SLICE_NUMBER), return_exceptions=True)

    await asyncio.gather(*map(vote_at_random, range(3)), sweep_repeatedly(), sweep_repeatedly())
    metro.fault_probability = 0
    assert len(metro.objects.database.objects) > 5
    assert {each: await metro.vote(each, "last") for each in request_ids} == request_ids


async def test_claim_that_is_archived_as_its_predecessor_expires_holds():
    """K1505. The bucket's bytes stay the same."""
    metro, key_hash = Metro(), HASHES[0]
    metro.set_time(0)
    await metro.vote(key_hash, "first")
    await metro.sweep_at(MIN_ARCHIVED_AGE_S + 1)
    metro.set_time(expiry_s := Claim("first", b"", 60.0).lifetime_s + 1)
    assert await metro.vote(key_hash, "second") == "second"
    await metro.sweep_at(expiry_s + MIN_ARCHIVED_AGE_S + 1)
    assert await metro.vote(key_hash, "third") == "second"


@pytest.mark.parametrize(
    ("time_s", "copy_id", "expected_id"),
    [(30, "req_9", "req_5"), (90, "req_1", "req_5"), (90, "req_9", "req_9")],
)
async def test_copy_replaces_only_an_earlier_claim_past_its_retention(time_s, copy_id, expected_id):
    metro = Metro()
    await metro.vote(NEW_HASHES[0], "req_5")
    metro.set_time(time_s)
    await metro.table.store_copy(NEW_HASHES[0], Claim(copy_id, b"", 60.0), age_s=0.0)
    assert (await metro.table.read_slot(NEW_HASHES[0])).claim.request_id == expected_id
