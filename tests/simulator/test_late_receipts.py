"""A stream's receipt is billed whenever it arrives, and whoever owns its request by then."""

import asyncio

import pytest

from hearthline.journal.requests import VersionedRecord
from hearthline.store import keys
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    create_fleet,
    run_and_read_bills,
    submit,
)
from tests.support.simulation.receipts import (
    LONG_TOKEN_COUNT,
    OTHER_ROUTER,
    check_bill,
    find_running_request,
)
from tests.support.simulator import METRO, create_cluster, make_call


def test_fetch_of_a_cancelled_request_leaves_the_bill_of_its_stream():
    cluster, records = create_fleet(), []

    async def run_script():
        stream = asyncio.ensure_future(submit(cluster, ENTRY_ROUTER))
        await asyncio.sleep(1.5)
        record = find_running_request(cluster)
        fetches = [make_call(cluster, record, "fetch", r, 20) for r in (OWNER_ROUTER, OTHER_ROUTER)]
        await asyncio.gather(*fetches, make_call(cluster, record, "cancel", OWNER_ROUTER))
        records.append(await stream)

    assert check_bill(cluster, run_script, records).outcome.failure


@pytest.mark.parametrize("token_count", [600, LONG_TOKEN_COUNT])
def test_stream_that_is_closed_while_its_router_is_paused_is_billed(token_count):
    cluster, records = create_fleet(), []

    async def run_script():
        stream = submit(cluster, OWNER_ROUTER, timeout_s=2, token_count=token_count)
        stream = asyncio.ensure_future(stream)
        await asyncio.sleep(1.5)
        await cluster.pause("router", OWNER_ROUTER)
        records.append(await stream)
        await asyncio.sleep(5)
        await cluster.resume("router", OWNER_ROUTER)

    trace = check_bill(cluster, run_script, records, max_in_flight_tokens=32)
    assert len({record.owner for _, record in trace.records}) == 2


@pytest.mark.parametrize(
    ("token_count", "router_id"),
    [(240, OWNER_ROUTER), (LONG_TOKEN_COUNT, OWNER_ROUTER), (LONG_TOKEN_COUNT, ENTRY_ROUTER)],
)
def test_stream_that_is_deleted_while_its_router_is_paused_is_billed(token_count, router_id):
    cluster, records = create_fleet(), []

    async def run_script():
        stream = asyncio.ensure_future(submit(cluster, router_id, token_count=token_count))
        await asyncio.sleep(1.5)
        record = find_running_request(cluster)
        await cluster.pause("router", router_id)
        await asyncio.sleep(10)
        await make_call(cluster, record, "delete", OTHER_ROUTER)
        await cluster.resume("router", router_id)
        records.append(await stream)

    check_bill(cluster, run_script, records)
    assert records[0].calls[0].error_code == "request_deleted"


@pytest.mark.parametrize("cut_s", [45, 80])
@pytest.mark.parametrize("token_count", [240, LONG_TOKEN_COUNT])
def test_receipt_that_a_partition_delays_is_billed(token_count, cut_s):
    cluster, records = create_fleet(), []
    owners = [router.host for name, router in cluster.routers.items() if name != ENTRY_ROUTER]

    async def run_script():
        stream = submit(cluster, ENTRY_ROUTER, timeout_s=1.7, token_count=token_count)
        stream = asyncio.ensure_future(stream)
        await asyncio.sleep(1.5)
        with cut_routes(cluster.hosts[ENTRY_ROUTER], owners):
            records.append(await stream)
            await asyncio.sleep(cut_s)

    trace = check_bill(cluster, run_script, records)
    assert bool(trace.outcome.failure) == (token_count == LONG_TOKEN_COUNT)


def test_fetch_of_a_request_whose_stream_was_broken_and_never_resumed_is_free():
    cluster = create_fleet()

    async def run_script():
        stream = asyncio.ensure_future(submit(cluster, ENTRY_ROUTER, token_count=LONG_TOKEN_COUNT))
        await asyncio.sleep(1.5)
        cluster.routers[ENTRY_ROUTER].kill()
        record = await stream
        cluster.routers[ENTRY_ROUTER].start()
        await asyncio.sleep(40)
        call = await make_call(cluster, record, "fetch", OWNER_ROUTER, 0)
        assert call.error_code == "request_cancelled"

    assert list(run_and_read_bills(cluster, run_script)[0].values()) == [(0, 0)]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("pause_s", [0, 5])
def test_cancel_during_an_adoption_leaves_the_bill_of_a_surviving_stream(seed, pause_s):
    """With a pause of the stream's router, the cancel always reaches the adopter first."""
    cluster, records, reader_id = create_cluster(seed=seed), [], f"{METRO}-router-2"

    async def run_script():
        first = asyncio.ensure_future(submit(cluster, OWNER_ROUTER, token_count=LONG_TOKEN_COUNT))
        await asyncio.sleep(1)
        records.append(record := find_running_request(cluster))
        stream = asyncio.ensure_future(make_call(cluster, record, "resume", reader_id, None, 0))
        await asyncio.sleep(2)
        cluster.routers[OWNER_ROUTER].kill()
        cancel = asyncio.ensure_future(make_call(cluster, record, "cancel", OTHER_ROUTER))
        if pause_s:
            await cluster.pause("router", reader_id)
            await asyncio.sleep(pause_s)
            await cluster.resume("router", reader_id)
        await asyncio.gather(cancel, first, stream)
        cluster.routers[OWNER_ROUTER].start()

    assert check_bill(cluster, run_script, records).outcome.failure


def test_cancelled_background_request_pays_for_the_tokens_that_its_home_has_reported():
    """A home reports the output of a request that is not streamed once a second."""
    token_counts = []
    for running_s in (0.5, 5):
        cluster = create_fleet()

        async def run_script(cluster=cluster, running_s=running_s):
            options = {"is_background": True, "token_count": LONG_TOKEN_COUNT}
            record = await submit(cluster, OWNER_ROUTER, **options)
            await asyncio.sleep(running_s)
            await make_call(cluster, record, "cancel", OWNER_ROUTER)

        ((_, token_count),) = run_and_read_bills(cluster, run_script)[0].values()
        token_counts.append(token_count)
    assert token_counts[0] == 1 and token_counts[1] > 100


def test_fetch_through_a_replaced_owner_is_billed():
    """The owner keeps its session and its copy of the request, which has an earlier receipt."""
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def run_script():
        record = await submit(cluster, OWNER_ROUTER, timeout_s=1, token_count=90)
        await asyncio.sleep(0.1)
        state = owner.router.requests.by_id[record.request_id].state
        current = VersionedRecord(record.request_id, state.record, state.revision)
        with cut_routes(owner.host, [cluster.homes[state.record.node_id].host]):
            takeover = other.router.execution.recovery.take_over_request(current, needs_node=True)
            other.process.start_task(takeover)
            while keys.RECORD + record.request_id.encode() in database.entries:
                await asyncio.sleep(0.02)
            assert record.request_id in owner.router.requests.by_id
            call = await make_call(cluster, record, "fetch", OWNER_ROUTER, 0)
            assert call.result == "completed"

    database = cluster.journals[METRO].database
    ((_, token_count),) = run_and_read_bills(cluster, run_script)[0].values()
    assert token_count == 90
