"""Accepted work of one tenant does not take the journal from the others."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from hearthline.journal.archiver import INDEX_INTERVAL_S
from hearthline.journal.space import ADMISSION_QUOTA_FRACTION, JournalSpace
from hearthline.router.submitter import Submitter
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import GpuClass, Journal, Metro
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.journal_simulation import call_router, fetch_result, run_script
from tests.support.simulation.blame import submit_labelled_request
from tests.support.simulation.limits import QUOTA_BYTES, run_logprob_batch
from tests.support.simulation.requests import submit_background
from tests.support.simulator import METRO, create_cluster, create_request, submit_request


def test_flex_batch_with_long_answers_waits_for_its_share(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 2, 8000, 1000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=QUOTA_BYTES, retention_s=120, stored_retention_s=120),
    )
    (router_id,), database = cluster.routers, cluster.journals[METRO].database

    async def submit_flex(index):
        request = create_request(index, output_tokens=1500, prompt_tokens=10)
        request = replace(request, row=replace(request.row, tenant="batch"), is_flex=True)
        call = Call("submit", router_id, 0.0)
        record = RequestRecord(f"r{index}", METRO, "batch", 10, 1500, True, 0, 0, calls=[call])
        recorder = CallRecorder(record, call, cluster.runtime.get_wall_time)
        await cluster.transport.submit(
            router_id, request, record.label, recorder, is_background=True
        )
        return record.request_id

    async def check_shares():
        assert all(await asyncio.gather(*map(submit_flex, range(130))))
        for _ in range(14):
            await asyncio.sleep(5)
            assert database.get_status().used_bytes < ADMISSION_QUOTA_FRACTION * QUOTA_BYTES
        request_id = (await submit_request(cluster, router_id, output_tokens=4)).request_id
        assert await fetch_result(cluster, router_id, request_id) == "completed"
        await asyncio.sleep(300)
        assert not any(key.startswith(keys.RECORD) for key in database.entries)

    run_script(cluster, check_shares)


def test_burst_of_flex_prompts_leaves_room_for_another_tenant():
    cluster = create_cluster(journal=Journal(quota_bytes=5_000_000))
    burst = [
        replace(each, row=replace(each.row, tenant="heavy"), is_flex=True, is_background=True)
        for each in (create_request(i, i, 1, 20_000) for i in range(200))
    ]

    async def submit_after_burst():
        started_at = await cluster.wait_until_ready()
        replay = asyncio.ensure_future(cluster.create_client().replay(burst, started_at))
        await asyncio.sleep(1)
        record = await submit_request(cluster, f"{METRO}-router-0", 2)
        replay.cancel()
        return record

    assert cluster.scheduler.run(submit_after_burst()).calls[0].http_status == 200


def test_burst_of_flex_prompts_stays_within_its_share():
    cluster, sizes = create_cluster(journal=Journal(quota_bytes=5_000_000)), []
    database = cluster.journals[METRO].database
    burst = [
        replace(each, is_flex=True, is_background=True)
        for each in (create_request(i, 0, 1, 20_000) for i in range(300))
    ]

    async def measure_journal():
        started_at = await cluster.wait_until_ready()
        replay = asyncio.ensure_future(cluster.create_client().replay(burst, started_at))
        for _ in range(50):
            await asyncio.sleep(0.1)
            sizes.append(database.get_status().used_bytes)
        replay.cancel()

    cluster.scheduler.run(measure_journal())
    assert 0.5 < max(sizes) / database.quota_bytes < ADMISSION_QUOTA_FRACTION


def test_running_flex_requests_of_one_tenant_do_not_fill_the_journal(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 12, 8000, 1000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=1_200_000),
    )
    (router_id,), request = cluster.routers, create_request(output_tokens=4000, prompt_tokens=10)
    request = replace(request, row=replace(request.row, tenant="batch"), is_flex=True)

    async def submit_after_batch():
        await cluster.wait_until_ready()
        await asyncio.gather(
            *(submit_labelled_request(cluster, router_id, request) for _ in range(24))
        )
        await asyncio.sleep(30)
        return await submit_request(cluster, router_id, 2)

    assert cluster.scheduler.run(submit_after_batch()).calls[0].error_code is None


def test_flex_reservation_follows_the_token_limit(monkeypatch):
    assert run_logprob_batch(monkeypatch, max_tokens=60) == ["completed"] * 48


@pytest.mark.parametrize(("max_tokens", "min_count"), [(8000, 14), (2000, 28), (60, 48)])
def test_flex_requests_that_reservations_would_delay_past_their_deadline_are_refused(
    monkeypatch, max_tokens, min_count
):
    results = run_logprob_batch(monkeypatch, max_tokens, has_earlier_completion=True)
    assert results.count("completed") >= min_count
    assert len(results) - results.count("completed") <= 3


@pytest.mark.parametrize("is_adopted", [False, True])
def test_queued_prompts_count_until_their_requests_end(monkeypatch, is_adopted):
    cluster = create_cluster(
        gpu_classes=(GpuClass("slow", 1, 2, 8000, 10, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(
            quota_bytes=QUOTA_BYTES,
            retention_s=3600 if is_adopted else 10,
            stored_retention_s=3600 if is_adopted else 10,
        ),
    )
    (router_id,), request_ids = cluster.routers, []

    async def submit_until_refused():
        """A status during a burst raises its limit, so the bursts compare only without one."""
        with monkeypatch.context() as patch:
            patch.setattr(JournalSpace, "update_limit", lambda *_: None)
            while True:
                request = replace(create_request(len(request_ids), 0, 4000, 20_000), is_flex=True)
                record = await submit_labelled_request(cluster, router_id, request)
                if not record.request_id:
                    assert record.calls[0].error_code == "journal_unavailable"
                    return len(request_ids)
                request_ids.append(record.request_id)

    async def check_share():
        first_count = await submit_until_refused()
        if is_adopted:
            cluster.routers[router_id].kill()
            cluster.routers[router_id].start()
        await asyncio.sleep(60)
        assert await submit_until_refused() <= first_count + 1
        for request_id in request_ids:
            await call_router(
                cluster, router_id, lambda r, each=request_id: r.service.cancel("tenant", each)
            )
        await asyncio.sleep(20)
        assert await submit_until_refused() >= 1.9 * first_count

    run_script(cluster, check_share)


@pytest.mark.parametrize(("prompt_tokens", "output_tokens"), [(5000, 2), (1000, 1000)])
def test_queued_work_runs_above_90_percent_only_if_that_frees_space(
    monkeypatch, prompt_tokens, output_tokens
):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 2, 8000, 1000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=QUOTA_BYTES),
    )
    (router_id,), database = cluster.routers, cluster.journals[METRO].database
    request = replace(create_request(0, 0, output_tokens, prompt_tokens), is_flex=True)

    async def set_budgets(watts):
        for home in cluster.homes.values():
            home.panel.set_budget(watts)
        await asyncio.sleep(5)

    async def run_batch():
        await set_budgets(0)
        for _ in range(15):
            assert (await submit_labelled_request(cluster, router_id, request)).request_id
        other_bytes = round(0.92 * QUOTA_BYTES) - database.get_status().used_bytes
        database.apply_transaction(Transaction(puts=[(b"other", bytes(other_bytes))]))
        await asyncio.sleep(5)
        await set_budgets(1000)
        await asyncio.sleep(60)
        queued_count = sum(key.startswith(keys.RECORD) for key in database.entries)
        assert queued_count == (0 if output_tokens == 2 else 14)

    run_script(cluster, run_batch)


def test_flex_submissions_are_refused_while_a_full_journal_blocks_every_commit_turn():
    cluster = create_cluster(journal=Journal(quota_bytes=QUOTA_BYTES))
    request, database = replace(create_request(), is_flex=True), cluster.journals[METRO].database

    async def submit_batch():
        database.apply_transaction(Transaction(puts=[(b"other", bytes(QUOTA_BYTES))]))
        calls = [submit_labelled_request(cluster, f"{METRO}-router-0", request) for _ in range(12)]
        async with asyncio.timeout(10):
            records = await asyncio.gather(*calls)
        assert {record.calls[0].error_code for record in records} == {"journal_unavailable"}

    run_script(cluster, submit_batch)


def create_backlog_cluster(monkeypatch):
    """Each flex request stores 20 KB, as a prompt and in its outcome."""
    submit, rng = Submitter.submit, random.Random(0)

    def submit_with_history(service, submission):
        history = rng.randbytes(20_000 * submission.is_flex)
        return submit(service, replace(submission, conversation_state=history))

    monkeypatch.setattr(Submitter, "submit", submit_with_history)
    return create_cluster(
        metros=(Metro(METRO, nodes=2, routers=3),), journal=Journal(quota_bytes=QUOTA_BYTES)
    )


async def submit_backlog(cluster):
    request = replace(create_request(output_tokens=2, prompt_tokens=10), is_flex=True)
    for router_id in list(cluster.routers) * 23:
        await submit_labelled_request(cluster, router_id, request)
        await asyncio.sleep(0.2)


async def restart_routers(cluster):
    for router in cluster.routers.values():
        router.kill()
        await asyncio.sleep(6)
        router.start()
        await asyncio.sleep(6)


async def list_error_codes(cluster, tenant):
    request = create_request(output_tokens=2, prompt_tokens=10)
    request = replace(request, row=replace(request.row, tenant=tenant))
    records = [await submit_labelled_request(cluster, each, request) for each in cluster.routers]
    return [record.calls[0].error_code for record in records]


@pytest.mark.parametrize("is_finished", [False, True])
def test_adopter_of_a_flex_backlog_admits_its_tenant(monkeypatch, is_finished):
    cluster = create_backlog_cluster(monkeypatch)
    database = cluster.journals[METRO].database

    async def submit_after_restarts():
        with monkeypatch.context() as patch:
            patch.setattr("hearthline.router.placement.flex.accepts_flex", lambda *_: False)
            await submit_backlog(cluster)
            await restart_routers(cluster)
            if is_finished:
                patch.undo()
                await asyncio.sleep(60)
                assert not any(key.startswith(keys.RECORD) for key in database.entries)
            assert database.get_status().used_bytes > 0.57 * QUOTA_BYTES
            assert await list_error_codes(cluster, "tenant") == [None] * 3

    run_script(cluster, submit_after_restarts)


def test_backlog_that_grows_after_each_rolling_restart_leaves_space_for_others(monkeypatch):
    monkeypatch.setattr("hearthline.router.placement.flex.accepts_flex", lambda *_: False)
    cluster = create_backlog_cluster(monkeypatch)

    async def submit_after_restarts():
        await submit_backlog(cluster)
        for _ in range(3):
            await restart_routers(cluster)
            await submit_backlog(cluster)
        assert await list_error_codes(cluster, "tenant") == ["journal_unavailable"] * 3
        assert await list_error_codes(cluster, "other") == [None] * 3

    run_script(cluster, submit_after_restarts)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_tenant_whose_outcomes_fill_its_share_stays_refused(monkeypatch, is_restarted):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 2, 8000, 4000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=1_200_000),
    )
    (router_id,) = cluster.routers

    async def submit_large_request():
        return (await submit_request(cluster, router_id, 4000)).calls[0].error_code

    async def submit_beyond_share():
        await cluster.wait_until_ready()
        for _ in range(40):
            error_code = await submit_large_request()
            await asyncio.sleep(1)
        check_setup(error_code == "journal_unavailable", "the tenant to fill its share")
        if is_restarted:
            await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(10)
        return await submit_large_request()

    assert cluster.scheduler.run(submit_beyond_share()) == "journal_unavailable"


def measure_refusals_beside_large_outputs(monkeypatch):
    """Return in how many of 180 seconds the other tenant is refused."""
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster(
        gpu_classes=(GpuClass("fast", 1, 12, 8000, 1000, 0.0, 50, 40),),
        metros=(Metro(METRO, nodes=2, routers=1),),
        journal=Journal(quota_bytes=1_200_000),
    )
    (router_id,), request = cluster.routers, create_request(output_tokens=4000, prompt_tokens=10)
    request = replace(request, row=replace(request.row, tenant="batch"))

    async def submit_after_batch():
        await cluster.wait_until_ready()
        await asyncio.gather(*(submit_background(cluster, router_id, request) for _ in range(24)))
        error_codes = []
        for _ in range(180):
            await asyncio.sleep(1)
            error_codes.append((await submit_request(cluster, router_id, 2)).calls[0].error_code)
        return error_codes.count("journal_unavailable")

    return cluster.scheduler.run(submit_after_batch())


def test_archived_outcomes_leave_a_full_journal_at_once(monkeypatch):
    assert measure_refusals_beside_large_outputs(monkeypatch) <= INDEX_INTERVAL_S + 5


@expect_failure("K183: the outputs of interactive requests are not reserved in the journal")
def test_running_requests_of_one_tenant_do_not_fill_the_journal(monkeypatch):
    assert measure_refusals_beside_large_outputs(monkeypatch) == 0


@expect_failure("K391: before its first completion, a router cannot know how long requests run")
def test_flex_batch_that_its_reservations_delay_is_refused_or_completes(monkeypatch):
    assert set(run_logprob_batch(monkeypatch, max_tokens=8000)) == {"completed"}
