"""An attempt stops computing once its request has moved or ended, whatever the fault."""

import asyncio

import pytest

from hearthline.journal.requests import RequestJournal
from hearthline.protocol.messages import UNCLAIMED_TIMEOUT_S
from hearthline.store import keys
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.network import cut_routes
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.simulation.failover import (
    LONG_OUTPUT_TOKENS,
    cut_journal_routes,
    list_busy_homes,
    measure_overlap_s,
    measure_overlap_with_late_adopter,
    start_long_request,
)
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    set_weights,
    submit_once,
)
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


def test_attempt_stops_if_its_home_and_owner_are_cut_off_together(monkeypatch):
    cluster = create_cluster()
    owner_id = next(iter(cluster.routers))

    async def partition_network():
        _, home = await start_long_request(cluster, owner_id)
        minority = [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        cut_journal_routes(monkeypatch, minority)
        with cut_routes(minority[0], majority), cut_routes(minority[1], majority):
            assert await measure_overlap_s(cluster, 30) == 0
            (busy_home,) = list_busy_homes(cluster)
            assert busy_home is not home

    cluster.scheduler.run(partition_network())


def test_slow_journal_stops_no_attempt_after_a_router_has_left():
    cluster = create_cluster()
    owner_id, _, stopped_id = cluster.routers

    async def delay_journal():
        await start_long_request(cluster, owner_id)
        await cluster.drain("router", stopped_id)
        await asyncio.sleep(10)
        cluster.journals[METRO].reply_delay_s_by_host.update(dict.fromkeys(cluster.routers, 2.5))
        await asyncio.sleep(30)

    cluster.scheduler.run(delay_journal())
    assert [run.is_cancelled for run in cluster.collect_history(0, [], []).engine_runs] == [False]


def test_journal_outage_stops_no_attempt_while_every_router_reaches_the_home(monkeypatch):
    cluster = create_cluster()

    async def pause_journal():
        _, home = await start_long_request(cluster, next(iter(cluster.routers)))
        cut_journal_routes(monkeypatch, list(cluster.hosts.values()))
        await asyncio.sleep(40)
        assert list_busy_homes(cluster) == [home]

    cluster.scheduler.run(pause_journal())


def test_cancel_is_repeated_when_the_home_links_again():
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),))
    (router_id,) = cluster.routers

    async def cancel_without_link():
        record, home = await start_long_request(cluster, router_id)
        cluster.routers[router_id].router.fleet.close_links("closed by the test")
        await make_call(cluster, record, "cancel", router_id)
        await asyncio.sleep(3)
        assert not home.engines[0].outputs

    cluster.scheduler.run(cancel_without_link())


def test_cancelled_generation_stops_if_its_owner_misses_the_commit():
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=3),))
    owner_id, other_id, _ = cluster.routers
    reply_delays_s = cluster.journals[METRO].reply_delay_s_by_host

    def isolate_owner_at_outcome(sender, transaction, result):
        if result.is_applied and any(key.startswith(keys.OUTCOME) for key, _ in transaction.puts):
            cluster.scheduler.main_process.start_task(isolate_owner())

    async def isolate_owner():
        cluster.hosts[owner_id].is_partitioned = True
        await asyncio.sleep(3.5)
        cluster.hosts[owner_id].is_partitioned = False
        reply_delays_s.clear()

    async def cancel_request():
        record, _ = await start_long_request(cluster, owner_id)
        reply_delays_s[owner_id] = 1000
        await make_call(cluster, record, "cancel", other_id)
        await asyncio.sleep(20)
        assert not list_busy_homes(cluster)

    cluster.journals[METRO].observers.append(isolate_owner_at_outcome)
    cluster.scheduler.run(cancel_request())


def test_generation_stops_after_a_cancel_that_reaches_neither_owner_nor_home():
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=3),))
    owner_id, other_id, _ = cluster.routers

    async def cancel_request():
        record, home = await start_long_request(cluster, owner_id)
        with cut_routes(cluster.hosts[other_id], [cluster.hosts[owner_id], home.host]):
            call = await make_call(cluster, record, "cancel", other_id)
            assert call.error_code == "request_cancelled"
            await asyncio.sleep(UNCLAIMED_TIMEOUT_S)
            assert not list_busy_homes(cluster)

    cluster.scheduler.run(cancel_request())


def test_forwarded_request_is_not_sent_again_after_its_owner_may_have_granted_it():
    cluster = create_fleet()
    owner_ids = [router_id for router_id in cluster.routers if router_id != ENTRY_ROUTER]

    async def kill_owner_after_its_grant():
        await cluster.wait_until_ready()
        await submit_once(cluster, create_requests(1, output_tokens=1)[0])
        await asyncio.sleep(2)
        for journal in cluster.journals.values():
            journal.reply_delay_s_by_host.update(dict.fromkeys(owner_ids, 0.2))
        call = asyncio.create_task(submit_once(cluster, create_requests(2, output_tokens=900)[1]))
        while not list_busy_homes(cluster):
            await asyncio.sleep(0.01)
        (owner_id,) = (each for each in owner_ids if cluster.routers[each].router.requests.by_id)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(2)
        assert sum(len(home.engines[0].outputs) for home in cluster.homes.values()) == 1
        assert (await call).calls[0].http_status == 503

    cluster.scheduler.run(kill_owner_after_its_grant())


