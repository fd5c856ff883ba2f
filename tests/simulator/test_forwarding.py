"""Requests enter at a metro without homes, and run in the metros that own them."""

import asyncio
import contextlib
import re
from collections import Counter

import pytest
from msgspec.structs import replace

from hearthline.protocol import capabilities
from hearthline.protocol.framing import encode_frame
from hearthline.protocol.peer_messages import Call
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.models import Model
from hearthline.registry.routing import Routing
from hearthline.router.admission.readiness import RouterPhase
from hearthline.router.failures import ROUTER_BUSY
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.submission.key_lookup import LookupBudget
from hearthline.testbed.scenario import Event, Links, Metro
from hearthline.testbed.workload.bodies import Request
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    set_routing,
    set_weights,
    submit_keyed,
    submit_once,
)
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

METROS = (Metro(METRO, nodes=1, routers=1), Metro("boulder", nodes=2, routers=1))


def is_on_time(record):
    call = record.calls[0]
    return call.result == "completed" and call.first_token_at - call.started_at <= 0.8


def test_entry_spreads_requests_over_the_metros():
    run = run_requests(create_fleet(), create_requests(40))
    assert (run.violations, run.leaks) == ([], {})
    assert all(map(is_on_time, run.history.requests))
    counts = Counter(parse_metro(record.request_id) for record in run.history.requests)
    assert counts["east"] > counts["west"] > 0
    assert len(run.audit.traces) == 40


@pytest.mark.parametrize(
    ("action", "role", "count"),
    [("kill", "journal", 3), ("kill", "router", 2), ("partition", "router", 2)],
)
def test_requests_avoid_a_failed_metro(action, role, count):
    cluster = create_fleet(Event(2, action, metro="east", role=role, count=count, for_s=12))
    keyed = []

    async def send_keyed():
        await asyncio.sleep(6)
        keyed.extend(await submit_keyed(cluster, create_requests(48, output_tokens=2)[40:]))

    run = run_requests(cluster, create_requests(40), send_keyed)
    assert (run.violations, run.leaks) == ([], {})
    assert all(map(is_on_time, run.history.requests[16:]))
    assert len(keyed) == 8
    assert all(map(is_on_time, keyed))


@pytest.mark.parametrize(("action", "max_pause_s"), [("kill", 0.5), ("partition", 2)])
def test_failure_of_an_owning_router_breaks_no_stream(action, max_pause_s):
    cluster = create_fleet(Event(3, action, metro="east", role="router", count=1, for_s=8))
    calls, acknowledged_ids = [], set()

    async def submit_at_arrival(request):
        await asyncio.sleep(request.row.arrival_ms / 1000)
        record = await submit_once(cluster, request)
        calls.extend(record.calls)
        acknowledged_ids.add(record.request_id)

    async def submit_requests():
        await asyncio.gather(*map(submit_at_arrival, create_requests(120, 125, output_tokens=100)))

    run = run_requests(cluster, [], submit_requests)
    assert (run.violations, run.leaks) == ([], {})
    assert [c for c in calls if c.http_status == 200 and c.result != "completed"] == []
    assert max((call.first_token_at or call.ended_at) - call.started_at for call in calls) < 1.5
    assert any(
        len({record.owner for _, record in t.records}) > 1 for t in run.audit.traces.values()
    )
    pauses_s = {
        request_id: trace.records[1][0] - run.history.faults[0].started_at
        for request_id, trace in run.audit.traces.items()
        if len(trace.records) > 1
    }
    assert max(pauses_s[each] for each in acknowledged_ids & pauses_s.keys()) < max_pause_s
    # A request whose acknowledgement was lost has no stream, and waits for the session's end.
    assert max(pauses_s.values()) < 3


def test_slow_router_gets_fewer_requests():
    """Its share is 29% on average, and varies by 4 points between seeds."""
    event, counts = Event(0, "degrade_link", metro="east", role="router", rtt_ms=100), Counter()
    for seed in range(1, 9):
        cluster = create_fleet(event, seed=seed)
        run = run_requests(cluster, create_requests(150, interval_ms=30, output_tokens=2))
        slow_id = cluster.plan.faults[0].target_id
        owners = (trace.records[0][1].owner.split(".")[0] for trace in run.audit.traces.values())
        counts.update("slow" if each == slow_id else each.split("-")[0] for each in owners)
        if seed == 1:
            assert 2 * counts["slow"] < counts["east"]
    assert 2 * counts["slow"] < counts["east"]


