"""Routers archive outcomes and usage through their own crashes and the stores' faults."""

import asyncio

import pytest

from hearthline.journal.archive_position import may_have_requests
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.store import keys
from hearthline.testbed.simulator.objects import SimulatedObjectStore
from hearthline.testbed.simulator.scheduler import ProcessState
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.journal_simulation import call_router, fetch_result, restore_database, run_script
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

ARCHIVED_S = 170
"""By then an outcome has left the journal."""
STEP_COUNT = 8


def list_outcome_keys(cluster):
    prefixes = keys.OUTCOME, keys.BILL, keys.QUEUE, keys.ARCHIVED
    return [key for key in cluster.journals[METRO].database.entries if key.startswith(prefixes)]


def list_billed_ids(cluster):
    records = list_written_usage(cluster, METRO)
    assert all(each.status == "completed" and each.completion_tokens for each in records)
    return sorted(each.request_id for each in records)


async def fetch_results(cluster, request_ids):
    router_id = next(key for key, each in cluster.routers.items() if not each.process.has_exited)
    return [await fetch_result(cluster, router_id, each) for each in request_ids]


@pytest.mark.parametrize("action", ["kill", "pause"])
@pytest.mark.parametrize("step_index", range(STEP_COUNT))
def test_archiver_that_stops_after_any_write_loses_and_repeats_nothing(step_index, action):
    """A paused one wakes up beside its successor."""
    cluster, steps = create_cluster(), []

    def count_step(sender):
        if len(steps) == step_index:
            router = cluster.routers[sender.name]
            getattr(router, action)()
            cluster.scheduler.main_process.call_later(5, router.resume)
        steps.append(sender.name)

    def observe_object(sender, operation, path):
        if operation == "write" and path.startswith(("log/", "outcomes/", "index/")):
            count_step(sender)

    def observe_transaction(sender, transaction, result):
        if transaction.deletes and keys.ARCHIVE_POSITION in dict(transaction.puts):
            count_step(sender)

    async def run_steps():
        await asyncio.sleep(3)
        cluster.object_service.observers.append(observe_object)
        cluster.journals[METRO].observers.append(observe_transaction)
        request_ids = []
        for _ in range(2):
            request_ids.append(
                (await submit_request(cluster, list(cluster.routers)[-1])).request_id
            )
            await asyncio.sleep(8)
        await asyncio.sleep(ARCHIVED_S)
        assert len(steps) >= STEP_COUNT and list_outcome_keys(cluster) == []
        assert await fetch_results(cluster, request_ids) == ["completed"] * 2
        assert list_billed_ids(cluster) == request_ids

    run_script(cluster, run_steps)


@pytest.mark.parametrize("state", [ProcessState.DEAD, ProcessState.PAUSED])
def test_outage_of_the_object_store_fails_no_stream_and_loses_nothing(state):
    cluster, outage_s = create_cluster(duration_s=600), 300

    async def interrupt_store():
        await asyncio.sleep(3)
        early_id = (await submit_request(cluster, next(iter(cluster.routers)))).request_id
        await asyncio.sleep(ARCHIVED_S)
        cluster.object_service.state = state
        await asyncio.sleep(outage_s)
        assert await fetch_results(cluster, [early_id]) == ["archive_unavailable"]
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(ARCHIVED_S)
        assert list_outcome_keys(cluster) == []
        assert await fetch_results(cluster, [early_id]) == ["completed"]

    requests = [create_request(index, 180_000 + 2000 * index) for index in range(140)]
    run = run_requests(cluster, requests, interrupt_store)
    assert (run.violations, run.leaks) == ([], {})
    assert {each.calls[0].result for each in run.history.requests} == {"completed"}
    assert list_billed_ids(cluster) == sorted(run.audit.traces)


def test_other_routers_archive_if_only_the_first_lacks_the_object_store(monkeypatch):
    cluster, run_call = create_cluster(), SimulatedObjectStore._run_call
    first_id = next(iter(cluster.routers))

    async def run_call_of_others(store, *arguments):
        if store._host.name == first_id:
            raise ObjectStoreUnavailableError("no route to the store")
        return await run_call(store, *arguments)

    async def run_steps():
        await asyncio.sleep(3)
        assert cluster.routers[first_id].router.membership.is_first_member
        monkeypatch.setattr(SimulatedObjectStore, "_run_call", run_call_of_others)
        request_id = (await submit_request(cluster, next(iter(cluster.routers)))).request_id
        await asyncio.sleep(30)
        assert list_billed_ids(cluster) == [request_id]

    run_script(cluster, run_steps)


