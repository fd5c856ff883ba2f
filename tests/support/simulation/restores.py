"""Restores of a simulated journal."""

import asyncio
import functools

from msgspec.structs import replace

from hearthline.journal.records import Outcome
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import CreateTenant
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.values import decode_value
from hearthline.testbed.simulator.credentials import ROOT_SIGNING_KEY
from tests.support.journal_simulation import (
    call_router,
    fetch_result,
    restore_database,
    run_script,
)
from tests.support.simulator import METRO, create_cluster, make_call, submit_request

API_KEY = "hl-key"
KEY_HASH = hash_secret(API_KEY)


async def commit_change(cluster, router_id, *changes):
    """Act as the admin port's `POST /registry`, and create the tenant of the tests' requests."""

    def build_changes(registry):
        return [*([] if "tenant" in registry.tenants else [CreateTenant("tenant")]), *changes]

    async def append_changes(router):
        try:
            router.registry.check_loaded()
            await router.registry.log.append_changes(ROOT_SIGNING_KEY, build_changes)
            await router.registry.synchronize_metro(router.registry.log.position.number)
        except (ObjectStoreUnavailableError, StoreUnavailableError) as error:
            return error  # In a router's task, it would end the simulation.

    if error := await call_router(cluster, router_id, append_changes):
        raise error


def check_key(cluster, router_id, api_key=API_KEY):
    try:
        cluster.routers[router_id].router.service.authenticate(api_key)
    except RequestError as error:
        return error.failure.status
    return 200


async def sample_values(get_value, duration_s):
    values = set()
    for _ in range(round(duration_s / 0.005)):
        values.add(get_value())
        await asyncio.sleep(0.005)
    return values


def replace_entries(database, entries):
    database.apply_transaction(Transaction(deletes=list(database.entries)))
    database.apply_transaction(Transaction(puts=[(e.key, e.value) for e in entries]))
    database.cluster_id += 1


async def submit_unstored(monkeypatch, cluster, router_id, *, is_delivered):
    service = cluster.routers[router_id].router.service
    submit = service.submit
    with monkeypatch.context() as patch:
        patch.setattr(service, "submit", lambda each: submit(replace(each, is_stored=False)))
        record = await submit_request(cluster, router_id, 5, is_background=not is_delivered)
    await asyncio.sleep(3)
    return record


def restore_erased_texts(monkeypatch, disturb_router=lambda simulated: None):
    """Return the results for texts delivered before a backup, after it and never, and the keys."""
    cluster, results = create_cluster(), []
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers
    submit = functools.partial(submit_unstored, monkeypatch, cluster, router_id)

    async def run_steps():
        records = [await submit(is_delivered=each) for each in (True, False, False)]
        backup = dict(database.entries)
        assert (await make_call(cluster, records[1], "fetch", router_id, 1)).http_status == 200
        await asyncio.sleep(100)
        disturb_router(cluster.routers[router_id])
        restore_database(database, backup)
        await asyncio.sleep(8)
        results.extend([await fetch_result(cluster, other_id, r.request_id) for r in records])

    run_script(cluster, run_steps)
    entries = [each for key, each in database.entries.items() if key.startswith(keys.TEXT)]
    return results, [each.key for each in entries if decode_value(each.value, Outcome).events]
