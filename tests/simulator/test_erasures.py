"""A confirmed delete outlasts a restore, whichever routers are lost."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hearthline.archive import janitor
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import RequestError
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.scheduler import ProcessState
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.journal_simulation import (
    call_router,
    delete_and_restore,
    fetch_result,
    replace_machine,
    restore_database,
    run_script,
)
from tests.support.simulation.requests import complete_request
from tests.support.simulator import METRO, create_cluster, make_call, submit_request

ROUTER_ID = f"{METRO}-router-0"


async def delete_request(cluster, router_id, request_id):
    """Return the error code, or None."""

    async def delete_outcome(router):
        try:
            await router.service.delete("tenant", request_id)
        except RequestError as error:
            return error.failure.code

    return await call_router(cluster, router_id, delete_outcome)


def test_delete_outlasts_a_restore_and_the_loss_of_every_router():
    assert delete_and_restore(are_logs_lost=True) == "request_deleted"


def test_delete_fails_while_the_object_store_is_down_and_its_retry_holds():
    cluster = create_cluster()
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        backup, cluster.object_service.state = dict(database.entries), ProcessState.DEAD
        assert await delete_request(cluster, router_id, request_id) == "archive_unavailable"
        assert await fetch_result(cluster, other_id, request_id) == "completed"
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(1)
        assert await delete_request(cluster, router_id, request_id) is None
        restore_database(database, backup)
        await asyncio.sleep(8)
        assert await fetch_result(cluster, other_id, request_id) == "request_deleted"

    run_script(cluster, run_steps)


def test_restored_journal_serves_no_older_outcome_while_the_object_store_is_down():
    cluster = create_cluster()
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def run_steps():
        request_ids = [(await submit_request(cluster, router_id)).request_id for _ in range(2)]
        backup = dict(database.entries)
        assert await delete_request(cluster, router_id, request_ids[0]) is None
        cluster.object_service.state = ProcessState.DEAD
        restore_database(database, backup)
        await asyncio.sleep(8)
        request_ids.append((await submit_request(cluster, router_id)).request_id)
        results = [await fetch_result(cluster, other_id, each) for each in request_ids]
        assert results == ["archive_unavailable", "archive_unavailable", "completed"]
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(8)
        results = [await fetch_result(cluster, other_id, each) for each in request_ids]
        assert results == ["request_deleted", "completed", "completed"]

    run_script(cluster, run_steps)


@pytest.mark.parametrize("dead_count", [1, 2])
def test_dead_routers_fail_no_delete(dead_count):
    cluster = create_cluster()
    router_id, *other_ids = cluster.routers

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        for other_id in other_ids[:dead_count]:
            cluster.routers[other_id].kill()
        assert await delete_request(cluster, router_id, request_id) is None

    run_script(cluster, run_steps)


def test_delete_of_a_request_that_is_unfinished_in_the_backup_holds(monkeypatch):
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def poll_request(router, request_id):
        with pytest.raises(RequestError) as raised:
            await router.service.describe("tenant", request_id, is_poll=True)
        assert raised.value.failure.status in (410, 503)

    async def run_steps():
        request_id = (await submit_request(cluster, router_id, is_background=True)).request_id
        backup = dict(database.entries)
        assert await delete_request(cluster, router_id, request_id) is None
        with monkeypatch.context() as patch:  # As behind a long queue of other orphans.
            patch.setattr(
                RequestJournal, "claim_request", AsyncMock(side_effect=StoreUnavailableError)
            )
            restore_database(database, backup)
            await asyncio.sleep(5)
            await call_router(cluster, router_id, lambda router: poll_request(router, request_id))
        await asyncio.sleep(20)
        for simulated in cluster.routers.values():
            replace_machine(simulated)
        await asyncio.sleep(5)
        assert await fetch_result(cluster, router_id, request_id) == "request_deleted"

    run_script(cluster, run_steps)


@pytest.mark.parametrize(("rejoin_delay_s", "new_router_count"), [(0.0, 1), (1.5, 1), (0.8, 7)])
def test_router_without_the_delete_serves_no_text_right_after_a_restore(
    monkeypatch, rejoin_delay_s, new_router_count
):
    """The calls skip authentication, like those that are under way or come from another metro."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=new_router_count + 2),))
    database, (*new_ids, _, router_id) = cluster.journals[METRO].database, cluster.routers
    send_heartbeat = Membership._send_heartbeat

    async def delay_rejoin(membership):
        if all(membership is not cluster.routers[each].router.membership for each in new_ids):
            await asyncio.sleep(0 if membership.session_id else rejoin_delay_s)
        await send_heartbeat(membership)

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        backup = dict(database.entries)
        assert await delete_request(cluster, router_id, request_id) is None
        for new_id in new_ids:
            replace_machine(cluster.routers[new_id])
        await asyncio.sleep(5)
        monkeypatch.setattr(Membership, "_send_heartbeat", delay_rejoin)
        restore_database(database, backup)
        results = [await fetch_result(cluster, new_ids[-1], request_id) for _ in range(500)]
        assert "completed" not in results
        assert results[-1] == "request_deleted"

    run_script(cluster, run_steps)


