"""A rate limit applies to all of a metro's routers together."""

import asyncio
import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from hearthline.router.admission.tenants import Tenants
from hearthline.router.failures import ROUTER_BUSY
from hearthline.router.limits.counters import Bucket
from hearthline.router.submission.local import LocalSubmitter
from tests.support.expected_failures import expect_failure
from tests.support.simulation.blame import submit_labelled_request
from tests.support.simulation.forwarding import (
    create_fleet,
    create_requests,
    set_weights,
    submit_once,
)
from tests.support.simulation.limits import count_burst_after_pause, create_metro, get_error_code
from tests.support.simulator import create_request, submit_request


def test_uneven_traffic_below_the_rate_limit_is_not_refused(monkeypatch):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 10.0)
    cluster = create_metro(1, 21)
    main_id, *other_ids = cluster.routers

    async def send_requests():
        await cluster.wait_until_ready()
        tasks, request = [], create_request(0, 0, 1, 10)
        for index in range(180):
            router_id = main_id if index % 9 else other_ids[index // 9]
            tasks.append(asyncio.create_task(submit_labelled_request(cluster, router_id, request)))
            await asyncio.sleep(1 / 9)
        return await asyncio.gather(*tasks)

    codes = set(map(get_error_code, cluster.scheduler.run(send_requests())))
    assert "rate_limit_exceeded" not in codes


def test_burst_of_a_rate_limit_applies_to_all_routers_together(monkeypatch):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 5.0)
    cluster = create_metro(4, 6)

    async def send_burst():
        await cluster.wait_until_ready()
        router_ids, request = [*cluster.routers] * 6, create_request(0, 0, 1, 10)
        return await asyncio.gather(
            *(submit_labelled_request(cluster, r, request) for r in router_ids)
        )

    assert list(map(get_error_code, cluster.scheduler.run(send_burst()))).count(None) <= 7


def test_denied_grant_outlasts_a_wait_before_admission(monkeypatch):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 5.0)
    cluster, submit = create_metro(4, 6), LocalSubmitter.submit

    async def submit_after_delay(*arguments):
        await asyncio.sleep(0.25)
        return await submit(*arguments)

    async def send_burst():
        await cluster.wait_until_ready()
        calls = (
            submit_request(cluster, router_id, 1, idempotency_key=str(index), is_background=True)
            for index, router_id in enumerate([*cluster.routers] * 6)
        )
        return await asyncio.gather(*calls)

    monkeypatch.setattr(LocalSubmitter, "submit", submit_after_delay)
    codes = Counter(map(get_error_code, cluster.scheduler.run(send_burst())))
    assert codes == {None: 6, "rate_limit_exceeded": 30}


@pytest.mark.parametrize("router_index", range(3))
def test_one_router_admits_the_whole_burst(monkeypatch, router_index):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 5.0)
    cluster = create_metro(4, 3)
    router_id, request = list(cluster.routers)[router_index], create_request(0, 0, 1, 10)

    async def send_burst():
        await cluster.wait_until_ready()
        calls = [submit_labelled_request(cluster, router_id, request) for _ in range(20)]
        return await asyncio.gather(*calls)

    codes = Counter(map(get_error_code, cluster.scheduler.run(send_burst())))
    assert codes == {None: 6, "rate_limit_exceeded": 14}


@pytest.mark.parametrize("router_index", range(3))
@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_requests_below_the_limit_need_no_other_router(monkeypatch, fault, router_index):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 10.0)
    cluster, request = create_metro(4, 3), create_request(0, 0, 1, 10)
    router_ids = list(cluster.routers)
    faulty_id = router_ids.pop(router_index)

    async def send_requests():
        await cluster.wait_until_ready()
        await getattr(cluster, fault)("router", faulty_id)
        tasks = []
        for router_id in router_ids * 20:
            tasks.append(asyncio.create_task(submit_labelled_request(cluster, router_id, request)))
            await asyncio.sleep(1 / 9)
        return await asyncio.gather(*tasks)

    assert set(map(get_error_code, cluster.scheduler.run(send_requests()))) == {None}


