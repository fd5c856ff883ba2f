"""Open bugs in the recovery of a journal or of the embedded object store."""

import asyncio

from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.expected_failures import expect_failure, expect_failure_if
from tests.support.journal_simulation import call_router, fetch_result, restore_database, run_script
from tests.support.simulator import METRO, create_cluster, submit_request

ROUTER_ID = f"{METRO}-router-0"


@expect_failure_if("is_store_lost", "K1386: only the lost store had the delete's marker")
def test_delete_outlasts_the_restore_of_the_object_store(is_store_lost):
    cluster = create_cluster()
    database, objects = cluster.journals[METRO].database, cluster.object_service.database

    async def run_steps():
        request_id = (await submit_request(cluster, ROUTER_ID)).request_id
        await asyncio.sleep(5)
        backup, saved_objects = dict(database.entries), dict(objects.objects)
        await call_router(cluster, ROUTER_ID, lambda r: r.service.delete("tenant", request_id))
        for router in cluster.routers.values():
            router.kill()
        for path in objects.objects.keys() - saved_objects.keys() if is_store_lost else ():
            objects.delete_object(path)
        restore_database(database, backup)
        cluster.routers[ROUTER_ID].start()
        await asyncio.sleep(10)
        assert await fetch_result(cluster, ROUTER_ID, request_id) == "request_deleted"

    run_script(cluster, run_steps)


@expect_failure("K1604: a router cannot tell that the recovery has lost nothing")
def test_running_request_outlasts_a_recovery_that_loses_no_write():
    cluster = create_cluster()
    database = cluster.journals[METRO].database

    async def run_steps():
        submission = asyncio.create_task(submit_request(cluster, ROUTER_ID, 900))
        await asyncio.sleep(2)
        restore_database(database, dict(database.entries))
        request_id = (await submission).request_id
        await asyncio.sleep(30)
        assert await fetch_result(cluster, ROUTER_ID, request_id) == "completed"

    run_script(cluster, run_steps)


@expect_failure_if("is_store_down", "K640: nothing that survives knows of the key")
def test_key_does_not_run_again_after_the_loss_of_its_journal(is_store_down):
    cluster = create_cluster()

    async def run_steps():
        if is_store_down:
            cluster.object_service.state = ProcessState.DEAD
        first = await submit_request(cluster, ROUTER_ID, idempotency_key="key")
        await asyncio.sleep(5)
        for router in cluster.routers.values():
            router.kill()
        restore_database(cluster.journals[METRO].database, {})
        cluster.object_service.state = ProcessState.RUNNING
        cluster.routers[ROUTER_ID].start()
        await asyncio.sleep(30)
        repeat = await submit_request(cluster, ROUTER_ID, idempotency_key="key")
        assert repeat.request_id == first.request_id

    run_script(cluster, run_steps)
