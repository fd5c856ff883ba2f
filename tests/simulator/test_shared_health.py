"""One tenant's, key's or model's refusal changes no router's or metro's health."""

import asyncio
import contextlib

import pytest

from hearthline.claims.records import hash_idempotency_key
from hearthline.claims.table import get_claim_key
from hearthline.protocol.errors import RequestError
from hearthline.registry.routing import Route
from hearthline.router import failures
from hearthline.router.claims.voting import KeyAddress
from hearthline.store.interface import Transaction
from hearthline.testbed.scenario import Metro
from tests.support.journal_simulation import call_router, run_script
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    set_weights,
    submit_once,
)
from tests.support.simulation.keys import NEW_REQUESTS, REQUESTS, Fleet
from tests.support.simulator import create_cluster


def refuse_submissions(cluster, metro, failure):
    async def refuse(submission, *arguments, **options):
        raise RequestError(failure)

    for router_id in cluster.plan.metros[metro].router_ids:
        cluster.routers[router_id].router.local_submitter.submit = refuse


def list_remote_routers(cluster, metro):
    return [*cluster.routers[ENTRY_ROUTER].router.ingress.metros._routers[metro].values()]


def test_full_share_of_the_journal_marks_no_router_unready():
    """K1211."""
    cluster = create_fleet()

    async def run_steps():
        await set_weights(cluster, east=1.0, west=0.0)
        refuse_submissions(cluster, "east", failures.JOURNAL_FULL)
        for request in create_requests(5):
            assert (await submit_once(cluster, request)).calls[0].http_status == 503
            assert all(each.is_ready for each in list_remote_routers(cluster, "east"))

    run_script(cluster, run_steps)


def test_one_tenants_refusals_beside_free_slots_mark_no_metro_busy():
    """K1210."""
    cluster = create_fleet()

    async def run_steps():
        await set_weights(cluster, east=0.0, west=1.0)
        refuse_submissions(cluster, "west", failures.FLEET_BUSY)
        for request in create_requests(20):
            assert (await submit_once(cluster, request)).calls[0].http_status == 429
            assert not list_remote_routers(cluster, "west")[0].load.busy_models

    run_script(cluster, run_steps)


def test_unreadable_claim_fails_only_its_own_key():
    """K1208."""
    fleet = Fleet(3)

    async def run_steps():
        key_hash = hash_idempotency_key("tenant", REQUESTS[0].label)
        put = get_claim_key(fleet.get_homes().compute_digest(key_hash)), b"\0corrupt"
        for journal in fleet.cluster.journals.values():
            journal.database.apply_transaction(Transaction(puts=[put]))
        voting = fleet.cluster.routers["east-router-0"].router.ingress._voting
        key = KeyAddress(key_hash, "tenant", Route())

        async def resolve_key(_):
            with contextlib.suppress(RequestError):
                return await voting.resolve_key(key, None, ())

        assert not await call_router(fleet.cluster, "east-router-0", resolve_key)
        assert voting.can_decide(KeyAddress(b"another key", "tenant", Route()))
        await fleet.submit_new(NEW_REQUESTS[:3])

    fleet.run(run_steps)


@pytest.mark.parametrize("is_idle", [False, True])
def test_only_metro_with_the_model_is_found(monkeypatch, is_idle):
    """K1209. A router with homes does not poll until it has a request."""
    names = "east", "north", "south", "west", "inland"
    cluster = create_cluster(metros=tuple(Metro(name, 2) for name in names), forwarding=True)

    async def run_steps():
        for name in names[:-1]:
            router = cluster.routers[f"{name}-router-0"].router
            monkeypatch.setattr(router.fleet, "get_pool", lambda model: None)
        await asyncio.sleep(70 * is_idle)
        requests = create_requests(6, output_tokens=2)
        records = await asyncio.gather(
            *(submit_once(cluster, r, "east-router-0") for r in requests)
        )
        assert {each.calls[0].result for each in records} == {"completed"}

    run_script(cluster, run_steps)


@pytest.mark.parametrize(("is_east_busy", "expected_status"), [(False, 200), (True, 429)])
def test_prompt_that_fits_only_one_metro_gets_no_final_error(is_east_busy, expected_status):
    """K1215."""
    cluster = create_fleet()

    async def run_steps():
        refuse_submissions(cluster, "west", failures.describe_context_overflow("too long"))
        if is_east_busy:
            for node_id in cluster.homes:
                await cluster.set_budget(node_id, 0)
            await asyncio.sleep(4)
        for request in create_requests(20, output_tokens=2):
            assert (await submit_once(cluster, request)).calls[0].http_status == expected_status

    run_script(cluster, run_steps)
