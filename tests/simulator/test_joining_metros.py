"""A new fleet's metros get their first journals one by one, while keyed calls arrive."""

import asyncio

import pytest

from hearthline.registry.routing import Routing
from hearthline.router.claims.maintenance import ClaimMaintenance
from hearthline.testbed.scenario import Metro
from tests.support.expected_failures import expect_failure
from tests.support.simulation.forwarding import create_requests, set_routing, submit_keyed
from tests.support.simulator import create_cluster

NAMES = [f"metro{index}" for index in range(12)]


def count_first_voters(monkeypatch, joined_count, seed=1):
    """Start keys once `joined_count` metros have joined. Return the oldest lasting set's size."""
    cluster = create_cluster(metros=tuple(Metro(n, nodes=1, routers=1) for n in NAMES), seed=seed)
    joined_names, publish_homes = NAMES[:3], ClaimMaintenance._publish_homes

    async def publish_once_joined(maintenance, *arguments):
        has_joined = maintenance._metro in joined_names
        return await publish_homes(maintenance, *arguments) if has_joined else None

    async def submit_keys():
        for index, request in enumerate(create_requests(80, output_tokens=1)):
            router_id = f"{NAMES[index % len(NAMES)]}-router-0"
            calls.append(asyncio.ensure_future(submit_keyed(cluster, [request], router_id)))
            await asyncio.sleep(0.05)

    async def join_metros():
        await cluster.wait_until_ready()
        await set_routing(cluster, Routing(1, dict.fromkeys(NAMES, 1.0)))
        await asyncio.sleep(8)
        cluster.object_service.delay_range_s = 0.1, 0.6
        for name in NAMES[3:]:
            if len(joined_names) == joined_count:
                calls.append(asyncio.ensure_future(submit_keys()))
            joined_names.append(name)
            await asyncio.sleep(1)
        await asyncio.sleep(30)
        sets = cluster.routers["metro0-router-0"].router.claims.state.homes.sets
        return min(len(each.metros) for each in sets.values())

    calls = []
    monkeypatch.setattr(ClaimMaintenance, "_publish_homes", publish_once_joined)
    return cluster.scheduler.run(join_metros())


@pytest.mark.parametrize("seed", range(2))
def test_metro_that_joins_under_load_keeps_no_set_from_before_the_first_key(monkeypatch, seed):
    """K2002. On the slow object store, a metro's set can be four metros behind."""
    assert count_first_voters(monkeypatch, 11, seed) >= 6


@expect_failure("K2002: only the first voters store the earliest keys")
def test_first_metros_stop_voting_on_every_key_once_the_others_have_joined(monkeypatch):
    assert count_first_voters(monkeypatch, 3) == len(NAMES)
