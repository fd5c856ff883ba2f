"""After a restore, an ID has its old outcome or an explicit error."""

import asyncio

import pytest

from hearthline.store import keys
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.expected_failures import expect_failure_if
from tests.support.journal_simulation import (
    delete_and_restore,
    fetch_result,
    replace_machine,
    restore_database,
    run_script,
)
from tests.support.simulation.requests import complete_request
from tests.support.simulation.restores import restore_erased_texts
from tests.support.simulator import METRO, create_cluster, submit_request

ROUTER_ID = f"{METRO}-router-0"


@pytest.mark.parametrize("expected", ["completed", "request_lost"])
@pytest.mark.parametrize("should_restart", [False, True])
def test_request_that_is_unfinished_in_the_backup_never_runs_again(should_restart, expected):
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def check_outcomes():
        finished = await submit_request(cluster, router_id)
        await asyncio.sleep(3)
        if expected == "request_lost":  # Its outcome is not archived.
            cluster.object_service.state = ProcessState.DEAD
        options = {"is_background": True, "idempotency_key": "key"}
        running = await submit_request(cluster, router_id, **options)
        backup = dict(database.entries)
        assert keys.RECORD + running.request_id.encode() in backup
        assert await fetch_result(cluster, router_id, running.request_id) == "completed"
        await asyncio.sleep(5)
        cluster.object_service.state = ProcessState.RUNNING
        restore_database(database, backup)
        for router in cluster.routers.values() if should_restart else ():
            router.kill()
            router.start()
        await asyncio.sleep(20)
        assert await fetch_result(cluster, router_id, running.request_id) == expected
        assert await fetch_result(cluster, router_id, finished.request_id) == "completed"
        assert (await submit_request(cluster, router_id, **options)).request_id in (
            running.request_id,
            None,
        )
        # A request of the new generation is still adopted.
        later = await submit_request(cluster, router_id, is_background=True)
        cluster.routers[router_id].kill()
        assert (
            await fetch_result(cluster, list(cluster.routers)[1], later.request_id) == "completed"
        )

    run_script(cluster, check_outcomes)


def test_owner_that_the_backup_revives_does_not_continue():
    """Another router has finished the request meanwhile."""
    cluster = create_cluster()
    database, (owner_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def check_outcome():
        request_id = (await submit_request(cluster, owner_id, is_background=True)).request_id
        backup = dict(database.entries)
        cluster.routers[owner_id].pause()
        cluster.object_service.state = ProcessState.DEAD
        assert await fetch_result(cluster, other_id, request_id) == "completed"
        restore_database(database, backup)
        await asyncio.sleep(1)
        cluster.object_service.state = ProcessState.RUNNING
        cluster.routers[owner_id].resume()
        await asyncio.sleep(20)
        assert await fetch_result(cluster, owner_id, request_id) == "request_lost"

    run_script(cluster, check_outcome)


@pytest.mark.parametrize("should_restart", [False, True])
def test_delete_after_the_backup_is_repeated_by_its_router(should_restart):
    assert delete_and_restore(should_restart=should_restart) == "request_deleted"


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_stream_that_a_restore_interrupts_ends_as_lost(is_in_backup):
    """Its router can tell that only once the restored journal has read the archive's log."""
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))
    cluster.object_service.delay_range_s = (0.3, 0.3)

    async def interrupt_stream():
        await asyncio.sleep(10)
        backup = dict(database.entries)
        stream = asyncio.ensure_future(submit_request(cluster, router_id, 5000))
        await asyncio.sleep(3)
        restore_database(database, dict(database.entries) if is_in_backup else backup)
        assert (await stream).calls[0].error_code == "request_lost"

    run_script(cluster, interrupt_stream)


@expect_failure_if(
    "is_after_backup", "K6: the write was not archived, so only the lost disks had it"
)
def test_completion_outlasts_a_restore(is_after_backup):
    cluster = create_cluster()
    database = cluster.journals[METRO].database

    async def fetch_after_restore():
        await cluster.wait_until_ready()
        earlier_backup, cluster.object_service.state = dict(database.entries), ProcessState.DEAD
        record = await complete_request(cluster, ROUTER_ID)
        restore_database(database, earlier_backup if is_after_backup else dict(database.entries))
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(20)
        return await fetch_result(cluster, ROUTER_ID, record.request_id)

    assert cluster.scheduler.run(fetch_after_restore()) == "completed"


@pytest.mark.parametrize("disturb_router", [lambda simulated: None, replace_machine])
def test_restore_returns_no_unstored_text(monkeypatch, disturb_router):
    """A restore drops all `store: false` text, because it can lose the delivery that erased it."""
    results, text_keys = restore_erased_texts(monkeypatch, disturb_router)
    assert (results, text_keys) == (["request_lost"] * 3, [])
