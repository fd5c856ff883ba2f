"""A reference to an unfinished answer."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.journal.requests import RequestJournal
from hearthline.protocol.errors import RequestError
from hearthline.router.api.responses.conversations import Conversation
from hearthline.router.requests.attempt import Attempt
from hearthline.router.submitter import Submitter
from hearthline.store import keys
from hearthline.testbed.scenario import Links
from tests.support.expected_failures import expect_failure
from tests.support.simulation.bills import count_received_tokens
from tests.support.simulation.references import ServiceReader, count_referenced_tokens
from tests.support.simulator import METRO, create_cluster, make_call, submit_request

WAITS_S = {"running": 3, "completed": 120}


def store_responses(monkeypatch):
    """Give each request a `conversation_state`, as the Responses API does."""
    submit = Submitter.submit

    def submit_with_history(service, submission):
        return submit(service, replace(submission, conversation_state=b'{"input":[]}'))

    monkeypatch.setattr(Submitter, "submit", submit_with_history)


async def stream_until_fault(cluster, owner, inject_fault, output_tokens=900):
    await cluster.wait_until_ready()
    submission = asyncio.ensure_future(submit_request(cluster, owner.host.name, output_tokens))
    await asyncio.sleep(2)
    inject_fault()
    return await submission


def test_reference_after_an_adoption_has_the_text_that_was_streamed():
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def read_after_adoption():
        await cluster.wait_until_ready()
        submission = asyncio.ensure_future(submit_request(cluster, owner.host.name, 900))
        await asyncio.sleep(2)
        owner.kill()
        request_id = (await submission).request_id
        await asyncio.sleep(5)
        read = other.process.start_task(other.router.service.read_output("tenant", request_id))
        await asyncio.sleep(1)
        return read.result()

    assert cluster.scheduler.run(read_after_adoption()).events


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_call_that_meets_an_adoption_waits_for_the_replay(monkeypatch, seed, is_cancelled):
    store_responses(monkeypatch)
    cluster = create_cluster(seed=seed, links=Links(rtt_ms=200))
    owner, other, _ = cluster.routers.values()

    async def refer_during_adoption():
        record = await stream_until_fault(cluster, owner, owner.kill)
        if is_cancelled:
            call = await make_call(cluster, record, "cancel", other.host.name)
            assert call.error_code == "request_cancelled"
        return await count_referenced_tokens(cluster, other, record), count_received_tokens(record)

    referenced_count, received_count = cluster.scheduler.run(refer_during_adoption())
    assert referenced_count >= received_count > 0


def check_cancel_beside_silent_home(monkeypatch, silence_s, seed=1):
    store_responses(monkeypatch)
    cluster = create_cluster(seed=seed)
    owner, other, _ = cluster.routers.values()

    def set_partition(is_partitioned):
        for home in cluster.homes.values():
            home.host.is_partitioned = is_partitioned

    async def cancel_during_adoption():
        record = await stream_until_fault(cluster, owner, owner.kill)
        set_partition(True)
        asyncio.get_running_loop().call_later(silence_s, set_partition, False)
        await make_call(cluster, record, "cancel", other.host.name)
        await asyncio.sleep(10)
        assert await count_referenced_tokens(cluster, other, record) >= count_received_tokens(
            record
        )

    cluster.scheduler.run(cancel_during_adoption())


def test_cancel_keeps_the_text_of_a_home_that_is_silent_for_8_s(monkeypatch):
    check_cancel_beside_silent_home(monkeypatch, 8)


@expect_failure("K329: only the silent home has the text", raises=RequestError)
def test_cancel_keeps_the_text_of_a_home_that_is_silent_for_9_s(monkeypatch):
    for seed in range(12):  # About half of them redial before the home stops the attempt.
        with monkeypatch.context() as patch:
            check_cancel_beside_silent_home(patch, 9, seed)


def test_reference_to_text_whose_replay_broke_off_is_refused(monkeypatch):
    store_responses(monkeypatch)
    monkeypatch.setattr("hearthline.node.attempt._REPLAY_MESSAGE_BYTES", 50)
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()
    append_events = Attempt._append_events

    def lose_home_after_first_message(attempt, *arguments):
        append_events(attempt, *arguments)
        if attempt.may_have_been_streamed:
            attempt.handle_link_close("the home has failed")

    async def refer_after_adoption():
        record = await stream_until_fault(cluster, owner, owner.kill)
        await asyncio.sleep(8)
        assert count_received_tokens(record) > 20
        await count_referenced_tokens(cluster, other, record)

    monkeypatch.setattr(Attempt, "_append_events", lose_home_after_first_message)
    with pytest.raises(RequestError, match="has lost it"):
        cluster.scheduler.run(refer_after_adoption())


@pytest.mark.parametrize("seed", [1, 3])
@pytest.mark.parametrize("state", ["waiting", "cancelled", "running", "completed"])
def test_reference_after_a_move_has_the_text_that_was_streamed(monkeypatch, state, seed):
    store_responses(monkeypatch)
    cluster = create_cluster(seed=seed)
    owner, other, _ = cluster.routers.values()

    def stop_attempt():
        """Without any home, the request waits."""
        (request,) = owner.router.requests.by_id.values()
        if state in WAITS_S:
            cluster.homes[request.state.record.node_id].panel.set_budget(0)
        else:
            for home in cluster.homes.values():
                home.host.is_partitioned = True

    async def refer_after_move():
        record = await stream_until_fault(cluster, owner, stop_attempt)
        assert record.calls[0].error_code == "attempt_abandoned"
        received_count = count_received_tokens(record)
        if state == "cancelled":
            await make_call(cluster, record, "cancel", other.host.name)
        elif state != "waiting":
            call = await make_call(cluster, record, "fetch", other.host.name, WAITS_S[state])
            assert (call.result == "completed") == (state == "completed")
        return await count_referenced_tokens(cluster, other, record), received_count

    referenced_count, received_count = cluster.scheduler.run(refer_after_move())
    assert referenced_count == received_count > 0


def set_partition(cluster, is_partitioned):
    for home in cluster.homes.values():
        home.host.is_partitioned = is_partitioned


@pytest.mark.parametrize("ending", [None, "cancel", "fetch"])
def test_reference_to_text_that_was_lost_with_owner_and_home_is_refused(monkeypatch, ending):
    store_responses(monkeypatch)
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    def lose_owner_and_home():
        (request,) = owner.router.requests.by_id.values()
        cluster.homes[request.state.record.node_id].host.is_partitioned = True
        owner.kill()

    async def read_error_code(request_id):
        reference = {"type": "item_reference", "id": f"msg_{request_id}_1_0"}
        reader = ServiceReader(other.router)
        try:
            await Conversation(None, [reference], reader).resolve_items()
        except RequestError as error:
            return error.failure.code
        return None

    async def refer_after_adoption():
        record = await stream_until_fault(cluster, owner, lose_owner_and_home)
        assert count_received_tokens(record)
        if ending:
            arguments = [WAITS_S["completed"]] if ending == "fetch" else []
            call = await make_call(cluster, record, ending, other.host.name, *arguments)
            assert (call.result == "completed") == (ending == "fetch")
        task = other.process.start_task(read_error_code(record.request_id))
        await asyncio.sleep(20)
        return task.result()

    assert cluster.scheduler.run(refer_after_adoption()) == "item_not_found"


def has_abandoned_outputs(cluster):
    entries = cluster.journals[METRO].database.entries
    return any(key.startswith(keys.ABANDONED_OUTPUTS) for key in entries)


@pytest.mark.parametrize("ending", [None, "cancel", "fetch"])
def test_reference_after_a_move_and_an_adoption_has_the_text_that_was_streamed(monkeypatch, ending):
    store_responses(monkeypatch)
    cluster = create_cluster()
    owner, other, _ = cluster.routers.values()

    async def refer_after_adoption():
        record = await stream_until_fault(cluster, owner, lambda: set_partition(cluster, True))
        received_count = count_received_tokens(record)
        owner.kill()
        set_partition(cluster, False)
        if ending:
            arguments = [WAITS_S["completed"]] if ending == "fetch" else []
            await make_call(cluster, record, ending, other.host.name, *arguments)
            assert not has_abandoned_outputs(cluster)
        assert await count_referenced_tokens(cluster, other, record) == received_count > 0

    cluster.scheduler.run(refer_after_adoption())


@pytest.mark.parametrize("operation", ["cancel", "delete"])
def test_home_is_paid_for_a_stream_that_is_stopped_during_its_adoption(monkeypatch, operation):
    """K2402."""
    cluster = create_cluster(links=Links(rtt_ms=300))
    owner, other, _ = cluster.routers.values()
    finalize_request, summaries = RequestJournal.finalize_request, []

    def record_summary(journal, current, outcome, summary):
        summaries.append(summary)
        return finalize_request(journal, current, outcome, summary)

    monkeypatch.setattr(RequestJournal, "finalize_request", record_summary)

    async def stop_during_adoption():
        record = await stream_until_fault(cluster, owner, owner.kill)
        await make_call(cluster, record, operation, other.host.name)
        return count_received_tokens(record)

    received_count = cluster.scheduler.run(stop_during_adoption())
    assert summaries[0].work.completion_tokens >= received_count > 0
