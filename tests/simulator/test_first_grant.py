"""A router stalls between its decision to accept a request and the grant."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from hearthline.journal.requests import RequestJournal
from hearthline.protocol.messages import Reserve
from hearthline.router.claims.arrivals import KeyArrivals
from hearthline.router.claims.creation import NewClaim
from hearthline.router.failures import FLEET_BUSY, ROUTER_STALLED
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.requests.context import RequestContext
from hearthline.router.requests.events import Offered
from hearthline.router.requests.table import RequestTable
from hearthline.router.submission.key_lookup import KeyLookup, LookupBudget
from hearthline.router.submission.repeats import Repeats
from hearthline.router.submitter import Submitter
from hearthline.store import keys
from hearthline.testbed.scenario import Journal, Metro
from hearthline.testbed.simulator.scheduler import Process
from tests.support import simulator
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

MAX_START_DELAY_S = 1.05
"""The deadline of 0.8 s, the tolerances of the router and the node, and the link's delay."""


def create_stalling_cluster(monkeypatch, step, stall_s, **scenario_fields):
    """The first router that reaches `step` stalls there, in the middle of a callback."""
    resume_times = {}
    monkeypatch.setattr(
        Process, "time", lambda self: max(self.scheduler.now, resume_times.get(self, 0))
    )
    monkeypatch.setattr(
        Process,
        "call_later",
        lambda self, delay_s, *rest: self.call_at(self.time() + delay_s, *rest),
    )
    cluster = create_cluster(**scenario_fields)
    scheduler = cluster.scheduler
    handle_event, create, send_grant = (
        RequestContext.handle_event,
        RequestJournal.create_request,
        NodeLink.send_grant,
    )

    def try_stall(current_step):
        if current_step != step or resume_times:
            return False
        process = scheduler.current_process
        resume_times[process] = scheduler.now + stall_s
        process.pause()
        scheduler.main_process.call_later(stall_s, process.resume)
        return True

    def handle_event_with_stall(request, event):
        if isinstance(event, Offered):
            try_stall("acceptance")
        handle_event(request, event)

    async def create_with_stall(*arguments, **options):
        current = await create(*arguments, **options)
        try_stall("commit")
        await asyncio.sleep(0)
        return current

    def send_grant_with_stall(*arguments):
        if try_stall("before_send"):
            scheduler.current_process.call_soon(send_grant, *arguments)
        else:
            send_grant(*arguments)
            try_stall("after_send")

    monkeypatch.setattr(RequestContext, "handle_event", handle_event_with_stall)
    monkeypatch.setattr(RequestJournal, "create_request", create_with_stall)
    monkeypatch.setattr(NodeLink, "send_grant", send_grant_with_stall)
    return cluster


def run_submissions(cluster, key, *delays_s, follows_heartbeat=False, **options):
    """Submit through another router after each delay, counted from the start."""
    records = []

    async def submit_after(router_id, delay_s):
        await asyncio.sleep(delay_s)
        membership = cluster.routers[router_id].router.membership
        renewed_at = membership.renewed_at
        while follows_heartbeat and membership.renewed_at == renewed_at:
            await asyncio.sleep(0.005)
        return await submit_request(cluster, router_id, idempotency_key=key, **options)

    async def submit_all():
        records.extend(await asyncio.gather(*map(submit_after, cluster.routers, delays_s)))

    run = run_requests(cluster, [], submit_all)
    assert (run.violations, run.leaks) == ([], {})
    return run, records


@pytest.mark.parametrize("key", [None, "key"])
@pytest.mark.parametrize("stall_s", [0.3, 0.8, 1.1, 1.7])
@pytest.mark.parametrize("step", ["acceptance", "commit", "before_send", "after_send"])
def test_request_starts_in_time_or_is_refused_unstarted(monkeypatch, step, stall_s, key):
    """Just before a heartbeat, a stall of 1.7 s would also put the router's session in doubt."""
    cluster = create_stalling_cluster(monkeypatch, step, stall_s)
    run, (record,) = run_submissions(cluster, key, 0, follows_heartbeat=stall_s == 1.7)
    (call,) = record.calls
    is_after_grant = step == "after_send" or (step == "commit" and not key)
    if record.request_id or is_after_grant or stall_s == 0.3:
        (engine_run,) = run.history.engine_runs
        assert call.result == "completed"
        assert engine_run.started_at - call.started_at < MAX_START_DELAY_S
    else:
        assert (call.error_code, call.is_retry_forbidden) == ("router_stalled", False)
        assert run.history.engine_runs == []


