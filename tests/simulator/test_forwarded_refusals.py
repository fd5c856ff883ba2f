"""A busy reply is due after 800 ms, also if several metros could be asked."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.router.failures import (
    JOURNAL_UNAVAILABLE,
    ROUTER_STALLED,
    describe_context_overflow,
)
from hearthline.store import keys
from hearthline.testbed.scenario import Event, Metro
from tests.support.simulation.failover import measure_overlap_s
from tests.support.simulation.forwarding import (
    create_fleet,
    create_requests,
    set_weights,
    submit_once,
    submit_to_busy_metros,
)
from tests.support.simulator import create_cluster, run_requests


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("rtt_ms", "expected_count"), [(0, 2), (250, 2), (400, 1), (530, 1), (550, 1), (620, 1)]
)
def test_second_metro_is_asked_only_if_it_can_answer_in_time(rtt_ms, expected_count, seed):
    """The metros are 60 ms apart. A router counts as silent after 600 to 800 ms, by its ticks."""
    [call], refusal_count = submit_to_busy_metros(rtt_ms, seed=seed)
    assert call.http_status == 429
    assert refusal_count == expected_count
    assert call.ended_at - call.started_at <= 0.8


@pytest.mark.parametrize("remote_failure", [None, JOURNAL_UNAVAILABLE])
def test_local_stall_does_not_hide_that_another_metro_may_run_the_request(remote_failure):
    metros = (Metro("east", nodes=2, routers=1), Metro("west", nodes=2, routers=1))
    cluster, remote_count = create_cluster(metros=metros, forwarding=True), 0

    async def refuse_locally(submission, *arguments, **options):
        raise RequestError(ROUTER_STALLED)

    async def fail_remotely(submission, *arguments, **options):
        nonlocal remote_count
        remote_count += 1
        if not remote_failure:
            await asyncio.sleep(60)
        raise RequestError(JOURNAL_UNAVAILABLE)

    async def submit_requests():
        await cluster.wait_until_ready()
        cluster.routers["east-router-0"].router.local_submitter.submit = refuse_locally
        cluster.routers["west-router-0"].router.local_submitter.submit = fail_remotely
        codes = set()
        for request in create_requests(8):
            await asyncio.sleep(3)  # A poll makes the other metro's router ready again.
            codes.add((await submit_once(cluster, request, "east-router-0")).calls[0].error_code)
        return codes

    expected_code = remote_failure.code if remote_failure else "metro_unavailable"
    assert cluster.scheduler.run(submit_requests()) == {expected_code}
    assert remote_count == 8


@pytest.mark.parametrize("router_id", ["east-router-0", "west-router-0"])
def test_request_runs_once_if_its_refused_record_is_adopted(router_id):
    """A refused request whose record may still commit is not sent to a second metro."""
    metros = (Metro("east", nodes=3, routers=2), Metro("west", nodes=3, routers=1))
    cluster, killed_names = create_cluster(metros=metros, forwarding=True), []
    database = cluster.journals["east"].database

    def kill_owner_at_creation(sender, transaction, result):
        if not killed_names and any(key.startswith(keys.WORK) for key, _ in transaction.puts):
            killed_names.append(sender.name)
            cluster.scheduler.main_process.call_soon(sender.kill)

    async def submit_to_full_journal():
        await cluster.wait_until_ready()
        await set_weights(cluster, east=1000.0, west=0.001)
        await asyncio.sleep(3)
        quota_bytes, database.quota_bytes, database.is_quota_hard = database.quota_bytes, 1, True
        (request,) = create_requests(1, output_tokens=3000)
        call = asyncio.create_task(submit_once(cluster, request, router_id, is_background=True))
        await asyncio.sleep(0.5)
        database.quota_bytes = quota_bytes
        overlap_s = await measure_overlap_s(cluster, 15)
        await call
        return overlap_s

    cluster.journals["east"].observers.append(kill_owner_at_creation)
    assert cluster.scheduler.run(submit_to_full_journal()) == 0
    assert killed_names


@pytest.mark.parametrize("entry_metro", ["entry", "west"])
def test_requests_leave_a_metro_soon_after_its_journal_stops_committing(entry_metro):
    """K1963."""
    cluster = create_fleet(Event(2, "partition", "west", "journal", count=2, for_s=5))
    requests = [
        replace(each, row=replace(each.row, metro=entry_metro))
        for each in create_requests(175, interval_ms=20, output_tokens=2)
    ]
    history = run_requests(cluster, requests).history
    failed = [each for each in history.requests if each.calls[0].http_status == 503]
    assert 0 < max(each.scheduled_at for each in failed) - history.started_at - 2 < 0.55


def test_request_returns_to_a_metro_whose_commits_pause_if_the_next_one_refuses_it():
    """K1969."""
    cluster = create_fleet(Event(2, "pause", "east", "journal", share=1, for_s=0.45))

    async def refuse_prompt(*_):
        raise RequestError(describe_context_overflow("The prompt is too long."))

    cluster.routers["west-router-0"].router.local_submitter.submit = refuse_prompt
    requests = create_requests(150, interval_ms=20, output_tokens=2)
    history = run_requests(cluster, requests).history
    assert "journal_unavailable" not in {each.calls[0].error_code for each in history.requests}


def test_only_metro_keeps_accepting_while_its_commits_pause():
    cluster = create_fleet(Event(2, "pause", "east", "journal", share=1, for_s=0.45))
    requests = create_requests(150, interval_ms=20, output_tokens=2)
    history = run_requests(cluster, requests, lambda: set_weights(cluster, east=1, west=0)).history
    assert "journal_unavailable" not in {each.calls[0].error_code for each in history.requests}
