"""The registry's changes, on a real store."""

import asyncio
import copy
import random

import pytest

from hearthline.journal import registry as changes
from hearthline.journal.registry import Registry, RegistryError, read_registry, update_registry
from hearthline.journal.sqlite_store import SqliteStore
from hearthline.protocol.credentials import hash_secret


@pytest.fixture
async def store(tmp_path):
    store = await SqliteStore.open(tmp_path / "journal.sqlite", 1 << 30)
    yield store
    await store.close()


async def commit_change(store, change):
    return await update_registry(store, lambda registry: change.apply(registry, 0.0))


def draw_change(rng):
    name, digest = rng.choice("abc"), hash_secret(str(rng.randrange(12)))
    return rng.choice(
        [
            changes.CreateTenant(name),
            changes.UpdateTenant(name, rng.choice([None, 2.0]), rng.choice([None, 0.0, 5.0])),
            changes.AddKey(name, digest, revokes_others=rng.random() < 0.3),
            changes.RevokeKey(digest[:12]),
            changes.CopyKey(name, digest, rng.random() < 0.3),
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
    await asyncio.gather(*(commit_change(store, changes.CreateTenant(name)) for name in names))
    current = await read_registry(store)
    assert set(current.registry.tenants) == set(names)
    assert await read_registry(store, current) is current


async def test_one_of_several_concurrent_redemptions_wins(store):
    await commit_change(store, changes.AddToken("home", "digest", 10.0))

    def redeem_token(public_key, now=1.0):
        return update_registry(store, lambda r: r.redeem_token("digest", public_key, now))

    keys = [bytes([index]) for index in range(5)]
    results = await asyncio.gather(*map(redeem_token, keys), return_exceptions=True)
    (winner,) = [k for k, result in zip(keys, results, strict=True) if isinstance(result, Registry)]
    await redeem_token(winner)
    with pytest.raises(RegistryError, match="expired"):
        await redeem_token(winner, now=10.0)


async def test_full_registry_still_accepts_revocations(store, monkeypatch):
    await commit_change(store, changes.CreateTenant("first"))
    monkeypatch.setattr(changes, "MAX_REGISTRY_BYTES", 10)
    with pytest.raises(RegistryError, match="exceed"):
        await commit_change(store, changes.CreateTenant("second"))
    assert (await commit_change(store, changes.RevokeHome("home"))).revoked_homes == {"home"}
