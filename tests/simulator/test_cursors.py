"""Readers attach, leave and resume at every step of a move, a transfer and an adoption."""

import asyncio
import random
import re

import pytest

from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.simulator import METRO, create_cluster, make_call, run_requests, submit_request
from tests.support.sweep.fleet import ENTRY_ROUTER, Fleet

HOME_TIMEOUT_S = 5.0


def find_running_home(cluster):
    return next(home for home in cluster.homes.values() if home.engines[0].outputs)


async def read_like_an_sdk(cluster, record, rng, router_ids):
    """Resume by sequence number alone. Return the attempts whose events were joined."""
    attempts, next_sequence = set(), 0
    for _ in range(8):
        timeout_s = rng.choice([0.2, 1.0, None])
        router_id = rng.choice(router_ids)
        call = await make_call(
            cluster, record, "resume", router_id, None, next_sequence, timeout_s=timeout_s
        )
        for span in call.events:
            attempts.add(span.attempt)
            next_sequence = span.first_sequence + span.event_count
        if call.result == "completed":
            break
        await asyncio.sleep(rng.uniform(0, 3))
    return attempts


@pytest.mark.parametrize("seed", range(24))
def test_resume_without_an_attempt_never_joins_two_attempts(seed):
    rng = random.Random(seed)
    cluster = create_cluster(seed=seed, metros=(Metro(METRO, nodes=3, routers=3),))
    owner_id, *other_ids = cluster.routers
    fault = ("transfer", "transfer", "reclaim", "adoption")[seed % 4]

    async def run_client():
        record = await submit_request(cluster, owner_id, 1500, is_background=True)
        await asyncio.sleep(2)
        home = find_running_home(cluster)
        if fault == "reclaim":
            home.panel.set_budget(0)
            await asyncio.sleep(rng.uniform(0, 1.5))
        else:
            home.host.is_partitioned = True
            if fault == "adoption":
                cluster.routers[owner_id].kill()
            await asyncio.sleep(HOME_TIMEOUT_S + rng.uniform(-0.5, 1))
        router_ids = other_ids if fault == "adoption" else list(cluster.routers)
        readers = [read_like_an_sdk(cluster, record, rng, router_ids) for _ in range(2)]
        assert max(map(len, await asyncio.gather(*readers))) <= 1
        home.host.is_partitioned = False
        if fault == "adoption":
            cluster.routers[owner_id].start()

    assert run_requests(cluster, [], run_client).leaks == {}


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("starting_after", [-1, 5])
def test_stream_of_a_cancelled_response_ends_with_its_error(starting_after):
    """K1526."""
    fleet, body = Fleet(), {"model": MODEL, "input": "a", "background": True}

    async def stream_after_cancel():
        call = fleet.call_until_success
        created = await call(ENTRY_ROUTER, "POST", "responses", body | {"fake_output_tokens": 600})
        await call(ENTRY_ROUTER, "POST", f"responses/{created['id']}/cancel")
        path = f"responses/{created['id']}?stream=true&starting_after={starting_after}"
        return await fleet.call(ENTRY_ROUTER, "GET", path)

    reply = fleet.run(stream_after_cancel)
    event_types = re.findall(r"event: (\S+)", reply.content.decode())
    assert event_types == ["response.created"] * (starting_after < 0) + ["response.failed", "error"]
    assert reply.body["status"] == "cancelled"
