"""A request runs only on a GPU that has reported the capabilities that it needs."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.capabilities import Capability, PromptFeatures
from hearthline.router.submitter import Submitter
from hearthline.testbed.scenario import Metro
from tests.support.simulation.forwarding import create_fleet, create_requests, submit_once
from tests.support.simulator import METRO, create_cluster, create_request, make_call, submit_request

FEATURES = PromptFeatures((Capability.TOOLS,), ("tools",), has_tools=True)
ROUTER_ID, OTHER_ROUTER_ID = f"{METRO}-router-0", f"{METRO}-router-1"


@pytest.fixture(autouse=True)
def add_tools(monkeypatch):
    submit = Submitter.submit

    def submit_with_tools(self, submission):
        prompt = replace(submission.prompt, features=FEATURES)
        return submit(self, replace(submission, prompt=prompt))

    monkeypatch.setattr(Submitter, "submit", submit_with_tools)


def limit_tools(cluster, capable_ids):
    for home_id, home in cluster.homes.items():
        for engine in home.engines:
            engine.capabilities = frozenset({Capability.TOOLS} if home_id in capable_ids else ())


def create_metro(capable_count, home_count=6):
    cluster = create_cluster(metros=(Metro(METRO, nodes=home_count, routers=2),))
    capable_ids = list(cluster.homes)[:capable_count]
    limit_tools(cluster, capable_ids)
    return cluster, capable_ids


def list_used_homes(cluster):
    return [name for name, home in cluster.homes.items() if any(e.records for e in home.engines)]


@pytest.mark.parametrize("is_flex", [False, True])
def test_only_capable_home_of_many_gets_every_request(is_flex):
    cluster, capable_ids = create_metro(1, home_count=40)

    async def submit_requests():
        await cluster.wait_until_ready()
        requests = (replace(create_request(index), is_flex=is_flex) for index in range(5))
        return [(await submit_once(cluster, each, ROUTER_ID)).calls[0].result for each in requests]

    assert cluster.scheduler.run(submit_requests()) == ["completed"] * 5
    assert list_used_homes(cluster) == capable_ids


@pytest.mark.parametrize("is_adopted", [False, True])
def test_moved_request_waits_for_a_capable_home_beside_idle_others(is_adopted):
    cluster, (first_id, second_id) = create_metro(2)

    async def move_request():
        await cluster.set_budget(second_id, 0)
        await cluster.wait_until_ready()
        record = await submit_request(cluster, ROUTER_ID, 900, is_background=True)
        await asyncio.sleep(1)
        if is_adopted:
            await cluster.kill("router", ROUTER_ID)
        await cluster.set_budget(first_id, 0)
        await asyncio.sleep(20)
        assert list_used_homes(cluster) == [first_id]
        await cluster.set_budget(second_id, 1000)
        await asyncio.sleep(60)
        return await make_call(cluster, record, "fetch", OTHER_ROUTER_ID, 30)

    assert cluster.scheduler.run(move_request()).result == "completed"
    assert list_used_homes(cluster) == [first_id, second_id]


def submit_after_fault(cluster, cause_fault):
    async def submit():
        await cluster.wait_until_ready()
        await cause_fault()
        await asyncio.sleep(60)
        (call,) = (await submit_request(cluster, ROUTER_ID)).calls
        return call.http_status, call.error_code

    return cluster.scheduler.run(submit())


def test_request_that_no_home_can_serve_gets_400():
    cluster, _ = create_metro(0)
    assert submit_after_fault(cluster, lambda: asyncio.sleep(0)) == (400, "unsupported_parameter")
    assert list_used_homes(cluster) == []


@pytest.mark.parametrize("fault", ["power", "agent", "drain", "unidentified"])
def test_request_gets_429_while_the_only_capable_home_is_away(fault):
    cluster, (home_id,) = create_metro(1)

    async def cause_fault():
        if fault == "power":
            await cluster.set_budget(home_id, 0)
        elif fault == "agent":
            await cluster.kill("agent", home_id)
        elif fault == "drain":
            cluster.routers[ROUTER_ID].router.fleet.set_withheld(home_id, "test", True)

    if fault == "unidentified":
        for engine in cluster.homes[home_id].engines:
            engine.capabilities = None
    assert submit_after_fault(cluster, cause_fault) == (429, "fleet_busy")


@pytest.mark.parametrize("capable_metro", ["east", "west"])
def test_entry_tries_another_metro_if_the_first_has_no_capable_home(capable_metro):
    cluster = create_fleet()
    limit_tools(cluster, [name for name in cluster.homes if name.startswith(capable_metro)])

    async def submit_requests():
        await cluster.wait_until_ready()
        await asyncio.sleep(30)
        return [(await submit_once(cluster, each)).calls[0].result for each in create_requests(10)]

    assert cluster.scheduler.run(submit_requests()) == ["completed"] * 10
