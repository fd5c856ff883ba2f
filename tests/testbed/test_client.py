"""The retrying client's decisions, against scripted routers in virtual time."""

import asyncio
from collections import Counter

import pytest

from hearthline.testbed.checker import check_history
from hearthline.testbed.history import Call, History, TextSpan
from hearthline.testbed.load.client import RetryingClient
from hearthline.testbed.load.transport import CallRecorder, UnreachableError
from hearthline.testbed.outcomes import get_status, get_ttft_ms
from hearthline.testbed.scenario import Clients
from hearthline.testbed.simulator.scheduler import Scheduler
from hearthline.testbed.workload.bodies import plan_requests
from hearthline.testbed.workload.trace import TraceRow
from tests.support.histories import create_plan, create_record

ROUTER_IDS = ["m-router-0", "m-router-1"]


class ScriptedTransport:
    """Answers each call with the next response. The last one repeats."""

    def __init__(self, responses):
        self._responses = list(responses)

    async def submit(self, router_id, *arguments):
        respond = self._responses.pop(0) if len(self._responses) > 1 else self._responses[0]
        await asyncio.sleep(0.1)
        await respond(router_id, arguments[-1])

    resume = fetch = submit


def create_stream(run="a", start=0, end=10, attempt=1, ending="completed", request_id="id"):
    async def respond(router_id, recorder):
        recorder.record_headers(200, request_id, 800)
        if request_id and end > start:
            recorder.record_events(attempt, start, end - start)
        recorder.record_text("".join(f"{run}.{index} " for index in range(start, end)))
        match ending:
            case "completed":
                recorder.record_completion()
            case "cut":
                raise ConnectionResetError
            case "silent":
                await asyncio.Event().wait()
            case _:
                recorder.record_error(ending, attempt + 1)

    return respond


def create_error(status, code, next_attempt=None):
    async def respond(router_id, recorder):
        recorder.record_headers(status)
        recorder.record_error(code, next_attempt)

    return respond


async def refuse_connection(router_id, recorder):
    raise UnreachableError


async def stay_silent(router_id, recorder):
    await asyncio.Event().wait()


def run_client(*responses, request_count=1, is_streaming=True, has_request_ids=True, **clients):
    scheduler = Scheduler(1)
    runtime = scheduler.main_process.runtime
    client = RetryingClient(
        ScriptedTransport(responses), {"m": ROUTER_IDS}, runtime, has_request_ids
    )
    rows = [TraceRow(10 * i, "m", "t", "", 100, 10, is_streaming) for i in range(request_count)]

    async def replay():
        requests = plan_requests(rows, 1, clients=Clients(**clients))
        records = await client.replay(requests, runtime.get_wall_time())
        await client.fetch_again(records)
        return records

    return scheduler.run(replay())


def list_violation_kinds(records):
    return [violation.kind for violation in check_history(create_plan(), History(0, records))]


@pytest.mark.parametrize("ending", ["cut", "silent", "router_draining"])
def test_broken_stream_is_resumed_from_its_cursor_through_another_router(ending):
    (record,) = run_client(
        create_stream(end=4, ending=ending), create_stream(start=4), create_stream()
    )
    submit, resume, check = record.calls
    assert (resume.requested_attempt, resume.requested_sequence) == (1, 4)
    assert resume.router_id != submit.router_id
    # Of two routers, the check uses the other one unless that one is draining.
    assert check.router_id == (resume if ending == "router_draining" else submit).router_id
    assert get_status(record) == "completed"
    assert get_ttft_ms(record) == pytest.approx(100, abs=1)
    assert list_violation_kinds([record]) == []


def test_abandoned_attempts_are_followed_to_the_next_one():
    (record,) = run_client(
        create_stream(end=4, ending="attempt_abandoned"),
        create_error(409, "attempt_abandoned", next_attempt=3),
        create_stream("b", attempt=3),
    )
    cursors = [(call.requested_attempt, call.requested_sequence) for call in record.calls[1:3]]
    assert cursors == [(2, 0), (3, 0)]
    assert list_violation_kinds([record]) == []


