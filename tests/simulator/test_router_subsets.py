"""A large entry gives each of its routers two routers of each metro."""

import asyncio
from collections import Counter

import pytest

from hearthline.router.metros.subsets import SUBSET_SIZE, rank_routers
from hearthline.testbed.scenario import Links, Metro
from tests.support.simulation.forwarding import create_requests, submit_once
from tests.support.simulator import create_cluster

ENTRY_ROUTER_COUNT = 40


@pytest.mark.parametrize("router_count", range(3, 9))
def test_callers_load_the_routers_evenly_with_any_one_failed(router_count):
    routers = tuple(f"router-{index}" for index in range(router_count))
    indexes = range(7, 7 + 20 * router_count * (router_count - 1))
    rankings = [rank_routers(routers, index) for index in indexes]
    assert all(tuple(sorted(ranking)) == routers for ranking in rankings)
    for failed in (None, *routers):
        usable = ([each for each in ranking if each != failed] for ranking in rankings)
        counts = Counter(each for ranking in usable for each in ranking[:SUBSET_SIZE])
        assert len(counts) == router_count - (failed is not None)
        assert max(counts.values()) <= (1.1 if failed else 1) * min(counts.values())


def count_polling_routers(cluster):
    """Return, by each ready router's address, how many of the entry's routers poll it."""
    entries = (each.router for name, each in cluster.routers.items() if name.startswith("entry"))
    remotes = (r for each in entries for r in each.ingress.metros._routers["east"].values())
    return Counter(each.address for each in remotes if each.is_polled and each.status)


def test_entry_replaces_failed_routers_of_its_subsets_and_returns_to_them():
    metros = Metro("entry", nodes=0, routers=ENTRY_ROUTER_COUNT), Metro("east", nodes=16, routers=5)
    links = Links(rtt_ms=(10, 30), inter_metro_rtt_ms=40)
    cluster = create_cluster(metros=metros, forwarding=True, links=links)

    async def submit_through_each_router():
        requests = enumerate(create_requests(ENTRY_ROUTER_COUNT, output_tokens=2))
        calls = (submit_once(cluster, each, f"entry-router-{index}") for index, each in requests)
        first_calls = [record.calls[0] for record in await asyncio.gather(*calls)]
        assert {call.error_code or call.result for call in first_calls} == {"completed"}

    async def fail_routers():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        assert list(count_polling_routers(cluster).values()) == [16] * 5
        for index in range(2):
            await cluster.kill("router", f"east-router-{index}")
        await asyncio.sleep(0.05)
        await submit_through_each_router()
        await asyncio.sleep(3)
        counts = count_polling_routers(cluster)
        assert (len(counts), counts.total()) == (3, SUBSET_SIZE * ENTRY_ROUTER_COUNT)
        for index in range(2):
            cluster.routers[f"east-router-{index}"].start()
        await asyncio.sleep(12)
        assert list(count_polling_routers(cluster).values()) == [16] * 5
        await submit_through_each_router()

    cluster.scheduler.run(fail_routers())
