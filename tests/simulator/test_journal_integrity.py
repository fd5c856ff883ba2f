"""Corrupt values fail only their own requests, and a router never serves from a stale registry."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from hearthline.journal.queue import StoredBill
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import (
    AddKey,
    CreateTenant,
    RevokeKey,
)
from hearthline.router import maintenance as journal_maintenance
from hearthline.store import keys
from hearthline.store.corruption import count_corrupt_values
from hearthline.store.interface import Transaction
from hearthline.store.values import decode_value, encode_value
from hearthline.testbed.scenario import Journal
from tests.support.journal_simulation import fetch_result, run_script
from tests.support.simulation.restores import commit_change
from tests.support.simulator import METRO, create_cluster, submit_request

PREFIXES = {name: value for name, value in vars(keys).items() if name.isupper()}
del PREFIXES["PREFIX"], PREFIXES["FORMAT_VERSION"]
CORRUPT_VALUES = (b"", b"\x01\xc1", b"\x81not zstd", b"\x7f\x80", encode_value("wrong type"))
KEY_HASH = hash_secret("revoked")


def predict_result(request_id, corrupt_keys):
    name = request_id.encode()
    own_keys = {keys.RECORD + name, keys.WORK + name, keys.OUTCOME + name}
    return "completed" if own_keys.isdisjoint(corrupt_keys) else "internal_error"


@pytest.mark.parametrize("name", PREFIXES)
def test_metro_serves_and_expires_outcomes_after_corruption_of(name):
    cluster, rng = (
        create_cluster(journal=Journal(retention_s=8, stored_retention_s=8)),
        random.Random(name),
    )
    database, (first_id, second_id, _) = cluster.journals[METRO].database, cluster.routers

    archiving_keys = set()

    def observe_read(sender, transaction, result):
        if transaction.is_bulk and sender.name != second_id:
            archiving_keys.update(each.key for each in result.entries)

    cluster.journals[METRO].observers.append(observe_read)

    async def check_service():
        await commit_change(cluster, first_id, CreateTenant("a"), AddKey("a", KEY_HASH))
        await commit_change(cluster, first_id, RevokeKey(KEY_HASH))
        records = [await submit_request(cluster, first_id, idempotency_key="batched")]
        await asyncio.sleep(3)
        records.append(await submit_request(cluster, first_id))
        options = {"idempotency_key": "running", "is_background": True}
        records.append(await submit_request(cluster, second_id, **options))
        prefix = PREFIXES[name]
        targets = [key for key in database.entries if key.startswith(prefix)] or [prefix + b"0"]
        bills = {k: e for k, e in database.entries.items() if k.startswith(keys.BILL)}
        lost_keys = [
            key
            for key in targets
            if name != "OUTCOME"
            or (
                (bill := bills.get(key.replace(keys.OUTCOME, keys.BILL)))
                and decode_value(bill.value, StoredBill).new_outcome
                and key not in archiving_keys
            )
        ]  # The archive or the archiver has a copy of every other outcome.
        puts = [(k, rng.choice(CORRUPT_VALUES)) for k in (targets if b"/" in prefix else [prefix])]
        database.apply_transaction(Transaction(puts=puts))
        cluster.routers[second_id].kill()
        cluster.routers[second_id].start()
        await asyncio.sleep(3)
        results = [await fetch_result(cluster, first_id, each.request_id) for each in records]
        assert results == [predict_result(each.request_id, lost_keys) for each in records]
        if name in ("RECORD", "WORK", "OUTCOME"):
            assert ("internal_error" in results) == bool(lost_keys) and count_corrupt_values()
        assert await fetch_result(cluster, second_id, "", "revoked") == "invalid_api_key"
        assert KEY_HASH in cluster.routers[second_id].router.registry.current.revoked_keys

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
        await commit_change(cluster, router_id, CreateTenant("a"), AddKey("a", KEY_HASH))
        request_id = (await submit_request(cluster, other_id)).request_id
        assert await fetch_result(cluster, router_id, request_id, "revoked") == "completed"
        simulated.host.is_partitioned = True
        await commit_change(cluster, other_id, RevokeKey(KEY_HASH))
        await asyncio.sleep(2)
        simulated.host.is_partitioned = False
        results = [
            await fetch_result(cluster, router_id, request_id, "revoked") for _ in range(200)
        ]
        assert set(results) == {"journal_unavailable", "invalid_api_key"}

    run_script(cluster, check_revocation)


def test_outcomes_expire_although_another_step_always_fails(monkeypatch):
    """An unexpected exception in the journal's maintenance ends no router."""
    monkeypatch.setattr(journal_maintenance, "expire_texts", Mock(side_effect=ValueError))
    monkeypatch.setattr("hearthline.jobs._logger", logger := Mock())
    cluster = create_cluster(journal=Journal(retention_s=8, stored_retention_s=8))
    router_id = next(iter(cluster.routers))

    async def check_expiry():
        request_id = (await submit_request(cluster, router_id)).request_id
        await asyncio.sleep(20)
        assert await fetch_result(cluster, router_id, request_id) == "request_expired"

    run_script(cluster, check_expiry)
    assert logger.error.called
