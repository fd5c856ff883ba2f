"""A confirmed delete outlasts a restore without the router that handled it."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hearthline.journal.batches import decode_usage_batch
from hearthline.journal.erasure_log import ErasureLog
from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Membership
from hearthline.protocol.errors import RequestError
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.scenario import Metro
from tests.support.journal_simulation import (
    call_router,
    delete_and_restore,
    fetch_result,
    replace_machine,
    restore_database,
    run_script,
)
from tests.support.simulator import METRO, create_cluster, submit_request


async def delete_request(cluster, router_id, request_id):
    """Return the error code, or None."""

    async def delete_outcome(router):
        try:
            await router.service.delete("tenant", request_id)
        except RequestError as error:
            return error.failure.code

    return await call_router(cluster, router_id, delete_outcome)


def test_restore_does_not_undo_a_delete():
    assert delete_and_restore(is_router_lost=True) == "request_deleted"


def test_router_without_the_delete_asks_those_that_still_repeat_it(monkeypatch):
    monkeypatch.setattr(OutcomeStore, "repeat_erasures", AsyncMock())
    cluster = create_cluster()
    database, (router_id, new_id, _) = cluster.journals[METRO].database, cluster.routers

    async def run_steps():
        request_ids = [(await submit_request(cluster, router_id)).request_id for _ in range(2)]
        backup = dict(database.entries)
        assert await delete_request(cluster, router_id, request_ids[0]) is None
        replace_machine(cluster.routers[new_id])
        restore_database(database, backup)
        await asyncio.sleep(5)
        results = [await fetch_result(cluster, new_id, each) for each in request_ids]
        assert results == ["request_deleted", "completed"]

    run_script(cluster, run_steps)


def test_delete_that_no_majority_has_synced_fails_and_its_retry_is_logged(monkeypatch):
    cluster = create_cluster()
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        backup = dict(database.entries)
        with monkeypatch.context() as patch:
            patch.setattr(ErasureLog, "record_erasures", AsyncMock(return_value=False))
            assert await delete_request(cluster, router_id, request_id) == "journal_unavailable"
        assert await delete_request(cluster, router_id, request_id) == "request_deleted"
        restore_database(database, backup)
        await asyncio.sleep(5)
        assert await fetch_result(cluster, other_id, request_id) == "request_deleted"

    run_script(cluster, run_steps)


@pytest.mark.parametrize("is_committed", [True, False])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_delete_whose_commit_is_unconfirmed_is_completed_and_logged(
    monkeypatch, is_committed, is_cancelled
):
    cluster, erase_text = create_cluster(), OutcomeStore._erase_text
    database, (router_id, other_id, _) = cluster.journals[METRO].database, cluster.routers

    async def lose_reply(journal, info):
        monkeypatch.undo()
        if is_committed:
            await erase_text(journal, info)
        await asyncio.sleep(1)
        raise StoreUnavailableError("no response in 1 s")

    async def abandon_delete(router, request_id):
        with pytest.raises(TimeoutError if is_cancelled else RequestError):
            async with asyncio.timeout(0.5 if is_cancelled else 1.5):
                await router.service.delete("tenant", request_id)

    async def run_steps():
        request_id = (await submit_request(cluster, router_id)).request_id
        backup = dict(database.entries)
        monkeypatch.setattr(OutcomeStore, "_erase_text", lose_reply)
        await call_router(cluster, router_id, lambda router: abandon_delete(router, request_id))
        await asyncio.sleep(5)
        assert await fetch_result(cluster, other_id, request_id) == "request_deleted"
        cluster.routers[router_id].kill()
        restore_database(database, backup)
        await asyncio.sleep(8)
        assert await fetch_result(cluster, other_id, request_id) == "request_deleted"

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


def test_delete_of_a_request_that_is_unfinished_in_the_backup_is_repeated(monkeypatch):
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def poll_request(router, request_id):
        with pytest.raises(RequestError, match="deleted"):
            await router.service.describe("tenant", request_id, is_poll=True)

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


@pytest.mark.parametrize("repeats_erasures", [True, False])
@pytest.mark.parametrize(("rejoin_delay_s", "new_router_count"), [(0.0, 1), (1.5, 1), (0.8, 7)])
def test_router_without_the_delete_serves_no_text_right_after_a_restore(
    monkeypatch, rejoin_delay_s, new_router_count, repeats_erasures
):
    """The calls skip authentication, like those that are under way or come from another metro."""
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=new_router_count + 2),))
    database, (*new_ids, _, router_id) = cluster.journals[METRO].database, cluster.routers
    send_heartbeat = Membership._send_heartbeat
    if not repeats_erasures:
        monkeypatch.setattr(OutcomeStore, "repeat_erasures", AsyncMock())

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


def test_usage_is_batched_while_deletes_are_repeated(monkeypatch):
    cluster, repeated_ids = create_cluster(), set()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def repeat_slowly(journal, erasure):
        """Takes as long as a log with many entries."""
        repeated_ids.add(erasure.request_id)
        await asyncio.sleep(600)

    async def run_steps():
        deleted_id = (await submit_request(cluster, router_id)).request_id
        assert await delete_request(cluster, router_id, deleted_id) is None
        monkeypatch.setattr(OutcomeStore, "_repeat_erasure", repeat_slowly)
        restore_database(database, dict(database.entries))
        await asyncio.sleep(8)
        request_id = (await submit_request(cluster, router_id)).request_id
        await asyncio.sleep(30)
        entries = [e for key, e in database.entries.items() if key.startswith(keys.USAGE_BATCH)]
        billed_ids = {r.request_id for each in entries for r in decode_usage_batch(each).records}
        assert repeated_ids == {deleted_id}
        assert request_id in billed_ids

    run_script(cluster, run_steps)


def test_delete_on_an_empty_journal_holds_after_the_restore():
    cluster = create_cluster()
    database, router_id = cluster.journals[METRO].database, next(iter(cluster.routers))

    async def run_steps():
        request_ids = [(await submit_request(cluster, router_id)).request_id for _ in range(2)]
        backup = dict(database.entries)
        restore_database(database, {})
        await asyncio.sleep(10)
        assert await delete_request(cluster, router_id, request_ids[0]) == "request_expired"
        await asyncio.sleep(10)
        restore_database(database, backup)
        await asyncio.sleep(10)
        results = [await fetch_result(cluster, router_id, each) for each in request_ids]
        assert results == ["request_deleted", "completed"]

    run_script(cluster, run_steps)
