"""Corrupt values fail only their own requests, and a router never serves from a stale registry."""

import asyncio
import random

import pytest

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import (
    AddKey,
    AddToken,
    CreateTenant,
    DrainHome,
    RevokeKey,
    UpdateTenant,
)
from hearthline.registry.entries import get_shard_index
from hearthline.registry.models import Canary, Model
from hearthline.store import keys
from hearthline.store.corruption import count_corrupt_values
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.scenario import Journal, Metro
from tests.support.journal_simulation import call_router, fetch_result, run_script
from tests.support.simulator import METRO, create_cluster, submit_request

PREFIXES = {name: value for name, value in vars(keys).items() if name.isupper()}
del PREFIXES["PREFIX"]
CORRUPT_VALUES = (b"", b"\x01\xc1", b"\x81not zstd", b"\x7f\x80", encode_value("wrong type"))
KEY_HASH = hash_secret("revoked")


async def apply_changes(cluster, router_id, *changes):
    def modify_registry(registry):
        for change in changes:
            change.apply(registry, 0.0)

    await call_router(cluster, router_id, lambda router: router.registry.update(modify_registry))


def predict_result(request_id, corrupt_keys):
    name = request_id.encode()
    own_keys = {keys.RECORD + name, keys.WORK + name, keys.OUTCOME + name}
    return "completed" if own_keys.isdisjoint(corrupt_keys) else "internal_error"


@pytest.mark.parametrize("name", PREFIXES)
def test_metro_serves_and_expires_outcomes_after_corruption_of(name):
    cluster, rng = create_cluster(journal=Journal(retention_s=8)), random.Random(name)
    database, (first_id, second_id, _) = cluster.journals[METRO].database, cluster.routers

    async def check_service():
        await apply_changes(cluster, first_id, CreateTenant("a"), AddKey("a", KEY_HASH))
        await apply_changes(cluster, first_id, RevokeKey(KEY_HASH))
        records = [await submit_request(cluster, first_id, idempotency_key="batched")]
        await asyncio.sleep(3)
        records.append(await submit_request(cluster, first_id))
        options = {"idempotency_key": "running", "is_background": True}
        records.append(await submit_request(cluster, second_id, **options))
        prefix = PREFIXES[name]
        targets = [key for key in database.entries if key.startswith(prefix)] or [prefix + b"0"]
        puts = [(k, rng.choice(CORRUPT_VALUES)) for k in (targets if b"/" in prefix else [prefix])]
        database.apply_transaction(Transaction(puts=puts))
        if name != "FORMAT_1_REGISTRY":
            cluster.routers[second_id].kill()
            cluster.routers[second_id].start()
        await asyncio.sleep(3)
        results = [await fetch_result(cluster, first_id, each.request_id) for each in records]
        assert results == [predict_result(each.request_id, targets) for each in records]
        if name in ("RECORD", "WORK", "OUTCOME"):
            assert "internal_error" in results and count_corrupt_values()
        assert await fetch_result(cluster, second_id, "", "revoked") == "invalid_api_key"
        assert cluster.routers[second_id].router.registry.current.api_keys[KEY_HASH].is_revoked

        request_id = (await submit_request(cluster, second_id, idempotency_key="new")).request_id
        assert await fetch_result(cluster, first_id, request_id) == "completed"
        await asyncio.sleep(15)
        assert await fetch_result(cluster, first_id, request_id) == "request_expired"
        assert not any(key.startswith((keys.RECORD, keys.WORK)) for key in database.entries)

    run_script(cluster, check_service)


def test_router_applies_a_revocation_before_it_serves_again():
    cluster = create_cluster()
    other_id, router_id, _ = cluster.routers
    simulated = cluster.routers[router_id]

    async def check_revocation():
        await apply_changes(cluster, router_id, CreateTenant("a"), AddKey("a", KEY_HASH))
        request_id = (await submit_request(cluster, other_id)).request_id
        assert await fetch_result(cluster, router_id, request_id, "revoked") == "completed"
        simulated.host.is_partitioned = True
        await apply_changes(cluster, other_id, RevokeKey(KEY_HASH))
        await asyncio.sleep(2)
        simulated.host.is_partitioned = False
        results = [
            await fetch_result(cluster, router_id, request_id, "revoked") for _ in range(200)
        ]
        assert set(results) == {"journal_unavailable", "invalid_api_key"}

    run_script(cluster, check_revocation)


@pytest.mark.parametrize("seed", range(3))
def test_metros_converge_on_the_latest_changes_and_on_every_revocation(seed):
    cluster = create_cluster(metros=tuple(Metro(name, nodes=1, routers=1) for name in "abc"))
    rng, router_ids, hashes = random.Random(seed), list(cluster.routers), []

    async def check_convergence():
        await apply_changes(cluster, router_ids[0], CreateTenant("t"), AddToken("h", KEY_HASH, 9))
        await asyncio.sleep(10)
        for index in range(1, 9):
            absent_id, router_id = rng.sample(router_ids, 2)
            cluster.routers[absent_id].host.is_partitioned = True
            hashes.append(hash_secret(str(index)))
            changes = UpdateTenant("t", index), DrainHome("h", index % 2), AddKey("t", hashes[-1])
            await apply_changes(cluster, router_id, *changes)
            await asyncio.sleep(rng.uniform(0, 4))
            await apply_changes(cluster, router_id, RevokeKey(hashes[-1]))
            cluster.routers[absent_id].host.is_partitioned = False
        await asyncio.sleep(15)
        for router_id, simulated in cluster.routers.items():
            registry = simulated.router.registry.current
            assert (registry.tenants["t"].weight, registry.drained_homes) == (8, set())
            assert all(registry.api_keys[key_hash].is_revoked for key_hash in hashes)
            assert bool(registry.tokens) == (router_id == router_ids[0])
        caches = [each.router.registry.cache for each in cluster.routers.values()]
        assert all(cache.digests == caches[0].digests and not cache.unwritten for cache in caches)

    run_script(cluster, check_convergence)


def test_entries_that_exceed_a_transaction_and_a_frame_are_replicated():
    cluster = create_cluster(metros=tuple(Metro(name, nodes=1, routers=1) for name in "ab"))
    target = cluster.routers["b-router-0"].router.registry
    rng = random.Random(1)
    names = [name for index in range(9000) if not get_shard_index(name := f"m{index}")][:20]
    models = {
        name: Model(canaries=tuple(Canary(rng.randbytes(10_000).hex(), ("a",)) for _ in range(25)))
        for name in names
    }

    async def add_models():
        await call_router(
            cluster,
            "a-router-0",
            lambda router: router.registry.update(lambda registry: registry.models.update(models)),
        )
        await asyncio.sleep(8)
        assert [name for name in names if target.current.models.get(name) != models[name]] == []
        assert not target.cache.unwritten

    run_script(cluster, add_models)