@pytest.mark.parametrize("router_index", range(2))
def test_request_that_admission_refuses_does_not_count(monkeypatch, router_index):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 0.1)
    cluster = create_metro(4, 2)
    router_id, request = list(cluster.routers)[router_index], create_request(0, 0, 1, 10)

    async def send_requests():
        await cluster.wait_until_ready()
        with monkeypatch.context() as patch:
            table = cluster.routers[router_id].router.requests
            patch.setattr(table, "submit_request", lambda *_: ROUTER_BUSY)
            records = [await submit_labelled_request(cluster, router_id, request)]
        return records + [
            await submit_labelled_request(cluster, router_id, request) for _ in range(2)
        ]

    codes = list(map(get_error_code, cluster.scheduler.run(send_requests())))
    assert codes == ["fleet_busy", None, "rate_limit_exceeded"]


def test_lower_limit_does_not_prolong_the_debt_of_earlier_requests():
    bucket = Bucket()
    bucket.add_amount(60, 100.0, 1.0)
    assert bucket.get_wait_s(1, 1.0, 1.0) == 0
    bucket.add_amount(2, 1.0, 11.0)
    assert bucket.get_wait_s(1, 1.0, 11.0) == 1


@pytest.mark.parametrize("metro", ["east", "west"])
def test_request_that_overflows_to_another_metro_counts_once(monkeypatch, metro):
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 0.1)
    cluster, router_id = create_fleet(), f"{metro}-router-0"

    async def send_request():
        await cluster.wait_until_ready()
        await set_weights(cluster, **{"east": 1.0, "west": 1.0, metro: 1e6})
        placer = cluster.routers[router_id].router.placer
        monkeypatch.setattr(placer, "start_search", lambda _, handle_result: handle_result(None))
        request = replace(create_requests(1)[0], deadline_ms=5000)
        return [await submit_once(cluster, request, router_id) for _ in range(2)]

    codes = list(map(get_error_code, cluster.scheduler.run(send_request())))
    assert codes == [None, "rate_limit_exceeded"]


@pytest.mark.parametrize("router_index", range(3))
def test_burst_of_a_rate_limit_holds_just_after_any_router_is_paused(monkeypatch, router_index):
    assert 6 <= count_burst_after_pause(monkeypatch, [router_index]) <= 7


def run_keyed_calls(monkeypatch, router_ids, schedule):
    """Submit each key of `schedule` after its delay, at a limit of one request in 10 s."""
    monkeypatch.setattr(Tenants, "get_rate_limit", lambda self, name: 0.1)
    cluster, records = create_fleet(), []

    async def send_requests():
        await cluster.wait_until_ready()
        await set_weights(cluster, east=1.0, west=0.0)
        for (delay_s, key), router_id in zip(schedule, itertools.cycle(router_ids)):
            await asyncio.sleep(delay_s)
            records.append(
                await submit_request(cluster, router_id, 1, idempotency_key=key, is_background=True)
            )

    cluster.scheduler.run(send_requests())
    return records


@pytest.mark.parametrize(
    ("metro", "router_indexes"), [("east", [0]), ("east", [0, 1]), ("east", [1, 0]), ("west", [0])]
)
def test_repeats_do_not_count_against_the_rate_limit(monkeypatch, metro, router_indexes):
    schedule = [(0, "first")]
    for index in range(20):  # In some rounds, a tick sends the count before its refund.
        schedule += [(10.013, "first"), (0.5, f"new-{index}")]
    router_ids = [f"{metro}-router-{index}" for index in router_indexes]
    records = run_keyed_calls(monkeypatch, router_ids, schedule)
    assert set(map(get_error_code, records)) == {None}


@pytest.mark.parametrize("metro", ["east", "west"])
def test_repeats_attach_above_the_rate_limit_and_do_not_raise_it(monkeypatch, metro):
    schedule = [(0.3, "first")] * 4 + [(0.3, "new")]
    *repeats, new = run_keyed_calls(monkeypatch, [f"{metro}-router-0"], schedule)
    assert {record.request_id for record in repeats} == {repeats[0].request_id} != {None}
    assert get_error_code(new) == "rate_limit_exceeded"


@expect_failure("K248: without the granting router and its standby, each has the whole burst")
def test_burst_of_a_rate_limit_holds_just_after_any_two_routers_are_paused(monkeypatch):
    for paused_indexes in itertools.combinations(range(4), 2):
        assert count_burst_after_pause(monkeypatch, paused_indexes) <= 7