@pytest.mark.parametrize("repeat_delay_s", [0.3, 1.21, 1.23, 1.25, 1.27, 1.29, 3])
@pytest.mark.parametrize("step", ["commit", "before_send"])
def test_refused_key_runs_once_for_its_repeats(monkeypatch, step, repeat_delay_s):
    cluster = create_stalling_cluster(monkeypatch, step, 1.2)
    run, (first, repeat, last) = run_submissions(cluster, "key", 0, repeat_delay_s, 6)
    assert first.calls[0].error_code == "router_stalled"
    (call,) = repeat.calls
    is_overdue = call.ended_at - call.started_at > 0.8
    assert (call.error_code, repeat.request_id, call.is_retry_forbidden) in [
        ("journal_unavailable" if is_overdue else "router_stalled", None, False),
        (None, last.request_id, False),
    ]
    assert last.calls[0].result == "completed"
    assert len(run.history.engine_runs) == 1


def test_expiry_of_a_refused_request_leaves_the_key_to_its_retry(monkeypatch):
    cluster = create_stalling_cluster(
        monkeypatch, "commit", 1.2, journal=Journal(retention_s=30, stored_retention_s=30)
    )
    run, (_, retry, repeat) = run_submissions(cluster, "key", 0, 20, 40)
    stored_keys = cluster.journals[METRO].database.entries
    assert sum(key.startswith(keys.OUTCOME) for key in stored_keys) == 1
    assert repeat.request_id == retry.request_id is not None
    assert len(run.history.engine_runs) == 1


@pytest.mark.parametrize("key", [None, "key"])
@pytest.mark.parametrize(
    ("stall_s", "expected_code"),
    [(7, "router_stalled"), (12, "not_ready")],
    ids=["open link", "closed link"],
)
def test_grant_after_a_long_stall_of_the_only_router_is_refused(
    monkeypatch, key, stall_s, expected_code
):
    """No other router ends the session, so the commit would succeed and the request would move."""
    metros = (Metro(METRO, nodes=4, routers=1),)
    cluster = create_stalling_cluster(monkeypatch, "before_send", stall_s, metros=metros)
    run, (record,) = run_submissions(cluster, key, 0)
    assert record.calls[0].error_code == expected_code
    assert run.history.engine_runs == []


def delay_creations(monkeypatch, delay_s):
    create = RequestJournal.create_request

    async def create_slowly(*arguments, **options):
        await asyncio.sleep(delay_s)
        return await create(*arguments, **options)

    monkeypatch.setattr(RequestJournal, "create_request", create_slowly)


def mark_as_retries(monkeypatch):
    monkeypatch.setattr(
        simulator,
        "create_request",
        lambda **fields: replace(create_request(**fields), retry_count=1),
    )


@pytest.mark.parametrize("commit_s", [0.05, 0.3, 0.6])
def test_slow_commit_overlaps_the_prefill_of_a_keyed_first_attempt(monkeypatch, commit_s):
    delay_creations(monkeypatch, commit_s)
    run, (record,) = run_submissions(create_cluster(), "key", 0)
    (call,), (engine_run,) = record.calls, run.history.engine_runs
    assert engine_run.started_at - call.started_at < 0.25
    assert commit_s < call.first_token_at - call.started_at < 0.8


@pytest.mark.parametrize("is_retry", [False, True])
@pytest.mark.parametrize("commit_s", [0.02, 0.3])
def test_concurrent_repeats_start_no_work(monkeypatch, is_retry, commit_s):
    delay_creations(monkeypatch, commit_s)
    if is_retry:
        mark_as_retries(monkeypatch)
    run, records = run_submissions(create_cluster(), "key", 0, 0, 1)
    assert [each.calls[0].result for each in records] == ["completed"] * 3
    assert len(run.history.engine_runs) == 1