def test_loss_of_every_disk_loses_only_what_was_not_archived():
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def run_steps():
        request_ids = [(await submit_request(cluster, router_id)).request_id for _ in range(2)]
        await call_router(cluster, router_id, lambda r: r.service.delete("tenant", request_ids[1]))
        await asyncio.sleep(5)
        running = await submit_request(cluster, router_id, 5000, is_background=True)
        restore_database(database, {})
        await asyncio.sleep(10)
        results = await fetch_results(cluster, [*request_ids, running.request_id])
        assert results == ["completed", "request_deleted", "request_lost"]
        request_ids.append((await submit_request(cluster, router_id)).request_id)
        await asyncio.sleep(5)
        assert list_billed_ids(cluster) == request_ids

    run_script(cluster, run_steps)


@pytest.mark.parametrize("delay_s", [None, 0, 40, ARCHIVED_S])
def test_delete_erases_the_archived_record(delay_s):
    """With None, the delete follows the archiver's read, and precedes its upload."""
    cluster = create_cluster()
    service, router_id = cluster.object_service, list(cluster.routers)[-1]

    async def run_steps():
        await asyncio.sleep(3)
        request_id = (await submit_request(cluster, router_id)).request_id
        outcome_key, has_read = keys.OUTCOME + request_id.encode(), asyncio.Queue()
        value = cluster.journals[METRO].database.entries[outcome_key].value

        def pause_archiver(sender, transaction, result):
            if transaction.reads == [outcome_key] and has_read.empty():
                cluster.journals[METRO].observers.remove(pause_archiver)
                has_read.put_nowait(sender)
                sender.pause()

        if delay_s is None:
            cluster.journals[METRO].observers.append(pause_archiver)
        archiver = await (has_read.get() if delay_s is None else asyncio.sleep(delay_s))
        await call_router(cluster, router_id, lambda r: r.service.delete("tenant", request_id))
        if archiver:
            archiver.resume()
        assert await fetch_result(cluster, router_id, request_id) == "request_deleted"
        await asyncio.sleep(ARCHIVED_S)
        assert await fetch_result(cluster, router_id, request_id) == "request_deleted"
        assert not any(value in each.data for each in service.database.objects.values())
        assert not any(path.startswith("erasing/") for path in service.database.objects)
        assert list_billed_ids(cluster) == [request_id]

    run_script(cluster, run_steps)


def test_metro_has_requests_until_its_archived_outcomes_expire():
    """`forwarding show` tells from this when a metro can be removed."""
    cluster = create_cluster(duration_s=600)
    router_id = next(iter(cluster.routers))

    async def has_requests():
        return await call_router(
            cluster, router_id, lambda r: may_have_requests(r.store, r.objects)
        )

    async def run_steps():
        await asyncio.sleep(5)
        assert not await has_requests()
        cluster.routers[router_id].router.journal.get_tenant_retention_s = lambda name: 300.0
        await submit_request(cluster, router_id)
        await asyncio.sleep(ARCHIVED_S)
        assert list_outcome_keys(cluster) == [] and await has_requests()
        await asyncio.sleep(ARCHIVED_S)
        assert not await has_requests()
        cluster.object_service.state = ProcessState.PAUSED
        assert await has_requests()
        cluster.object_service.state = ProcessState.RUNNING

    run_script(cluster, run_steps)


def test_router_totals_each_finished_hour():
    cluster = create_cluster()
    objects = cluster.object_service.database.objects

    def list_paths(directory):
        return [each for each in objects if each.startswith(f"{directory}/{METRO}/")]

    async def run_steps():
        await submit_request(cluster, next(iter(cluster.routers)))
        await asyncio.sleep(100)
        assert list_paths("totals") == []
        for router in cluster.routers.values():
            router.clock_offset_s += 3600
        await asyncio.sleep(100)
        assert len(list_paths("totals")) == len(list_paths("parquet")) == 1

    run_script(cluster, run_steps)
