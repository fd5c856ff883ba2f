"""An adopter completes requests whose clients may have been refused. Only the others pay."""

import asyncio

import pytest

from hearthline.store import keys
from hearthline.testbed.history import Call
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulator import METRO, create_cluster, run_requests, submit_request

RETENTION_S = 20
SEALING_S = 20


def run_with_owner_fault(fail_owner, later_call=None, seed=1, **options):
    """Fail the owner as its first write commits. Return the records, and the usage after expiry."""
    cluster = create_cluster(
        seed=seed, journal=Journal(retention_s=RETENTION_S, stored_retention_s=RETENTION_S)
    )
    journal, (owner_id, other_id, _) = cluster.journals[METRO], cluster.routers
    owner, records = cluster.routers[owner_id], []

    def observe_transaction(sender, transaction, result):
        if result.is_applied and any(key.startswith(keys.WORK) for key, _ in transaction.puts):
            cluster.scheduler.main_process.start_task(fail_owner(owner))

    async def run_clients():
        await asyncio.sleep(1)
        records.append(await submit_request(cluster, owner_id, **options))
        await asyncio.sleep(15)
        if later_call:
            records.append(await later_call(cluster, other_id, records[0]))
        await asyncio.sleep(15)
        assert [key for key in journal.database.entries if key.startswith(keys.OUTCOME)] == []
        await asyncio.sleep(SEALING_S)

    journal.observers.append(observe_transaction)
    run = run_requests(cluster, [], run_clients)
    assert (run.violations, run.leaks) == ([], {})
    usage = [
        (record.status, record.completion_tokens) for record in list_written_usage(cluster, METRO)
    ]
    return records, usage


def pause_owner(owner):
    """The owner's write times out during a pause that outlasts its session."""
    owner.host.is_partitioned = True
    owner.pause()
    return resume_owner(owner)


async def resume_owner(owner):
    await asyncio.sleep(4)
    owner.host.is_partitioned = False
    owner.resume()


def partition_and_restart_owner(owner):
    """The owner gets no answer to its write, refuses the request, and then forgets it."""
    owner.host.is_partitioned = True
    return restart_owner(owner, 1.5)


async def restart_owner(owner, delay_s=0.1):
    await asyncio.sleep(delay_s)
    owner.host.is_partitioned = False
    owner.kill()
    owner.start()


async def fetch_twice(cluster, router_id, record):
    get_wall_time = cluster.runtime.get_wall_time
    for _ in range(2):
        record.calls.append(call := Call("fetch", router_id, get_wall_time()))
        recorder = CallRecorder(record, call, get_wall_time)
        await cluster.transport.fetch(router_id, record.tenant, record.request_id, 0, recorder)
    return record


@pytest.mark.parametrize("is_background", [False, True])
@pytest.mark.parametrize(
    ("fail_owner", "key"),
    [
        (pause_owner, None),
        (partition_and_restart_owner, None),
        (partition_and_restart_owner, "key"),
    ],
)
def test_request_that_was_never_acknowledged_is_not_billed(fail_owner, is_background, key):
    (record,), usage = run_with_owner_fault(
        fail_owner, idempotency_key=key, is_background=is_background
    )
    assert (record.calls[0].error_code, record.request_id) == ("journal_unavailable", None)
    assert usage == [("never_fetched", 0)]


@pytest.mark.parametrize("is_background", [False, True])
def test_keyed_request_of_a_paused_owner_is_billed_only_if_it_is_acknowledged(is_background):
    """If the write's last try finds the key, the owner answers as it would answer a repeat."""
    results = set()
    for seed in range(4):
        (record,), usage = run_with_owner_fault(
            pause_owner, seed=seed, idempotency_key="key", is_background=is_background
        )
        results.add((record.calls[0].error_code, bool(record.request_id), *usage))
    results.discard((None, True, ("completed", 90)))
    assert results == {("journal_unavailable", False, ("never_fetched", 0))}


def test_repeat_of_a_refused_key_gets_the_completion_and_is_billed():
    (first, repeat), usage = run_with_owner_fault(
        partition_and_restart_owner,
        lambda cluster, router_id, _: submit_request(cluster, router_id, idempotency_key="key"),
        idempotency_key="key",
    )
    assert (first.request_id, repeat.calls[0].result) == (None, "completed")
    assert usage == [("completed", 90)]


def test_adopted_background_request_is_billed_once_when_it_is_fetched():
    (record, _), usage = run_with_owner_fault(restart_owner, fetch_twice, is_background=True)
    assert [call.result for call in record.calls[1:]] == ["completed"] * 2
    assert usage == [("completed", 90)]
