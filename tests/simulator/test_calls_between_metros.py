"""Calls by ID use the addresses, the readiness and the settings of the request's metro."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.journal_simulation import call_router
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    submit_once,
)
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


async def complete_in_east(cluster):
    await cluster.wait_until_ready()
    for request in create_requests(20, output_tokens=2):
        record = await submit_once(cluster, request)
        if parse_metro(record.request_id) == "east":
            return record
    raise RuntimeError("no request ran in the metro east")


async def fetch_repeatedly(cluster, record):
    return {(await make_call(cluster, record, "fetch", ENTRY_ROUTER, 0)).result for _ in range(12)}


def test_fetch_uses_a_learned_router_also_after_a_reload():
    cluster = create_fleet()
    entry = cluster.routers[ENTRY_ROUTER].router
    metros = tuple(replace(m, link_addresses=m.link_addresses[:1]) for m in entry.config.metros)
    entry.apply_config(replace(entry.config, metros=metros))

    async def fetch_without_listed_router():
        record = await complete_in_east(cluster)
        cluster.routers["east-router-0"].kill()
        entry.apply_config(entry.config)
        return await fetch_repeatedly(cluster, record)

    assert cluster.scheduler.run(fetch_without_listed_router()) == {"completed"}


@pytest.mark.parametrize("delay_s", [0, 10])
def test_fetch_avoids_a_router_without_its_journal(delay_s):
    cluster = create_fleet()

    async def fail_transaction(transaction):
        await asyncio.sleep(0.01)
        raise StoreUnavailableError("the router is cut off from its journal")

    async def fetch_beside_unready_router():
        record = await complete_in_east(cluster)
        cluster.routers["east-router-0"].router.storage.migrated_store.transact = fail_transaction
        await asyncio.sleep(delay_s)
        return await fetch_repeatedly(cluster, record)

    assert cluster.scheduler.run(fetch_beside_unready_router()) == {"completed"}


def test_new_call_does_not_wait_for_a_metro_whose_dials_time_out():
    cluster = create_fleet()
    get_time = cluster.runtime.get_time

    async def set_partition(is_partitioned):
        for router_id in cluster.plan.metros["east"].router_ids:
            cluster.hosts[router_id].is_partitioned = is_partitioned
        await asyncio.sleep(5)

    async def check_polls(service, record):
        started_at = get_time()
        for _ in range(20):
            with pytest.raises(RequestError) as raised:
                await service.fetch(record.tenant, record.request_id, 0, "key hash")
            assert raised.value.failure.code == "metro_unavailable"
        assert get_time() - started_at < 0.1

    async def poll_through_partition():
        record = await complete_in_east(cluster)
        await set_partition(True)
        await call_router(cluster, ENTRY_ROUTER, lambda router: check_polls(router.service, record))
        await set_partition(False)
        return await fetch_repeatedly(cluster, record)

    assert cluster.scheduler.run(poll_through_partition()) == {"completed"}


def test_entry_without_a_catalogue_lists_the_models_of_other_metros():
    cluster = create_fleet()
    cluster.scheduler.run(cluster.wait_until_ready())
    catalogue = cluster.routers[ENTRY_ROUTER].router.catalogue
    catalogue.set_entries({})
    catalogue._fleet._known_models.clear()
    assert catalogue.list_names() == [MODEL]


@pytest.mark.parametrize("has_earlier_call", [False, True])
def test_fetch_uses_an_unlisted_router_without_a_forwarding_table(has_earlier_call):
    cluster = create_cluster(
        metros=(Metro(METRO, nodes=4, routers=2), Metro("west", nodes=4, routers=1))
    )
    west = cluster.routers["west-router-0"].router
    metros = tuple(replace(m, link_addresses=m.link_addresses[:1]) for m in west.config.metros)
    west.apply_config(replace(west.config, metros=metros))

    async def fetch_without_listed_router():
        await cluster.wait_until_ready()
        record = await submit_request(cluster, f"{METRO}-router-1", 2)
        if has_earlier_call:
            call = await make_call(cluster, record, "fetch", "west-router-0", 0)
            assert call.result == "completed"
        await asyncio.sleep(5 if has_earlier_call else 80)
        cluster.routers[f"{METRO}-router-0"].kill()
        await asyncio.sleep(5)
        return await make_call(cluster, record, "fetch", "west-router-0", 0)

    assert cluster.scheduler.run(fetch_without_listed_router()).error_code is None