@expect_failure("K46: nothing relates a retry without a key to the run whose reply was lost")
def test_retry_without_a_key_does_not_overlap_a_lost_forward():
    cluster = create_fleet()
    owner_ids = [router_id for router_id in cluster.routers if router_id != ENTRY_ROUTER]

    async def retry_lost_forward():
        await cluster.wait_until_ready()
        await asyncio.sleep(2)
        for journal in cluster.journals.values():
            journal.reply_delay_s_by_host.update(dict.fromkeys(owner_ids, 0.2))
        (request,) = create_requests(1, output_tokens=900)
        call = asyncio.create_task(submit_once(cluster, request))
        while not list_busy_homes(cluster):
            await asyncio.sleep(0.01)
        (owner_id,) = (each for each in owner_ids if cluster.routers[each].router.requests.by_id)
        await cluster.kill("router", owner_id)
        check_setup((await call).calls[0].http_status == 503, "a lost reply")
        retry = asyncio.create_task(submit_once(cluster, request))
        await asyncio.sleep(1)
        assert sum(len(home.engines[0].outputs) for home in cluster.homes.values()) == 1
        await retry

    cluster.scheduler.run(retry_lost_forward())


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("key", [None, "key"])
def test_uncommitted_grant_stops_soon_after_its_router_has_failed(monkeypatch, key, fault):
    """K1607."""
    cluster = create_cluster()
    owner_id = next(iter(cluster.routers))
    monkeypatch.setattr(RequestJournal, "create_request", lambda *_, **__: asyncio.sleep(60))

    async def fail_owner():
        await cluster.wait_until_ready()
        call = asyncio.create_task(submit_request(cluster, owner_id, 3000, idempotency_key=key))
        while not list_busy_homes(cluster):
            await asyncio.sleep(0.01)
        await getattr(cluster, fault)("router", owner_id)
        await asyncio.sleep(4.2)
        call.cancel()
        return list_busy_homes(cluster)

    assert not cluster.scheduler.run(fail_owner())


def test_keyed_call_that_is_sent_again_overlaps_its_lost_grant_only_briefly(monkeypatch):
    """K1606. The first router dies between its early grant and the commit."""
    cluster, create_request = create_fleet(), RequestJournal.create_request

    async def lose_first_router():
        await cluster.wait_until_ready()
        await set_weights(cluster, east=1, west=0)
        await asyncio.sleep(8)
        monkeypatch.setattr(RequestJournal, "create_request", lambda *_, **__: asyncio.sleep(60))
        (request,) = create_requests(1, output_tokens=3000)
        call = asyncio.create_task(submit_once(cluster, request, idempotency_key="key"))
        while not list_busy_homes(cluster):
            await asyncio.sleep(0.01)
        monkeypatch.setattr(RequestJournal, "create_request", create_request)
        (owner,) = (each for each in cluster.routers.values() if each.router.requests.by_id)
        owner.kill()
        overlap_s = await measure_overlap_s(cluster, 15)
        assert (await call).calls[0].result == "completed"
        return overlap_s

    assert cluster.scheduler.run(lose_first_router()) < 3.2


def test_attempts_never_overlap_if_a_home_is_cut_off():
    cluster = create_cluster()

    async def cut_off_home():
        _, home = await start_long_request(cluster, next(iter(cluster.routers)))
        home.host.is_partitioned = True
        assert await measure_overlap_s(cluster, 30) == 0
        (busy_home,) = list_busy_homes(cluster)
        assert busy_home is not home

    cluster.scheduler.run(cut_off_home())


def test_client_gets_no_token_of_an_attempt_after_the_next_has_started(monkeypatch):
    cluster = create_cluster()
    owner_id = next(iter(cluster.routers))

    async def partition_network():
        await cluster.wait_until_ready()
        stream = asyncio.create_task(submit_request(cluster, owner_id, LONG_OUTPUT_TOKENS))
        await asyncio.sleep(2)
        (home,) = list_busy_homes(cluster)
        minority = [home.host, cluster.hosts[owner_id]]
        majority = [host for host in cluster.hosts.values() if host not in minority]
        cut_journal_routes(monkeypatch, minority)
        with cut_routes(minority[0], majority), cut_routes(minority[1], majority):
            await asyncio.sleep(40)
            return (await stream).calls[0]

    call = cluster.scheduler.run(partition_network())
    runs = cluster.collect_history(0, [], []).engine_runs
    _, second_started_at = sorted(run.started_at for run in runs)
    assert call.last_token_at <= second_started_at


@expect_failure("K390: a home takes a partition from an unknown router for a journal outage")
@pytest.mark.parametrize("stop_method", ["kill", "drain"])
def test_attempt_stops_if_its_home_does_not_know_of_the_adopter(monkeypatch, stop_method):
    assert measure_overlap_with_late_adopter(monkeypatch, stop_method) == 0