def test_keyed_request_avoids_an_overloaded_router_of_its_metro():
    cluster, records = create_fleet(), []
    cluster.routers["east-router-0"].router.requests.submit_request = lambda *_: ROUTER_BUSY

    async def submit_requests():
        requests = create_requests(60, output_tokens=2)
        for start in range(0, 60, 20):
            records.extend(await submit_keyed(cluster, requests[start : start + 20]))

    assert run_requests(cluster, [], submit_requests).violations == []
    assert sum(record.calls[0].result != "completed" for record in records) <= 2


def test_draining_entry_names_itself_and_not_the_metro():
    cluster = create_fleet()

    async def submit_while_draining():
        await cluster.wait_until_ready()
        cluster.routers[ENTRY_ROUTER].router.readiness.enter_phase(RouterPhase.DRAINING)
        return await submit_once(cluster, create_requests(1)[0])

    assert cluster.scheduler.run(submit_while_draining()).calls[0].error_code == "router_draining"


def test_repeat_attaches_again_after_the_failure_of_its_requests_metro():
    cluster = create_fleet(Event(2, "kill", metro="west", role="router", count=1, for_s=3))
    requests, rounds = create_requests(16, output_tokens=2), []

    async def repeat_requests():
        rounds.append(await submit_keyed(cluster, requests))
        await set_weights(cluster, east=1.0, west=0.0)
        for delay_s in (2.5, 12):
            await asyncio.sleep(delay_s)
            rounds.append(await submit_keyed(cluster, requests))

    run = run_requests(cluster, [], repeat_requests)
    assert (run.violations, run.leaks) == ([], {})
    before, during, after = ([record.request_id for record in each] for each in rounds)
    assert None in during
    assert None not in before
    assert after == before


def test_overloaded_fleet_refuses_at_once():
    run = run_requests(create_fleet(), create_requests(200, interval_ms=5, output_tokens=100))
    assert (run.violations, run.leaks) == ([], {})
    refusals = [r.calls[0] for r in run.history.requests if r.calls[0].http_status == 429]
    assert len(refusals) > 100
    assert max(call.ended_at - call.started_at for call in refusals) < 0.8
    assert sum(call.ended_at - call.started_at < 0.01 for call in refusals) > len(refusals) / 2
    # Once the first busy replies have arrived, most refusals need no hop.
    assert sum(call.ended_at - call.started_at < 0.01 for call in refusals[-80:]) > 40


def test_overloaded_fleet_of_many_metros_refuses_after_one_hop():
    metros = [Metro(f"metro-{index}", nodes=1, journal_replicas=1) for index in range(12)]
    links = Links(inter_metro_rtt_ms=70)
    names = [f"tenant-{index}" for index in range(40)]
    cluster = create_cluster(
        metros=(Metro("entry", 0), *metros), forwarding=True, links=links, tenant_names=names
    )
    requests = [
        replace(request, row=replace(request.row, tenant=names[index % 40]))
        for index, request in enumerate(create_requests(600, interval_ms=4, output_tokens=300))
    ]
    hop_counts = Counter()

    def count_hop(link, message):
        if isinstance(message, Call):
            hop_counts.update(re.findall(rb'"fake_label":"(\w+)"', message.payload))

    cluster.fabric.observers.append(count_hop)
    records = run_requests(cluster, requests).history.requests[400:]
    refusals = [record.calls[0] for record in records if record.calls[0].http_status == 429]
    assert len(refusals) > 100
    assert max(hop_counts[record.label.encode()] for record in records) == 1


