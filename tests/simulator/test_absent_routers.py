"""A router that a home misses may adopt its attempts, but must not stop a slow journal's work."""

import asyncio
import contextlib

import pytest

from hearthline.testbed.simulator.network import cut_routes
from tests.support.expected_failures import expect_failure
from tests.support.simulation.failover import (
    cut_journal_routes,
    list_busy_homes,
    measure_overlap_s,
    run_on_slow_journal,
    start_long_request,
)
from tests.support.simulator import METRO, create_cluster


def test_fenced_router_does_not_count_as_the_missing_adopter(monkeypatch):
    cluster = create_cluster()
    owner_id, fenced_id, _ = cluster.routers

    async def partition_in_two_steps():
        _, home = await start_long_request(cluster, owner_id)
        minority = [cluster.hosts[fenced_id]]
        cut_journal_routes(monkeypatch, minority)
        await asyncio.sleep(6)
        minority += [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        with contextlib.ExitStack() as stack:
            for host in minority:
                stack.enter_context(cut_routes(host, majority))
            assert await measure_overlap_s(cluster, 30) == 0
            (busy_home,) = list_busy_homes(cluster)
            assert busy_home is not home

    cluster.scheduler.run(partition_in_two_steps())


@pytest.mark.parametrize("delays_s", [[0.9] * 4, [2.5] * 4, [7] * 4, [2, 6, 15, 15], [6, 0, 6, 0]])
def test_slow_journal_restarts_no_attempt_after_a_router_has_left(delays_s):
    assert run_on_slow_journal(delays_s, "drain")[0] == 1


@pytest.mark.parametrize("delay_s", [0.9, 2, 3, 4.5])
def test_slow_journal_restarts_no_attempt_while_homes_miss_a_router(delay_s):
    assert run_on_slow_journal([delay_s] * 4, "cut")[0] == 1


@pytest.mark.parametrize("delay_s", [7, 12])
def test_expired_leases_do_not_exhaust_the_attempts(delay_s):
    run_count, error_code = run_on_slow_journal([delay_s] * 20, "cut")
    assert error_code == "request_pending"
    assert run_count > 1


@pytest.mark.parametrize("duration_s", [20, 20.5, 21, 21.5])
def test_late_heartbeats_allow_no_overlap_after_a_partition(monkeypatch, duration_s):
    cluster = create_cluster()
    owner_id, delay_s_by_host = next(iter(cluster.routers)), dict.fromkeys(cluster.routers, 2.5)

    async def partition_network():
        _, home = await start_long_request(cluster, owner_id)
        cluster.journals[METRO].reply_delay_s_by_host = delay_s_by_host
        await asyncio.sleep(duration_s)
        delay_s_by_host.clear()
        minority = [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        cut_journal_routes(monkeypatch, minority)
        with cut_routes(minority[0], majority), cut_routes(minority[1], majority):
            assert await measure_overlap_s(cluster, 30) == 0
            (busy_home,) = list_busy_homes(cluster)
            assert busy_home is not home

    cluster.scheduler.run(partition_network())


@expect_failure("K457: an attempt's lease expires between two heartbeats")
def test_commits_of_7_s_restart_no_attempt_while_homes_miss_a_router():
    run_count, _ = run_on_slow_journal([7] * 4, "cut")
    assert run_count == 1