@pytest.mark.parametrize("commit_s", [0.2, 0.6])
def test_repeat_of_a_committed_key_starts_no_work_on_a_slow_journal(monkeypatch, commit_s):
    delay_creations(monkeypatch, commit_s)
    run, (first, repeat) = run_submissions(create_cluster(), "key", 0, 1)
    assert first.request_id == repeat.request_id
    assert len(run.history.engine_runs) == 1


def test_repeat_that_passes_for_a_first_call_is_cancelled_at_its_commit(monkeypatch):
    monkeypatch.setattr(KeyArrivals, "register_key", AsyncMock(return_value=None))
    delay_creations(monkeypatch, 0.3)
    run, (first, repeat) = run_submissions(create_cluster(), "key", 0, 0.1)
    assert first.request_id == repeat.request_id
    _, repeated_run = sorted(run.history.engine_runs, key=lambda each: each.started_at)
    assert repeated_run.is_cancelled
    assert repeated_run.intervals[-1][1] - repeated_run.started_at < 0.3


def test_early_grant_is_stopped_without_a_commit_and_the_key_stays_usable(monkeypatch):
    create_quickly = RequestJournal.create_request
    delay_creations(monkeypatch, 2.5)
    create_slowly, delays = RequestJournal.create_request, iter([True])
    monkeypatch.setattr(
        RequestJournal,
        "create_request",
        lambda *arguments, **options: (create_slowly if next(delays, False) else create_quickly)(
            *arguments, **options
        ),
    )
    run, (first, repeat) = run_submissions(create_cluster(), "key", 0, 4, output_tokens=400)
    assert first.calls[0].error_code == "journal_unavailable"
    assert repeat.calls[0].result == "completed"
    first_run = min(run.history.engine_runs, key=lambda each: each.started_at)
    assert first_run.intervals[-1][1] < first.calls[0].started_at + 2.3


@expect_failure("K2202: the request runs for its repeat, in case the commit succeeds")
def test_early_grant_stops_with_its_refusal(monkeypatch):
    delay_creations(monkeypatch, 2.5)
    run, (record,) = run_submissions(create_cluster(), "key", 0, output_tokens=400)
    check_setup(record.calls[0].error_code == "journal_unavailable", "a refusal")
    assert run.history.engine_runs[0].intervals[-1][1] < record.calls[0].ended_at + 0.1


@pytest.mark.parametrize("is_retry", [False, True])
def test_slow_commit_does_not_hide_an_earlier_stall(monkeypatch, is_retry):
    if is_retry:
        mark_as_retries(monkeypatch)
    delay_creations(monkeypatch, 0.5)
    run, (record,) = run_submissions(
        create_stalling_cluster(monkeypatch, "acceptance", 0.6), "key", 0
    )
    assert (record.calls[0].error_code, run.history.engine_runs) == ("router_stalled", [])


@pytest.mark.parametrize("stall_s", [0, 0.12])
@pytest.mark.parametrize("commit_s", [0.95, 1.5])
@pytest.mark.parametrize("is_retry", [False, True])
def test_keyed_request_does_not_wait_for_a_commit_past_its_deadline(
    monkeypatch, commit_s, stall_s, is_retry
):
    """It was accepted and started late or, after the least stall, refused only at the commit."""
    if is_retry:
        mark_as_retries(monkeypatch)
    delay_creations(monkeypatch, commit_s)
    cluster = create_stalling_cluster(monkeypatch, "acceptance", stall_s)
    run, (first, repeat) = run_submissions(cluster, "key", 0, 2)
    (call,) = first.calls
    assert (call.error_code, call.is_retry_forbidden) == ("journal_unavailable", False)
    assert call.ended_at - call.started_at < 0.9
    assert repeat.calls[0].result == "completed"
    assert len(run.history.engine_runs) == 1