@pytest.mark.parametrize(
    "failure", [refuse_connection, stay_silent, create_error(503, "router_draining")]
)
def test_unacknowledged_submission_fails_over(failure):
    (record,) = run_client(failure, create_stream())
    assert [call.kind for call in record.calls] == ["submit", "submit", "check"]
    assert record.calls[0].router_id != record.calls[1].router_id
    assert get_status(record) == "completed"


def test_busy_reply_is_not_retried():
    (record,) = run_client(create_error(429, "fleet_busy"))
    assert (len(record.calls), get_status(record)) == (1, "busy")


def test_dead_router_gets_only_probes():
    async def respond(router_id, recorder):
        is_dead = router_id == ROUTER_IDS[0]
        await (refuse_connection if is_dead else create_stream())(router_id, recorder)

    records = run_client(respond, request_count=1000)
    assert Counter(map(get_status, records)) == {"completed": 1000}
    calls = [call for record in records for call in record.calls]
    assert 5 <= sum(call.result == "unreachable" for call in calls) <= 30
    assert all(record.calls[-1].kind == "check" for record in records)


def test_load_is_open_loop():
    records = run_client(stay_silent, request_count=50)
    assert max(record.sent_at - record.scheduled_at for record in records) < 0.001


def test_client_gives_up_on_a_request_that_never_finishes():
    (record,) = run_client(create_stream(end=4, ending="cut"), create_error(409, "request_pending"))
    assert get_status(record) == "failed"
    assert list_violation_kinds([record]) == ["no_outcome"]


def test_cut_completion_is_fetched_by_id():
    (record,) = run_client(create_stream(end=0, ending="cut"), create_stream(), is_streaming=False)
    assert [call.kind for call in record.calls] == ["submit", "fetch", "check"]
    assert get_status(record) == "completed"


def test_cut_stream_of_a_peer_without_ids_is_a_failure():
    (record,) = run_client(
        create_stream(end=4, ending="cut", request_id=None), has_request_ids=False
    )
    assert (len(record.calls), get_status(record)) == (1, "failed")
    assert list_violation_kinds([record]) == []


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["a.0 a.1 ", "", "a.2 "], [("a", 0, 3)]),
        (["a.0 a.2 b.3 "], [("a", 0, 1), ("a", 2, 1), ("b", 3, 1)]),
        (["a.0 a.1"], [("a", 0, 1), ("", 0, 1)]),
        (["a.00 "], [("", 0, 1)]),
    ],
)
def test_text_is_reduced_to_spans(texts, expected):
    call = Call("submit", "router", 0)
    recorder = CallRecorder(create_record(call), call, lambda: 1.0)
    for text in texts:
        recorder.record_text(text)
    assert call.text == [TextSpan(*span) for span in expected]


@pytest.mark.parametrize(("stock_sdk", "expected"), [(True, "completed"), (False, "broken")])
def test_only_a_stock_sdk_waits_through_silence(stock_sdk, expected):
    async def pause_stream(router_id, recorder):
        recorder.record_headers(200, "id", 800)
        recorder.record_text("a.0 ")
        await asyncio.sleep(20)
        await create_stream(start=1)(router_id, recorder)

    (record,) = run_client(pause_stream, create_stream(), stock_sdk=stock_sdk)
    assert record.calls[0].result == expected
    assert record.calls[0].chunk_gaps_ms == [20_000] * stock_sdk


def test_stock_sdk_repeats_a_failed_connection_twice_after_its_backoff():
    (record,) = run_client(refuse_connection, stock_sdk=True)
    first, second, third = record.calls
    assert 0.375 <= second.started_at - first.ended_at <= 0.5
    assert 0.75 <= third.started_at - second.ended_at <= 1
