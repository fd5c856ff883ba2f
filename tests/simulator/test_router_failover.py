"""The owner of a request fails at every step of that request."""

import asyncio

import pytest

from hearthline.journal.requests import RequestJournal
from hearthline.protocol.messages import Cancel, Directory, Hello, Ping, Report, Welcome
from hearthline.protocol.peer_messages import PeerPing, PeerPong
from hearthline.router.requests.events import ClientLeft
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.history import FaultRecord
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import Event, Metro
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    run_requests,
    submit_request,
)

FAULT_DURATION_S = 8.0
MAX_ADOPTION_DELAY_S = 4.0


class StepFault:
    """Counts the messages and writes of a request, and fails its router right after one."""

    def __init__(self, cluster, action, step_index):
        self.steps = []
        self.records = []
        self.router = None
        self.failed_at = None
        self._cluster = cluster
        self._action = action
        self._step_index = step_index
        cluster.fabric.observers.append(self._observe_message)
        cluster.journals[METRO].observers.append(self._observe_transaction)

    async def undo_fault(self):
        await asyncio.sleep(5 + FAULT_DURATION_S)
        self.router.host.is_partitioned = False
        self.router.resume()
        if self.router.process.has_exited:
            self.router.start()
        await asyncio.sleep(5)
        return self.records

    def _observe_message(self, link, message):
        if not isinstance(
            message, Hello | Welcome | Directory | Ping | Report | PeerPing | PeerPong
        ):
            self._count_step(type(message).__name__, link.peer.name)

    def _observe_transaction(self, sender, transaction, result):
        for key, _ in transaction.puts:
            if key.startswith((keys.RECORD, keys.OUTCOME)):
                step = "commit record" if key.startswith(keys.RECORD) else "commit outcome"
                self._count_step(step, sender.name)

    def _count_step(self, name, sender_id):
        self.router = self.router or self._cluster.routers[sender_id]
        if len(self.steps) == self._step_index:
            self.failed_at = self._cluster.runtime.get_wall_time()
            record = FaultRecord("pause", "router", self.router.host.name, *[self.failed_at] * 2)
            self.records.append(record)
            if self._action == "partition":
                self.router.host.is_partitioned = True
            else:
                getattr(self.router, self._action)()
        self.steps.append(name)


def run_with_fault(action, step_index, drain_timeout_s=30.0):
    cluster = create_cluster(drain_timeout_s=drain_timeout_s)
    fault = StepFault(cluster, action, step_index)
    return fault, run_requests(cluster, [create_request()], fault.undo_fault)


@pytest.fixture(scope="module")
def steps():
    fault, _ = run_with_fault("kill", step_index=None)
    return fault.steps


def test_steps_cover_the_life_of_a_request(steps):
    """The record's commit and the grant are concurrent. Every other order is fixed."""
    for step in ("commit record", "Grant"):
        expected = ["Reserve", "Pull", step, "Events", "Finish", "commit outcome", "Confirm"]
        assert [name for name in dict.fromkeys(steps) if name in expected] == expected


@pytest.mark.parametrize(
    ("action", "drain_timeout_s"),
    [("kill", 30), ("pause", 30), ("partition", 30), ("drain", 30), ("drain", 0.01)],
)
def test_request_completes_without_regeneration(steps, action, drain_timeout_s):
    for step_index, step in enumerate(steps):
        fault, run = run_with_fault(action, step_index, drain_timeout_s)
        context = f"{action} after step {step_index}, {step}"
        (record,) = run.history.requests
        assert (run.violations, run.leaks) == ([], {}), context
        assert get_status(record) == "completed", context
        trace = run.audit.traces[record.request_id]
        # A partition can drop a grant whose request is acknowledged. Only attempt 2 then runs.
        is_grant_lost = action == "partition" and "Grant" not in fault.steps[: step_index + 1]
        is_first_run = len(run.history.engine_runs) == 1
        assert trace.outcome.attempt <= (2 if is_grant_lost and is_first_run else 1), context
        labels = [engine_run.label for engine_run in run.history.engine_runs]
        assert len(labels) == len(set(labels)), context
        # Only a client that had no acknowledgement yet may submit a second request.
        max_run_count = 1 if record.acknowledged_at <= fault.failed_at else 2
        assert len(run.audit.traces) <= len(labels) <= max_run_count, context
        # The grant is concurrent with the commit, so an engine may start a request without a trace.
        is_committed = "commit record" in fault.steps[: step_index + 1]
        if is_committed or step not in ("Reserve", "Grant", "Release"):
            assert len(labels) == len(run.audit.traces), context
        for committed_at, version in trace.records[1:]:
            assert version.owner != trace.records[0][1].owner, context
            assert committed_at - fault.failed_at < MAX_ADOPTION_DELAY_S, context


