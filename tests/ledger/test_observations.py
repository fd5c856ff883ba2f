"""What routers record of a home, in simulated time: its busy time and its verified availability."""

import asyncio
import random
from decimal import Decimal
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.journal.sessions import Member
from hearthline.ledger.pay import Terms, build_statements
from hearthline.ledger.records import TICKS_PER_S, GpuHour, add_counts
from hearthline.protocol.events import Chunk
from hearthline.protocol.messages import Events, Finish, Report, Stopped, StopReason
from hearthline.registry.models import Canary, Model
from hearthline.router.audit.examiner import Examiner
from hearthline.router.catalogue import Catalogue
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.ledger import availability
from hearthline.router.ledger.recorder import Recorder
from hearthline.router.requests.attempt import Attempt
from hearthline.runtime import Runtime
from tests.support.mock_node import IDLE_STATES
from tests.support.router_parts import connect_node

DAY_S = 86_400
LAST_CHUNK = Chunk(b'{"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}')
USAGE = b'{"prompt_tokens":5,"completion_tokens":1}'


class Clock:
    now = 3590.0

    def get_time(self):
        return self.now


def create_router(clock, router_id="a", router_ids="a"):
    runtime = Runtime(clock.get_time, clock.get_time, rng=random.Random(router_id))
    fleet = Fleet("denver", runtime, prefix_affinity=False)
    router = SimpleNamespace(
        config=SimpleNamespace(router_id=router_id),
        membership=SimpleNamespace(members={each: Member(each, "") for each in router_ids}),
        runtime=runtime,
        fleet=fleet,
        catalogue=Catalogue(fleet),
        auditor=Mock(),
        requests=SimpleNamespace(by_id={}),
    )
    router.recorder = fleet.observer = Recorder("denver", fleet, runtime)
    router.monitor = availability.AvailabilityMonitor(router, router.recorder)
    router.node = connect_home(fleet)
    return router


def connect_home(fleet):
    node = connect_node(fleet)
    node.link.close = Mock()
    node.handle_message(Report(node.health.probe_handle, IDLE_STATES))
    return node


def start_attempt(router, clock):
    attempt = Attempt(
        router.node, router.node.allocate_handle(), Mock(), clock.get_time, clock.now, 0
    )
    attempt.gpu_index = 0
    return attempt


def take_totals(*routers):
    """Merge the routers' deltas, and return the first GPU's totals with its ticks in seconds."""
    rows, totals = {}, {}
    for router in routers:
        for (_, hour), delta in router.recorder.take_deltas().items():
            rows.setdefault(hour, GpuHour()).merge_row(delta.gpus["home", 0])
    for row in rows.values():
        add_counts(totals, row.compute_totals())
    return {
        k.replace("_ticks", "_s"): v / TICKS_PER_S if "_ticks" in k else v
        for k, v in totals.items()
    }


async def sample_period(clock, routers, duration_s, is_serving=lambda: True):
    async def probe_gpu(gpu, model, tenant, text):
        return is_serving()

    end = clock.now + duration_s
    while clock.now < end:
        clock.now += routers[0].runtime.add_jitter(availability.SAMPLE_INTERVAL_S)
        for router in routers:
            router.auditor.examiner.probe_gpu = probe_gpu
            router.monitor.sample_gpus()
        await asyncio.sleep(0)
        await asyncio.sleep(0)


@pytest.fixture(autouse=True)
def remove_probe_delay(monkeypatch):
    monkeypatch.setattr(availability, "MAX_PROBE_DELAY_S", 0)


def test_busy_time_is_the_union_of_all_routers_attempts_across_hours():
    clock = Clock()
    routers = create_router(clock), create_router(clock)
    attempts = []
    for index in range(6):
        attempts.append(start_attempt(routers[index % 2], clock))
        clock.now += 2
    for attempt in attempts[:-1]:
        attempt.handle_reply(Stopped(0, StopReason.RECLAIMED))
    clock.now += 3
    totals = take_totals(*routers)
    assert (totals["busy_s"], totals["paid_s"]) == (15, 0)
    assert (totals["attempts"], totals["missed"], totals["lost:reclaimed"]) == (5, 5, 5)


def test_delayed_attempt_proves_only_the_time_that_its_output_needs():
    clock = Clock()
    attempt = start_attempt(router := create_router(clock), clock)
    attempt.handle_reply(Events(0, 0, ["x" * 92], token_count=100))
    clock.now += 1000
    attempt.end(None)
    totals = take_totals(router)
    assert (totals["busy_s"], totals["paid_s"], totals["available_s"]) == (1000, 15, 15)


@pytest.mark.parametrize("reason", [None, StopReason.PREEMPTED, StopReason.RECLAIMED])
def test_attempt_is_paid_as_it_runs_whatever_ends_it(reason):
    """K1285. Without `reason` the router dies."""
    clock = Clock()
    attempt = start_attempt(router := create_router(clock), clock)
    attempt.handle_reply(Events(0, 0, ["x" * 2000], token_count=500))
    clock.now += 90
    if reason:
        attempt.handle_reply(Stopped(0, reason))
    assert take_totals(router)["paid_s"] == 90


def test_suspension_of_the_router_is_no_busy_time():
    """K1293."""
    clock = Clock()
    attempt = start_attempt(router := create_router(clock), clock)
    router.fleet.loop_lag.record_lag(150)
    clock.now += 154
    attempt.end(None)
    assert take_totals(router)["busy_s"] == 4


