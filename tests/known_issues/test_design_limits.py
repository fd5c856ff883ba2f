"""The README's limits. Each ID's file in `journal/bugs/` says why no design avoids it."""

import asyncio
import json
import shutil

from hearthline.protocol.messages import StopReason
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.simulator.scheduler import ProcessState
from hearthline.testbed.workload.bodies import build_body
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.journal_simulation import fetch_result, restore_database
from tests.support.receipts import COMPLETION, finish_request
from tests.support.records import archive_outcomes, create_journal, open_store_with_sessions
from tests.support.simulation.audits import corrupt_home, find_fastest_home, truncate_answer
from tests.support.simulation.bills import count_received_tokens
from tests.support.simulation.blame import intercept_runs
from tests.support.simulation.requests import expect_failure
from tests.support.simulator import METRO, create_cluster, create_request, make_call, submit_request

ROUTER_ID = f"{METRO}-router-0"


async def complete_request(cluster):
    record = await submit_request(cluster, ROUTER_ID)
    check_setup(record.calls[0].result == "completed", "the request to complete")
    await asyncio.sleep(3)
    return record


@expect_failure_if(
    "is_after_backup", "K6: the write was not archived, so only the lost disks had it"
)
def test_completion_outlasts_a_restore(is_after_backup):
    cluster = create_cluster()
    database = cluster.journals[METRO].database

    async def fetch_after_restore():
        await cluster.wait_until_ready()
        earlier_backup, cluster.object_service.state = dict(database.entries), ProcessState.DEAD
        record = await complete_request(cluster)
        restore_database(database, earlier_backup if is_after_backup else dict(database.entries))
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(20)
        return await fetch_result(cluster, ROUTER_ID, record.request_id)

    assert cluster.scheduler.run(fetch_after_restore()) == "completed"


@expect_failure_if("is_disk_lost", "K8: SQLite has one copy")
async def test_completion_outlasts_a_restart_on_sqlite(tmp_path, is_disk_lost):
    async with open_store_with_sessions(tmp_path) as store:
        outcome = await finish_request(create_journal(store), 0, COMPLETION)
    if is_disk_lost:
        shutil.rmtree(tmp_path)
        tmp_path.mkdir()
    async with open_store_with_sessions(tmp_path) as store:
        await archive_outcomes(store)
        assert await create_journal(store).read_outcome(outcome.info.request_id, "acme")


@expect_failure_if("is_corrupted", "K14: a home serves until its next examination")
def test_audited_fleet_completes_no_request_with_a_truncated_answer(is_corrupted):
    cluster = create_cluster(audits=True)

    def truncate_every_answer(request):
        request.pop("metadata", None)  # It has the length of a customer's answer.
        truncate_answer(request)

    async def submit_requests():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        if is_corrupted:
            corrupt_home(cluster.homes[find_fastest_home(cluster)], truncate_every_answer)
        return [await submit_request(cluster, ROUTER_ID, 20) for _ in range(8)]

    records = cluster.scheduler.run(submit_requests())
    completed = [record for record in records if record.calls[0].result == "completed"]
    check_setup(completed, "a request to complete")
    assert set(map(count_received_tokens, completed)) == {20}


@expect_failure_if("is_deleted_after_backup", "K35: a delete cannot reach a backup")
def test_deleted_completion_cannot_be_read_from_a_backup(is_deleted_after_backup):
    cluster = create_cluster()
    database = cluster.journals[METRO].database

    async def delete_completion():
        await cluster.wait_until_ready()
        record = await complete_request(cluster)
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


@expect_failure("K39: an engine needs the prompt as plaintext")
def test_home_cannot_read_a_prompt():
    cluster, engine_requests = create_cluster(), []
    for home in cluster.homes.values():
        corrupt_home(home, engine_requests.append)

    async def submit_prompt():
        await cluster.wait_until_ready()
        await complete_request(cluster)

    cluster.scheduler.run(submit_prompt())
    messages = json.loads(build_body(create_request(), MODEL, "r0"))["messages"]
    assert messages not in [request["messages"] for request in engine_requests]


@expect_failure_if("has_second_refusal", "K40: two refusals resemble those of an invalid request")
def test_valid_request_completes_although_its_first_homes_refuse(monkeypatch, has_second_refusal):
    cluster, refusing_engines = create_cluster(), set()

    def refuse_run(engine, label, connection):
        if len(refusing_engines) < 1 + has_second_refusal:
            refusing_engines.add(engine)
        if engine in refusing_engines:
            connection.refuse(StopReason.INVALID_REQUEST, "refused by the test")
        return engine in refusing_engines

    async def submit_valid_request():
        await cluster.wait_until_ready()
        return await submit_request(cluster, ROUTER_ID)

    intercept_runs(monkeypatch, refuse_run)
    (call,) = cluster.scheduler.run(submit_valid_request()).calls
    assert (call.error_code, call.result) == (None, "completed")


@expect_failure_if("is_paused", "K47: a router without CPU time sends nothing")
def test_request_is_refused_or_starts_within_800_ms(is_paused):
    cluster = create_cluster()

    async def submit_during_pause():
        await cluster.wait_until_ready()
        if is_paused:
            cluster.routers[ROUTER_ID].pause()
            asyncio.get_running_loop().call_later(2, cluster.routers[ROUTER_ID].resume)
        return await submit_request(cluster, ROUTER_ID)

    (call,) = cluster.scheduler.run(submit_during_pause()).calls
    assert (call.first_token_at or call.ended_at) - call.started_at <= 0.8


@expect_failure_if("is_reclaimed", "K55: another home cannot continue a generation")
def test_stream_completes_in_one_response(is_reclaimed):
    cluster = create_cluster()

    async def reclaim_during_stream():
        await cluster.wait_until_ready()
        stream = asyncio.ensure_future(submit_request(cluster, ROUTER_ID, 2000))
        await asyncio.sleep(2)
        (home,) = (h for h in cluster.homes.values() if any(e.outputs for e in h.engines))
        if is_reclaimed:
            home.panel.set_budget(0)
        return await stream

    (call,) = cluster.scheduler.run(reclaim_during_stream()).calls
    assert (call.error_code, call.result) == (None, "completed")