@pytest.mark.parametrize("wake_delay_s", [3.0, 4.5, 12.0])
def test_router_that_wakes_changes_nothing(monkeypatch, wake_delay_s):
    """The old owner wakes during or after the adopted stream, with a cancel in its queue."""
    # A batched write would wait until the overdue heartbeat has ended the session.
    monkeypatch.setattr("hearthline.journal.requests.BATCH_DELAY_S", 0.0)
    cluster = create_cluster()
    late_writes = []
    late_cancels = []

    async def pause_owner():
        await asyncio.sleep(1)
        (owner,) = [router for router in cluster.routers.values() if router.router.requests]
        (record_key,) = [k for k in journal.database.entries if k.startswith(keys.RECORD)]
        request_id = record_key.removeprefix(keys.RECORD).decode()
        owner.pause()
        await asyncio.sleep(wake_delay_s)
        owner.process.deliver(owner.router.requests.by_id[request_id].handle_event, ClientLeft())

        def observe_transaction(sender, transaction, result):
            own_keys = {each + request_id.encode() for each in (keys.RECORD, keys.OUTCOME)}
            if sender is owner.process and own_keys & dict(transaction.puts).keys():
                late_writes.append(result.is_applied)

        def observe_message(link, message):
            if link.peer.name == owner.host.name and isinstance(message, Cancel):
                late_cancels.append(message)

        journal.observers.append(observe_transaction)
        cluster.fabric.observers.append(observe_message)
        owner.resume()

    journal = cluster.journals[METRO]
    run = run_requests(cluster, [create_request(output_tokens=400)], pause_owner)
    assert (run.violations, run.leaks) == ([], {})
    assert get_status(run.history.requests[0]) == "completed"
    assert len(run.history.engine_runs) == 1
    assert set(late_writes) == {False}, "expected the old owner to write, and to be refused"
    assert late_cancels == []


@pytest.mark.parametrize("router_count", [1, 3])
@pytest.mark.parametrize("pause_s", [6, 12])
def test_router_that_wakes_with_its_session_does_not_call_an_idle_fleet_busy(router_count, pause_s):
    """No other router runs to end the session, but the homes close their silent links."""
    cluster = create_cluster(
        metros=(Metro(METRO, nodes=4, routers=router_count),),
        events=(Event(1, "pause", role="router", share=1, for_s=pause_s),),
    )
    requests = [
        create_request(index, 1000 * (1 + pause_s) + 20 * index, 2, 20) for index in range(50)
    ]
    run = run_requests(cluster, requests)
    assert (run.violations, run.leaks) == ([], {})
    error_codes = {call.error_code for record in run.history.requests for call in record.calls}
    assert error_codes == {None, "router_stalled"}


@pytest.mark.parametrize("drain_timeout_s", [0.5, 30])
def test_rolling_restart_loses_no_stream(drain_timeout_s):
    cluster = create_cluster(drain_timeout_s=drain_timeout_s)

    async def restart_routers():
        for router in cluster.routers.values():
            await asyncio.sleep(3)
            router.drain()
            while not router.process.has_exited:
                await asyncio.sleep(0.1)
            router.start()

    requests = [create_request(index, 500 * index) for index in range(40)]
    run = run_requests(cluster, requests, restart_routers)
    assert (run.violations, run.leaks) == ([], {})
    assert {trace.outcome.attempt for trace in run.audit.traces.values()} == {1}
    statuses = [get_status(record) for record in run.history.requests]
    assert statuses == ["completed"] * len(requests)


def test_draining_router_turns_unready_first_and_waits_only_for_connected_clients():
    cluster, observations = create_cluster(drain_timeout_s=3600), []
    router_id, program = next(iter(cluster.routers.items()))

    async def drain_under_load():
        await submit_request(cluster, router_id, output_tokens=6000, is_background=True)
        program.drain()
        await asyncio.sleep(2)
        observations.append(program.router.service.is_ready)
        stream = asyncio.create_task(submit_request(cluster, router_id, output_tokens=2400))
        await asyncio.sleep(6)
        observations.append((await submit_request(cluster, router_id)).calls[0].error_code)
        observations.append((await stream).calls[0].result)
        await asyncio.sleep(1)
        observations.append(program.process.has_exited)
        program.start()

    run = run_requests(cluster, [], drain_under_load)
    assert observations == [False, "router_draining", "completed", True]
    outcomes = [trace.outcome for trace in run.audit.traces.values()]
    assert [(outcome.failure, outcome.attempt) for outcome in outcomes] == [(None, 1)] * 2


def test_acknowledged_stream_needs_no_read_of_the_journal(monkeypatch):
    async def fail_read(*arguments):
        raise StoreUnavailableError("the read is too slow")

    monkeypatch.setattr(RequestJournal, "read_request", fail_read)
    cluster, records = create_cluster(), []

    async def submit_requests():
        for output_tokens in (1, 90):
            router_id = next(iter(cluster.routers))
            records.append(await submit_request(cluster, router_id, output_tokens=output_tokens))

    for replica in cluster.journals[METRO].replicas.values():
        replica.host.rtt_s = 0.1
    run_requests(cluster, [], submit_requests)
    assert [record.calls[0].result for record in records] == ["completed"] * 2