@pytest.mark.parametrize(
    ("journal_rtt_s", "retry_count", "is_repeat"),
    [(0, 0, True), (0.09, 0, False), (0.09, 0, True), (0.09, 1, True)],
)
def test_overloaded_owner_waits_for_a_slow_key_lookup_only_for_a_repeat(
    journal_rtt_s, retry_count, is_repeat
):
    cluster, (request, new_request, *others), repeats = create_fleet(), create_requests(62), []
    others = [replace(each, row=replace(each.row, tenant="other")) for each in others]

    async def repeat_request():
        await submit_keyed(cluster, [request])
        for simulated in cluster.routers.values():
            simulated.router.requests.submit_request = lambda *_: ROUTER_BUSY
        await submit_keyed(cluster, others)
        for metro in cluster.plan.metros.values():
            cluster.hosts[await cluster.find_leader(metro.name)].rtt_s = journal_rtt_s
        last = replace(request if is_repeat else new_request, retry_count=retry_count)
        repeats.extend(await submit_keyed(cluster, [last]))

    assert len(run_requests(cluster, [], repeat_request).audit.traces) == 1
    (call,) = repeats[0].calls
    assert call.http_status == (200 if is_repeat else 429)
    assert is_repeat or call.ended_at - call.started_at < 0.1


def test_lagging_owner_refuses_its_first_new_key_without_a_slow_lookup(monkeypatch):
    record_lag, cluster, records = LoopLag.record_lag, create_fleet(), []
    monkeypatch.setattr(LoopLag, "record_lag", lambda self, lag_s: record_lag(self, lag_s + 0.01))
    first, second = create_requests(2)

    async def submit_requests():
        await submit_keyed(cluster, [first])
        for simulated in cluster.routers.values():
            simulated.router.requests.submit_request = lambda *_: ROUTER_BUSY
        for metro in cluster.plan.metros.values():
            cluster.hosts[await cluster.find_leader(metro.name)].rtt_s = 0.09
        records.extend(await submit_keyed(cluster, [second]))

    run_requests(cluster, [], submit_requests)
    (call,) = records[0].calls
    assert call.http_status == 429
    assert call.ended_at - call.started_at < 0.15


def test_idle_entries_keep_their_links_and_do_not_poll_each_other():
    metros = (Metro("entry", nodes=0), Metro("other", nodes=0), Metro("east", nodes=1))
    cluster, counts = create_cluster(metros=metros, forwarding=True), Counter()

    def count_message(link, message):
        if isinstance(message, Call) and message.method == "get_status":
            counts[link] += 1

    async def observe_links():
        cluster.fabric.observers.append(count_message)
        await asyncio.sleep(30)
        cluster.fabric.observers.remove(count_message)

    run_requests(cluster, [], observe_links)
    assert len(counts) == 2
    assert min(counts.values()) > 20


def test_long_prompt_fits_the_initial_congestion_window():
    cluster, (request,), frame_sizes = create_fleet(), create_requests(1), []
    cluster.fabric.observers.append(lambda _, each: frame_sizes.append(len(encode_frame(each))))
    run = run_requests(cluster, [replace(request, row=replace(request.row, prompt_tokens=6000))])
    assert run.history.requests[0].calls[0].result == "completed"
    assert 5000 < max(frame_sizes) < 14_000


def test_disconnect_of_a_blocking_client_reaches_the_owner():
    cluster, (request,) = create_fleet(), create_requests(1, output_tokens=2000)
    request = Request("r0", replace(request.row, is_streaming=False), text_key="0")

    async def disconnect():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(submit_once(cluster, request), 1)

    (trace,) = run_requests(cluster, [], disconnect).audit.traces.values()
    assert trace.outcome.failure.code == "request_cancelled"
    assert trace.finished_at - trace.records[0][0] < 1.5


def test_repeat_whose_answer_is_lost_bills_nothing():
    cluster, (request,) = create_fleet(), create_requests(1, output_tokens=200)
    entry = cluster.hosts[ENTRY_ROUTER]

    async def close_and_repeat():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(submit_keyed(cluster, [request]), 0.5)
        await asyncio.sleep(10)
        asyncio.get_running_loop().call_later(0.045, setattr, entry, "is_partitioned", True)
        asyncio.get_running_loop().call_later(2, setattr, entry, "is_partitioned", False)
        (repeat,) = await submit_keyed(cluster, [request])
        assert repeat.request_id is None

    audit = run_requests(cluster, [], close_and_repeat).audit
    ((request_id, trace),) = audit.traces.items()
    assert (trace.outcome.failure, audit.is_billed_in_full(request_id)) == (None, False)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_keyed_request_whose_acknowledgement_is_lost_is_billed_only_for_a_repeat(is_repeated):
    cluster, (request,) = create_fleet(), create_requests(1)
    entry = cluster.hosts[ENTRY_ROUTER]

    async def lose_acknowledgement():
        asyncio.get_running_loop().call_later(0.045, setattr, entry, "is_partitioned", True)
        asyncio.get_running_loop().call_later(2, setattr, entry, "is_partitioned", False)
        (first,) = await submit_keyed(cluster, [request])
        assert first.calls[0].http_status == 503
        await asyncio.sleep(10)
        if is_repeated:
            (repeat,) = await submit_keyed(cluster, [request])
            assert repeat.calls[0].result == "completed"

    audit = run_requests(cluster, [], lose_acknowledgement).audit
    ((request_id, trace),) = audit.traces.items()
    assert trace.outcome.failure is None
    assert audit.is_billed_in_full(request_id) == is_repeated