def test_request_is_refused_in_time_although_its_write_has_not_timed_out(monkeypatch):
    """A write can wait for its timeout in the queue, and then for as long again in the store."""
    delay_creations(monkeypatch, 2.2)
    _, (record,) = run_submissions(create_cluster(), None, 0)
    (call,) = record.calls
    assert (call.error_code, record.request_id) == ("journal_unavailable", None)
    assert call.ended_at - call.started_at < 1.8


def test_keyed_request_is_not_refused_for_a_commit_within_its_deadline(monkeypatch):
    delay_creations(monkeypatch, 0.7)
    run, (record,) = run_submissions(create_cluster(), "key", 0)
    assert record.calls[0].result == "completed"
    assert run.audit.traces[record.request_id].outcome.attempt == 1


def add_backlog_wait(monkeypatch, waited_s):
    submit = Submitter.submit
    monkeypatch.setattr(
        Submitter,
        "submit",
        lambda handler, submission: submit(handler, replace(submission, waited_s=waited_s)),
    )
    monkeypatch.setattr(LoopLag, "get_backlog_age_s", lambda *_: waited_s)


@pytest.mark.parametrize(
    ("failure", "expected_code", "max_duration_s"),
    [(FLEET_BUSY, "journal_unavailable", 0.35), (ROUTER_STALLED, "router_stalled", 0.05)],
)
def test_stall_shortens_the_key_lookup_before_a_refusal(
    monkeypatch, failure, expected_code, max_duration_s
):
    add_backlog_wait(monkeypatch, 0.5)
    monkeypatch.setattr(RequestTable, "submit_request", lambda *_: failure)
    monkeypatch.setattr(KeyLookup, "_read_claim", lambda _: asyncio.sleep(2))
    _, (record,) = run_submissions(create_cluster(), "key", 0)
    (call,) = record.calls
    assert call.error_code == expected_code
    assert call.ended_at - call.started_at < max_duration_s


@pytest.mark.parametrize("waited_s", [0.5, 0.6])
def test_timely_grants_of_a_backlog_are_not_rejected(monkeypatch, waited_s):
    """A backlog is a burst, whose reservations ask for less time than the deadline leaves."""
    add_backlog_wait(monkeypatch, waited_s)
    run = run_requests(create_cluster(), [create_request(index, 0, 5, 20) for index in range(12)])
    assert [trace.outcome.attempt for trace in run.audit.traces.values()] == [1] * 12


def test_keyed_retry_allows_for_the_commit_before_its_grant(monkeypatch):
    monkeypatch.setattr("hearthline.testbed.simulator.journal._MEDIAN_LATENCY_S", 0.08)
    cluster, targets_ms = create_cluster(metros=(Metro(METRO, nodes=4, routers=1),)), {}

    def record_target(link, message):
        if isinstance(message, Reserve):
            targets_ms[round(message.prompt_tokens, -2)] = message.target_ms - message.time_left_ms

    cluster.fabric.observers.append(record_target)
    requests = [create_request(i, 200 * i, 5, prompt_tokens=100) for i in range(40)]
    retry = create_request(40, 8000, 5, prompt_tokens=200)
    requests.append(replace(retry, idempotency_key="key", retry_count=1))
    run_requests(cluster, requests)
    assert 50 < targets_ms[100] - targets_ms[200] < 150


@pytest.mark.parametrize("failure", [FLEET_BUSY, ROUTER_STALLED])
@pytest.mark.parametrize("read_s", [0, 1])
def test_repeat_gets_no_429_after_a_slow_read_of_its_refused_request(monkeypatch, read_s, failure):
    cluster, open_repeat = create_stalling_cluster(monkeypatch, "commit", 1.2), Repeats.open_repeat

    async def open_slowly(*arguments):
        await asyncio.sleep(read_s)
        monkeypatch.setattr(RequestTable, "submit_request", lambda *_: failure)
        monkeypatch.setattr(LookupBudget, "take_budget", lambda _: False)
        return await open_repeat(*arguments)

    monkeypatch.setattr(Repeats, "open_repeat", open_slowly)
    monkeypatch.setattr(NewClaim, "withdraw", lambda _: None)
    _, (_, repeat) = run_submissions(cluster, "key", 0, 3)
    assert repeat.calls[0].error_code == ("journal_unavailable" if read_s else failure.code)