def test_delete_on_an_empty_journal_holds_after_the_restore():
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def run_steps():
        request_ids = [(await submit_request(cluster, router_id)).request_id for _ in range(2)]
        backup = dict(database.entries)
        restore_database(database, {})
        await asyncio.sleep(10)
        assert await delete_request(cluster, router_id, request_ids[0]) is None
        await asyncio.sleep(10)
        restore_database(database, backup)
        await asyncio.sleep(10)
        results = [await fetch_result(cluster, router_id, each) for each in request_ids]
        assert results == ["request_deleted", "completed"]

    run_script(cluster, run_steps)


def test_usage_is_exported_after_a_restore_while_deletes_are_erased(monkeypatch):
    cluster, erasure_metros = create_cluster(), []
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def erase_slowly(archive, metro, *arguments):
        """Takes as long as a backlog of many deletes."""
        erasure_metros.append(metro)
        await asyncio.sleep(600)

    async def run_steps():
        deleted_id = (await submit_request(cluster, router_id)).request_id
        backup = dict(database.entries)
        monkeypatch.setattr(janitor, "erase_deleted_outcomes", erase_slowly)
        assert await delete_request(cluster, router_id, deleted_id) is None
        restore_database(database, backup)
        await asyncio.sleep(20)
        assert erasure_metros
        request_id = (await submit_request(cluster, router_id)).request_id
        await asyncio.sleep(30)
        assert request_id in {each.request_id for each in list_written_usage(cluster, METRO)}

    run_script(cluster, run_steps)


@expect_failure_if("is_deleted_after_backup", "K35: a delete cannot reach a backup")
def test_deleted_completion_cannot_be_read_from_a_backup(is_deleted_after_backup):
    cluster = create_cluster()
    database = cluster.journals[METRO].database

    async def delete_completion():
        await cluster.wait_until_ready()
        record = await complete_request(cluster, ROUTER_ID)
        backup = dict(database.entries)
        call = await make_call(cluster, record, "delete", ROUTER_ID)
        check_setup(call.http_status == 200, "the delete to succeed")
        return record.request_id, backup if is_deleted_after_backup else dict(database.entries)

    request_id, backup = cluster.scheduler.run(delete_completion())
    other_cluster = create_cluster()
    restore_database(other_cluster.journals[METRO].database, backup)
    for path, stored in cluster.object_service.database.objects.items():
        if path.startswith("registry/"):  # The other fleet lacks only the erasure marker.
            other_cluster.object_service.database.write_object(path, stored.data, None)

    async def fetch_from_backup():
        await asyncio.sleep(30)
        return await fetch_result(other_cluster, ROUTER_ID, request_id)

    assert other_cluster.scheduler.run(fetch_from_backup()) == "request_deleted"