def test_requests_skip_metros_that_know_the_model_but_have_no_gpu_for_it():
    metros = [Metro(name, nodes=6, routers=1) for name in ("east", "north", "west")]
    cluster = create_cluster(metros=(Metro("entry", nodes=0, routers=1), *metros), forwarding=True)
    results = []

    async def submit_requests():
        for router_id in ("east-router-0", "north-router-0"):
            fleet = cluster.routers[router_id].router.fleet
            for node_id in cluster.homes:
                fleet.set_withheld(node_id, "drained", True)
        for index, request in enumerate(create_requests(16, output_tokens=2)):
            await asyncio.sleep(0 if index else 3)
            results.append((await submit_once(cluster, request)).calls[0].result)

    run_requests(cluster, [], submit_requests)
    assert results == ["completed"] * 16


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize(
    ("arrival_ms", "is_flex"),
    [(1000, False), (8000, False), (8000, True)],
    ids=["moved", "new", "flex"],
)
def test_work_spills_only_without_a_fixed_metro(is_fixed, arrival_ms, is_flex):
    """The work of a tenant with a fixed metro never runs on a neighbour's homes."""
    reclaim = Event(2, "reclaim", metro=METRO, share=1, for_s=12)
    cluster = create_cluster(metros=METROS, events=(reclaim,))
    routing = Routing(1, {METRO: 1.0}, {"tenant" if is_fixed else "other": METRO})

    request = replace(create_request(0, arrival_ms, output_tokens=900), is_flex=is_flex)
    run = run_requests(cluster, [request], lambda: set_routing(cluster, routing))
    node_ids = {engine_run.node_id for engine_run in run.history.engine_runs}
    assert any(node_id.startswith("boulder") for node_id in node_ids) != is_fixed


@pytest.mark.parametrize("has_lookup_budget", [False, True])
@pytest.mark.parametrize(
    ("model", "expected_status"),
    [
        (Model(is_removed=True), 404),
        (Model(capabilities=(), allowed_fields=("fake_*",)), 400),
        (Model(context_tokens=8, allowed_fields=("fake_*",)), 400),
        (Model(allowed_fields=("other_*",)), 400),
        (Model(allowed_fields=("fake_*",)), 200),
    ],
)
def test_owner_refuses_a_new_request_and_attaches_a_repeat(
    monkeypatch, model, expected_status, has_lookup_budget
):
    """A metro's catalogue applies to the requests that an entry with an older one forwards."""
    required = [(capabilities.Capability.TOOLS, "tools")]
    monkeypatch.setattr(capabilities, "list_required_capabilities", lambda *_: required)
    monkeypatch.setattr(LookupBudget, "take_budget", lambda _: has_lookup_budget)
    cluster, requests = create_fleet(), create_requests(2, output_tokens=2)

    async def change_catalogues():
        await cluster.wait_until_ready()
        (first,) = await submit_keyed(cluster, requests[:1])
        entry_catalogue = cluster.routers[ENTRY_ROUTER].router.catalogue
        (name,) = entry_catalogue.list_names()
        for router_id, server in cluster.routers.items():
            server.router.catalogue.set_entries({} if router_id == ENTRY_ROUTER else {name: model})
        await asyncio.sleep(3)
        assert list(entry_catalogue.list_remote_models()) == [name] * (not model.is_removed)
        return first, *await submit_keyed(cluster, requests)

    first, repeat, new = cluster.scheduler.run(change_catalogues())
    assert repeat.request_id == first.request_id is not None
    assert new.calls[0].http_status == expected_status