async def test_gpu_that_passes_probes_and_fails_customers_is_unpaid_until_it_serves_one():
    """K941."""
    clock = Clock()
    router = create_router(clock)
    router.monitor.is_probing = True
    for _ in range(3):
        attempt = start_attempt(router, clock)
        clock.now += 1
        attempt.handle_reply(Stopped(0, StopReason.RECLAIMED))
        clock.now += 1
    await sample_period(clock, [router], 1000)
    assert take_totals(router)["paid_s"] == 0
    start_attempt(router, clock).handle_reply(Finish(0, 0, [LAST_CHUNK], USAGE))
    await sample_period(clock, [router], 1000)
    assert take_totals(router)["paid_s"] > 950


@pytest.mark.parametrize(("text", "expected"), [("Paris", True), ("junk", False), (" ", False)])
async def test_probe_passes_only_with_a_right_answer(text, expected):
    """K941."""
    router = create_router(Clock())
    node, tenants = router.node, []
    node.link.defer = Mock()

    def start_search(demand, handle_offer):
        tenants.append(demand.tenant)
        handle = node.allocate_handle()
        handle_offer(Mock(gpu=node.gpus[0], handle=handle, predict_first_token=lambda _: 0))
        finish = Finish(handle, 0, [text, LAST_CHUNK], USAGE)
        asyncio.get_running_loop().call_soon(node.handle_message, finish)

    examiner = Examiner("denver", router.runtime, Mock(start_search=start_search))
    model = Model(canaries=(Canary("The capital of France?", pattern="Paris"),))
    assert await examiner.probe_gpu(node.gpus[0], model, "customer", "text") is expected
    assert set(tenants) == {"customer"}


async def test_availability_counts_once_and_is_unpaid_without_probes():
    clock = Clock()
    routers = [create_router(clock, each, each) for each in "ab"]  # Each thinks that it is alone.
    await sample_period(clock, routers, 1000, is_serving=pytest.fail)
    totals = take_totals(*routers)
    assert totals["available_s"] == pytest.approx(clock.now - Clock.now, abs=0.2)
    assert totals["paid_s"] == 0


@pytest.mark.parametrize("is_serving", [True, False])
async def test_rate_pays_the_earlier_idle_time_of_a_gpu_that_passes_a_probe(is_serving):
    """K1291."""
    clock = Clock()
    router = create_router(clock)
    await sample_period(clock, [router], 500, is_serving=pytest.fail)
    router.monitor.is_probing = True
    await sample_period(clock, [router], 100, lambda: is_serving)
    counts = {}
    for delta in router.recorder.take_deltas().values():
        for row in delta.gpus.values():
            add_counts(counts, row.compute_totals())
    terms = Terms(available_hour=Decimal(1))
    (statement,) = build_statements("2027-01", "denver", {("home", 0): counts}, terms)
    assert statement.paid_available_s == pytest.approx(600 * is_serving, abs=25 * is_serving)


@pytest.mark.parametrize("share", [0, 0.25, 1])
@pytest.mark.parametrize("period_s", [20, 3000])
async def test_home_is_paid_for_the_share_of_time_in_which_it_serves(share, period_s):
    clock = Clock()
    routers = [create_router(clock, each, "abc") for each in "abc"]
    for router in routers:
        router.monitor.is_probing = True
    await sample_period(clock, routers, 2 * DAY_S, lambda: clock.now % period_s < share * period_s)
    tolerance = 0.001 if share in (0, 1) else 0.06
    assert take_totals(*routers)["paid_s"] / (2 * DAY_S) == pytest.approx(share, abs=tolerance)


async def test_refusing_after_each_probe_or_dialling_again_gains_nothing():
    clock = Clock()
    router, refusals = create_router(clock), [(-DAY_S, -DAY_S)]
    router.monitor.is_probing = True

    def is_serving():
        if has_passed := clock.now >= refusals[-1][1]:
            refusals.append((clock.now, clock.now + 900))
        else:
            connect_home(router.fleet)
        return has_passed

    await sample_period(clock, [router], 4 * DAY_S, is_serving)
    serving_share = 1 - 900 * len(refusals) / (4 * DAY_S)
    assert take_totals(router)["paid_s"] / (4 * DAY_S) == pytest.approx(serving_share, abs=0.05)


@pytest.mark.parametrize("claim", [{"allowed_slots": 0}, {"used_slots": 256}, {"flex_slots": 1}])
async def test_claimed_load_is_no_availability(claim):
    clock = Clock()
    router = create_router(clock)
    router.monitor.is_probing = True
    router.node.gpus[0].state = replace(router.node.gpus[0].state, **claim)
    await sample_period(clock, [router], 600)
    assert take_totals(router) == {}


async def test_unfinished_probe_counts_for_its_own_gpu_and_is_unpaid():
    clock = Clock()
    router = create_router(clock)
    node = connect_node(router.fleet, gpu_count=2, node_id="large")
    offer = Mock(gpu=node.gpus[1], handle=node.allocate_handle(), predict_first_token=lambda _: 0)
    placer = Mock(start_search=lambda _, handle_offer: handle_offer(offer))
    examiner = Examiner("denver", router.runtime, placer)
    probe = asyncio.create_task(examiner.probe_gpu(node.gpus[1], Model(), "tenant", "text"))
    await asyncio.sleep(0)
    node.handle_message(Events(offer.handle, 0, ["word " * 300], token_count=300))
    clock.now += 61
    assert not await probe
    rows = [item for delta in router.recorder.take_deltas().values() for item in delta.gpus.items()]
    assert {(key, bool(row.busy), bool(row.paid)) for key, row in rows} == {
        (("large", 1), True, False)
    }
