"""The registry's changes, on a real store."""

import asyncio
import copy
import random

import pytest

from hearthline.journal.state import JournalState
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import changes
from hearthline.registry.changes import ApiKey, Registry, RegistryError
from hearthline.registry.client import RegistryClient
from hearthline.registry.entries import RegistryCache, RegistryEntry
from hearthline.registry.models import Canary, Model
from hearthline.runtime import Runtime
from hearthline.store.interface import Transaction
from hearthline.store.sqlite.store import SqliteStore


@pytest.fixture
async def store(tmp_path):
    store = await SqliteStore.open(tmp_path / "journal.sqlite", 1 << 30)
    yield store
    await store.close()


def create_client(store):
    return RegistryClient(store, JournalState(), Runtime())


async def commit_change(client, change):
    await client.update(lambda registry: change.apply(registry, 0.0))


async def read_registry(store):
    await (client := create_client(store)).refresh()
    return client.current


def draw_change(rng):
    name, digest = rng.choice("abc"), hash_secret(str(rng.randrange(12)))
    return rng.choice(
        [
            changes.CreateTenant(name),
            changes.UpdateTenant(name, rng.choice([None, 2.0]), rng.choice([None, 0.0, 5.0])),
            changes.AddKey(name, digest, revokes_others=rng.random() < 0.3),
            changes.RevokeKey(digest[:12]),
            changes.AddToken(name, digest, 1000.0),
            changes.RevokeHome(name),
            changes.DrainHome(name, rng.random() < 0.5),
        ]
    )


@pytest.mark.parametrize("seed", range(10))
def test_changes_are_idempotent_and_never_undo_a_revocation(seed):
    rng, registry = random.Random(seed), Registry()
    for now in range(200):
        change, before = draw_change(rng), copy.deepcopy(registry)
        try:
            change.apply(registry, now)
        except RegistryError:
            assert registry == before
            continue
        repeated = copy.deepcopy(registry)
        change.apply(repeated, now + 0.5)
        assert repeated == registry
        assert registry.revoked_homes >= before.revoked_homes
        assert all(registry.api_keys[k] == v for k, v in before.api_keys.items() if v.is_revoked)


async def test_concurrent_changes_are_all_kept(store):
    names = [f"tenant-{index}" for index in range(20)]
    await asyncio.gather(
        *(commit_change(create_client(store), changes.CreateTenant(name)) for name in names)
    )
    assert set((await read_registry(store)).tenants) == set(names)


async def test_one_of_several_concurrent_redemptions_wins(store):
    await commit_change(create_client(store), changes.AddToken("home", "digest", 10.0))

    def redeem_token(public_key, now=1.0):
        return create_client(store).update(lambda r: r.redeem_token("digest", public_key, now))

    keys = [bytes([index]) for index in range(5)]
    results = await asyncio.gather(*map(redeem_token, keys), return_exceptions=True)
    (winner,) = [k for k, result in zip(keys, results, strict=True) if result is None]
    await redeem_token(winner)
    with pytest.raises(RegistryError, match="expired"):
        await redeem_token(winner, now=10.0)


async def test_oversized_entry_is_refused(store):
    model = Model(canaries=(Canary("a" * 20_000, ("a",)),) * 200)
    with pytest.raises(RegistryError, match="models/large would have"):
        await create_client(store).update(lambda registry: registry.models.update(large=model))


def test_release_outranks_an_earlier_quarantine_that_its_metro_has_not_seen():
    cache, release = RegistryCache(), changes.ReleaseHome("home")
    (entry,) = cache.plan_changes(lambda registry: release.apply(registry, 2), 2, is_repeat=False)
    assert entry == RegistryEntry.create("quarantined_homes", "home", 2000, None)


def test_key_index_does_not_grow_with_changes_of_one_key():
    cache, key_hash = RegistryCache(), hash_secret("key")
    for version, key in enumerate([ApiKey("a"), None, ApiKey("a"), ApiKey("b"), ApiKey("b", True)]):
        cache.set_entry(RegistryEntry.create("api_keys", key_hash, version, key))
        assert sum(map(len, cache._key_index)) == (2 if key else 0)


async def test_condition_fails_once_its_entry_changes(store):
    client = create_client(store)

    async def check_condition():
        return (
            await store.transact(Transaction([client.get_condition("tenants", "a")]))
        ).is_applied

    for change in (changes.CreateTenant("a"), changes.UpdateTenant("a", 2.0)):
        await client.refresh()
        await commit_change(create_client(store), changes.RevokeHome(type(change).__name__))
        assert await check_condition()
        await commit_change(create_client(store), change)
        assert not await check_condition()
