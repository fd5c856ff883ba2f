"""How much a router's crash and an outage lose, on the real loop in virtual time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.archive.archive import Archive
from hearthline.billing.bills import Payment
from hearthline.billing.usage import PayableWork
from hearthline.jobs import JobRunner
from hearthline.journal.sessions import Member
from hearthline.ledger.payments import write_payments
from hearthline.ledger.records import format_month
from hearthline.ledger.store import LedgerStore
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.router.admin.summaries import LostStreams
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.ledger import service
from hearthline.router.metrics import Metrics
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.virtual_loop import VirtualLoop

LOSS_BOUND_S = 30
"""docs/billing.md states it."""


class OutageStore(MemoryObjectStore):
    """During `outage_s`, every call fails. With `applies_calls`, only its reply is lost."""

    outage_s = range(0)
    applies_calls = False

    async def _run_call(self, operation, path, apply):
        await asyncio.sleep(0.02)
        if int(asyncio.get_running_loop().time()) not in self.outage_s:
            return apply()
        if self.applies_calls:
            apply()
        raise ObjectStoreUnavailableError


@pytest.fixture
def objects(monkeypatch):
    async def open_archive(store, objects):
        return SimpleNamespace(name="denver"), None

    monkeypatch.setattr(service, "open_archive", open_archive)
    monkeypatch.setattr(service, "read_journal_view", AsyncMock(return_value=Mock(unarchived_s=0)))
    return OutageStore()


async def run_router(objects, duration_s, *, is_killed):
    """Record one stream in each second."""
    get_time = asyncio.get_running_loop().time
    runtime = Runtime(get_time, get_time)
    fleet = Fleet("denver", runtime, prefix_affinity=False)
    router = Mock(runtime=runtime, fleet=fleet, objects=objects, metrics=Metrics())
    router.config.metro, router.membership.members = "denver", {}  # Each router merges.
    router.jobs = JobRunner(get_time, float, lambda: True)
    ledger = service.LedgerService(router)
    runtime.spawn_task(ledger.run())
    await asyncio.sleep(0.5)
    for _ in range(duration_s):
        router.metrics.stream_results.counts["clean"] += 1
        await asyncio.sleep(1)
    if not is_killed:
        await ledger.stop()
    await runtime.cancel_tasks()
    return ledger


def count_lost_s(objects, duration_s, *, is_killed):
    """Return the seconds of work that the ledger lacks, for each of two routers."""

    async def run_routers():
        await asyncio.gather(*(run_router(objects, duration_s, is_killed=is_killed) for _ in "ab"))
        objects.outage_s = range(0)
        store = LedgerStore(objects, "denver", Runtime().generate_secret)
        await store.merge_deltas()
        hours = (await store.read_month(format_month(0))).streams.values()
        return duration_s - sum(each["clean"] for each in hours) / 2

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(run_routers())


@pytest.mark.parametrize("duration_s", [31, 59, 300, 614, 3629])
def test_crash_loses_at_most_the_stated_time(objects, duration_s):
    assert 0 <= count_lost_s(objects, duration_s, is_killed=True) <= LOSS_BOUND_S


@pytest.mark.parametrize("applies_calls", [False, True])
def test_outage_of_two_hours_loses_and_doubles_nothing(objects, applies_calls):
    objects.outage_s, objects.applies_calls = range(100, 7300), applies_calls
    assert count_lost_s(objects, 7400, is_killed=False) == 0


async def test_only_a_neighbour_may_write_a_delta(objects):
    router = Mock(objects=objects, runtime=Runtime())
    router.config.metro = "denver"
    router.config.metros = [
        SimpleNamespace(name=name, is_neighbour=name == "near") for name in ("near", "far")
    ]
    service.LedgerService(router)
    _, accept_delta = router.peers.register_stream_handler.call_args.args
    delta = SimpleNamespace(metro="denver", name="name", data=b"")
    with pytest.raises(PeerUnavailableError):
        await accept_delta(delta, Mock(caller_metro="far"))
    assert not objects.database.objects
    assert await accept_delta(delta, Mock(caller_metro="near"))
    assert list(objects.database.objects) == ["ledger/denver/deltas/name"]


async def test_pay_for_a_neighbours_home_waits_in_the_store_until_that_answers(objects):
    """K1284."""
    payment = Payment("home", "model", 0.0, PayableWork("near", 0, 0, 7))
    await write_payments(Archive(objects, "denver"), Runtime(), "denver", "1", [payment])
    near_store = LedgerStore(objects, "near", Runtime().generate_secret)

    async def accept_delta(address, method, delta, metro):
        await near_store.write_delta(delta.name, delta.data)
        if len(router.peers.call.mock_calls) == 1:
            raise PeerUnavailableError

    router = Mock(objects=objects, runtime=Runtime())
    router.config.metros = [SimpleNamespace(name="near", link_addresses=["address"])]
    router.peers.call = AsyncMock(side_effect=accept_delta)
    (problem,) = await service.LedgerService(router).list_problems("1970-01")
    assert "near" in problem
    assert not await service.LedgerService(router).list_problems("1970-01")
    await near_store.merge_deltas()
    totals = (await near_store.read_month("1970-01")).gpus["home", 0]
    assert totals["completion_tokens:model"] == 7


@pytest.mark.parametrize(("outage_s", "expected"), [(3, False), (100, True)])
def test_router_that_starts_in_an_outage_probes_until_it_has_the_rates(objects, outage_s, expected):
    """K1288."""
    objects.outage_s = range(outage_s)
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        ledger = runner.run(run_router(objects, 20, is_killed=True))
    assert ledger.availability.is_probing is expected


def test_stop_repeats_a_failed_write(objects):
    objects.outage_s = range(90, 101)
    assert count_lost_s(objects, 100, is_killed=False) == 0


def test_crash_in_an_outage_loses_at_most_that_outage_too(objects):
    objects.outage_s = range(100, 1000)
    assert 0 < count_lost_s(objects, 500, is_killed=True) <= 400 + LOSS_BOUND_S


def test_full_queue_drops_its_oldest_deltas(objects, monkeypatch, caplog):
    monkeypatch.setattr(service, "MAX_QUEUED_BYTES", 1000)
    objects.outage_s = range(100, 1000)
    assert 0 < count_lost_s(objects, 1100, is_killed=False) < 900
    assert "ledger delta dropped" in caplog.text


def build_report(router_id, instance_id="first", has_standby=False):
    view = Mock(router_id=router_id)
    return Mock(view=view, instance_id=instance_id, client_stream_count=7, has_standby=has_standby)


@pytest.mark.parametrize(
    ("states", "has_standby", "expected"),
    [
        ("refused refused restarted restarted", False, 7),
        ("restarted restarted", False, 7),
        ("refused refused silent silent restarted", True, 0),
        ("silent silent silent silent silent restarted", True, 7),
        ("silent silent answering silent answering", False, 0),
        ("stopped restarted", False, 0),
    ],
)
def test_dead_routers_streams_count_once(states, has_standby, expected):
    """One surviving router counts a dead router's open streams as misses, once."""
    lost_count, survivors = 0, [build_report("b"), build_report("c")]
    for router_id in "bc":
        router = Mock(metrics=Metrics(), config=Mock(router_id=router_id))
        router.membership.members = {each: Member(each, each) for each in "abc"}
        lost_streams = LostStreams(router)
        for index, state in enumerate(["answering", *states.split()]):
            router.peers.has_refused_since.return_value = state == "refused"
            instance_id = {"answering": "first", "restarted": "second"}.get(state)
            reports = [build_report("a", instance_id, has_standby)] if instance_id else []
            silent_addresses = {"a": "a"} if state in ("silent", "refused") else {}
            lost_streams.record_poll([*reports, *survivors], silent_addresses, 5.0 * index)
        lost_count += router.metrics.stream_results.counts["router_lost"]
    assert lost_count == expected
